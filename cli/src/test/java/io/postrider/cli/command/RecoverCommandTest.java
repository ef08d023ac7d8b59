package io.postrider.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.cluster.ClusterStatus.DegradedShard;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class RecoverCommandTest {
    @Test
    void reportsOnlyShardsThatHaveNoLeaderInAnyPoll() {
        DegradedShard stalled = new DegradedShard(0, false, 1, "no quorum");
        AtomicInteger transferredShardId = new AtomicInteger();

        List<DegradedShard> shards = RecoverCommand.listLeaderlessShards(
                () -> List.of(
                        stalled,
                        new DegradedShard(transferredShardId.incrementAndGet(), false, 3, "its leader is unreachable"),
                        new DegradedShard(100, true, 2, "one replica is down")),
                Duration.ZERO);

        assertThat(shards).containsExactly(stalled);
    }
}
