package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.Uncertainty;
import io.postrider.protocol.rpc.Operation.PromiseTime.Kind;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SentMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** Operations and timeouts meet messages that are staged behind a buffered device. */
class OperationWaitTest {
    private final TimerScenario test = new TimerScenario("rig", "relay");
    private final SendStream console = test.openStream("console", "rig");

    @Test
    void eachAttachWaitsForItsOwnMessages() {
        SendStream logger = test.startLag("rig");
        for (String group : List.of("first", "second")) {
            SentMessage staged = stageMessage();
            CompletableFuture<?> attach = attachGroup(group);
            test.scheduler.runFor(4000);
            assertThat(attach).isNotDone();
            logger.promiseTime(0, Kind.SILENT);
            test.scenario.cluster.await(attach);
            assertThat(staged.acceptance.record().isMarked()).isFalse();
            test.scheduler.runFor(5000);
        }
    }

    @Test
    void attachDoesNotWaitForLaterMessages() {
        SendStream logger = test.startLag("rig");
        test.scenario.startTraffic(console, 100_000);
        test.scheduler.runFor(1000);
        CompletableFuture<?> attach = attachGroup("other");
        test.scheduler.runFor(2000);
        logger.promiseTime(1000, Kind.SILENT);
        test.scheduler.runFor(500);
        assertThat(attach).isCompleted();
        assertThat(console.messages.getLast().acceptance).isNull();
    }

    @Test
    void movesDoNotRestartTheWaitOfAnAttach() {
        test.startLag("rig");
        stageMessage();
        CompletableFuture<?> attach = attachGroup("other");
        assertThat(moveUntil(attach::isDone, 12_000)).isTrue();
        assertThat(attach).isCompleted();
    }

    @Test
    void movesDoNotRestartTheWaitForARelay() {
        test.scenario.cluster.await(test.scenario.operator.replaceGroup(
                Selector.of("rig"), HandlerRuntime.defineGroup("main", "2").withMaxLagMs(25_000), false));
        test.markHeartbeat(test.startLag("relay").sendBufferedMessage(0), List.of("rig"));
        test.scheduler.runFor(1000);
        SentMessage staged = stageMessage();
        assertThat(moveUntil(() -> staged.acceptance != null, 60_000)).isTrue();
    }

    @Test
    void deletionDoesNotWaitForAnAbsentSender() {
        test.startLag("rig");
        SentMessage staged = stageMessage();
        CompletableFuture<?> deletion = test.scenario.operator.deleteMailbox(Selector.of("rig"), false);
        test.scheduler.runFor(10_000);
        assertThat(deletion).isCompleted();
        assertThat(staged.acceptance.record().isMarked()).isTrue();
    }

    @Test
    void replayedDeadLetterFollowsTheStagedMessages() {
        GroupSpec strict =
                HandlerRuntime.defineGroup("strict", "1", Handler.ALL_MASK, GroupSpec.ErrorPolicy.DEAD_LETTER);
        test.scenario.cluster.await(test.scenario.operator.attachGroup(Selector.of("rig"), strict));
        SendStream logger = test.startLag("rig");
        test.runHook = run -> {
            if (run.getInvocation().message() != null
                    && run.getInvocation().definition().name().equals("strict")) {
                run.throwError("no calibration");
            }
        };
        logger.sendBufferedMessage(0);
        test.scheduler.runFor(1000);
        List<String> senders = new ArrayList<>();
        test.runHook = run -> {
            if (run.getInvocation().message() != null
                    && run.getInvocation().definition().name().equals("strict")) {
                senders.add(run.getInvocation().message().sender());
            }
        };
        stageMessage();
        var _ = test.scenario.operator.replayDeadLetters(Selector.of("rig"), false);
        test.scheduler.runFor(2000);
        logger.promiseTime(0, Kind.SILENT);
        test.scheduler.runFor(1000);
        assertThat(senders).startsWith("console").endsWith("logger");
    }

    @Test
    void shortMaxLagOfAnotherGroupRaisesNoAlarm() {
        test.scenario.cluster.await(test.scenario.operator.attachGroup(
                Selector.of("rig"), HandlerRuntime.defineGroup("other", "1").withMaxLagMs(2000)));
        test.markHeartbeat(test.startLag("rig").sendBufferedMessage(0), List.of());
        test.scheduler.runFor(595_000);
        assertThat(test.alarms).isEmpty();
        test.scheduler.runFor(10_000);
        assertThat(test.listMarks()).containsExactly(Uncertainty.OUTAGE);
    }

    private boolean moveUntil(BooleanSupplier condition, int timeoutMs) {
        long deadlineMs = test.scheduler.getNowMs() + timeoutMs;
        for (int index = 1; !condition.getAsBoolean() && test.scheduler.getNowMs() < deadlineMs; index++) {
            test.scenario.moveMailbox("rig", test.scenario.getMachine(index % 3));
            test.scheduler.runFor(3000);
        }
        return condition.getAsBoolean();
    }

    private CompletableFuture<?> attachGroup(String name) {
        return test.scenario.operator.attachGroup(Selector.of("rig"), HandlerRuntime.defineGroup(name, "1"));
    }

    private SentMessage stageMessage() {
        test.scheduler.runFor(500);
        SentMessage message = console.sendMessage(20);
        test.scheduler.runFor(100);
        assertThat(message.acceptance).isNull();
        return message;
    }
}
