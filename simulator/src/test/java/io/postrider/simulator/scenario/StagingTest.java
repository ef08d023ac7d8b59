package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.LogLine;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.engine.ReceivedMessage;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.history.GroupHistory;
import io.postrider.simulator.history.HistoryListener;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SenderHistory;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In a mailbox with several senders, a message is acknowledged at once, but runs only after those that were sent earlier. */
class StagingTest {
    private static final int TIMEOUT_MS = 300;
    private static final int SILENCE_MS = 600;

    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3));
    private final Scheduler scheduler = scenario.scheduler;
    private final SendStream first;
    private final SendStream second;
    private final SenderHistory deadSender;
    private int expirationCount;
    private int expirationRunCount;
    private int expirationsBeforeLastRun;

    StagingTest() {
        scenario.createMailbox("rig", scenario.getMachine(0), "timers");
        first = scenario.openSender(null).getStream("rig");
        second = scenario.openSender(null).getStream("rig");
        deadSender = scenario.openSender(null);
        scenario.history.addListener(new HistoryListener() {
            @Override
            public void onLogLine(MailboxHistory mailbox, LogLine line) {
                expirationCount++;
            }

            @Override
            public void onRunCommitted(GroupHistory group, Run run) {
                // An expiration can share its commit with the next message, whose log lines follow all of its runs.
                if (run.getInvocation().handler() == Handler.TIMER) {
                    expirationRunCount++;
                } else if (run.getInvocation().message() != null) {
                    expirationsBeforeLastRun = expirationRunCount;
                }
            }
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void messagesWithATimerEachWaitNoLongerThanTheTimers(boolean isClusterPaused) {
        setTimerNames(message -> message.sender() + "/" + message.sequence());
        sendMessages(deadSender.getStream("rig"), first, second, first);
        if (isClusterPaused) {
            pauseCluster();
        } else {
            deadSender.client.kill();
        }

        scheduler.runFor(SILENCE_MS);
        sendMessages(first);
        assertThat(first.getUnansweredCount()).isZero();
        assertThat(expirationCount).isEqualTo(isClusterPaused ? 4 : 0);
        assertThat(scheduler.runUntil(() -> first.messages.getLast().acceptance != null, 6000))
                .isTrue();
        scheduler.runFor(SILENCE_MS);
        sendMessages(first);
        assertThat(first.getUnansweredCount()).isZero();
        scenario.finishAndCheck();
        assertThat(expirationCount).isEqualTo(6);
    }

    @Test
    void deadClientDoesNotStopSendersWhosePausesAreBelowTheTimeout() {
        setTimerNames(ReceivedMessage::sender);
        sendMessages(first, second, deadSender.getStream("rig"));
        deadSender.client.kill();

        for (int count = 0; count < 12; count++) {
            sendMessages(first, second);
            assertThat(List.of(first, second)).allMatch(stream -> stream.getUnansweredCount() == 0);
            scheduler.runFor(100);
        }
        assertThat(expirationCount).isZero();
        scenario.finishAndCheck();
    }

    @Test
    void deadClientDoesNotHideTheSilenceOfSendersThatShareATimer() {
        setTimerNames(_ -> "silence");
        sendMessages(first, second, deadSender.getStream("rig"));
        deadSender.client.kill();
        scheduler.runFor(SILENCE_MS);
        sendMessages(first);
        assertThat(first.getUnansweredCount()).isZero();
        assertThat(scheduler.runUntil(() -> first.messages.getLast().acceptance != null, 6000))
                .isTrue();
        for (SendStream stream : List.of(second, first, second)) {
            scheduler.runFor(SILENCE_MS);
            sendMessages(stream);
            assertThat(stream.getUnansweredCount()).isZero();
        }
        assertThat(expirationCount).isEqualTo(4);
        scenario.finishAndCheck();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void deadClientDoesNotHideTheSilenceOfAnother(boolean isMoved) {
        setTimerNames(ReceivedMessage::sender);
        sendMessages(deadSender.getStream("rig"), first);
        deadSender.client.kill();
        if (isMoved) {
            scenario.moveMailbox("rig", scenario.getMachine(1));
        }

        scheduler.runFor(2 * SILENCE_MS);
        sendMessages(first);
        waitUntilLastRun(first);
        assertThat(expirationsBeforeLastRun).isEqualTo(2);
        scenario.finishAndCheck();
    }

    @Test
    void firstResetDoesNotHideASilence() {
        setTimerNames(message -> String.valueOf(message.sequence() % 4));
        sendMessages(first, first, first, first);
        pauseCluster();
        scheduler.runFor(SILENCE_MS);
        sendMessages(first);
        scenario.finishAndCheck();
        assertThat(expirationCount).isEqualTo(5);
    }

    @Test
    void sendersWithATimerPerMessageCatchUpAfterAHold() {
        int senderCount = 20;
        setTimerNames(message -> message.sender() + "/" + message.sequence());
        List<SendStream> streams = Stream.generate(
                        () -> scenario.openSender(null).getStream("rig"))
                .limit(senderCount)
                .toList();
        for (int count = 0; count < 15; count++) {
            if (count == 3) {
                pauseCluster();
            }
            for (SendStream stream : streams) {
                assertThat(stream.getUnansweredCount()).isZero();
                stream.sendMessage(20);
                scheduler.runFor(SILENCE_MS / senderCount);
            }
        }
    }

    @Test
    void pauseDoesNotHideTheSilenceOfSendersThatShareATimer() {
        setTimerNames(_ -> "silence");
        sendMessages(first, second);
        pauseCluster();

        scheduler.runFor(SILENCE_MS);
        sendMessages(first);
        waitUntilLastRun(first);
        assertThat(expirationsBeforeLastRun).isOne();
        scenario.finishAndCheck();
    }

    @Test
    void deviceThatRestartsUnderAnotherNameDoesNotHideItsSilence() {
        setTimerNames(_ -> "silence");
        sendMessages(deadSender.getStream("rig"));
        deadSender.client.kill();

        scheduler.runFor(SILENCE_MS);
        sendMessages(first);
        waitUntilLastRun(first);
        assertThat(expirationsBeforeLastRun).isOne();
        scenario.finishAndCheck();
    }

    @Test
    void clientsWhoseMessagesWaitForTimersDoNotWaitForEachOther() {
        setTimerNames(ReceivedMessage::sender);
        scenario.createMailbox("other", scenario.getMachine(0), "timers");
        SenderHistory left = scenario.openSender(null);
        SenderHistory right = scenario.openSender(null);
        SendStream[] streams = {left.getStream("rig"), right.getStream("other")};
        sendMessages(left.getStream("other"), right.getStream("rig"));
        sendMessages(streams);
        pauseCluster();

        scheduler.runFor(SILENCE_MS);
        sendMessages(streams);
        assertThat(streams).allMatch(stream -> stream.getUnansweredCount() == 0);
        scheduler.runFor(2000);
        // Each of the four timers expires before the last messages, and two after them.
        assertThat(expirationCount).isEqualTo(6);
    }

    @Test
    void timerOfAGroupThatIsAttachedAfterAFailoverCountsFromItsRun() {
        setTimerNames(_ -> "silence");
        scenario.createMailbox("retained", scenario.getMachine(0));
        sendMessages(scenario.openStream("retained"));
        scenario.getMachine(0).kill();
        scheduler.runFor(3000);

        scenario.cluster.await(scenario.operator.attachGroup(
                Selector.of("retained"), HandlerRuntime.defineGroup("timers", "version 1")));
        scheduler.runFor(TIMEOUT_MS - 50);
        assertThat(expirationCount).isZero();
        scheduler.runFor(TIMEOUT_MS);
        assertThat(expirationCount).isOne();
    }

    private void setTimerNames(Function<ReceivedMessage, String> getName) {
        scenario.cluster.getHandlers().setBehavior(run -> {
            ReceivedMessage message = run.getInvocation().message();
            if (message != null) {
                run.emitEffect(new Effect.SetTimer(getName.apply(message), TIMEOUT_MS, false));
            } else if (run.getInvocation().handler() == Handler.TIMER) {
                run.emitEffect(new Effect.Log("expired"));
            }
        });
    }

    private void sendMessages(SendStream... streams) {
        for (SendStream stream : streams) {
            stream.sendMessage(20);
            scheduler.runFor(60);
        }
    }

    private void waitUntilLastRun(SendStream stream) {
        assertThat(stream.getUnansweredCount()).isZero();
        scenario.waitUntilHandled(stream.mailbox);
    }

    private void pauseCluster() {
        scenario.cluster.getMachines().forEach(SimulatedMachine::pause);
        scheduler.runFor(300);
        scenario.cluster.getMachines().forEach(SimulatedMachine::resume);
    }
}
