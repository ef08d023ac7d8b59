package io.postrider.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.replication.api.ReplicationSettings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restarted replica applies its log again, in simulated time. The first node leads at the start. */
class ReplayTest {
    private static final ReplicationSettings WITHOUT_SNAPSHOTS = createSettings(1 << 30);

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void replayingFollowerDoesNotSucceedKilledLeader(int nodeIndex) {
        ReplicaCluster cluster = createClusterWithLongLog();
        restartWithSlowReads(cluster.nodes.get(nodeIndex));
        cluster.scheduler.runFor(1000);

        cluster.nodes.getFirst().kill();

        assertThat(cluster.tryCommitEntry(0, 200)).isTrue();
        cluster.waitForConvergence();
    }

    @Test
    void replayingReplicaWithLongestLogYieldsLeadership() {
        ReplicaCluster cluster = createClusterWithLongLog();
        cluster.network.isolateHost(cluster.nodes.get(2).machine);
        cluster.commitEntries(0, 3);
        cluster.nodes.getFirst().kill();
        restartWithSlowReads(cluster.nodes.get(1));
        cluster.scheduler.runFor(2000);

        cluster.network.healPartitions();

        assertThat(cluster.tryCommitEntry(0, 2000)).isTrue();
        assertThat(cluster.nodes.get(2).shards.get(0).isLeader()).isTrue();
        cluster.waitForConvergence();
    }

    @Test
    void oldSnapshotIsReplacedAtLowerLogSize() {
        ReplicaCluster cluster = new ReplicaCluster(1, 1, createSettings(8 << 10));
        ReplicaNode node = cluster.nodes.getFirst();
        for (int round = 0; round < 10; round++) {
            // A snapshot holds eight entries. A round writes six times that in over a minute.
            for (int count = 0; count < 48; count++) {
                cluster.proposeEntry(0, 2000, null);
                cluster.scheduler.runFor(2500);
            }
            node.kill();
            node.start();
            cluster.waitForConvergence();

            assertThat(node.shards.get(0).getApplyCount()).isLessThanOrEqualTo(4 * 8);
        }
    }

    private static ReplicaCluster createClusterWithLongLog() {
        ReplicaCluster cluster = new ReplicaCluster(1, 1, WITHOUT_SNAPSHOTS);
        cluster.commitEntries(0, 2000);
        cluster.waitForConvergence();
        return cluster;
    }

    private static void restartWithSlowReads(ReplicaNode node) {
        node.kill();
        node.readDelayMs = 200;
        node.start();
    }

    private static ReplicationSettings createSettings(long snapshotLogBytes) {
        ReplicationSettings tiny = ReplicationSettings.TINY;
        return new ReplicationSettings(
                tiny.blockBytes(),
                tiny.minSegmentBytes(),
                tiny.maxSegmentBytes(),
                snapshotLogBytes,
                tiny.cacheBytes(),
                tiny.frameBytes(),
                tiny.windowBytes(),
                tiny.reserveBytes(),
                tiny.heartbeatMs(),
                tiny.electionTimeoutMs());
    }
}
