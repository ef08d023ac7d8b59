package io.postrider.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.replication.api.Replica;
import io.postrider.replication.api.ReplicaStatus.ReplicaRole;
import io.postrider.replication.api.ReplicationSettings;
import io.postrider.simulator.environment.SimulatedDisk;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Scripted cases of the restart rule and of forced recovery. The first node leads at the start. */
class RestartRuleTest {
    private final ReplicaCluster cluster = new ReplicaCluster(1, 1, ReplicationSettings.TINY);
    private final ReplicaNode first = cluster.nodes.get(0);
    private final ReplicaNode second = cluster.nodes.get(1);
    private final ReplicaNode third = cluster.nodes.get(2);

    @Test
    void replicaThatIsAddedAgainReportsNoDamage() {
        cluster.commitEntries(0, 20);
        cluster.waitForConvergence();
        Replica leader = cluster.waitForLeader(0);
        cluster.waitUntil("the removal", () -> leader.removeMember(second.info.id()));
        cluster.waitUntil("the deletion", second.shards::isEmpty);

        cluster.waitUntil("a learner", () -> leader.addLearner(second.info));
        cluster.waitUntil(
                "the wait for the log",
                () -> !second.shards.isEmpty()
                        && second.getStatus(0).waitReason().contains("waiting for a leader"));

        assertThat(second.getStatus(0).waitReason()).doesNotContain("damaged");
    }

    @Test
    void rolledBackDiskDoesNotElectLaggingPeer() {
        checkNoElectionAfterRollback(second.disk.copyAfterPowerLoss());
    }

    @Test
    void repeatedBootstrapOnEmptyDiskDoesNotElectLaggingPeer() {
        checkNoElectionAfterRollback(new SimulatedDisk(cluster.scheduler));
    }

    @Test
    void backupOfAMigratedDirectoryIsNotCurrentAtTheOldPath() {
        second.kill();
        byte[] oldPathWatermark = second.disk.readWatermark();
        second.cutPower();
        cluster.waitForConvergence();
        second.kill();
        second.disk.writeWatermark(oldPathWatermark);
        second.start();

        assertThat(second.getStatus(0).role()).isEqualTo(ReplicaRole.RECOVERING);
    }

    @Test
    void processRestartNeedsNoAnswerFromLostMachine() {
        third.cutPower();
        cluster.commitEntries(0, 20);
        second.kill();
        second.start();
        assertThat(cluster.tryCommitEntry(0, 10_000)).isTrue();
    }

    @Test
    void processRestartDuringACatchUpNeedsNoAnswerFromLostMachine() {
        second.cutPower();
        cluster.commitEntries(0, 200);
        second.start();
        // A snapshot is downloaded only after both peers have answered.
        List<String> fileNames = second.disk.listFiles();
        assertThat(cluster.scheduler.runUntil(
                        () -> second.disk.listFiles().stream()
                                .anyMatch(name -> name.startsWith("snapshot-") && !fileNames.contains(name)),
                        10_000))
                .isTrue();
        first.cutPower();
        second.kill();
        second.start();

        assertThat(second.getStatus(0).role()).isEqualTo(ReplicaRole.RECOVERING);
        assertThat(cluster.tryCommitEntry(0, 10_000)).isTrue();
    }

    @Test
    void rebootWaitsForLostMachineUntilDiskIsTrusted() {
        third.cutPower();
        second.cutPower();
        second.start();
        assertThat(cluster.tryCommitEntry(0, 20_000)).isFalse();
        assertThat(second.getStatus(0).waitReason()).contains(third.info.getName());
        second.shards.get(0).replica.trustDisk();
        assertThat(cluster.tryCommitEntry(0, 10_000)).isTrue();
    }

    @Test
    void trustedDiskDoesNotWaitForTheUncommittedEntriesOfALostLeader() {
        second.cutPower();
        first.machine.blockFramesTo(third.machine);
        cluster.proposeEntry(0, 100, null);
        third.process.pause();
        second.start();
        cluster.scheduler.runFor(100);
        first.cutPower();
        third.process.resume();
        assertThat(cluster.tryCommitEntry(0, 6000)).isFalse();
        assertThat(second.getStatus(0).waitReason()).contains("waiting for a leader to send the log");
        second.shards.get(0).replica.trustDisk();
        assertThat(cluster.tryCommitEntry(0, 10_000)).isTrue();
    }

    @Test
    void provenNewShardStartsWithoutThirdVoter() {
        third.cutPower();
        cluster.histories.add(new LogHistory());
        first.host.bootstrapShard(cluster.getInitialMembership(1), true);
        assertThat(cluster.tryCommitEntry(1, 10_000)).isFalse();
        second.host.bootstrapShard(cluster.getInitialMembership(1), true);
        assertThat(cluster.tryCommitEntry(1, 10_000)).isTrue();
    }

    @Test
    void replicaWithOtherHistoryIsResetAfterForcedRecovery() {
        third.kill();
        long survivingIndex = cluster.histories.getFirst().getHighestIndex();
        cluster.commitEntries(0, 50);
        first.cutPower();
        second.cutPower();
        third.start();
        cluster.histories.getFirst().discardAfter(survivingIndex);
        third.shards.get(0).replica.acceptDataLoss();
        cluster.commitEntries(0, 5);
        assertThat(cluster.waitForLeader(0).addLearner(second.info)).isTrue();

        // The returning replicas replay their own history until they hear of the new one.
        LogHistory newHistory = cluster.histories.set(0, new LogHistory());
        first.start();
        second.start();
        cluster.histories.set(0, newHistory);
        cluster.waitForConvergence();
        assertThat(first.shards).isEmpty();
        assertThat(second.getStatus(0).role()).isEqualTo(ReplicaRole.LEARNER);
    }

    @Test
    void machinesAreLostOneAfterAnother() {
        for (int index = 0; index < 2; index++) {
            cluster.commitEntries(0, 100);
            NodeInfo lost = cluster.nodes.get(index).info;
            NodeInfo replacement = cluster.nodes.get(3 + index).info;
            cluster.nodes.get(index).cutPower();
            Replica leader = cluster.waitForLeader(0);
            assertThat(leader.removeMember(third.info.id()))
                    .as("removal of the leader or its last peer")
                    .isFalse();
            cluster.waitUntil("a learner", () -> leader.addLearner(replacement));
            cluster.waitUntil("its promotion", () -> leader.promoteLearner(replacement.id()));
            cluster.waitUntil("the removal", () -> leader.removeMember(lost.id()));
        }
        cluster.commitEntries(0, 1);
        assertThat(cluster.waitForLeader(0).getMembership().voters())
                .extracting(NodeInfo::id)
                .containsExactly(3L, 4L, 5L);
    }

    @Test
    void learnerDoesNotBlockTheHolderOfItsUncommittedPromotion() {
        ReplicaNode learner = cluster.nodes.get(3);
        Replica leader = cluster.waitForLeader(0);
        assertThat(leader.addLearner(learner.info)).isTrue();
        cluster.waitForConvergence();
        cluster.scheduler.runFor(1000);
        cluster.network.isolateHost(first.machine);
        assertThat(leader.promoteLearner(learner.info.id())).isTrue();

        // The next leader reaches only the learner, and is then lost.
        Predicate<ReplicaNode> isLeader = node -> node.getStatus(0).role() == ReplicaRole.LEADER;
        assertThat(cluster.scheduler.runUntil(() -> isLeader.test(second) || isLeader.test(third), 10_000))
                .isTrue();
        ReplicaNode successor = isLeader.test(second) ? second : third;
        successor.machine.blockFramesTo((successor == second ? third : second).machine);
        cluster.scheduler.runFor(100);
        successor.cutPower();
        cluster.network.healPartitions();
        assertThat(cluster.tryCommitEntry(0, 20_000)).isTrue();
    }

    private void checkNoElectionAfterRollback(SimulatedDisk backup) {
        third.kill();
        cluster.commitEntries(0, 5);
        first.kill();
        third.start();
        second.rollBackDisk(backup);
        second.start();
        second.host.bootstrapShard(cluster.getInitialMembership(0), false);
        assertThat(cluster.tryCommitEntry(0, 10_000)).isFalse();

        // The watermark now matches the old disk, which must not end the recovery.
        second.kill();
        second.start();
        assertThat(cluster.tryCommitEntry(0, 10_000)).isFalse();
        assertThat(second.getStatus(0).role()).isEqualTo(ReplicaRole.RECOVERING);
        cluster.waitForConvergence();
    }
}
