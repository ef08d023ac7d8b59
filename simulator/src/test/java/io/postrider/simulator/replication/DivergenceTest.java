package io.postrider.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.replication.api.ReplicationSettings;
import io.postrider.simulator.environment.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Faults outside the fault model give a shard two histories: the second node is rolled back together with its
 * watermark, as by a snapshot of a virtual machine's memory.
 */
class DivergenceTest {
    private final ReplicaCluster cluster = new ReplicaCluster(1, 1, ReplicationSettings.TINY);
    private final ReplicaNode first = cluster.nodes.get(0);
    private final ReplicaNode second = cluster.nodes.get(1);
    private final ReplicaNode third = cluster.nodes.get(2);
    private final List<ReplicaNode> members = List.of(first, second, third);

    @ParameterizedTest
    @CsvSource({"2, 0", "5, 0", "9, 0", "2, 2", "9, 2", "2000, 0", "2000, 2"})
    void allReplicasStopUntilTheOperatorKeepsOneHistory(int entryCount, int extraElectionCount) {
        checkDivergence(entryCount, extraElectionCount, 0);
    }

    @Test
    void replicasStopIfTheirHistoriesDivergedMoreThan16TermsAgo() {
        checkDivergence(2000, 20, 10);
    }

    @Test
    void replacedReplicaKeepsItsHistoryAndStopsTheShardWhenItIsAddedAgain() {
        splitHistory(5, 0, 0);
        cluster.waitUntil("the removal", () -> cluster.waitForLeader(0).removeMember(first.info.id()));
        cluster.commitEntries(0, 5);

        cluster.network.healPartitions();
        cluster.scheduler.runFor(5000);

        assertThat(first.shards).containsKey(0);
        assertThat(first.getStatus(0).waitReason()).contains("different histories");
        assertThat(cluster.waitForLeader(0).addLearner(first.info)).isTrue();
        cluster.scheduler.runFor(5000);
        checkThatAllReplicasHaveStopped();
    }

    private void splitHistory(int entryCount, int extraElectionCount, int entriesPerTerm) {
        members.forEach(ReplicaNode::kill);
        SimulatedDisk image = second.disk.copyAfterProcessCrash();
        startNodes(first, second);
        cluster.commitEntries(0, 5);
        cluster.scheduler.runFor(1000);
        cluster.network.isolateHost(first.machine);
        second.kill();
        second.disk = image;
        for (int index = 0; index <= extraElectionCount; index++) {
            second.kill();
            third.kill();
            startNodes(second, third);
            cluster.waitForLeader(0);
            if (entriesPerTerm > 0) {
                cluster.commitEntries(0, entriesPerTerm);
            }
            cluster.scheduler.runFor(10_000);
        }
        cluster.commitEntries(0, entryCount);
    }

    private void checkDivergence(int entryCount, int extraElectionCount, int entriesPerTerm) {
        splitHistory(entryCount, extraElectionCount, entriesPerTerm);

        cluster.network.healPartitions();
        cluster.scheduler.runFor(2000);
        checkThatAllReplicasHaveStopped();
        members.forEach(ReplicaNode::cutPower);
        startNodes(second, third);
        startNodes(first);
        members.forEach(node -> node.shards.get(0).replica.trustDisk());
        checkThatAllReplicasHaveStopped();

        first.shards.get(0).replica.acceptDataLoss();
        cluster.commitEntries(0, 1);
        assertThat(cluster.waitForLeader(0).addLearner(second.info)).isTrue();
        cluster.waitForConvergence();
        assertThat(third.shards).isEmpty();
    }

    /** The nodes get a history of their own, since the checker would reject the second one. */
    private void startNodes(ReplicaNode... nodes) {
        cluster.histories.set(0, new LogHistory());
        List.of(nodes).forEach(ReplicaNode::start);
    }

    private void checkThatAllReplicasHaveStopped() {
        assertThat(cluster.tryCommitEntry(0, 10_000)).isFalse();
        assertThat(cluster.listLeaders(0)).isEmpty();
        assertThat(members)
                .allSatisfy(node -> assertThat(node.getStatus(0).waitReason()).contains("different histories"));
    }
}
