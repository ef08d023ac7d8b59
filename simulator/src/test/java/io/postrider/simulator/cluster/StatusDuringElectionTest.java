package io.postrider.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.cluster.ClusterStatus;
import io.postrider.protocol.cluster.ClusterStatus.DegradedShard;
import io.postrider.protocol.cluster.ShardReport;
import io.postrider.replication.api.Replica;
import io.postrider.simulator.harness.SimulatedMachine;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class StatusDuringElectionTest {
    private static final int POLL_COUNT = 20;

    @Test
    void plannedTransferLeavesTheStatusHealthyAndComplete() {
        ClusterFixture fixture = ClusterFixture.startMachines(1, 3);
        fixture.createMailboxes(fixture.cluster.getMachines());
        for (int shardId : fixture.cluster.groupReplicasByShard().keySet()) {
            fixture.waitUntilSettled();
            fixture.cluster.waitUntilReplicated();
            Replica leader =
                    Objects.requireNonNull(fixture.cluster.findLeader(shardId)).getReplica();
            long followerId = leader.getStatus().followers().getFirst().node().id();
            assertThat(leader.transferLeadership(followerId)).isTrue();

            for (int pollIndex = 0; pollIndex < POLL_COUNT; pollIndex++) {
                ClusterStatus status = fixture.getStatus();
                assertThat(status.reasons()).isEmpty();
                assertThat(status.sumReports(ShardReport::mailboxCount)).isEqualTo(3);
            }
        }
    }

    @Test
    void electionThatCannotEndIsReported() {
        ClusterFixture fixture = ClusterFixture.startMachines(1, 3);
        for (SimulatedMachine machine : fixture.cluster.getMachines()) {
            fixture.cluster.getMachines().stream()
                    .filter(peer -> !peer.equals(machine))
                    .forEach(peer -> machine.getHost().blockFramesTo(peer.getHost()));
        }
        fixture.runFor(10_000);

        assertThat(fixture.measureSimulatedMs(() -> assertThat(
                                fixture.getStatus().degradedShards())
                        .hasSameSizeAs(fixture.cluster.groupReplicasByShard().keySet())
                        .noneMatch(DegradedShard::hasLeader)))
                .isLessThan(5000);
    }
}
