package io.postrider.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.codec.Slice;
import io.postrider.replication.api.Replica;
import io.postrider.replication.api.ReplicationSettings;
import io.postrider.replication.disk.DiskFile;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Disk use, full disks and damage. The first node leads at the start. */
class StorageFaultTest {
    private final ReplicaCluster cluster = new ReplicaCluster(1, 2, ReplicationSettings.TINY);
    private final ReplicaNode first = cluster.nodes.get(0);
    private final ReplicaNode second = cluster.nodes.get(1);
    private final ReplicaNode third = cluster.nodes.get(2);

    @Test
    void idleShardAndLostFollowerPinNoSegments() {
        third.cutPower();
        for (int round = 0; round < 30; round++) {
            cluster.commitEntries(0, 1000);
            assertThat(first.disk.getUsedBytes()).isLessThan(256 << 10);
        }
    }

    @Test
    void uncommittedEntriesAreRelocatedAndSurviveRestart() {
        Replica leader = cluster.waitForLeader(1);
        assertThat(leader.removeMember(second.info.id())).isTrue();
        cluster.waitForConvergence();
        third.cutPower();
        cluster.proposeEntry(1, 100, null);
        cluster.proposeEntry(1, 200, null);
        long lastIndex = first.getStatus(1).lastLogIndex();
        cluster.commitEntries(0, 5000);
        cluster.scheduler.runFor(120_000);
        assertThat(first.disk.getUsedBytes()).isLessThan(256 << 10);
        first.kill();
        first.start();
        assertThat(first.getStatus(1).lastLogIndex()).isEqualTo(lastIndex);
        cluster.waitForConvergence();
    }

    @Test
    void fullDiskIsReportedForLeaderOrQuorumUntilSpaceReturns() {
        Replica leader = cluster.waitForLeader(0);
        second.disk.limitFreeBytes(200 << 10);
        cluster.scheduler.runFor(10_000);
        assertThat(leader.isDiskFull()).isFalse();
        third.disk.limitFreeBytes(200 << 10);
        cluster.waitUntil("a full quorum", leader::isDiskFull);
        first.disk.limitFreeBytes(200 << 10);

        // Handler commits continue, with many times the free space.
        for (int count = 0; count < 3000; count++) {
            leader.propose(Slice.of(new byte[500]), null);
            cluster.scheduler.runFor(50);
            assertThat(leader.getPendingBytes()).isZero();
        }
        cluster.waitForConvergence();
        assertThat(leader.isDiskFull()).isFalse();
    }

    @Test
    void leaderReplacesDamagedSnapshotInsteadOfSpreadingIt() throws IOException {
        third.kill();
        cluster.commitEntries(0, 2000);
        cluster.scheduler.runFor(2000);
        overwriteFiles(first, "snapshot-");
        second.kill();
        third.start();
        cluster.waitUntil("a restore", () -> third.shards.get(0).getRestoreCount() > 0);
        cluster.waitForConvergence();
    }

    @Test
    void leaderReplacesDamagedEntriesBySnapshot() throws IOException {
        third.kill();
        cluster.commitEntries(0, 20);
        overwriteFiles(first, "segment-");
        second.kill();
        third.start();
        cluster.waitUntil("a restore", () -> third.shards.get(0).getRestoreCount() > 0);
        cluster.waitForConvergence();
    }

    @Test
    void replicasWaitIfEveryCopyIsDamaged() throws IOException {
        cluster.commitEntries(0, 100);
        cluster.scheduler.runFor(2000);
        for (ReplicaNode node : cluster.nodes) {
            node.kill();
            overwriteFiles(node, "snapshot-");
            node.start();
        }
        assertThat(cluster.tryCommitEntry(0, 20_000)).isFalse();
        assertThat(first.getStatus(0).waitReason()).contains("damaged");
    }

    @Test
    void replicasKeepTheirDataIfOpeningASnapshotFails() {
        cluster.commitEntries(0, 100);
        cluster.scheduler.runFor(2000);
        for (ReplicaNode node : cluster.nodes) {
            node.kill();
            node.disk.failNextOpen("snapshot-0-");
            node.start();
        }
        cluster.scheduler.runFor(2000);
        cluster.nodes.forEach(ReplicaNode::start);

        assertThat(cluster.tryCommitEntry(0, 20_000)).isTrue();
        cluster.waitForConvergence();
    }

    private static void overwriteFiles(ReplicaNode node, String prefix) throws IOException {
        for (String name : node.disk.listFiles()) {
            if (name.startsWith(prefix)) {
                try (DiskFile file = node.disk.openFile(name)) {
                    file.write(40, List.of(Slice.of(new byte[2000])));
                }
            }
        }
    }
}
