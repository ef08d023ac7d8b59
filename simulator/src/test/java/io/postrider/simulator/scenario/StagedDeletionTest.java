package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.calls.ControllerScope;
import io.postrider.protocol.client.BulkException;
import io.postrider.protocol.client.CallOptions;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Role;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.engine.ReceivedMessage;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.environment.SimulatedNetwork;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedClient;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SendStream;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A delete without force ends although its mailboxes are active, and makes none of their effects undeliverable. */
class StagedDeletionTest {
    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3));
    private final SimulatedCluster cluster = scenario.cluster;
    private final ClusterClient operator = scenario.operator;
    private final Map<String, Consumer<Run>> handlers = new HashMap<>();

    @BeforeEach
    void installHandlers() {
        cluster.getHandlers()
                .setBehavior(run -> handlers.getOrDefault(
                                run.getInvocation().mailbox()
                                        + run.getInvocation().handler(),
                                _ -> {})
                        .accept(run));
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 50})
    void deleteSucceedsIfTheBacklogDeletesTheMailbox(int messageCount) {
        createMailbox("job", 0, false);
        setHandler("job", Handler.MESSAGE, run -> {
            run.setDurationMs(20);
            if (run.getInvocation().message().offset() == messageCount - 1) {
                run.emitEffect(new Effect.DeleteMailbox("job", false));
            }
        });
        scenario.sendMessages(scenario.openSender(null).getStream("job"), messageCount);

        assertDeletion(startDeletion("job"));
        scenario.assertFailure(startDeletion("job"), ErrorCode.MAILBOX_NOT_FOUND, "job");
    }

    @ParameterizedTest
    @ValueSource(strings = {"busy", "*"})
    void deleteOfAnOverloadedMailboxWithARouteToItselfEnds(String pattern) {
        createMailbox("busy", 0, false);
        createMailbox("sink", 1, false);
        setHandler("busy", Handler.MESSAGE, run -> {
            run.setDurationMs(12);
            scenario.history.emitMessage(run, run.getInvocation().message().offset() == 0 ? "busy" : "sink", 20);
        });
        scenario.startTraffic(scenario.openStream("busy"), 8000);
        scenario.scheduler.runFor(1000);

        assertDeletion(startDeletion(pattern));
    }

    @ParameterizedTest
    @ValueSource(strings = {"agent", "*"})
    void deleteOfAMailboxThatKeepsMovingEnds(String pattern) {
        MailboxHistory agent = createMailbox("agent", 0, false);
        createMailbox("other", 0, false);
        setHandler("agent", Handler.ARRIVAL, run -> {
            run.setDurationMs(20);
            run.emitEffect(new Effect.MoveMailbox("agent", Target.ofMachine("machine-" + agent.state.epoch % 3)));
        });
        scenario.moveMailbox("agent", scenario.getMachine(1));
        cluster.waitUntil("the agent has moved itself", () -> agent.state.epoch > 4);

        assertDeletion(startDeletion(pattern));
    }

    @Test
    void bulkDeletePausesTheTimersOfACycle() {
        createMailbox("hub", 0, false);
        setHandler(
                "hub",
                Handler.MESSAGE,
                run -> scenario.history.emitMessage(
                        run, run.getInvocation().message().sender(), 20));
        for (int index = 0; index < 10; index++) {
            startReports("rig/" + index, 3);
        }

        assertDeletion(startDeletion("*"));
    }

    /** The paused timer bounds its mailbox's promise, which the later messages to the hub would await. */
    @Test
    void pausedTimerDoesNotStallTheMessagesThatABulkDeleteAwaits() {
        createMailbox("hub", 0, false);
        createMailbox("echo", 1, false);
        startReports("rig", 3);
        setHandler("hub", Handler.MESSAGE, run -> {
            ReceivedMessage message = run.getInvocation().message();
            if (!message.sender().equals("rig") && message.sequence() < 100) {
                scenario.history.emitMessage(run, "echo", 20);
            } else if (message.sender().equals("rig")) {
                scenario.history.emitMessage(run, "rig", 20);
            }
        });
        setHandler("echo", Handler.MESSAGE, run -> {
            run.setDurationMs(20);
            scenario.history.emitMessage(run, "hub", 20);
        });
        scenario.openStream("echo");
        scenario.scheduler.runFor(200);

        assertDeletion(startDeletion("*"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "move", "failover"})
    void pauseOutlastsALongStage(String fault) {
        MailboxHistory hub = createMailbox("hub", 0, true);
        MailboxHistory rig = startReports("rig", 300);
        setHandler("rig", Handler.MESSAGE, run -> scenario.history.emitMessage(run, "hub", 20));
        scenario.startTraffic(scenario.openStream("rig"), 100_000);
        for (int index = 0; index < 20; index++) {
            cluster.await(
                    operator.attachGroup(Selector.of("hub"), HandlerRuntime.defineGroup("g" + index, "version 1")));
        }
        setHandler("hub", Handler.DETACH, run -> run.setDurationMs(900));
        scenario.scheduler.runFor(1000);

        CompletableFuture<Void> deletion = startDeletion("*");
        cluster.waitUntil("the first stage has begun", hub::isDeletionStarted);
        if (fault.equals("move")) {
            scenario.moveMailbox(rig.name, scenario.getMachine(2));
        } else if (fault.equals("failover")) {
            scenario.getMachine(1).kill();
        }
        scenario.scheduler.runFor(15_000);
        assertThat(deletion).isNotDone();

        assertDeletion(deletion);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void firstSendDuringAnEarlierStageIsNoDeadLetter(boolean isCausedByTimer) {
        createMailbox("hub", 0, true);
        createMailbox("rig", 1, false);
        setHandler("hub", Handler.DETACH, run -> run.setDurationMs(900));
        setHandler("rig", Handler.MESSAGE, run -> run.emitEffect(new Effect.SetTimer("report", 500, false)));
        setHandler("rig", Handler.TIMER, run -> scenario.history.emitMessage(run, "hub", 20));
        if (isCausedByTimer) {
            scenario.openStream("rig");
        }
        SendStream stream = scenario.openSender(null).getStream("rig");

        CompletableFuture<Void> deletion = startDeletion("*");
        cluster.waitUntil("the first stage has begun", scenario.history.findMailbox("hub")::isDeletionStarted);
        if (!isCausedByTimer) {
            stream.sendMessage(20);
        }

        assertDeletion(deletion);
    }

    @ParameterizedTest
    @CsvSource({"Delete, 35000", "PauseInputs, 90000"})
    void callerThatIsCutOffCausesNoDeadLetter(String step, int outageMs) {
        createMailbox("hub", 0, true);
        startReports("rig", 300);
        SimulatedClient caller = cluster.addClient(Role.OPERATOR);
        SimulatedNetwork.FrameFilter filter = (from, _, _, _, _) -> !from.equals(caller.endpoint());
        var outage = scenario.runAtStep(step, () -> cluster.getNetwork().addFilter(filter));
        CompletableFuture<Void> deletion = caller.operations()
                .withOptions(CallOptions.DEFAULT.withTimeoutMs(120_000))
                .deleteMailbox(Selector.of("*"), false);
        cluster.await(outage);

        scenario.scheduler.runFor(outageMs);
        cluster.getNetwork().removeFilter(filter);

        assertDeletion(deletion);
    }

    @Test
    @ExpectedToFail(value = "N19", withExceptions = AssertionError.class)
    void callerOutageLongerThanThePauseCausesNoDeadLetter() {
        MailboxHistory hub = createMailbox("hub", 0, true);
        MailboxHistory rig = startReports("rig", 300);
        SimulatedClient caller = cluster.addClient(Role.OPERATOR);
        SimulatedNetwork.FrameFilter filter = (from, _, _, _, _) -> !from.equals(caller.endpoint());
        var outage = scenario.runAtStep("Delete", () -> cluster.getNetwork().addFilter(filter));
        var _ = caller.operations()
                .withOptions(CallOptions.DEFAULT.withTimeoutMs(120_000))
                .deleteMailbox(Selector.of("*"), false);
        cluster.await(outage);
        scenario.scheduler.runFor(Operation.PauseInputs.DURATION_MS - 5000);
        assertThat(hub.phase).isEqualTo(MailboxHistory.Phase.DELETED);
        assertThat(rig.state.getDeadLetters()).isEmpty();

        scenario.scheduler.runFor(15_000);

        assertThat(rig.state.getDeadLetters()).isEmpty();
    }

    @Test
    void deletionThatHasBegunIsUnknownInEachCall() {
        createMailbox("hub", 0, true);
        createMailbox("rig", 1, false);
        setHandler("hub", Handler.DETACH, run -> run.throwError("no report"));

        for (int count = 0; count < 2; count++) {
            BulkException exception =
                    (BulkException) scenario.assertFailure(startDeletion("*"), ErrorCode.GROUP_SUSPENDED, "hub");

            assertThat(exception.getUnknown()).containsOnlyKeys("hub");
            assertThat(exception.getFailed()).containsOnlyKeys("rig");
        }
    }

    @Test
    void timeoutOfThePauseIsNotApplied() {
        createMailbox("hub", 0, true);
        createMailbox("rig", 1, false);
        cluster.getNetwork()
                .addFilter((_, _, type, frame, _) -> type != FrameType.REQUEST
                        || !(RequestFrame.CODEC.decode(frame).request() instanceof DataRequest.Execute execute
                                && execute.groups().getFirst().operation() instanceof Operation.PauseInputs));

        BulkException exception = (BulkException) scenario.assertFailure(
                operator.withOptions(CallOptions.DEFAULT.withTimeoutMs(1000)).deleteMailbox(Selector.of("*"), false),
                ErrorCode.TIMEOUT,
                "no progress");

        assertThat(exception.getFailed()).containsOnlyKeys("hub", "rig");
        assertThat(exception.getUnknown()).isEmpty();
    }

    @Test
    void pauseEndsAfterACancellation() {
        MailboxHistory hub = createMailbox("hub", 0, true);
        MailboxHistory rig = startReports("rig", 300);
        CompletableFuture<Void> deletion = startDeletion("*");
        cluster.waitUntil("the rig is paused", () -> rig.state.inputPauseCount > 0);

        deletion.cancel(false);
        scenario.scheduler.runFor(1000);

        assertThat(List.of(hub, rig)).allMatch(mailbox -> mailbox.state.inputPauseCount == 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pauseOfADeadCallerExpires(boolean keepsMoving) {
        createMailbox("hub", 0, true);
        MailboxHistory rig = startReports("rig", 300);
        SimulatedClient caller = cluster.addClient(Role.OPERATOR);
        var _ = caller.operations().deleteMailbox(Selector.of("*"), false);
        cluster.waitUntil("the rig is paused", () -> rig.state.inputPauseCount > 0);

        caller.kill();
        for (int index = 0; index < Operation.PauseInputs.DURATION_MS / 5000 + 1; index++) {
            scenario.moveMailbox("rig", scenario.getMachine(keepsMoving ? index % 3 : 1));
            scenario.scheduler.runFor(5000);
        }

        assertThat(rig.state.inputPauseCount).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"coordinator", "relay"})
    void coordinatorOutlastsTheDetachHandlersOfItsWorkers(String destination) {
        MailboxHistory coordinator = createMailbox("coordinator", 0, true);
        createMailbox("relay", 2, false);
        setHandler("relay", Handler.MESSAGE, run -> scenario.history.emitMessage(run, "coordinator", 20));
        for (String worker : List.of("worker/1", "worker/2")) {
            createMailbox(worker, 1, true);
            setHandler(worker, Handler.DETACH, run -> scenario.history.emitMessage(run, destination, 20));
        }
        setHandler("coordinator", Handler.MESSAGE, run -> {
            if (run.getInvocation().message().offset() == 0) {
                List.of("worker/1", "worker/2").forEach(worker -> scenario.history.emitMessage(run, worker, 20));
            }
        });
        scenario.openStream("relay");

        assertDeletion(startDeletion("*"));

        assertThat(coordinator.events).hasSize(3);
    }

    @Test
    void bulkDeleteDeliversTheFirstSendOfOneDetachHandlerToAnother() {
        createMailbox("first", 0, true);
        MailboxHistory last = createMailbox("last", 1, true);
        scenario.openStream("last");
        setHandler("first", Handler.DETACH, run -> scenario.history.emitMessage(run, "last", 20));

        assertDeletion(startDeletion("*"));

        assertThat(last.events).hasSize(2);
    }

    @Test
    void bulkDeleteSucceedsIfDetachHandlersSendOnlyToPeersThatHaveNotLeft() {
        List<String> names = List.of("first", "second");
        Set<String> notifiedNames = new HashSet<>();
        names.forEach(name -> createMailbox(name, names.indexOf(name), true));
        cluster.getHandlers().setBehavior(run -> {
            String name = run.getInvocation().mailbox();
            if (run.getInvocation().message() != null) {
                notifiedNames.add(name);
            } else if (run.getInvocation().handler() == Handler.DETACH && !notifiedNames.contains(name)) {
                scenario.history.emitMessage(run, names.get(1 - names.indexOf(name)), 20);
            }
        });

        CompletableFuture<Void> deletion = startDeletion("*");
        cluster.waitUntil("the deletion has ended", deletion::isDone);

        assertThat(deletion).isCompleted();
        assertThat(notifiedNames).hasSize(1);
    }

    @Test
    @ExpectedToFail(value = "K66", withExceptions = AssertionError.class)
    void bulkDeleteSucceedsIfTwoDetachHandlersSendToEachOther() {
        createMailbox("first", 0, true);
        createMailbox("second", 1, true);
        setHandler("first", Handler.DETACH, run -> scenario.history.emitMessage(run, "second", 20));
        setHandler("second", Handler.DETACH, run -> scenario.history.emitMessage(run, "first", 20));

        CompletableFuture<Void> deletion = startDeletion("*");
        cluster.waitUntil("the deletion has ended", deletion::isDone);

        assertThat(deletion).isCompleted();
    }

    @Test
    void previewOfOnDetachLeavesNoTrace() {
        MailboxHistory sink = scenario.createMailbox("sink", scenario.getMachine(2), "check");
        List<MailboxHistory> rigs =
                List.of(createMailbox("rig/sending", 0, true), createMailbox("rig/failing", 1, true));
        setHandler("rig/sending", Handler.DETACH, run -> scenario.history.emitMessage(run, "sink", 20));
        setHandler("rig/failing", Handler.DETACH, run -> run.throwError("no report"));
        cluster.await(operator.setController(ControllerScope.CLUSTER, "allowDelete"));

        scenario.assertFailure(startDeletion("rig/*"), ErrorCode.VETOED, "allowDelete");

        rigs.forEach(rig -> scenario.openStream(rig.name));
        scenario.finishAndCheck();
        assertThat(cluster.getHandlers().getRuns())
                .filteredOn(run -> run.getInvocation().handler() == Handler.DETACH)
                .hasSize(2);
        assertThat(rigs).allMatch(rig -> rig.getGroup("check").countRuns(Handler.MESSAGE) == 1);
        assertThat(sink.events).isEmpty();
    }

    @Test
    void unreadMessageThatNoDetachHandlerDiscardsFailsTheDelete() {
        MailboxHistory parent = createMailbox("parent", 0, true);
        scenario.createMailbox("trace", scenario.getMachine(1));
        scenario.openStream("trace");

        scenario.assertFailure(startDeletion("*"), ErrorCode.UNREAD_MESSAGES, "trace");

        assertThat(parent.isDeletionStarted()).isFalse();
    }

    @Test
    void pauseEndsAfterAFailedDelete() {
        MailboxHistory hub = createMailbox("hub", 0, true);
        startReports("rig", 300);
        SendStream stream = scenario.openStream("rig");
        cluster.await(operator.setController(ControllerScope.ofMailbox("hub"), "allowDelete"));
        scenario.assertFailure(startDeletion("*"), ErrorCode.VETOED, "allowDelete");
        scenario.moveMailbox("rig", scenario.getMachine(2));
        int reportCount = hub.events.size();

        stream.sendMessage(20);
        scenario.scheduler.runFor(15_000);

        assertThat(stream.getUnansweredCount()).isZero();
        // Timers then wait for the client for as long as it was blocked.
        scenario.scheduler.runFor(10_000);
        assertThat(hub.events).hasSizeGreaterThan(reportCount);
    }

    @Test
    void unreadMessageFailsABulkDeleteBeforeItsFirstStage() {
        MailboxHistory source = createMailbox("source", 0, false);
        scenario.createMailbox("sink", scenario.getMachine(1));
        setHandler("source", Handler.MESSAGE, run -> scenario.history.emitMessage(run, "sink", 20));
        scenario.openStream("source");

        scenario.assertFailure(startDeletion("*"), ErrorCode.UNREAD_MESSAGES, "sink");

        assertThat(source.isDeletionStarted()).isFalse();
    }

    @Test
    void bulkDeleteSucceedsIfOnDetachDiscardsTheUnreadMessages() {
        createMailbox("parent", 0, true);
        scenario.createMailbox("trace", scenario.getMachine(1));
        setHandler("parent", Handler.MESSAGE, run -> scenario.history.emitMessage(run, "trace", 20));
        setHandler("parent", Handler.DETACH, run -> run.emitEffect(new Effect.DeleteMailbox("trace", true)));
        scenario.openStream("parent");

        CompletableFuture<?> deletion = startDeletion("*");
        cluster.waitUntil("the deletion has ended", deletion::isDone);

        assertThat(deletion).isCompleted();
    }

    @Test
    void bulkDeleteWaitsForASubscriberThatAdvances() {
        createMailbox("source", 0, false);
        scenario.createMailbox("sink", scenario.getMachine(1));
        var subscription = cluster.await(operator.openSubscription("sink", "reader"));
        setHandler("source", Handler.MESSAGE, run -> scenario.history.emitMessage(run, "sink", 20));
        scenario.sendMessages(scenario.openStream("source"), 9);

        CompletableFuture<Void> deletion = startDeletion("*");
        for (int offset = 0; offset < 10; offset++) {
            scenario.scheduler.runFor(500);
            cluster.await(subscription.acknowledge(offset));
        }

        assertDeletion(deletion);
    }

    @Test
    void detachHandlerCanDeleteAChildOfAnEarlierStage() {
        createMailbox("parent", 0, true);
        createMailbox("child", 1, true);
        setHandler("parent", Handler.DETACH, run -> run.emitEffect(new Effect.DeleteMailbox("child", false)));
        scenario.openStream("child");

        assertDeletion(startDeletion("*"));
    }

    @Test
    void deleteEffectCanBeRepeated() {
        MailboxHistory parent = createMailbox("parent", 0, false);
        createMailbox("child", 1, false);
        setHandler("parent", Handler.MESSAGE, run -> run.emitEffect(new Effect.DeleteMailbox("child", false)));

        scenario.sendMessages(scenario.openStream("parent"), 1);
        scenario.waitUntilHandled("parent");

        assertThat(parent.state.getDeadLetters()).isEmpty();
    }

    /** Creates a mailbox whose timer sends to {@code hub}. */
    private MailboxHistory startReports(String name, int periodMs) {
        MailboxHistory rig = createMailbox(name, 1, false);
        Consumer<Run> timerSetter = run -> run.emitEffect(new Effect.SetTimer("report", periodMs, false));
        setHandler(name, Handler.MESSAGE, run -> {
            if (run.getInvocation().message().offset() == 0) {
                timerSetter.accept(run);
            }
        });
        setHandler(name, Handler.TIMER, timerSetter.andThen(run -> scenario.history.emitMessage(run, "hub", 20)));
        scenario.openStream(name);
        scenario.scheduler.runFor(5L * periodMs);
        return rig;
    }

    private MailboxHistory createMailbox(String name, int machineIndex, boolean hasDetachHandler) {
        int handlerMask = Handler.ALL_MASK & ~(hasDetachHandler ? 0 : 1 << Handler.DETACH.ordinal());
        GroupSpec group = HandlerRuntime.defineGroup("check", "version 1", handlerMask, GroupSpec.ErrorPolicy.SUSPEND);
        Target target = Target.ofMachine(scenario.getMachine(machineIndex).getName());
        cluster.await(operator.createMailbox(new MailboxSpec(name, target, List.of(group), null)));
        scenario.waitUntilHandled(name);
        return scenario.history.findMailbox(name);
    }

    private void setHandler(String mailbox, Handler handler, Consumer<Run> behavior) {
        handlers.put(mailbox + handler, behavior);
    }

    private CompletableFuture<Void> startDeletion(String pattern) {
        return operator.deleteMailbox(Selector.of(pattern), false);
    }

    private void assertDeletion(CompletableFuture<Void> deletion) {
        for (int elapsedSeconds = 0; elapsedSeconds < 40 && !deletion.isDone(); elapsedSeconds++) {
            scenario.scheduler.runFor(1000);
        }
        assertThat(deletion).isCompleted();
        scenario.finishAndCheck();
    }
}
