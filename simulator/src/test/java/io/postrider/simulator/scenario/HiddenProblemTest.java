package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.cluster.ClusterStatus;
import io.postrider.protocol.cluster.ShardReport;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.simulator.engine.HandlerBehavior;
import io.postrider.simulator.environment.Host;
import io.postrider.simulator.environment.SimulatedNetwork;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.history.MailboxHistory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Problems that no single leader's replicas and inboxes show make the cluster unhealthy. */
class HiddenProblemTest {
    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(4));
    private final MailboxHistory mailbox = scenario.createMailbox("rig", scenario.getMachine(0), "check");

    @Test
    void lostLinkBetweenFollowersIsReported() {
        List<Host> followers = scenario.cluster.groupReplicasByShard().get(mailbox.shardId).stream()
                .map(replica -> replica.getNode().getMachine().getHost())
                .filter(host -> host != scenario.getMachine(0).getHost())
                .toList();
        followers.getFirst().blockFramesTo(followers.getLast());
        scenario.scheduler.runFor(60_000);
        assertThat(getStatus().degradedShards())
                .anyMatch(shard ->
                        shard.shardId() == mailbox.shardId && shard.reason().contains("cannot reach"));
        assertRecovery();
    }

    @Test
    void outboxThatAdvancesButFallsBehindIsReported() {
        scenario.cluster
                .getHandlers()
                .setBehavior(run -> run.emitEffect(
                        new Effect.CreateMailbox(new MailboxSpec("child", Target.ANY, List.of(), null))));
        scenario.cluster.getNetwork().setLatencyNanos(10_000_000);
        scenario.startTraffic(scenario.openStream("rig"), 20_000);
        scenario.scheduler.runFor(5000);
        assertThat(getStatus().reasons()).isEmpty();

        scenario.scheduler.runFor(20_000);
        for (int index = 0; index < 10; index++) {
            scenario.scheduler.runFor(1000);
            assertThat(getStatus().reasons())
                    .singleElement()
                    .asString()
                    .startsWith("mailbox 'rig' has a lagging outbox");
        }
        scenario.cluster.getNetwork().setLatencyNanos(200_000);
        assertRecovery();
    }

    @Test
    void problemsOfMovingMailboxAreReported() {
        scenario.cluster.getHandlers().setBehavior(run -> run.emitEffect(new Effect.DeleteMailbox("missing", false)));
        scenario.openStream("rig");
        scenario.cluster.waitUntil(
                "the effect has failed", () -> !mailbox.state.getDeadLetters().isEmpty());
        scenario.cluster.getHandlers().setBehavior(HandlerBehavior.NO_EFFECTS);

        for (int index = 1; index <= 12; index++) {
            CompletableFuture<?> move = scenario.startMove("rig", scenario.getMachine(index % 4));
            while (!move.isDone()) {
                ClusterStatus status = getStatus();
                assertThat(status.reasons()).anyMatch(reason -> reason.contains("has dead letters"));
                assertThat(status.sumReports(ShardReport::mailboxCount)).isPositive();
            }
            assertThat(getStatus().sumReports(ShardReport::deadLetterCount)).isEqualTo(1);
        }
    }

    @Test
    void movingMailboxIsCountedOnce() {
        ClusterStatus status = getStatusAcrossMove(1);

        assertThat(status.sumReports(ShardReport::mailboxCount)).isOne();
        assertThat(status.sumReports(ShardReport::suspendedGroupCount)).isOne();
        assertThat(status.sumReports(ShardReport::backlogBytes))
                .isBetween(1L, getStatus().sumReports(ShardReport::backlogBytes));
        assertThat(status.listLagging()).hasSize(1);
    }

    @Test
    void mailboxThatMovesEarlyInTheTermOfItsSourceIsCountedOnce() {
        scenario.getMachine(0).kill();
        scenario.scheduler.runFor(2000);
        scenario.getMachine(0).start();
        scenario.cluster.waitUntil(
                "machine-0 leads again",
                () -> scenario.cluster.findLeader(mailbox.shardId) != null
                        && scenario.getLeaderMachine(mailbox.shardId) == scenario.getMachine(0));
        scenario.scheduler.runFor(3000);
        assertThat(getStatus().sumReports(ShardReport::mailboxCount)).isOne();

        assertThat(moveDuringStatusRequest(1).sumReports(ShardReport::mailboxCount))
                .isOne();
    }

    @Test
    void backlogOfMovingMailboxIsReported() {
        assertThat(getStatusAcrossMove(0).sumReports(ShardReport::backlogBytes)).isPositive();
    }

    @Test
    void lagOfMovingMailboxIsReported() {
        assertThat(getStatusAcrossMove(0).listLagging()).hasSize(1);
    }

    /** Moves a mailbox with a backlog from machine 0 to machine 1. Only {@code lateMachineIndex} reports after the move. */
    private ClusterStatus getStatusAcrossMove(int lateMachineIndex) {
        scenario.cluster.getHandlers().setBehavior(run -> run.throwError("invalid reading"));
        scenario.openStream("rig");
        scenario.scheduler.runFor(10_000);
        return moveDuringStatusRequest(lateMachineIndex);
    }

    private ClusterStatus moveDuringStatusRequest(int lateMachineIndex) {
        long lateNodeId = scenario.getMachine(lateMachineIndex)
                .getNodes()
                .getFirst()
                .getInfo()
                .id();
        SimulatedNetwork.FrameFilter reportFilter = (_, destination, type, frame, _) -> type != FrameType.REQUEST
                || destination.getNodeId() != lateNodeId
                || !(RequestFrame.CODEC.decode(frame).request() instanceof ClusterRequest.GetNodeReport);
        scenario.cluster.getNetwork().addFilter(reportFilter);
        CompletableFuture<ClusterStatus> status = scenario.operator.getStatus();
        scenario.scheduler.runFor(20);
        scenario.moveMailbox("rig", scenario.getMachine(1));
        scenario.cluster.getNetwork().removeFilter(reportFilter);
        return scenario.cluster.await(status);
    }

    private void assertRecovery() {
        scenario.finishAndCheck();
        scenario.scheduler.runFor(10_000);
        assertThat(getStatus().reasons()).isEmpty();
    }

    private ClusterStatus getStatus() {
        return scenario.cluster.await(scenario.operator.getStatus());
    }
}
