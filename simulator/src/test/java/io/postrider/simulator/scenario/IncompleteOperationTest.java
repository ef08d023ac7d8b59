package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.calls.ControllerScope;
import io.postrider.protocol.client.BulkException;
import io.postrider.protocol.client.CallOptions;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.client.WaitOptions;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.engine.Invocation;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.history.GroupHistory;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SendStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A delete or detach that fails can be repaired without a loss, and a wait covers a mailbox's effects on itself. */
class IncompleteOperationTest {
    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3));
    private final SimulatedCluster cluster = scenario.cluster;
    private final ClusterClient operator = scenario.operator;
    private boolean isRepaired;

    /** With a failure at offset 0, nothing is known of the destinations of the suspended stage. */
    @ParameterizedTest
    @CsvSource({"0, false", "2, false", "2, true"})
    void failedBulkDeleteKeepsTheLaterStages(int failingOffset, boolean hasDetachHandler) {
        List<MailboxHistory> stages = createPipeline(failingOffset);
        if (hasDetachHandler) {
            cluster.await(
                    operator.attachGroup(Selector.of("stage/2"), HandlerRuntime.defineGroup("total", "version 1")));
        }

        scenario.assertFailure(
                operator.deleteMailbox(Selector.of("stage/*"), false), ErrorCode.GROUP_SUSPENDED, "stage/1");

        isRepaired = true;
        cluster.await(operator.resumeGroup(Selector.of("stage/1"), "check", false));
        scenario.finishAndCheck();
        assertThat(stages.getLast().events).hasSize(5);
    }

    @Test
    void timedOutTransitiveWaitListsTheMailboxesOfEarlierRounds() {
        scenario.createMailbox("rig", scenario.getMachine(0), "check");
        scenario.createMailbox("loop", scenario.getMachine(1), "check");
        cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null) {
                scenario.history.emitMessage(run, "loop", 20);
            }
        });
        scenario.openStream("rig");

        var wait = operator.withOptions(CallOptions.DEFAULT.withTimeoutMs(1000))
                .waitUntilHandled(Selector.of("rig"), new WaitOptions(true, false));
        cluster.waitUntil("the wait ends", wait::isDone);

        assertThat(wait.exceptionNow()).isInstanceOfSatisfying(BulkException.class, exception -> {
            assertThat(exception.getCode()).isEqualTo(ErrorCode.TIMEOUT);
            assertThat(exception.getFailed()).containsOnlyKeys("rig", "loop");
        });
    }

    @Test
    void failedTransitiveWaitSucceedsOnlyForMailboxesWithoutDestinations() {
        for (String name : List.of("rig/relay", "rig/idle", "rig/suspended", "sink")) {
            scenario.createMailbox(name, scenario.getMachine(0), "check");
        }
        cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().mailbox().equals("rig/suspended")) {
                run.throwError("no reading");
            } else if (run.getInvocation().mailbox().equals("rig/relay")) {
                scenario.history.emitMessage(run, "sink", 20);
            }
        });
        scenario.openStream("rig/relay");
        scenario.openStream("rig/suspended");

        var wait = operator.waitUntilHandled(Selector.of("rig/*"), new WaitOptions(true, false));

        BulkException exception = (BulkException) scenario.assertFailure(wait, ErrorCode.GROUP_SUSPENDED, "");
        assertThat(exception.getPartialResults()).containsOnlyKeys("rig/idle");
        assertThat(exception.getFailed()).containsOnlyKeys("rig/relay", "rig/suspended");
    }

    @Test
    void vetoedBulkDeleteKeepsTheLaterStages() {
        List<MailboxHistory> stages = createPipeline(-1);
        cluster.await(operator.setController(ControllerScope.ofMailbox("stage/1"), "allowDelete"));

        scenario.assertFailure(operator.deleteMailbox(Selector.of("stage/*"), false), ErrorCode.VETOED, "allowDelete");

        assertThat(stages).extracting(MailboxHistory::isDeletionStarted).containsExactly(true, false, false);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void bulkDeletePausesTheSendersOfAnEarlierStage(boolean usesTimer) {
        MailboxHistory hub = scenario.createMailbox("site/hub", scenario.getMachine(0), "check");
        MailboxHistory rig = createMailbox(
                "site/rig", Handler.ALL_MASK & ~(1 << Handler.DETACH.ordinal()), GroupSpec.ErrorPolicy.SUSPEND);
        cluster.getHandlers().setBehavior(run -> {
            Invocation invocation = run.getInvocation();
            if (invocation.handler() == Handler.DETACH && invocation.mailbox().equals(hub.name)) {
                run.setDurationMs(800);
                scenario.history.emitMessage(run, rig.name, 20);
            } else if (invocation.handler() == Handler.TIMER
                    || (invocation.message() != null
                            && !invocation.message().sender().startsWith("site/"))) {
                scenario.history.emitMessage(run, hub.name, 20);
                run.emitEffect(usesTimer ? new Effect.SetTimer("heartbeat", 300, false) : new Effect.Log("relayed"));
            }
        });
        SendStream stream = scenario.openStream(rig.name);
        if (!usesTimer) {
            scenario.startTraffic(stream, 300_000);
        }
        scenario.scheduler.runFor(2000);

        cluster.await(operator.deleteMailbox(Selector.of("site/*"), false));

        scenario.finishAndCheck();
    }

    @Test
    void deletionDeliversTheSendsOfItsBacklogToItself() {
        MailboxHistory rig = scenario.createMailbox("rig", scenario.getMachine(0), "check");
        setHandler(Handler.MESSAGE, run -> {
            run.setDurationMs(10);
            if (run.getInvocation().message().offset() == 0) {
                run.emitEffect(new Effect.DeleteMailbox("rig", false));
            }
            if (!run.getInvocation().message().sender().equals("rig")) {
                scenario.history.emitMessage(run, "rig", 20);
            }
        });

        scenario.sendMessages(scenario.openSender(null).getStream("rig"), 100);
        scenario.scheduler.runFor(10_000);

        assertThat(rig.events).hasSize(200);
        assertThat(rig.phase).isEqualTo(MailboxHistory.Phase.DELETED);
        scenario.finishAndCheck();
    }

    @Test
    void deletionStopsAnEndlessLoopWithALetterThatCanBeReplayed() {
        MailboxHistory rig = scenario.createMailbox("rig", scenario.getMachine(0), "check");
        setHandler(Handler.MESSAGE, run -> {
            if (!isRepaired) {
                scenario.history.emitMessage(run, "rig", 20);
            }
        });
        scenario.openStream("rig");
        scenario.assertFailure(operator.deleteMailbox(Selector.of("rig"), false), ErrorCode.DEAD_LETTERS, "send rig");
        int eventCount = rig.events.size();

        isRepaired = true;
        cluster.await(operator.replayDeadLetters(Selector.of("rig"), false));
        scenario.scheduler.runFor(5000);

        assertThat(rig.events).hasSize(eventCount + 1);
        scenario.finishAndCheck();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void letterThatArisesDuringADeleteCanBeReplayed(boolean isEffect) {
        MailboxHistory rig = createMailbox("rig", Handler.ALL_MASK, GroupSpec.ErrorPolicy.DEAD_LETTER);
        GroupHistory group = rig.getGroup("check");
        setHandler(Handler.MESSAGE, run -> {
            long offset = run.getInvocation().message().offset();
            run.setDurationMs(10);
            if (offset == 0 && isEffect) {
                run.emitEffect(new Effect.DeleteMailbox("rig", false));
                run.emitEffect(new Effect.SetTimer("silence", 3000, false));
            } else if (offset == 99) {
                run.throwError("invalid reading");
            }
        });
        scenario.sendMessages(scenario.openSender(null).getStream("rig"), 100);
        scenario.assertFailure(operator.deleteMailbox(Selector.of("rig"), false), ErrorCode.DEAD_LETTERS, "onMessage");
        scenario.scheduler.runFor(20_000);

        assertThat(group.removed).isFalse();
        cluster.await(operator.replayDeadLetters(Selector.of("rig"), false));

        scenario.finishAndCheck();
        assertThat(group.countRuns(Handler.MESSAGE)).isEqualTo(100);
        assertThat(group.countRuns(Handler.TIMER)).isZero();
        assertThat(rig.isDeletionStarted()).isEqualTo(isEffect);
    }

    @Test
    void deleteEffectOnAnUnknownNameIsADeadLetter() {
        MailboxHistory rig = scenario.createMailbox("rig", scenario.getMachine(0), "check");
        setHandler(Handler.MESSAGE, run -> run.emitEffect(new Effect.DeleteMailbox("unknown", false)));

        scenario.openStream("rig");
        scenario.waitUntilHandled("rig");

        assertThat(rig.state.getDeadLetters()).extracting("subject").containsExactly("deleteMailbox unknown");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void arrivalDuringADetachRunsOnlyIfThatIsCancelled(boolean isCancelled) {
        MailboxHistory rig = scenario.createMailbox("rig", scenario.getMachine(0), "check");
        setHandler(Handler.MESSAGE, run -> {
            run.setDurationMs(100);
            if (isCancelled && !isRepaired && run.getInvocation().message().offset() == 49) {
                run.throwError("invalid reading");
            }
        });
        scenario.sendMessages(scenario.openSender(null).getStream("rig"), 50);
        CompletableFuture<?> detach = operator.detachGroup(Selector.of("rig"), "check", false);
        cluster.waitUntil("the detach begins", () -> rig.state.groups[0].isDetaching());
        scenario.moveMailbox("rig", scenario.getMachine(1));
        cluster.waitUntil("the detach ends", detach::isDone);

        isRepaired = true;
        CompletableFuture<?> continuation = isCancelled
                ? operator.resumeGroup(Selector.of("rig"), "check", false)
                : operator.attachGroup(Selector.of("rig"), HandlerRuntime.defineGroup("check", "version 2"));
        cluster.await(continuation);

        scenario.finishAndCheck();
        assertThat(rig.getGroup("check").countRuns(Handler.ARRIVAL)).isEqualTo(isCancelled ? 1 : 0);
    }

    @Test
    void transitiveWaitFollowsAMailboxThatMovesItselfAndEndsUnderTraffic() {
        MailboxHistory agent = scenario.createMailbox("agent", scenario.getMachine(0), "check");
        MailboxHistory report = scenario.createMailbox("report", scenario.getMachine(0), "check");
        cluster.getHandlers().setBehavior(run -> {
            Invocation invocation = run.getInvocation();
            if (invocation.mailbox().equals("agent")
                    && (invocation.message() == null || invocation.message().offset() == 0)) {
                run.setDurationMs(300);
                if (agent.state.epoch < 4) {
                    run.emitEffect(
                            new Effect.MoveMailbox("agent", Target.ofMachine("machine-" + agent.state.epoch % 3)));
                } else {
                    scenario.history.emitMessage(run, "report", 20);
                }
            }
        });
        scenario.startTraffic(scenario.openStream("agent"), 1000);

        cluster.await(operator.waitUntilHandled(Selector.of("agent"), new WaitOptions(true, false)));

        assertThat(report.getGroup("check").countRuns(Handler.MESSAGE)).isOne();
    }

    private List<MailboxHistory> createPipeline(int failingOffset) {
        List<MailboxHistory> stages = IntStream.range(0, 3)
                .mapToObj(index ->
                        createMailbox("stage/" + index, 1 << Handler.MESSAGE.ordinal(), GroupSpec.ErrorPolicy.SUSPEND))
                .toList();
        setHandler(Handler.MESSAGE, run -> {
            int index = stages.indexOf(
                    scenario.history.findMailbox(run.getInvocation().mailbox()));
            if (index == 1 && !isRepaired && run.getInvocation().message().offset() == failingOffset) {
                run.throwError("invalid reading");
            } else if (index < 2) {
                scenario.history.emitMessage(run, "stage/" + (index + 1), 20);
            }
        });
        scenario.sendMessages(scenario.openStream("stage/0"), 4);
        scenario.scheduler.runFor(5000);
        return stages;
    }

    private MailboxHistory createMailbox(String name, int handlerMask, GroupSpec.ErrorPolicy policy) {
        GroupSpec group = HandlerRuntime.defineGroup("check", "version 1", handlerMask, policy);
        cluster.await(operator.createMailbox(new MailboxSpec(name, Target.ANY, List.of(group), null)));
        scenario.waitUntilHandled(name);
        return scenario.history.findMailbox(name);
    }

    private void setHandler(Handler handler, Consumer<Run> behavior) {
        cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().handler() == handler) {
                behavior.accept(run);
            }
        });
    }
}
