package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.Uncertainty;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.simulator.engine.Invocation;
import io.postrider.simulator.engine.ReceivedMessage;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SenderHistory;
import io.postrider.simulator.history.SentMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A device with a watchdog of 2 s continues with a sender that cannot reach its mailbox. */
class HandOverTest {
    private static final String SUCCESSOR = "new-site";

    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(4));
    private final Scheduler scheduler = scenario.scheduler;
    private final List<Invocation> alarms = new ArrayList<>();
    private final SendStream device;
    private SenderHistory successor;
    private boolean isSuccessorCutOff;
    private boolean dropsDeviceOperations;

    /** What happens while the successor is cut off. */
    enum Event {
        NONE,
        MOVE,
        FAILOVER,
        POWER_LOSS,
        CLOSE,
        OTHER_SENDER
    }

    HandOverTest() {
        scenario.createMailbox("rig", scenario.getMachine(0), "watchdog");
        scenario.cluster.getHandlers().setBehavior(run -> {
            Invocation invocation = run.getInvocation();
            if (invocation.handler() == Handler.TIMER) {
                alarms.add(invocation);
            } else if (invocation.message() != null
                    && !invocation.message().sender().equals("console")) {
                run.emitEffect(new Effect.SetTimer("silence", 2000, false));
            }
        });
        successor = scenario.openSender(SUCCESSOR);
        scheduler.runFor(7000);
        device = scenario.openSender("old-site").getStream("rig");
        scenario.cluster.getNetwork().addFilter((source, _, type, frame, _) -> {
            boolean isDeviceOperation = dropsDeviceOperations
                    && source == device.sender.client.endpoint()
                    && type == FrameType.REQUEST
                    && RequestFrame.CODEC.decode(frame).request() instanceof DataRequest.Execute;
            return !isDeviceOperation && !(isSuccessorCutOff && source == successor.client.endpoint());
        });
        sendHeartbeats(device, 2000);
    }

    @ParameterizedTest
    @EnumSource
    void relocationAcrossAPartitionRaisesOnlyTheAlarmOfItsSilence(Event event) {
        isSuccessorCutOff = true;
        assertThat(scenario.cluster.await(device.handOver(SUCCESSOR))).isNull();
        SendStream next = successor.getStream("rig");
        scenario.startTraffic(next, 500_000);
        scheduler.runFor(3000);
        runEvent(event);
        scheduler.runFor(15_000);
        scenario.stopTraffic();
        scheduler.runFor(3000);
        sendHeartbeats(next, 10_000);
        assertThat(alarms).isEmpty();
        isSuccessorCutOff = false;
        sendHeartbeats(next, 10_000);

        assertThat(alarms).extracting(Invocation::uncertainty).containsExactly(Uncertainty.NONE);
        scheduler.runFor(2500);
        assertThat(alarms).extracting(Invocation::uncertainty).containsExactly(Uncertainty.NONE, Uncertainty.NONE);
        assertThat(scenario.history.findConfirmedMailbox("rig").state.getHandOvers())
                .isEmpty();
    }

    @Test
    void delayedHandOverHoldsThePromiseOfItsChannel() {
        isSuccessorCutOff = true;
        dropsDeviceOperations = true;
        CompletableFuture<Failure> result = device.handOver(SUCCESSOR);
        SendStream next = successor.getStream("rig");
        sendHeartbeats(next, 5000);
        assertThat(result).isNotDone();
        dropsDeviceOperations = false;
        sendHeartbeats(next, 10_000);
        isSuccessorCutOff = false;
        sendHeartbeats(next, 10_000);

        assertThat(result).isCompletedWithValue(null);
        assertThat(alarms).isEmpty();
    }

    @Test
    void handOverThatFollowsItsSuccessorEndsAtOnce() {
        dropsDeviceOperations = true;
        CompletableFuture<Failure> result = device.handOver(SUCCESSOR);
        scheduler.runFor(100);
        scenario.sendMessages(successor.getStream("rig"), 1);
        successor.client.kill();
        dropsDeviceOperations = false;
        scheduler.runFor(15_000);

        assertThat(result).isCompletedWithValue(null);
        assertThat(alarms).extracting(Invocation::uncertainty).containsExactly(Uncertainty.CLIENT_TIMEOUT);
    }

    /** The channel of the earlier instance is still open, and its client has timed out. */
    @ParameterizedTest
    @ValueSource(strings = {SUCCESSOR, "old-site"})
    void laterInstanceOfANameIsAwaited(String name) {
        scenario.sendMessages(successor.getStream("rig"), 1);
        successor.client.kill();
        sendHeartbeats(device, 1000);
        CompletableFuture<Failure> result = device.handOver(name);
        successor = scenario.openSender(name);
        isSuccessorCutOff = true;
        assertThat(scenario.cluster.await(result)).isNull();
        device.sender.client.kill();
        SendStream next = successor.getStream("rig");
        sendHeartbeats(next, 20_000);
        isSuccessorCutOff = false;
        sendHeartbeats(next, 10_000);

        assertThat(alarms).isEmpty();
    }

    @Test
    void successorThatNeverArrivesGivesOneMarkedAlarmAfterTenMinutes() {
        scenario.cluster.await(device.handOver(SUCCESSOR));
        scheduler.runFor(595_000);
        assertThat(alarms).isEmpty();
        scheduler.runFor(10_000);

        assertThat(alarms).extracting(Invocation::uncertainty).containsExactly(Uncertainty.OUTAGE);
    }

    @Test
    void successorThatClosesWithoutAMessageEndsTheWait() {
        scenario.cluster.await(device.handOver(SUCCESSOR));
        successor.getStream("rig");
        scheduler.runFor(200);
        successor.getSession().close(() -> {});
        scheduler.runFor(2500);

        assertThat(alarms).extracting(Invocation::uncertainty).containsExactly(Uncertainty.NONE);
    }

    @Test
    void closeOfAnEarlierInstanceEndsNoWait() {
        scenario.cluster.await(device.handOver("old-site"));
        device.sender.getSession().close(() -> {});
        scheduler.runFor(20_000);

        assertThat(alarms).isEmpty();
    }

    @Test
    void pendingHandOverDelaysNoForcedDeletion() {
        scenario.cluster.await(device.handOver(SUCCESSOR));
        scheduler.runFor(1000);
        scenario.sendMessages(device, 1);
        long startMs = scheduler.getNowMs();
        scenario.cluster.await(scenario.operator.deleteMailbox(Selector.of("rig"), true));

        assertThat(scheduler.getNowMs() - startMs).isLessThan(5000);
    }

    @Test
    void invalidNameIsRefusedAndHoldsNoTimer() {
        assertThat(scenario.cluster.await(device.handOver("")).code()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
        scheduler.runFor(2500);

        assertThat(alarms).hasSize(1);
    }

    @Test
    void lateMessageWithoutAHandOverShowsThatItPrecededTheAlarm() {
        isSuccessorCutOff = true;
        SendStream next = successor.getStream("rig");
        long sentAtMs = device.sender.client.router().getLoop().getWallClockMs();
        sendHeartbeats(next, 5000);
        isSuccessorCutOff = false;
        sendHeartbeats(next, 5000);

        assertThat(alarms).hasSize(1);
        assertThat(getRecord(next.messages.getFirst()).sentAtMs())
                .isBetween(sentAtMs - 50, sentAtMs + 50)
                .isLessThan(alarms.getFirst().nowMs());
        assertThat(getRecord(next.messages.getLast()).sentAtMs()).isZero();
    }

    private static ReceivedMessage getRecord(SentMessage message) {
        return message.acceptance.record();
    }

    private void runEvent(Event event) {
        switch (event) {
            case NONE -> {}
            case MOVE -> scenario.moveMailbox("rig", scenario.getMachine(1));
            case FAILOVER -> scenario.getMachine(0).cutPower();
            case POWER_LOSS -> {
                scenario.cluster.getMachines().forEach(SimulatedMachine::cutPower);
                scheduler.runFor(3000);
                scenario.cluster.getMachines().forEach(SimulatedMachine::removeFaults);
            }
            case CLOSE -> device.sender.getSession().close(() -> {});
            case OTHER_SENDER -> scenario.openSender("console").getStream("rig").sendMessage(20);
        }
    }

    private void sendHeartbeats(SendStream stream, int durationMs) {
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 500) {
            stream.sendMessage(20);
            scheduler.runFor(500);
        }
    }
}
