package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.RecoveryMode;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.replication.api.Replica;
import io.postrider.replication.api.ReplicaStatus;
import io.postrider.replication.api.ReplicationSettings;
import io.postrider.server.node.config.NodeSettings;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SendStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Destroys a machine while a shard replaces a voter. Machine 0 leads the shard, and machines 1 and 2 follow. */
class MembershipFaultsTest {
    private static final int REPAIR_DELAY_MS = 1500;

    private Scenario scenario;
    private MailboxHistory mailbox;
    private SendStream stream;
    private Replica leader;

    /** Steps 2 to 5: the learner is committed, the promotion is appended and committed, the removal is appended. */
    static Stream<Arguments> listStepsAndMachines() {
        return IntStream.rangeClosed(2, 5)
                .boxed()
                .flatMap(step -> IntStream.range(0, 3).mapToObj(failedIndex -> Arguments.of(step, failedIndex)));
    }

    @AfterEach
    void checkThatEveryMessageIsHandled() {
        scenario.finishAndCheck();
        assertThat(mailbox.getGroup("check").countRuns(Handler.MESSAGE)).isEqualTo(stream.messages.size());
    }

    @ParameterizedTest
    @MethodSource("listStepsAndMachines")
    void silentVoterThatReturnsRestoresTheQuorum(int step, int failedIndex) {
        startCluster(4, 1);
        scenario.getMachine(2).pause();
        waitForMembershipSteps(step);
        scenario.getMachine(List.of(0, 1, 3).get(failedIndex)).destroy();
        scenario.getMachine(2).resume();
        scenario.sendMessages(stream, 3);
    }

    @ParameterizedTest
    @MethodSource("listStepsAndMachines")
    void drainOntoTheSameMachineSurvivesTheLossOfAnyMachine(int step, int failedIndex) {
        startCluster(3, 2);
        var _ = scenario.operator.drain(Target.ofNode(getVoter(2).getName()));
        waitForMembershipSteps(step);
        scenario.getMachine(failedIndex).destroy();
        scenario.sendMessages(stream, 3);
        scenario.cluster.addMachine().start();
    }

    @Test
    void followerWithHungDiskIsReplaced() {
        startCluster(4, 1);
        NodeInfo hung = getVoter(2);
        scenario.getMachine(2).getHost().setAddedDiskLatencyMs(40_000);
        scenario.sendMessages(stream, 3);
        assertThat(scenario.scheduler.runUntil(
                        () -> !hung.isIn(leader.getMembership().voters()), 15_000))
                .isTrue();

        scenario.getMachine(1).kill();
        stream.sendMessage(20);
        assertThat(scenario.scheduler.runUntil(() -> stream.getUnansweredCount() == 0, 500))
                .isTrue();
        scenario.getMachine(2).getHost().setAddedDiskLatencyMs(0);
        // Each queued disk task keeps its delay until the machine restarts.
        scenario.getMachine(2).cutPower();
    }

    @Test
    void spareGetsSnapshotInsteadOfLongLog() {
        startCluster(4, 1, ReplicationSettings.DEFAULT);
        for (int count = 0; count < 200; count++) {
            stream.sendIncompressibleMessage(10_000);
        }
        scenario.waitUntilAnswered(stream);
        scenario.waitUntilHandled("rig");
        long spareId = scenario.getMachine(3).getNodes().getFirst().getInfo().id();
        AtomicLong receivedBytes = new AtomicLong();
        scenario.cluster.getNetwork().addFilter((_, destination, _, frame, _) -> {
            receivedBytes.addAndGet(destination.getNodeId() == spareId ? frame.length() : 0);
            return true;
        });
        scenario.getMachine(2).kill();
        scenario.cluster.waitUntil(
                "the spare votes",
                () -> NodeInfo.listIds(leader.getMembership().voters()).contains(spareId));
        assertThat(receivedBytes.get()).isLessThan(500_000);
    }

    @Test
    void trustingDisksRevivesAShardWhoseLostVoterSeemedAlive() {
        startCluster(4, 1);
        long lostId = getVoter(1).id();
        List<Runnable> deliveries = new ArrayList<>();
        scenario.cluster.getNetwork().addFilter((source, _, type, _, delivery) -> {
            if (source.getNodeId() == lostId && type == FrameType.REPLICATION) {
                deliveries.add(delivery);
            }
            return true;
        });
        scenario.sendMessages(stream, 3);
        scenario.getMachine(1).destroy();
        scenario.getMachine(2).cutPower();
        for (int count = 0; count < 10; count++) {
            deliveries.forEach(Runnable::run);
            scenario.scheduler.runFor(500);
        }
        assertThat(leader.getStatus().role())
                .as("role after duplicate responses only")
                .isEqualTo(ReplicaStatus.ReplicaRole.CANDIDATE);
        scenario.getMachine(2).start();
        recoverShard(RecoveryMode.TRUST_DISKS);
        scenario.sendMessages(stream, 3);
    }

    @Test
    void trustingDisksRevivesAShardThatWasReplacingTheRebootedVoter() {
        startCluster(4, 1);
        scenario.getMachine(2).cutPower();
        waitForMembershipSteps(3);
        scenario.getMachine(1).destroy();
        scenario.getMachine(2).start();
        recoverShard(RecoveryMode.TRUST_DISKS);
        scenario.sendMessages(stream, 3);
    }

    /** The reconciler never appends such a removal, but a stored log may end with one. */
    @Test
    void forcedRecoveryLosesNothingAfterAnUncommittedRemovalOfTheLiveVoter() {
        startCluster(4, 1);
        scenario.getMachine(1).destroy();
        assertThat(leader.removeMember(getVoter(2).id())).isTrue();
        recoverShard(RecoveryMode.ACCEPT_DATA_LOSS);
        scenario.cluster.waitUntilReplicated();
        scenario.sendMessages(stream, 3);
    }

    private void startCluster(int machineCount, int nodesPerMachine) {
        startCluster(machineCount, nodesPerMachine, ReplicationSettings.TINY);
    }

    private void startCluster(int machineCount, int nodesPerMachine, ReplicationSettings replication) {
        ClusterSpec defaults = Scenario.createSpec(machineCount);
        NodeSettings settings = new NodeSettings(defaults.settings().shard(), replication, REPAIR_DELAY_MS, 0);
        scenario = new Scenario(
                1,
                new ClusterSpec(
                        machineCount, nodesPerMachine, 1, 1, defaults.limits(), settings, defaults.pageBytes()));
        mailbox = scenario.createMailbox("rig", scenario.getMachine(0), "check");
        stream = scenario.openStream("rig");
        leader = scenario.cluster.findLeader(mailbox.shardId).getReplica();
    }

    private NodeInfo getVoter(int machineIndex) {
        return leader.getMembership().voters().stream()
                .filter(voter ->
                        voter.machine().equals(scenario.getMachine(machineIndex).getName()))
                .findAny()
                .orElseThrow();
    }

    /** A step is the append or the commit of a membership entry on the leader. */
    private void waitForMembershipSteps(int stepCount) {
        for (int step = 1; step <= stepCount; step++) {
            String previous = describeMembership();
            scenario.cluster.waitUntil(
                    "membership step " + step, () -> !describeMembership().equals(previous));
        }
        assertThat(leader.getStatus().role()).isEqualTo(ReplicaStatus.ReplicaRole.LEADER);
    }

    private String describeMembership() {
        return leader.getMembership().version() + " "
                + leader.getStatus().followers().stream()
                        .map(ReplicaStatus.Follower::isVoter)
                        .toList();
    }

    private void recoverShard(RecoveryMode mode) {
        scenario.scheduler.runFor(4000);
        assertThat(scenario.cluster.await(scenario.operator.recover(mode))).contains(mailbox.shardId);
    }
}
