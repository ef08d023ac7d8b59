package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.model.LimitsRevision;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.history.HistoryListener;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SendStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LiveLimitsTest {
    private static final Map<String, Long> CHANGE = Map.of("maxBriefcaseBytes", 300L << 20);
    private static final Limits CHANGED = Limits.DEFAULT.withValues(CHANGE);

    private final Scenario scenario = new Scenario(1, Scenario.createSpec(6));

    @Test
    void nodesWithOtherFilesUseTheLimitsOfTheCatalogAfterAFullRestart() {
        assertThat(scenario.cluster.await(scenario.operator.setLimits(CHANGE))).isEqualTo(CHANGED);
        assertAllNodesHave(CHANGED);
        scenario.cluster.getMachines().forEach(SimulatedMachine::cutPower);
        scenario.cluster
                .getNodes()
                .forEach(node -> node.changeFileLimits(Limits.DEFAULT.withValues(Map.of("handlerTimeoutMs", 5L))));
        scenario.cluster.addMachine();
        scenario.cluster.startMachines();
        scenario.waitUntilSettled();

        assertAllNodesHave(CHANGED);
        assertThat(scenario.cluster.await(scenario.operator.readLimits())).isEqualTo(CHANGED);
    }

    @Test
    void movingMailboxBringsItsLimits() {
        scenario.createMailbox("rig", scenario.getMachine(0), "log");
        // Limits also spread through shared replicas, but not before this arrival.
        LimitsRevision revision = new LimitsRevision(Long.MAX_VALUE, CHANGED);
        var _ = scenario.runAtStep(
                "Depart",
                () -> scenario.getMachine(0).getNodes().getFirst().getLimits().adoptRevision(revision));
        List<Limits> limitsAtArrival = new ArrayList<>();
        scenario.history.addListener(new HistoryListener() {
            @Override
            public void onMailboxArrived(MailboxHistory mailbox, Mailbox arrived, int shardId) {
                limitsAtArrival.add(
                        scenario.history.getShadow(shardId).getState().getLimits());
            }
        });

        scenario.moveMailbox("rig", scenario.getMachine(3));

        assertThat(limitsAtArrival).containsExactly(CHANGED);
    }

    @Test
    void newLeaderHasTheLimitsOfItsPredecessor() {
        int shardId = scenario.createMailbox("rig", scenario.getMachine(0), "log").shardId;
        changeLimitsOnlyOn(scenario.getMachine(0));

        scenario.getMachine(0).kill();
        scenario.sendMessages(scenario.openStream("rig"), 3);
        scenario.waitUntilHandled("rig");

        assertThat(scenario.getLeaderMachine(shardId)
                        .getNodes()
                        .getFirst()
                        .getLimits()
                        .getLimits())
                .isEqualTo(CHANGED);
    }

    @Test
    void raisedBacklogLimitUnblocksASender() {
        scenario.cluster.await(scenario.operator.setLimits(Map.of("maxBacklogBytes", 500L)));
        scenario.createMailbox("rig", scenario.getMachine(0));
        SendStream stream = scenario.openStream("rig");
        for (int index = 0; index < 20; index++) {
            stream.sendMessage(100);
            scenario.scheduler.runFor(100);
        }
        assertThat(stream.acceptedCount).isBetween(1, 6);

        scenario.cluster.await(scenario.operator.setLimits(Map.of("maxBacklogBytes", 50_000L)));

        scenario.waitUntilAnswered(stream);
        assertThat(stream.getFailure()).isNull();
        assertThat(stream.acceptedCount).isGreaterThanOrEqualTo(20);
    }

    @Test
    void concurrentChangesOfDifferentLimitsBothApply() {
        Map<String, Long> other = Map.of("maxNameBytes", 300L);
        scenario.cluster.await(
                CompletableFuture.allOf(scenario.operator.setLimits(CHANGE), scenario.operator.setLimits(other)));

        assertAllNodesHave(CHANGED.withValues(other));
    }

    @Test
    void changeThatStoredDataCannotFollowIsRefused() {
        Map.of(
                        Map.of("maxMessageBytes", 100L, "maxBacklogBytes", 100L), "cannot fall to 100",
                        Map.of("handlerTimeoutMs", 2000L), "pass timeoutMs",
                        Map.of("maxBacklog", 1L), "unknown limit",
                        Map.of("maxOutboxBytes", 0L), "must be from 1")
                .forEach((change, text) ->
                        scenario.assertFailure(scenario.operator.setLimits(change), ErrorCode.INVALID_ARGUMENT, text));
        assertAllNodesHave(Limits.DEFAULT);
    }

    private void changeLimitsOnlyOn(SimulatedMachine machine) {
        long nodeId = machine.getNodes().getFirst().getInfo().id();
        scenario.cluster
                .getNetwork()
                .addFilter((_, destination, type, frame, _) -> type != FrameType.REQUEST
                        || destination.getNodeId() == nodeId
                        || !Set.of(ClusterRequest.Assign.class, ClusterRequest.Relay.class)
                                .contains(RequestFrame.CODEC
                                        .decode(frame)
                                        .request()
                                        .getClass()));
        scenario.assertFailure(scenario.operator.setLimits(CHANGE), ErrorCode.UNAVAILABLE, "the limits are saved, but");
    }

    private void assertAllNodesHave(Limits expected) {
        assertThat(scenario.cluster.getNodes())
                .extracting(node -> node.getLimits().getLimits())
                .containsOnly(expected);
    }
}
