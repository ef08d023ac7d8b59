package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.TimerOrigin;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.environment.SimulatedNetwork;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SenderHistory;
import io.postrider.simulator.history.SentMessage;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Verdicts where timers cannot simply wait. The expected failures are the exceptions in docs/guarantees.md. */
class WatchdogLimitsTest {
    /** Each relay adds up to 100 ms to the time of a delayed message, which must stay below a deadline of 1 s. */
    private static final int RELAY_COUNT = 7;

    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3));
    private final Scheduler scheduler = scenario.scheduler;
    private final SimulatedNetwork network = scenario.cluster.getNetwork();
    private final WatchdogOracle oracle = new WatchdogOracle(scenario);

    WatchdogLimitsTest() {
        scenario.createMailbox("rig", scenario.getMachine(0), "group");
        scenario.createMailbox("relay", scenario.getMachine(1), "group");
        scenario.createMailbox("near", scenario.getMachine(2), "group");
    }

    @Test
    void backlogDoesNotHideASilence() {
        checkSilenceInBacklog("rig");
    }

    @Test
    void backlogOfARelayDoesNotHideASilence() {
        checkSilenceInBacklog("relay", "rig");
    }

    @Test
    void slowRunLaterInItsTaskDoesNotPostponeATimer() {
        WatchdogOracle.Device device = startDevice("rig");
        // The first slow runs take the group to an isolated lane, and let the next messages gather in the inbox.
        SenderHistory other = sendOtherMessages("rig", 1, run -> run.setDurationMs(500));
        scheduler.runFor(1500);
        scenario.sendMessages(other.getStream("rig"), 1);
        scheduler.runFor(100);
        device.startSilence(1650);
        scenario.sendMessages(other.getStream("rig"), 1);
        assertAlarmCount(device, 1);
    }

    private void checkSilenceInBacklog(String... path) {
        WatchdogOracle.Device device = startDevice(path);
        sendOtherMessages(path[0], 350, run -> run.setDurationMs(15));
        scheduler.runFor(200);
        device.startSilence(4000);
        assertAlarmCount(device, 1);
    }

    @Test
    void deviceThatAwaitsItsHandlerInABacklogRaisesNoAlarm() {
        oracle.origin = TimerOrigin.RUN;
        WatchdogOracle.Device device = startDevice("rig");
        sendOtherMessages("rig", 350, run -> run.setDurationMs(15));
        scheduler.runFor(200);
        device.isSending = false;
        scenario.waitUntilHandled("rig");
        device.isSending = true;
        assertAlarmCount(device, 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void relayKeepsASilenceThroughAMoveOrFailover(boolean isMoved) {
        WatchdogOracle.Device device = startDevice("relay", "rig");
        sendOtherMessages("rig", 1, _ -> {}).client.kill();
        device.startSilence(2000);
        scheduler.runFor(2500);
        if (isMoved) {
            scenario.moveMailbox("relay", scenario.getMachine(2));
        } else {
            scenario.getMachine(1).kill();
        }
        assertAlarmCount(device, 1);
    }

    @Test
    @ExpectedToFail(value = "K8", withExceptions = AssertionError.class)
    void suspendedRelayRaisesNoAlarm() {
        WatchdogOracle.Device device = startDevice("relay", "rig");
        sendOtherMessages("relay", 1, run -> run.throwError("malformed"));
        assertAlarmCount(device, 0);
    }

    @Test
    void suspendedRelayDoesNotDelayTheAlarmOfAnotherSource() {
        startDevice("relay", "rig");
        WatchdogOracle.Device device = startDevice("near", "rig");
        sendOtherMessages("relay", 1, run -> run.throwError("malformed"));
        device.isSending = false;
        assertAlarmCount(device, 1);
    }

    @Test
    void deadlineOfARequestToASuspendedMailboxExpires() {
        WatchdogOracle.Device device = startDevice("relay", "rig");
        device.isSending = false;
        sendOtherMessages("relay", 1, run -> run.throwError("malformed"));
        assertAlarmCount(device, 1);
    }

    @Test
    void timerAfterTheFirstSendOfABacklogCountsFromItsRun() {
        oracle.origin = TimerOrigin.RUN;
        WatchdogOracle.Device device = startDevice("rig");
        sendOtherMessages("rig", 350, run -> {
            run.setDurationMs(15);
            if (run.getInvocation().message().sequence() == 350) {
                scenario.history.emitMessage(run, "near", 0);
            }
        });
        scheduler.runFor(200);
        device.startSilence(4000);
        assertAlarmCount(device, 0);
    }

    @Test
    void timerBeforeTheFirstSendOfABacklogCountsFromItsRun() {
        oracle.origin = TimerOrigin.RUN;
        WatchdogOracle.Device device = startDevice("rig");
        SenderHistory other = sendOtherMessages("rig", 350, run -> {
            run.setDurationMs(15);
            if (run.getInvocation().message().sequence() == 370) {
                scenario.history.emitMessage(run, "near", 0);
            }
        });
        scheduler.runFor(200);
        device.startSilence(4000);
        scheduler.runFor(200);
        scenario.sendMessages(other.getStream("rig"), 20);
        assertAlarmCount(device, 0);
    }

    @Test
    void suspendedGroupOfARelayDoesNotHideASilence() {
        checkSilenceWithPassiveGroup(run -> run.throwError("malformed"));
    }

    @Test
    void laggingGroupOfARelayDoesNotHideASilence() {
        checkSilenceWithPassiveGroup(run -> run.setDurationMs(200));
    }

    @Test
    void silenceDoesNotOvertakeTheHeartbeatsThatALaggingGroupForwards() {
        scenario.createMailbox("hub", scenario.getMachine(1), "group", WatchdogOracle.PASSIVE_GROUP);
        WatchdogOracle.Device silent = startDevice("hub", "rig");
        WatchdogOracle.Device delayed = oracle.startDevice("hub", "rig");
        delayed.relayGroup = WatchdogOracle.PASSIVE_GROUP;
        scheduler.runFor(3050);
        sendOtherMessages("hub", 20, run -> {
            if (run.getInvocation().definition().name().equals(WatchdogOracle.PASSIVE_GROUP)) {
                run.setDurationMs(200);
            }
        });
        silent.startSilence(2000);
        assertAlarmCount(silent, 1);
        assertThat(delayed.countAlarms()).isZero();
    }

    private void checkSilenceWithPassiveGroup(Consumer<Run> handler) {
        scenario.createMailbox("hub", scenario.getMachine(1), "group", WatchdogOracle.PASSIVE_GROUP);
        oracle.runHook = run -> {
            if (run.getInvocation().message() != null
                    && run.getInvocation().definition().name().equals(WatchdogOracle.PASSIVE_GROUP)) {
                handler.accept(run);
            }
        };
        WatchdogOracle.Device device = startDevice("hub", "rig");
        addDeadClient("rig");
        device.startSilence(2000);
        assertAlarmCount(device, 1);
    }

    @Test
    void sharedRelayForwards100LongSilences() {
        checkSilencesAtSharedRelay(100, (device, offsetMs) -> device.startSilence(1300 + offsetMs));
    }

    @Test
    void sharedRelayForwards100ShortSilences() {
        checkShortSilencesAtSharedRelay(100);
    }

    @Test
    void sharedRelayForwards170ShortSilences() {
        checkShortSilencesAtSharedRelay(170);
    }

    private void checkShortSilencesAtSharedRelay(int deviceCount) {
        checkSilencesAtSharedRelay(
                deviceCount, (device, offsetMs) -> scheduler.scheduleMs(offsetMs, () -> device.startSilence(1100)));
    }

    private void checkSilencesAtSharedRelay(int deviceCount, ObjLongConsumer<WatchdogOracle.Device> silenceStarter) {
        List<WatchdogOracle.Device> devices = IntStream.range(0, deviceCount)
                .mapToObj(_ -> {
                    scheduler.runFor(3500 / deviceCount);
                    return oracle.startDevice("relay", "rig");
                })
                .toList();
        scheduler.runFor(3050);
        addDeadClient("rig");
        for (int index = 0; index < devices.size(); index++) {
            silenceStarter.accept(devices.get(index), 3500L * index / deviceCount);
        }
        scheduler.runFor(15_000);
        assertThat(oracle.listFalseAlarms()).isEmpty();
        assertThat(oracle.listMissedAlarms()).isEmpty();
    }

    @Test
    void cancellationFarUpstreamInABusyRingPrecedesTheExpiration() {
        checkCancellationInBusyRing(1, RELAY_COUNT, 900);
    }

    @Test
    void cancellationInABusyRingWith30TimersPrecedesTheExpiration() {
        checkCancellationInBusyRing(30, RELAY_COUNT, 900);
    }

    @Test
    @ExpectedToFail(value = "N161", withExceptions = AssertionError.class)
    void cancellationAroundAWholeBusyRingPrecedesTheExpiration() {
        checkCancellationInBusyRing(1, 299, 1);
    }

    private void checkCancellationInBusyRing(int timerCount, int relayCount, int runMs) {
        int mailboxCount = 300;
        IntStream.range(0, mailboxCount)
                .mapToObj(
                        index -> scenario.startCreation(String.valueOf(index), scenario.getMachine(index % 3), "group"))
                .toList()
                .forEach(scenario.cluster::await);

        Set<SentMessage> cancellations = new HashSet<>();
        List<Handler> handlers = new ArrayList<>();
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() == null) {
                if (run.getInvocation().handler() == Handler.TIMER
                        && run.getInvocation().mailbox().equals("0")) {
                    handlers.add(Handler.TIMER);
                }
                return;
            }
            int index = Integer.parseInt(run.getInvocation().mailbox());
            boolean isCancellation = cancellations.contains(scenario.history.identifyMessage(
                    run.getInvocation().message().body()));
            run.setDurationMs(isCancellation && index > 0 ? runMs : 1);
            if (run.getInvocation().message().sender().equals("starter")) {
                run.emitEffect(new Effect.SetTimer("deadline", 1000, false));
            } else if (isCancellation && index == 0) {
                handlers.add(Handler.MESSAGE);
                run.emitEffect(new Effect.CancelTimer("deadline"));
            } else {
                SentMessage next = scenario.history.emitMessage(run, String.valueOf((index + 1) % mailboxCount), 0);
                if (isCancellation) {
                    cancellations.add(next);
                }
            }
        });
        SenderHistory gateway = scenario.openSender("gateway");
        for (int index = 0; index < mailboxCount; index++) {
            gateway.getStream(String.valueOf(index)).sendMessage(20);
        }
        scheduler.runFor(2000);
        SenderHistory starter = scenario.openSender("starter");
        for (int index = 0; index < timerCount; index++) {
            starter.getStream(String.valueOf(index)).sendMessage(20);
        }
        cancellations.add(
                gateway.getStream(String.valueOf(mailboxCount - relayCount)).sendMessage(20));
        for (int elapsedSeconds = 0; elapsedSeconds < 120 && handlers.isEmpty(); elapsedSeconds++) {
            scheduler.runFor(1000);
        }
        assertThat(handlers).containsExactly(Handler.MESSAGE);
    }

    /** The timers of {@code mailbox} then wait for the client's timeout. */
    private void addDeadClient(String mailbox) {
        SenderHistory sender = scenario.openSender("dead");
        scenario.sendMessages(sender.getStream(mailbox), 1);
        sender.client.kill();
    }

    @Test
    void laterMessagesInABacklogDoNotHideASilence() {
        WatchdogOracle.Device device = startDevice("rig");
        SenderHistory other = sendOtherMessages("rig", 350, run -> run.setDurationMs(15));
        scheduler.runFor(200);
        device.startSilence(4000);
        scenario.sendMessages(other.getStream("rig"), 1);
        scenario.sendMessages(device.sender.getStream("rig"), 1);
        assertAlarmCount(device, 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"relay", "near"})
    void clientWhoseMessageWaitsForADeadClientRaisesNoAlarm(String sharedMailbox) {
        WatchdogOracle.Device device = startDevice("rig");
        WatchdogOracle.Device other = startDevice("relay", "near");
        other.isSending = false;
        other.sender.client.kill();
        scheduler.runFor(1500);
        device.isSending = false;
        scenario.sendMessages(device.sender.getStream(sharedMailbox), 1);
        device.isSending = true;
        assertAlarmCount(device, 0);
    }

    @Test
    void statusReportsAnOverdueTimer() {
        startDevice("rig");
        blockAppends("rig");
        scheduler.runFor(20_000);
        assertThat(scenario.cluster.await(scenario.operator.getStatus()).toString())
                .contains("a timer is overdue by");
    }

    @Test
    @ExpectedToFail(value = "K7", withExceptions = AssertionError.class)
    void clientThatIsCutOffRaisesNoAlarm() {
        WatchdogOracle.Device device = startDevice("rig");
        network.isolateHost(device.sender.client.host());
        assertAlarmCount(device, 0);
    }

    @Test
    void relayThatWasIdleIsAwaited() {
        WatchdogOracle.Device device = startDevice("relay", "rig");
        device.isSending = false;
        scheduler.runFor(13 * 60_000);
        List<Handler> handlers = new ArrayList<>();
        oracle.runHook = run -> {
            if (run.getInvocation().mailbox().equals("rig")) {
                handlers.add(run.getInvocation().handler());
            }
        };
        WatchdogOracle.Device direct = startDevice("rig");
        network.isolateHost(device.sender.client.host());
        device.isSending = true;
        direct.isSending = false;
        scheduler.runFor(3000);
        assertThat(handlers).doesNotContain(Handler.TIMER);
    }

    @Test
    void delayBeyond2048LinksRaisesNoAlarm() {
        checkDelayBehindSources(2048, "near");
    }

    @Test
    void delayBeyond2048LinksOfTwoRelaysRaisesNoAlarm() {
        scenario.createMailbox("second", scenario.getMachine(2), "group");
        startDevice("second", "rig");
        checkDelayBehindSources(1100, "near", "second");
    }

    private void checkDelayBehindSources(int sourceCount, String... destinations) {
        WatchdogOracle.Device device = startDevice("relay", "near", "rig");
        oracle.runHook = run -> {
            if (run.getInvocation().handler() == Handler.ATTACH) {
                List.of(destinations).forEach(destination -> scenario.history.emitMessage(run, destination, 0));
            }
        };
        IntStream.range(0, sourceCount)
                .mapToObj(index -> scenario.startCreation("source/" + index, scenario.getMachine(2), "group"))
                .toList()
                .forEach(scenario.cluster::await);
        scheduler.runFor(1000);
        network.isolateHost(device.sender.client.host());
        scheduler.runFor(3000);
        network.healPartitions();
        assertAlarmCount(device, 0);
    }

    @Test
    void clientThatIsBlockedForOver30SecondsRaisesNoAlarm() {
        WatchdogOracle.Device device = startDevice("rig");
        device.sender.assumeAcknowledgementWaits();
        blockAppends("relay");
        device.sender.getStream("relay").sendMessage(20);
        device.isSending = false;
        scheduler.runFor(30_000);
        assertAlarmCount(device, 0);
    }

    @Test
    void longWaitForAnotherDeviceDoesNotHideASilence() {
        WatchdogOracle.Device device = startDevice("rig");
        startDevice("relay", "rig");
        SimulatedNetwork.FrameFilter filter = blockAppends("relay");
        device.startSilence(2000);
        scheduler.runFor(15_000);
        network.removeFilter(filter);
        assertAlarmCount(device, 1);
    }

    @Test
    void messageBehindAnOverdueTimerIsAcknowledged() {
        checkStagedMessage(() -> {}, "rig");
    }

    @Test
    void stagedMessageSurvivesMoves() {
        AtomicInteger moveCount = new AtomicInteger();
        checkStagedMessage(
                () -> scenario.moveMailbox("rig", scenario.getMachine(moveCount.incrementAndGet() % 2 * 2)), "rig");
    }

    @Test
    void stagedMessageOfASharedRelaySurvivesMoves() {
        AtomicInteger moveCount = new AtomicInteger();
        checkStagedMessage(
                () -> scenario.moveMailbox("rig", scenario.getMachine(moveCount.incrementAndGet() % 2 * 2)),
                "rig",
                "near");
    }

    @Test
    void roundOfOneGroupDoesNotStopTheTimerOfAnother() {
        scenario.createMailbox("hub", scenario.getMachine(1), WatchdogOracle.PASSIVE_GROUP, "watchdog");
        List<String> expirations = new ArrayList<>();
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().handler() == Handler.TIMER) {
                expirations.add(run.getInvocation().timerName());
            } else if (run.getInvocation().message() == null) {
                return;
            } else if (run.getInvocation().definition().name().equals("watchdog")) {
                run.emitEffect(new Effect.SetTimer("warning", 1000, false));
                run.emitEffect(new Effect.SetTimer("alarm", 2000, false));
            } else if (run.getInvocation().message().sender().equals("dead")) {
                run.emitEffect(new Effect.SetTimer("report", 5000, false));
            }
        });
        SendStream stream = scenario.openStream("hub");
        scheduler.runFor(10_000);
        scenario.sendMessages(stream, 1);
        addDeadClient("hub");
        scheduler.runFor(3000);
        scenario.startTraffic(stream, 100_000);
        scheduler.runFor(15_000);
        assertThat(expirations).contains("report");
    }

    private void checkStagedMessage(Runnable periodicAction, String... path) {
        WatchdogOracle.Device device = startDevice(path);
        WatchdogOracle.Device delayed = startDevice("relay", "rig");
        SimulatedNetwork.FrameFilter filter = blockAppends("relay");
        device.isSending = false;
        scheduler.runFor(2000);
        SentMessage message = device.sender.getStream("rig").sendMessage(20);
        scheduler.runFor(50);
        assertThat(message.outcome).isEqualTo(SentMessage.Outcome.ACKNOWLEDGED);
        for (int index = 0; index < 10; index++) {
            scheduler.runFor(2000);
            periodicAction.run();
        }
        assertThat(message.acceptance).isNull();
        network.removeFilter(filter);
        assertAlarmCount(device, 1);
        assertThat(delayed.countAlarms()).isZero();
        assertThat(message.acceptance).isNotNull();
    }

    @Test
    @ExpectedToFail(value = "K46", withExceptions = AssertionError.class)
    void clientThatNeverDeliversDoesNotDelayTheAlarmOfAnother() {
        WatchdogOracle.Device device = startDevice("rig");
        startDevice("rig");
        device.isSending = false;
        scheduler.runFor(100);
        blockAppends("rig");
        scheduler.runFor(60_000);
        assertAlarmCount(device, 1);
    }

    private WatchdogOracle.Device startDevice(String... path) {
        WatchdogOracle.Device device = oracle.startDevice(path);
        scheduler.runFor(3050);
        return device;
    }

    private SimulatedNetwork.FrameFilter blockAppends(String mailbox) {
        int shardId = scenario.history.findMailbox(mailbox).shardId;
        SimulatedNetwork.FrameFilter filter = (_, _, type, frame, _) -> type != FrameType.REQUEST
                || RequestFrame.CODEC.decode(frame).shardId() != shardId
                || !(RequestFrame.CODEC.decode(frame).request() instanceof DataRequest.Append);
        network.addFilter(filter);
        return filter;
    }

    private SenderHistory sendOtherMessages(String mailbox, int count, Consumer<Run> handler) {
        oracle.setSenderHook("other", handler);
        SenderHistory sender = scenario.openSender("other");
        scenario.sendMessages(sender.getStream(mailbox), count);
        return sender;
    }

    private void assertAlarmCount(WatchdogOracle.Device device, int expectedCount) {
        scheduler.runFor(15_000);
        assertThat(device.countAlarms()).isEqualTo(expectedCount);
    }
}
