package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.core.heap.HeapBudget;
import io.postrider.protocol.calls.ControllerScope;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.rpc.DataResponse.Reason;
import io.postrider.protocol.value.Values;
import io.postrider.simulator.engine.EngineFaults;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.harness.SimulatedNode;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SendStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** State that grows without end on nodes with a tiny heap. */
class HeapLimitsTest {
    private static final int HEAP_BYTES = 128 << 10;

    private Scenario scenario;
    private SimulatedCluster cluster;
    private MailboxHistory rig;

    HeapLimitsTest() {
        startCluster(HEAP_BYTES);
    }

    @Test
    void longBacklogIsRefusedUntilItDrainsWhileOtherMailboxesContinue() {
        MailboxHistory unread = scenario.createMailbox("unread", scenario.getMachine(0));
        SendStream stream = scenario.openStream("unread");
        scenario.startTraffic(stream, 1000);
        cluster.waitUntil("a send is refused", () -> scenario.countRefusals(Reason.BACKLOG_FULL) > 0);
        scenario.stopTraffic();

        assertThat(unread.state.inbox.getEventCount() * HeapBudget.EVENT_BYTES)
                .isBetween(HEAP_BYTES / 8L, HEAP_BYTES / 5L);
        assertThat(listReasons()).singleElement().asString().contains("'unread'", "the node's heap allows");
        scenario.sendMessages(scenario.openStream("rig"), 10);

        cluster.await(scenario.operator.attachGroup(
                Selector.of("unread"), HandlerRuntime.defineGroup("reader", "version 1")));
        scenario.finishAndCheck();
        assertThat(unread.getGroup("reader").countRuns(Handler.MESSAGE)).isEqualTo(stream.messages.size());
    }

    @Test
    void newChannelsWaitForTheEndOfAShortage() {
        MailboxHistory alerts = scenario.createMailbox("alerts", scenario.getMachine(1), "reader");
        SendStream established = scenario.openStream("alerts");
        SimulatedNode node = cluster.findLeader(alerts.shardId).getNode();
        node.setLiveHeapBytes(HEAP_BYTES / 10 * 9);

        setMessageHandler(run -> scenario.history.emitMessage(run, "alerts", 20));
        scenario.openStream("rig");
        scenario.openSender(null).getStream("alerts").sendMessage(20);
        scenario.sendMessages(established, 1);
        scenario.scheduler.runFor(3000);
        assertThat(alerts.state.channels.asList()).hasSize(1);
        assertThat(listReasons())
                .satisfiesExactly(
                        reason -> assertThat(reason).contains(node.getInfo().getName(), "refuses new state"),
                        // Its route to that mailbox is new too.
                        reason -> assertThat(reason).contains("'rig'", "'check' is paused"));

        node.setLiveHeapBytes(0);
        scenario.finishAndCheck();
        assertThat(rig.state.getDeadLetters()).isEmpty();
        assertThat(alerts.getGroup("reader").countRuns(Handler.MESSAGE)).isEqualTo(4);
    }

    @Test
    void shortageDoesNotRefuseTheRetransmissionOfALoggedAttach() {
        SimulatedNode node = cluster.findLeader(rig.shardId).getNode();
        List<SimulatedMachine> followers = cluster.getMachines().subList(1, 3);
        List<Runnable> deliveries = new ArrayList<>();
        cluster.getNetwork().addFilter((_, _, type, frame, delivery) -> {
            if (Transmissions.hasTicket(type, frame)) {
                if (deliveries.isEmpty()) {
                    followers.forEach(SimulatedMachine::pause);
                }
                deliveries.add(delivery);
            }
            return true;
        });
        CompletableFuture<?> attachment =
                scenario.operator.attachGroup(Selector.of("rig"), HandlerRuntime.defineGroup("second", "version 1"));
        cluster.waitUntil("the attach is sent", () -> !deliveries.isEmpty());
        scenario.scheduler.runFor(100);

        node.setLiveHeapBytes(HEAP_BYTES / 10 * 9);
        deliveries.getFirst().run();
        scenario.scheduler.runFor(100);
        followers.forEach(SimulatedMachine::resume);

        cluster.await(attachment);
        assertThat(rig.state.groups).hasSize(2);
    }

    @Test
    void shortageRefusesLargeParamsCodeAndControllers() {
        cluster.findLeader(rig.shardId).getNode().setLiveHeapBytes(HEAP_BYTES / 10 * 9);
        String text = "x".repeat(1000);

        for (CompletableFuture<?> call : List.of(
                setParams(text),
                scenario.operator.replaceGroup(Selector.of("rig"), HandlerRuntime.defineGroup("check", text), false),
                scenario.operator.setController(ControllerScope.ofMailbox("rig"), text))) {

            scenario.assertFailure(call, ErrorCode.LIMIT_EXCEEDED, "of live data");
        }
    }

    @Test
    void shortageThatBeginsDuringTheCopyAbortsTheMove() {
        scenario.createMailbox("large", scenario.getMachine(0));
        SendStream stream = scenario.openStream("large");
        stream.sendMessage(100_000);
        scenario.waitUntilAnswered(stream);
        MailboxHistory neighbor = scenario.createMailbox("neighbor", scenario.getMachine(1));
        SimulatedNode destination = cluster.findLeader(neighbor.shardId).getNode();
        CompletableFuture<Void> reservation =
                scenario.runAtStep("ReserveMailbox", () -> destination.setLiveHeapBytes(HEAP_BYTES / 10 * 9));

        scenario.assertFailure(
                scenario.startMove("large", scenario.getMachine(1)), ErrorCode.LIMIT_EXCEEDED, "of live data");

        assertThat(reservation).isDone();
    }

    @Test
    void outboxExceedsItsLimitByOneRunAtMost() {
        MailboxHistory backlog = scenario.createMailbox("backlog", scenario.getMachine(0));
        scenario.sendMessages(scenario.openStream("backlog"), 50);
        cluster.getHandlers().setBehavior(run -> scenario.history.emitMessage(run, "missing", 1000));

        cluster.await(scenario.operator.attachGroup(
                Selector.of("backlog"), HandlerRuntime.defineGroup("check", "version 1")));
        scenario.scheduler.runFor(3000);

        assertThat(backlog.state.getUndeliveredBytes()).isLessThan(2 * HEAP_BYTES / 32);
    }

    @Test
    @ExpectedToFail(value = "K35", withExceptions = AssertionError.class)
    void shortageOfAFollowerStopsGrowthThatPrecedesItsReport() {
        cluster.groupReplicasByShard().get(rig.shardId).stream()
                .filter(replica -> replica != cluster.findLeader(rig.shardId))
                .forEach(replica -> replica.getNode().setLiveHeapBytes(HEAP_BYTES / 10 * 9));

        scenario.openSender(null).getStream("rig").sendMessage(20);
        scenario.scheduler.runFor(3000);

        assertThat(rig.state.channels.asList()).isEmpty();
    }

    @Test
    void briefcaseThatAFollowerCannotHoldPausesItsGroup() {
        SendStream stream = scenario.openStream("rig");
        scenario.waitUntilHandled("rig");
        SimulatedNode follower = findFollower();
        follower.setLiveHeapBytes(HEAP_BYTES / 2);
        scenario.scheduler.runFor(1000);
        setMessageHandler(run -> run.writeField(HEAP_BYTES / 4));

        scenario.sendMessages(stream, 1);
        scenario.scheduler.runFor(3000);

        assertThat(follower.getPages().getHeapBudget().getStateBytes()).isLessThan(HEAP_BYTES / 8);
        assertThat(listReasons()).singleElement().asString().contains("'check' is paused", "a node with a replica");
        follower.setLiveHeapBytes(0);
        scenario.finishAndCheck();
    }

    @Test
    void everyReplicaReleasesTheChargeOfADeletedBriefcase() {
        setMessageHandler(run -> run.writeField(HEAP_BYTES / 4));
        scenario.waitUntilAnswered(scenario.openStream("rig"));
        scenario.waitUntilHandled("rig");
        scenario.scheduler.runFor(1000);
        assertThat(listStateBytes()).allMatch(byteCount -> byteCount > HEAP_BYTES / 4);

        cluster.await(scenario.operator.deleteMailbox(Selector.of("rig"), true));
        scenario.scheduler.runFor(2000);

        assertThat(listStateBytes()).containsOnly(0L);
    }

    @Test
    void shortageOfAFollowerStopsTheGrowthOfExistingMailboxes() {
        beginFollowerShortage();

        scenario.openSender(null).getStream("rig").sendMessage(20);
        scenario.scheduler.runFor(3000);

        assertThat(rig.state.channels.asList()).isEmpty();
        cluster.getNodes().forEach(node -> node.setLiveHeapBytes(0));
        cluster.waitUntil(
                "the channel opens", () -> !rig.state.channels.asList().isEmpty());
    }

    @Test
    void shortageTurnsNoMessageIntoADeadLetter() {
        MailboxHistory skipping = scenario.createMailbox("skipping", scenario.getMachine(0));
        cluster.await(scenario.operator.attachGroup(
                Selector.of("skipping"),
                HandlerRuntime.defineGroup("check", "version 1", Handler.ALL_MASK, GroupSpec.ErrorPolicy.DEAD_LETTER)));
        SendStream stream = scenario.openStream("skipping");
        scenario.waitUntilHandled("skipping");
        SimulatedNode node = cluster.findLeader(skipping.shardId).getNode();
        node.setLiveHeapBytes(HEAP_BYTES / 10 * 9);
        cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null) {
                run.emitEffect(new Effect.SetTimer("alarm", 10, false));
            }
        });
        scenario.sendMessages(stream, 1);
        scenario.scheduler.runFor(5000);
        assertThat(skipping.getGroup("check").countRuns(Handler.MESSAGE)).isEqualTo(1);

        node.setLiveHeapBytes(0);
        scenario.finishAndCheck();
        assertThat(skipping.state.getDeadLetters()).isEmpty();
        assertThat(skipping.getGroup("check").countRuns(Handler.MESSAGE)).isEqualTo(2);
    }

    @Test
    void refusalWithoutAShortageTurnsNoMessageIntoADeadLetter() {
        MailboxHistory skipping = scenario.createMailbox("skipping", scenario.getMachine(0));
        cluster.await(scenario.operator.attachGroup(
                Selector.of("skipping"),
                HandlerRuntime.defineGroup("check", "version 1", Handler.ALL_MASK, GroupSpec.ErrorPolicy.DEAD_LETTER)));
        HeapBudget budget =
                cluster.findLeader(skipping.shardId).getNode().getPages().getHeapBudget();
        cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null && budget.getRefusalCount() < 5) {
                budget.recordRefusal(1);
                run.throwError("the node's heap has no space");
            }
        });

        scenario.sendMessages(scenario.openStream("skipping"), 1);
        scenario.waitUntilHandled("skipping");

        assertThat(budget.getRefusalCount()).isEqualTo(5);
        assertThat(skipping.state.getDeadLetters()).isEmpty();
    }

    @Test
    void groupsPauseWhileOtherOutboxesFillTheQuotaAndThenResume() {
        MailboxHistory failing = scenario.createMailbox("failing", scenario.getMachine(0), "check");
        cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null) {
                scenario.history.emitMessage(
                        run, "missing", run.getInvocation().mailbox().equals("rig") ? 1100 : HEAP_BYTES / 32);
            }
        });
        scenario.openStream("failing");
        SendStream stream = scenario.openStream("rig");
        scenario.waitUntilHandled("rig");
        scenario.sendMessages(stream, 1);
        scenario.scheduler.runFor(1500);
        assertThat(rig.state.getDeadLetters()).hasSize(1);
        assertThat(listReasons())
                .anyMatch(reason -> reason.matches("mailbox 'rig'.*paused.*the node's heap allows 1024"));

        cluster.await(scenario.operator.deleteMailbox(Selector.of(failing.state.name), true));
        cluster.waitUntil("the group resumes", () -> rig.state.getDeadLetters().size() == 2);
    }

    @Test
    void timersWithNewNamesSuspendTheGroupAtTheLimit() {
        SendStream stream = scenario.openStream("rig");
        setMessageHandler(run -> {
            for (int index = 0; index < 60; index++) {
                run.emitEffect(
                        new Effect.SetTimer(run.getInvocation().message().offset() + "/" + index, 3_600_000, false));
            }
        });
        scenario.waitUntilHandled("rig");
        for (int count = 0; count < 2; count++) {
            scenario.sendMessages(stream, 1);
            scenario.scheduler.runFor(500);
        }
        assertThat(rig.state.groups[0].getTimers()).hasSize(60);
        assertThat(listReasons()).singleElement().asString().contains("suspended", "120 timers", "a fifth of its heap");
    }

    @Test
    void timersOfUnappliedCommitsCountTowardTheLimit() {
        SendStream stream = scenario.openStream("rig");
        scenario.waitUntilHandled("rig");
        delayReplication(0);
        setMessageHandler(run -> {
            for (int index = 0; index < 30; index++) {
                run.emitEffect(
                        new Effect.SetTimer(run.getInvocation().message().offset() + "/" + index, 3_600_000, false));
            }
        });

        scenario.startTraffic(stream, 10_000);
        scenario.scheduler.runFor(1000);

        assertThat(rig.state.groups[0].getTimers()).hasSize(90);
        assertThat(listReasons()).singleElement().asString().contains("suspended", "120 timers");
    }

    @Test
    void effectsOfUnappliedCommitsCountTowardTheDeadLetterLimit() {
        SendStream stream = scenario.openStream("rig");
        scenario.waitUntilHandled("rig");
        delayReplication(1);
        setMessageHandler(run -> scenario.history.emitMessage(run, "missing", 1000));
        scenario.sendMessages(stream, 2);
        cluster.waitUntil(
                "two sends have failed", () -> rig.state.getDeadLetters().size() == 2);

        scenario.sendMessages(stream, 100);
        scenario.scheduler.runFor(3000);

        // The fourth is the first to exceed a 32nd of the heap.
        assertThat(rig.state.getDeadLetters()).hasSizeBetween(3, 4);
    }

    @Test
    void handlersWaitWhileTheCommitWindowIsFull() {
        // The log lines would fill the tiny heap.
        startCluster(8 << 20);
        SendStream stream = scenario.openStream("rig");
        scenario.waitUntilHandled("rig");
        delayReplication(1);
        List<Long> unappliedRunCounts = new ArrayList<>();
        setMessageHandler(run -> {
            unappliedRunCounts.add(run.getInvocation().message().offset() - rig.state.groups[0].cursor);
            run.emitEffect(new Effect.Log(".".repeat(10_000)));
        });

        scenario.sendMessages(stream, 100);
        scenario.waitUntilHandled("rig");

        // The window has 64 KiB.
        assertThat(unappliedRunCounts).hasSize(100).contains(6L).allMatch(count -> count <= 6);
    }

    @Test
    void routesToDeletedMailboxesAreRemoved() {
        SendStream stream = scenario.openStream("rig");
        scenario.waitUntilHandled("rig");
        for (int index = 0; index < 60; index++) {
            String name = "session/" + index;
            scenario.createMailbox(name, scenario.getMachine(index % 3), "reader");
            setMessageHandler(run -> scenario.history.emitMessage(run, name, 0));
            scenario.sendMessages(stream, 1);
            scenario.waitUntilHandled("rig");
            if (index > 0) {
                cluster.await(scenario.operator.deleteMailbox(Selector.of(name), false));
            }
        }
        scenario.finishAndCheck();
        assertThat(rig.state.getRoutes())
                .extracting(route -> route.destination)
                .hasSizeLessThan(20)
                .contains("session/0");
        assertThat(rig.state.getDeadLetters()).isEmpty();
    }

    private void startCluster(int heapBytes) {
        scenario = new Scenario(1, ClusterSpec.ofMachines(3).withHeapBytes(heapBytes));
        cluster = scenario.cluster;
        rig = scenario.createMailbox("rig", scenario.getMachine(0), "check");
    }

    /**
     * Makes handlers much faster than the log, so that several commits are in flight. All frames between nodes are delayed,
     * because the leader would otherwise resign for a voter whose round trips seem shorter.
     */
    private void delayReplication(double partialCommitProbability) {
        cluster.getHandlers().setFaults(new EngineFaults(0, partialCommitProbability, 0, 20));
        cluster.getNetwork().addFilter((source, destination, _, _, delivery) -> {
            boolean isBetweenNodes = source.getNodeId() != 0 && destination.getNodeId() != 0;
            if (isBetweenNodes) {
                scenario.scheduler.scheduleMs(25, delivery);
            }
            return !isBetweenNodes;
        });
    }

    private List<String> listReasons() {
        return cluster.await(scenario.operator.getStatus()).reasons();
    }

    private void setMessageHandler(Consumer<Run> handler) {
        cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null
                    && run.getInvocation().mailbox().equals("rig")) {
                handler.accept(run);
            }
        });
    }

    private CompletableFuture<?> setParams(String text) {
        return scenario.operator.setParams(
                Selector.of("rig"), "check", _ -> Values.encode(Map.of("text", text)), false);
    }

    private void beginFollowerShortage() {
        findFollower().setLiveHeapBytes(HEAP_BYTES / 10 * 9);
        scenario.scheduler.runFor(3000);
    }

    private SimulatedNode findFollower() {
        return cluster.groupReplicasByShard().get(rig.shardId).stream()
                .filter(replica -> replica != cluster.findLeader(rig.shardId))
                .findFirst()
                .orElseThrow()
                .getNode();
    }

    private List<Long> listStateBytes() {
        return cluster.getNodes().stream()
                .map(node -> node.getPages().getHeapBudget().getStateBytes())
                .toList();
    }
}
