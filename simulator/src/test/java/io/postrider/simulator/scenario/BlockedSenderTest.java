package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.client.Subscription;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Role;
import io.postrider.routing.sending.Producer;
import io.postrider.simulator.engine.ReceivedMessage;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.environment.SimulatedNetwork;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.history.GroupHistory;
import io.postrider.simulator.history.HistoryListener;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SenderHistory;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two devices of one client, each with a watchdog of 1 s on its own machine. The cluster blocks one of them. */
class BlockedSenderTest {
    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3));
    private final Scheduler scheduler = scenario.scheduler;
    private final List<String> alarms = new ArrayList<>();
    private final SenderHistory client;
    private final SendStream first;
    private final SendStream second;
    private long replySequence;
    private long runMs;

    BlockedSenderTest() {
        scenario.createMailbox("first", scenario.getMachine(0), "group");
        scenario.createMailbox("second", scenario.getMachine(1), "group");
        scenario.createMailbox("replies", scenario.getMachine(2));
        scenario.cluster.getHandlers().setBehavior(this::runHandler);
        scenario.history.addListener(new HistoryListener() {
            @Override
            public void onRunCommitted(GroupHistory group, Run run) {
                if (run.getInvocation().handler() == Handler.TIMER) {
                    alarms.add(run.getInvocation().mailbox());
                }
            }
        });
        client = scenario.history.openSender(scenario.cluster.addClient(Role.OPERATOR), null);
        scenario.cluster.waitUntil("the sender is open", client::isOpen);
        first = client.getStream("first");
        second = client.getStream("second");
        scheduler.runFor(7000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitBlocksEveryDeviceOfItsThread(boolean usesListener) {
        if (usesListener) {
            client.assumeAcknowledgementWaits();
        }
        sendToBoth();
        blockShard("first", 4000);
        first.sendMessage(20);
        if (!usesListener) {
            first.startFlush();
        }
        scenario.cluster.waitUntil("the message is saved", () -> first.getUnansweredCount() == 0);
        scheduler.runFor(700);
        sendToBoth();
        assertThat(alarms).isEmpty();

        scheduler.runFor(1300);
        assertThat(alarms).containsExactlyInAnyOrder("first", "second");
    }

    /** A late answer both permits a tick and reports the block, which then postpones the timer beyond that tick. */
    @ParameterizedTest
    @ValueSource(ints = {1600, 1800, 2000, 2200})
    void timerThatIsPostponedBeyondItsTickExpires(int answerMs) {
        scenario.createMailbox("busy", scenario.getMachine(1), "group");
        SendStream busy = scenario.openStream("busy");
        scenario.openStream("second");
        sendToBoth();
        blockShard("first", 400);
        first.sendMessage(20);
        first.startFlush();
        scheduler.runFor(900);
        client.client.process().pause();
        scheduler.runFor(answerMs - 950);
        // With slow disks and a busy worker, the group reaches the postponement after the last check of its timer.
        scenario.cluster.getMachines().forEach(machine -> machine.getHost().setAddedDiskLatencyMs(350));
        runMs = 10;
        scenario.startTraffic(busy, 10_000);
        scheduler.runFor(50);
        client.client.process().resume();
        scheduler.runFor(1200);
        scenario.cluster.getMachines().forEach(machine -> machine.getHost().setAddedDiskLatencyMs(0));
        scheduler.runFor(8000);

        assertThat(alarms).containsOnlyOnce("second");
    }

    @Test
    void slowBulkReadBlocksTheDevicesOfItsThread() {
        second.producer = client.client.router().getSendContext().clock.getProducer();
        scenario.sendMessages(second, 1);
        blockShard("first", 4000);
        scenario.cluster.await(client.client.operations().getBriefcases(Selector.of("first"), "group"));
        scenario.sendMessages(second, 1);
        scheduler.runFor(500);

        assertThat(alarms).isEmpty();
    }

    @Test
    void waitOfAnotherThreadHidesNoSilence() {
        second.producer = new Producer();
        sendToBoth();
        blockShard("first", 4000);
        scenario.sendMessages(first, 1);
        sendToBoth();
        scheduler.runFor(500);

        assertThat(alarms).containsExactly("second");
    }

    @Test
    void messageDuringAWaitShowsThatTheSilenceWasReal() {
        sendToBoth();
        blockShard("first", 4000);
        first.sendMessage(20);
        first.startFlush();
        scheduler.runFor(1500);
        second.sendMessage(20);
        scheduler.runFor(200);

        assertThat(alarms).containsExactly("second");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitForOneMailboxBlocksAnotherOnlyIfThatGetsHeartbeats(boolean hasHeartbeats) {
        scenario.sendMessages(second, hasHeartbeats ? 1 : 0);
        sendToBoth();
        runMs = 100;
        scenario.sendMessages(first, 30);
        scenario.cluster.await(client.client.operations().waitUntilHandled(Selector.of("first")));
        assertThat(alarms).isEqualTo(hasHeartbeats ? List.of() : List.of("second"));
        sendToBoth();
        scheduler.runFor(500);

        assertThat(alarms).hasSize(hasHeartbeats ? 0 : 1);
    }

    @ParameterizedTest
    @CsvSource({"first, false", "first, true", "*, false", "*, true"})
    void repeatedWaitsBlockAnotherDeviceUntilARoundSkipsIt(String pattern, boolean isSkipped) {
        sendToBoth();
        scenario.sendMessages(second, 1);
        runMs = 100;
        for (int round = 0; round < 3; round++) {
            scenario.sendMessages(first, 20);
            scenario.cluster.await(client.client.operations().waitUntilHandled(Selector.of(pattern)));
            scenario.sendMessages(second, isSkipped ? 0 : 1);
        }

        assertThat(alarms).isEqualTo(isSkipped ? List.of("second") : List.of());
    }

    @ParameterizedTest
    @ValueSource(strings = {"backlog", "first", "replies"})
    void deviceThatAwaitsADelayedReplyRaisesNoAlarm(String delay) {
        Subscription replies = openReplies();
        scenario.sendMessages(first, 1);
        if (delay.equals("backlog")) {
            runMs = 100;
        } else {
            blockShard(delay, 3000);
        }
        replySequence = 31;
        for (int count = 0; count < 30; count++) {
            first.sendMessage(20);
        }
        long startMs = scheduler.getNowMs();
        assertThat(scenario.cluster.await(replies.poll(20_000))).hasSize(1);
        assertThat(scheduler.getNowMs() - startMs).isGreaterThan(2900);
        runMs = 0;
        scheduler.runFor(500);
        scenario.sendMessages(first, 1);
        scheduler.runFor(500);

        assertThat(alarms).isEmpty();
    }

    @Test
    void pollHidesNoSilence() {
        Subscription replies = openReplies();
        scenario.sendMessages(first, 1);
        assertThat(scenario.cluster.await(replies.poll(1100))).isEmpty();

        assertThat(alarms).containsExactly("first");
    }

    @Test
    void pollWithoutADeliveryHidesNoSilenceInsideABacklog() {
        Subscription replies = openReplies();
        runMs = 100;
        scenario.sendMessages(first, 30);
        assertThat(scenario.cluster.await(replies.poll(1100))).isEmpty();
        scenario.sendMessages(first, 1);
        scenario.cluster.waitUntil("an alarm", () -> !alarms.isEmpty());
        scheduler.runFor(2000);

        assertThat(alarms).containsExactly("first", "first");
    }

    /** In overload most messages follow a block. A task for each would keep a busy mailbox behind. */
    @Test
    void messagesBetweenBlocksShareATask() {
        sendToBoth();
        scheduler.runFor(2000);
        alarms.clear();
        List<Run> runs = new ArrayList<>();
        scenario.cluster.getHandlers().setBehavior(run -> {
            ReceivedMessage message = run.getInvocation().message();
            if (message != null && run.getInvocation().mailbox().equals("second")) {
                runs.add(run);
                if (message.sequence() == 7) {
                    run.emitEffect(new Effect.SetTimer("deadline", 30_000, false));
                }
            }
        });
        // The outage must outlast the loop, whose waits depend on the backoff.
        blockShard("second", 25_000);
        long deadlineMs = 0;
        for (int sequence = 2; sequence <= 11; sequence++) {
            blockShard("first", 1000);
            long startMs = scheduler.getNowMs();
            first.sendMessage(20);
            first.startFlush();
            scenario.waitUntilAnswered(first);
            second.sendMessage(20);
            long nowMs = scheduler.getNowMs();
            deadlineMs = sequence == 7 ? nowMs + 30_000 : deadlineMs + nowMs - startMs;
        }
        scenario.cluster.waitUntil("the deadline has expired", () -> !alarms.isEmpty());

        assertThat(runs).hasSize(10);
        assertThat(runs.stream().map(Run::getBatchId).distinct()).hasSizeLessThanOrEqualTo(3);
        // Only the four blocks after its message postpone the timer, each without the threshold of a wait.
        assertThat(scheduler.getNowMs()).isBetween(deadlineMs - 800, deadlineMs + 200);
    }

    private Subscription openReplies() {
        return scenario.cluster.await(client.client.operations().openSubscription("replies", "reader"));
    }

    private void sendToBoth() {
        scenario.sendMessages(first, 1);
        scenario.sendMessages(second, 1);
    }

    private void blockShard(String mailbox, long durationMs) {
        int shardId = scenario.history.findMailbox(mailbox).shardId;
        SimulatedNetwork.FrameFilter filter = (_, _, type, frame, _) ->
                type != FrameType.REQUEST || RequestFrame.CODEC.decode(frame).shardId() != shardId;
        scenario.cluster.getNetwork().addFilter(filter);
        scheduler.scheduleMs(durationMs, () -> scenario.cluster.getNetwork().removeFilter(filter));
    }

    private void runHandler(Run run) {
        ReceivedMessage message = run.getInvocation().message();
        if (message != null) {
            run.setDurationMs(runMs);
            run.emitEffect(new Effect.SetTimer("silence", 1000, false));
            if (message.sequence() == replySequence) {
                scenario.history.emitMessage(run, "replies", 0);
            }
        }
    }
}
