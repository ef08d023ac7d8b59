package io.postrider.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.cluster.ShardReport.HotMailbox;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Shard 9 has a mailbox with 100 messages/s, and shard 10 has ten with 50. */
class HottestHistoryTest {
    private static final HottestHistory.ShardRates OTHERS = new HottestHistory.ShardRates(
            10,
            3,
            IntStream.range(0, 10)
                    .mapToObj(index -> new HotMailbox("rig/" + index, 50))
                    .toList());

    private final HottestHistory history = new HottestHistory();

    @Test
    void hotMailboxIsInEverySampleThroughAKillAndARestart() {
        assertThat(addSample(0, 1, 100)).startsWith("hot");
        assertThat(addSample(2, 0, 0)).startsWith("hot");
        assertThat(addSample(4, 2, 0)).startsWith("hot");
        assertThat(addSample(5, 2, 40)).startsWith("hot");
        assertThat(addSample(7, 2, 100)).startsWith("hot");
        assertThat(addSample(9, 1, 10)).startsWith("hot");
        assertThat(addSample(11, 1, 100)).startsWith("hot");
    }

    @Test
    void earlierRateEndsOnceTheNewLeaderHasMeasured() {
        addSample(0, 1, 100);
        addSample(2, 2, 0);
        assertThat(addSample(5, 2, 0)).doesNotContain("hot");
    }

    @Test
    void earlierRateEndsAfterOneWindow() {
        addSample(0, 1, 100);
        assertThat(addSample(11, 0, 0)).doesNotContain("hot");
    }

    /** Shard 9 has no leader if {@code leaderId} is 0. */
    private List<String> addSample(int second, long leaderId, double messagesPerSecond) {
        List<HottestHistory.ShardRates> shards = new ArrayList<>(List.of(OTHERS));
        if (leaderId != 0) {
            shards.add(new HottestHistory.ShardRates(
                    9,
                    leaderId,
                    messagesPerSecond == 0 ? List.of() : List.of(new HotMailbox("hot", messagesPerSecond))));
        }
        return history.rankMailboxes(shards, TimeUnit.SECONDS.toNanos(second)).stream()
                .map(HotMailbox::mailbox)
                .toList();
    }
}
