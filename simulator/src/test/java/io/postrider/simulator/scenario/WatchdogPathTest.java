package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.LogLine;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.rpc.ResponseFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Role;
import io.postrider.simulator.engine.EngineFaults;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.engine.ReceivedMessage;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.environment.SimulatedNetwork;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedClient;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.history.HistoryListener;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SenderHistory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** R2 for delays on the way to a mailbox whose own shard has no fault, and for a silence that ends during a hold. */
class WatchdogPathTest {
    private static final int SEND_PERIOD_MS = 100;
    private static final int TIMEOUT_MS = 500;

    private final Scenario scenario = new Scenario(Long.getLong("watchdog.seed", 1), ClusterSpec.ofMachines(3));
    private final SimulatedCluster cluster = scenario.cluster;
    private final Scheduler scheduler = scenario.scheduler;
    private SenderHistory device = scenario.openSender(null);
    private final Map<String, Long> durationsMs = new HashMap<>();
    private final List<SendStream> streams = new ArrayList<>();
    private final Set<String> relays = new HashSet<>();
    private boolean isSending = true;
    private boolean awaitsAcknowledgements;
    private int alarmCount;
    private int timeoutMs = TIMEOUT_MS;

    WatchdogPathTest() {
        scenario.createMailbox("rig", scenario.getMachine(0), "watchdog");
        cluster.getHandlers().setBehavior(this::runHandler);
        scenario.history.addListener(new HistoryListener() {
            @Override
            public void onLogLine(MailboxHistory mailbox, LogLine line) {
                alarmCount++;
            }
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"rig", "relay/rig"})
    void frozenHttpNodeRaisesNoAlarm(String mailbox) {
        SimulatedMachine gateway = useGateway();
        startDevice(List.of(mailbox));

        gateway.pause();
        device.client.process().pause();
        isSending = false;
        scheduler.runFor(5000);
        isSending = true;
        gateway.resume();
        device.client.process().resume();

        assertAlarmsOnlyAfterSilence(1);
    }

    @Test
    void silentDeviceRaisesAlarmAfterTheLossOfItsHttpNode() {
        SimulatedMachine gateway = useGateway();
        startDevice(List.of("rig"));

        gateway.cutPower();
        device.client.process().kill();
        isSending = false;
        scheduler.runFor(TIMEOUT_MS + 7500);

        assertThat(alarmCount).isOne();
    }

    @Test
    void backlogThatPassesThroughTwoRelaysRaisesNoAlarm() {
        scenario.createMailbox("near/rig", scenario.getMachine(1), "relay");
        relays.add("near/rig");
        startDevice(List.of("far/near/rig"));

        durationsMs.putAll(Map.of("far/near/rig", 900L, "near/rig", 900L));
        scheduler.runFor(1000);
        durationsMs.remove("far/near/rig");
        scheduler.runFor(5000);
        durationsMs.clear();
        // A task that has started keeps its duration, which is up to 900 ms for each waiting message.
        scenario.waitUntilHandled("near/rig");

        assertAlarmsOnlyAfterSilence(1);
    }

    /** Another sender's burst precedes the device's messages for a minute. */
    @Test
    void relayThatWorksThroughALongBacklogRaisesNoAlarm() {
        startBurstAtRelay(500);
        scheduler.runFor(60_000);

        assertAlarmsOnlyAfterSilence(1);
    }

    @Test
    void relayWhoseRunsTimeOutDoesNotStopTimers() {
        startBurstAtRelay(Integer.MAX_VALUE);
        isSending = false;
        scheduler.runFor(40_000);

        assertThat(alarmCount).isOne();
    }

    private void startBurstAtRelay(long runDurationMs) {
        GroupSpec group = HandlerRuntime.defineGroup("relay", "1", Handler.ALL_MASK, GroupSpec.ErrorPolicy.DEAD_LETTER);
        Target target = Target.ofMachine(scenario.getMachine(1).getName());
        cluster.await(scenario.operator.createMailbox(new MailboxSpec("relay/rig", target, List.of(group), null)));
        relays.add("relay/rig");
        startDevice(List.of("relay/rig"));
        // As in a real worker, a run that exceeds the time slice ends its task.
        cluster.getHandlers().setFaults(new EngineFaults(0, 1, 0, EngineFaults.NONE.maxBatchMicros()));
        cluster.getHandlers().setBehavior(run -> {
            ReceivedMessage message = run.getInvocation().message();
            if (message != null && message.sender().equals("loader")) {
                run.setDurationMs(runDurationMs);
            } else {
                runHandler(run);
            }
        });
        scenario.sendMessages(scenario.openSender("loader").getStream("relay/rig"), 120);
    }

    @ParameterizedTest
    @CsvSource({"rig, 0", "relay/rig, 0", "far/near/rig, 0", "rig, 200000", "relay/rig, 200000", "far/near/rig, 200000"
    })
    void diskThatIsFullForAMinuteRaisesNoAlarm(String mailbox, long freeBytes) {
        startDevice(List.of(mailbox));
        scenario.moveMailbox(mailbox, scenario.getMachine(1));
        scenario.getMachine(1).getDisks().forEach(disk -> disk.limitFreeBytes(freeBytes));
        scheduler.runFor(60_000);
        cluster.removeFaults();
        scenario.waitUntilAnswered(streams.getFirst());

        assertAlarmsOnlyAfterSilence(1);
    }

    @Test
    void relayThatAKilledBulkDeleteHasPausedRaisesNoAlarm() {
        startDevice(List.of("relay/rig"));
        scenario.createMailbox("relay/idle", scenario.getMachine(1));
        SimulatedClient caller = cluster.addClient(Role.OPERATOR);
        var _ = caller.operations().deleteMailbox(Selector.of("relay/*"), false);
        cluster.waitUntil(
                "the relay is paused", () -> scenario.history.findMailbox("relay/rig").state.inputPauseCount > 0);

        caller.kill();
        scheduler.runFor(Operation.PauseInputs.DURATION_MS + 5000);

        assertAlarmsOnlyAfterSilence(1);
    }

    @Test
    void faultAtTheOldestOfManyRelaysRaisesNoAlarm() {
        startDevice(List.of("first/rig"));
        scenario.moveMailbox("first/rig", scenario.getMachine(1));
        startDevice(IntStream.range(0, 39).mapToObj(index -> index + "/rig").toList());

        scenario.getMachine(1).pause();
        scheduler.runFor(3000);
        scenario.getMachine(1).resume();

        assertAlarmsOnlyAfterSilence(40);
    }

    @ParameterizedTest
    @ValueSource(strings = {"rig", "relay/rig"})
    void senderThatIsSlowToReachTheDestinationRaisesNoAlarm(String mailbox) {
        startDevice(List.of(mailbox));

        device.client.host().blockFramesTo(scenario.getMachine(1).getHost());
        SimulatedNetwork.FrameFilter filter = (_, _, type, frame, _) -> type != FrameType.REQUEST
                || !(RequestFrame.CODEC.decode(frame).request() instanceof ClusterRequest.Relay);
        cluster.getNetwork().addFilter(filter);
        scenario.moveMailbox(mailbox, scenario.getMachine(1));
        scheduler.runFor(3000);
        cluster.getNetwork().healPartitions();

        assertAlarmsOnlyAfterSilence(1);
    }

    @Test
    void lossOfTheSourceAfterAMoveRaisesNoAlarm() {
        startDevice(List.of("rig"));

        scenario.moveMailbox("rig", scenario.getMachine(1));
        scenario.getMachine(0).cutPower();

        // The first query to the client needs 300 ms to find the new leader of its polled shard.
        assertAlarmsOnlyAfterSilence(1, 400);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void shortSilenceRaisesAlarmDespiteAMoveOrPause(boolean isMoved) {
        startDevice(List.of("rig"));

        isSending = false;
        scheduler.runFor(50);
        if (isMoved) {
            scheduler.runFor(300);
            scenario.moveMailbox("rig", scenario.getMachine(1));
        } else {
            scenario.getMachine(0).pause();
            scheduler.runFor(300);
            scenario.getMachine(0).resume();
        }
        scheduler.runFor(TIMEOUT_MS);
        isSending = true;
        scheduler.runFor(5000);

        assertThat(alarmCount).isOne();
    }

    @ParameterizedTest
    @ValueSource(strings = {"rig", "relay/rig", "far/near/rig"})
    void lostFramesOfTheDeviceRaiseNoAlarm(String mailbox) {
        startDevice(List.of(mailbox));
        cluster.getNetwork().isolateHost(device.client.host());
        scheduler.runFor(4000);
        cluster.getNetwork().healPartitions();

        assertAlarmsOnlyAfterSilence(1);
    }

    @Test
    void relayThatIsUnreachableForAMinuteRaisesNoAlarm() {
        startDevice(List.of("relay/rig"));
        scenario.moveMailbox("relay/rig", scenario.getMachine(1));
        int shardId = scenario.history.findMailbox("relay/rig").shardId;
        SimulatedNetwork.FrameFilter filter = (_, _, type, frame, _) ->
                type != FrameType.REQUEST || RequestFrame.CODEC.decode(frame).shardId() != shardId;
        cluster.getNetwork().addFilter(filter);
        scheduler.runFor(60_000);
        cluster.getNetwork().removeFilter(filter);
        scheduler.runFor(10_000);

        assertAlarmsOnlyAfterSilence(1);
    }

    @Test
    void oldestOfManyChannelsRaisesNoAlarm() {
        startDevice(List.of("rig"));
        SimulatedClient client = cluster.addClient(Role.DEVICE);
        List<SenderHistory> senders = IntStream.range(0, 1100)
                .mapToObj(_ -> scenario.history.openSender(client, null))
                .toList();
        cluster.waitUntil("the senders are open", () -> senders.stream().allMatch(SenderHistory::isOpen));
        senders.forEach(sender -> sender.getStream("rig"));
        scheduler.runFor(500);
        cluster.getNetwork().isolateHost(device.client.host());
        scheduler.runFor(2000);
        cluster.getNetwork().healPartitions();

        assertAlarmsOnlyAfterSilence(1);
    }

    /** The gap between two of its messages is as long as the outage. */
    @ParameterizedTest
    @CsvSource({"0, 3000", "1, 3000", "0, 900", "1, 900"})
    void deviceThatAwaitsEachAcknowledgementRaisesNoAlarm(int runningMachineCount, int pauseMs) {
        awaitsAcknowledgements = true;
        startDevice(List.of("rig"));
        cluster.getMachines().stream().skip(runningMachineCount).forEach(SimulatedMachine::pause);
        scheduler.runFor(pauseMs);
        cluster.getMachines().forEach(SimulatedMachine::resume);

        assertAlarmsOnlyAfterSilence(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void endedClientRaisesAlarm(boolean isClosed) {
        startDevice(List.of("rig"));
        isSending = false;
        if (isClosed) {
            device.client.router().getSendContext().reporter.close(device.client::kill);
        } else {
            device.client.kill();
        }
        scheduler.runFor(isClosed ? TIMEOUT_MS + 100 : 6300);

        assertThat(alarmCount).isOne();
    }

    /** Asking all relays for each of the watchdogs would exceed the shard's budget. */
    @Test
    void faultBehindAHubWithManyWatchdogsRaisesNoAlarm() {
        List<String> rigs =
                IntStream.range(0, 300).mapToObj(index -> "rig" + index).toList();
        rigs.forEach(rig -> scenario.createMailbox(rig, scenario.getMachine(0), "watchdog"));
        cluster.getHandlers().setBehavior(run -> {
            ReceivedMessage message = run.getInvocation().message();
            if (!run.getInvocation().mailbox().equals("hub/rig")) {
                runHandler(run);
            } else if (message != null && message.sender().equals("first/hub/rig") && message.sequence() % 3 == 0) {
                rigs.forEach(rig -> scenario.history.emitMessage(run, rig, 0));
            }
        });
        startDevice(List.of("first/hub/rig"));
        SenderHistory other = scenario.openSender(null);
        for (int index = 0; index < 200; index++) {
            scenario.createMailbox(index + "/hub/rig", scenario.getMachine(0), "relay");
            other.getStream(index + "/hub/rig").sendMessage(20);
        }
        scheduler.runFor(300);

        cluster.getNetwork().isolateHost(device.client.host());
        scheduler.runFor(1500);
        assertThat(alarmCount).isZero();

        isSending = false;
        cluster.getNetwork().healPartitions();
        cluster.waitUntil("each watchdog has an alarm", () -> alarmCount == rigs.size());
    }

    @Test
    void failoverThatRepeatsTheLastResetDoesNotHideASilence() {
        startDevice(List.of("rig"));
        scenario.waitUntilHandled("rig");
        scheduler.runFor(SEND_PERIOD_MS);
        isSending = false;
        scheduler.runFor(350);
        scenario.getMachine(0).kill();
        scenario.waitUntilHandled("rig");
        scheduler.runFor(300);
        isSending = true;
        scheduler.runFor(5000);

        assertThat(alarmCount).isOne();
    }

    /** An HTTP client gives up on a poll soon after its hold, so a search that starts only then would never finish. */
    @Test
    void firstPollFindsTheSuccessorOfAFrozenLeaderWithinItsHold() {
        int shardId = scenario.history.findMailbox("rig").shardId;
        SimulatedClient gateway = cluster.addClient(Role.OPERATOR);
        cluster.await(gateway.operations().getStatus());
        scenario.getMachine(0).pause();
        scheduler.runFor(3000);

        Set<Long> polledNodeIds = new HashSet<>();
        cluster.getNetwork().addFilter((_, destination, type, frame, _) -> {
            if (type == FrameType.REQUEST
                    && RequestFrame.CODEC.decode(frame).request() instanceof DataRequest.PollQueries) {
                polledNodeIds.add(destination.getNodeId());
            }
            return true;
        });
        gateway.router().callShard(shardId, new DataRequest.PollQueries(1, List.of()), _ -> {});
        scheduler.runFor(DataRequest.PollQueries.HOLD_MS);

        assertThat(polledNodeIds)
                .contains(cluster.findLeader(shardId).getNode().getInfo().id());
    }

    /** A gateway cannot locate a mailbox while its directory shard has no quorum. */
    @Test
    void clientThatAnswersButCannotDeliverForAMinuteRaisesNoAlarm() {
        startDevice(List.of("rig"));
        SimulatedNetwork.FrameFilter filter = (_, _, type, frame, _) -> type != FrameType.REQUEST
                || !(RequestFrame.CODEC.decode(frame).request() instanceof DataRequest.Append);
        cluster.getNetwork().addFilter(filter);
        scheduler.runFor(60_000);
        cluster.getNetwork().removeFilter(filter);
        scenario.waitUntilAnswered(streams.getFirst());

        assertAlarmsOnlyAfterSilence(1);
    }

    /** The device continues through another client. A lost response keeps the channel's id from that client. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void lateFirstMessageOfAChannelRaisesNoAlarm(boolean isResponseLost) {
        cluster.getHandlers().setBehavior(this::runSharedWatchdog);
        SenderHistory successor = scenario.openSender(null);
        startDevice(List.of("rig"));
        SimulatedNetwork.FrameFilter filter = (_, _, type, frame, _) -> isResponseLost
                ? type != FrameType.RESPONSE
                        || !(ResponseFrame.CODEC.decode(frame).response() instanceof DataResponse.Executed)
                : type != FrameType.REQUEST
                        || !(RequestFrame.CODEC.decode(frame).request() instanceof DataRequest.Append);
        scenario.waitUntilAnswered(streams.getFirst());
        cluster.getNetwork().addFilter(filter);
        streams.set(0, successor.getStream("rig"));
        scheduler.runFor(10_000);
        cluster.getNetwork().removeFilter(filter);

        assertAlarmsOnlyAfterSilence(1);
    }

    @Test
    void channelThatOpensWhileTimersWaitRaisesNoAlarm() {
        cluster.getHandlers().setBehavior(this::runSharedWatchdog);
        SenderHistory successor = scenario.openSender(null);
        startDevice(List.of("rig"));
        scenario.waitUntilAnswered(streams.getFirst());
        SimulatedNetwork.FrameFilter filter = (_, _, type, frame, _) -> type != FrameType.REQUEST
                || !(RequestFrame.CODEC.decode(frame).request() instanceof DataRequest.Append);
        cluster.getNetwork().addFilter(filter);
        device.client.kill();
        cluster.getNetwork().isolateHost(successor.client.host());
        streams.set(0, successor.getStream("rig"));
        scheduler.runFor(2000);
        cluster.getNetwork().healPartitions();
        scheduler.runFor(10_000);
        cluster.getNetwork().removeFilter(filter);

        assertAlarmsOnlyAfterSilence(1);
    }

    @Test
    void deviceThatAwaitsAnotherShardRaisesNoAlarm() {
        SimulatedNetwork.FrameFilter filter = startDeviceThatAwaitsAnotherShard();
        scheduler.runFor(10_000);
        cluster.getNetwork().removeFilter(filter);

        assertAlarmsOnlyAfterSilence(1);
    }

    @Test
    void deviceThatStaysBlockedRaisesAlarmAfterTenMinutes() {
        startDeviceThatAwaitsAnotherShard();
        scheduler.runFor(595_000);
        assertThat(alarmCount).isZero();
        scheduler.runFor(7000);

        assertThat(alarmCount).isOne();
    }

    private SimulatedNetwork.FrameFilter startDeviceThatAwaitsAnotherShard() {
        awaitsAcknowledgements = true;
        int shardId = scenario.createMailbox("archive", scenario.getMachine(1)).shardId;
        startDevice(List.of("rig", "archive"));
        SimulatedNetwork.FrameFilter filter = (_, _, type, frame, _) ->
                type != FrameType.REQUEST || RequestFrame.CODEC.decode(frame).shardId() != shardId;
        cluster.getNetwork().addFilter(filter);
        return filter;
    }

    /** The device sleeps after each acknowledgement, so its next message follows the end of the hold. */
    @Test
    void deviceThatSleepsAfterALateAcknowledgementRaisesNoAlarm() {
        timeoutMs = 10_000;
        SendStream stream = device.getStream("rig");
        scenario.sendMessages(stream, 1);
        SimulatedNetwork.FrameFilter filter = (_, _, type, frame, _) -> type != FrameType.RESPONSE
                || !(ResponseFrame.CODEC.decode(frame).response() instanceof DataResponse.Appended);
        cluster.getNetwork().addFilter(filter);
        stream.sendMessage(20);
        stream.startFlush();
        scheduler.runFor(3000);
        cluster.getNetwork().removeFilter(filter);
        scenario.waitUntilAnswered(stream);
        scheduler.runFor(timeoutMs - 500);
        scenario.sendMessages(stream, 1);

        scheduler.runFor(timeoutMs - 100);
        assertThat(alarmCount).isZero();
        scheduler.runFor(400);
        assertThat(alarmCount).isOne();
    }

    @Test
    void silentDeviceRaisesAlarmWhileMovesOutpaceItsAnswers() {
        startDevice(List.of("rig"));
        isSending = false;
        Map<DataRequest.PromiseAnswer, Long> firstTimesMs = new HashMap<>();
        cluster.getNetwork()
                .addFilter((_, _, type, frame, _) -> type != FrameType.REQUEST
                        || !(RequestFrame.CODEC.decode(frame).request() instanceof DataRequest.PollQueries poll)
                        || poll.answers().isEmpty()
                        || scheduler.getNowMs()
                                        - firstTimesMs.computeIfAbsent(
                                                poll.answers().getFirst(), _ -> scheduler.getNowMs())
                                >= 2000);
        for (int index = 1; index < 100 && alarmCount == 0; index++) {
            scenario.moveMailbox("rig", scenario.getMachine(index % 3));
            scheduler.runFor(255);
        }

        assertThat(alarmCount).isOne();
    }

    /** The watchdog alarms at the fourth successive expiration. The application resumes after its client. */
    @ParameterizedTest
    @CsvSource({"rig, 0", "rig, 50", "relay/rig, 0", "relay/rig, 50"})
    void repeatingTimerReportsAFrozenClient(String mailbox, int resumeDelayMs) {
        cluster.getHandlers().setBehavior(run -> {
            ReceivedMessage message = run.getInvocation().message();
            if (!run.getInvocation().mailbox().equals("rig")) {
                runHandler(run);
            } else if (message != null && message.sequence() == 1) {
                run.emitEffect(new Effect.SetTimer("check", TIMEOUT_MS, true));
            } else if (countSuccessiveExpirations(run) == 4) {
                run.emitEffect(new Effect.Log("silent"));
                run.emitEffect(new Effect.CancelTimer("check"));
            }
        });
        startDevice(List.of(mailbox));
        isSending = false;

        for (long periodCount : List.of(2L, 5L)) {
            assertThat(alarmCount).isZero();
            scenario.sendMessages(streams.getFirst(), 1);
            device.client.process().pause();
            scheduler.runFor(periodCount * TIMEOUT_MS);
            device.client.process().resume();
            scheduler.runFor(resumeDelayMs);
            scenario.sendMessages(streams.getFirst(), 1);
            scenario.waitUntilHandled("*");
        }

        assertThat(alarmCount).isOne();
        scenario.finishAndCheck();
    }

    private static int countSuccessiveExpirations(Run run) {
        return run.getInvocation().handler() == Handler.TIMER ? 1 + countSuccessiveExpirations(run.getParent()) : 0;
    }

    enum Delay {
        FROZEN_DEVICE,
        RESTARTED_DEVICE,
        PAUSE,
        MOVE,
        FAILOVER
    }

    static Stream<Arguments> listDelaysAndPaths() {
        return Stream.of(Delay.values())
                .flatMap(delay -> Stream.of("rig", "far/near/rig").map(mailbox -> Arguments.of(delay, mailbox)));
    }

    /** A second device keeps sending to the same mailbox. */
    @ParameterizedTest
    @MethodSource("listDelaysAndPaths")
    void silenceThatEndsWhileTimersWaitRaisesAlarm(Delay delay, String mailbox) {
        SendStream other = scenario.openStream("rig");
        scenario.startTraffic(other, SEND_PERIOD_MS * 1000);
        startDevice(List.of(mailbox));
        isSending = false;
        scheduler.runFor(50);
        scenario.waitUntilHandled("*");

        switch (delay) {
            case FROZEN_DEVICE -> device.client.process().pause();
            case RESTARTED_DEVICE -> {
                device.client.kill();
                device = scenario.openSender(null);
                streams.set(0, device.getStream(mailbox));
            }
            case FAILOVER -> scenario.getMachine(0).cutPower();
            case PAUSE, MOVE -> {
                cluster.getMachines().forEach(SimulatedMachine::pause);
                scheduler.runFor(300);
                cluster.getMachines().forEach(SimulatedMachine::resume);
            }
        }
        if (delay == Delay.MOVE) {
            scenario.moveMailbox("rig", scenario.getMachine(1));
        }
        scheduler.runFor(TIMEOUT_MS + 200);
        if (delay == Delay.FROZEN_DEVICE || delay == Delay.RESTARTED_DEVICE) {
            assertThat(alarmCount).isZero();
        }
        device.client.process().resume();
        isSending = true;
        scheduler.runFor(1000);
        assertThat(other.getUnansweredCount()).isLessThan(2);
        scheduler.runFor(10_000);

        assertThat(alarmCount).isOne();
        scenario.waitUntilAnswered(streams.getFirst());
        isSending = false;
        scenario.finishAndCheck();
    }

    /** The device's client acts as the HTTP endpoint of the returned machine. */
    private SimulatedMachine useGateway() {
        SimulatedMachine machine = scenario.getMachine(2);
        device = scenario.history.openSender(cluster.addClient(Role.OPERATOR), null);
        cluster.waitUntil("the sender is open", device::isOpen);
        device.client.router().getSendContext().reporter.isGateway = true;
        return machine;
    }

    private void startDevice(List<String> mailboxes) {
        if (awaitsAcknowledgements) {
            device.assumeAcknowledgementWaits();
        }
        if (streams.isEmpty()) {
            sendMessages();
        }
        for (String mailbox : mailboxes) {
            for (String name = mailbox;
                    name.contains("/") && relays.add(name);
                    name = name.substring(name.indexOf('/') + 1)) {
                scenario.createMailbox(name, scenario.getMachine(0), "relay");
            }
            streams.add(device.getStream(mailbox));
        }
        scheduler.runFor(scheduler.drawLogUniform(1000, 1200));
    }

    private void sendMessages() {
        if (isSending
                && !(awaitsAcknowledgements && streams.stream().anyMatch(stream -> stream.getUnansweredCount() > 0))) {
            streams.forEach(stream -> stream.sendMessage(20));
        }
        scheduler.scheduleMs(SEND_PERIOD_MS, this::sendMessages);
    }

    private void assertAlarmsOnlyAfterSilence(int expectedCount) {
        assertAlarmsOnlyAfterSilence(expectedCount, 300);
    }

    private void assertAlarmsOnlyAfterSilence(int expectedCount, int maxDelayMs) {
        scheduler.runFor(10_000);
        assertThat(alarmCount).isZero();
        isSending = false;
        scheduler.runFor(TIMEOUT_MS + maxDelayMs);
        assertThat(alarmCount).isEqualTo(expectedCount);
        scenario.finishAndCheck();
    }

    private void runSharedWatchdog(Run run) {
        if (run.getInvocation().message() == null) {
            runHandler(run);
        } else {
            run.emitEffect(new Effect.SetTimer("silence", TIMEOUT_MS, false));
        }
    }

    /** A relay forwards to the rest of its name, and the watchdog has a timer for each sender. */
    private void runHandler(Run run) {
        ReceivedMessage message = run.getInvocation().message();
        String mailbox = run.getInvocation().mailbox();
        if (message != null && mailbox.contains("/")) {
            run.setDurationMs(durationsMs.getOrDefault(mailbox, 0L));
            scenario.history.emitMessage(run, mailbox.substring(mailbox.indexOf('/') + 1), 0);
        } else if (message != null) {
            run.emitEffect(new Effect.SetTimer("silence " + message.sender(), timeoutMs, false));
        } else if (run.getInvocation().handler() == Handler.TIMER) {
            run.emitEffect(new Effect.Log("silent"));
        }
    }
}
