package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.core.mailbox.Channel;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.Uncertainty;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.routing.sending.ClientClock;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.history.GroupHistory;
import io.postrider.simulator.history.HistoryListener;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SenderHistory;
import io.postrider.simulator.history.SentMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A named sender with a device's token sends to a watchdog of 1 s, and closes. */
class ClosedSenderTest {
    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3));
    private final List<Uncertainty> alarms = new ArrayList<>();
    private final MailboxHistory rig = scenario.createMailbox("rig", scenario.getMachine(0), "watchdog");
    private final SendStream device;

    ClosedSenderTest() {
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null) {
                run.emitEffect(new Effect.SetTimer("silence", 1000, false));
            }
        });
        scenario.history.addListener(new HistoryListener() {
            @Override
            public void onRunCommitted(GroupHistory group, Run run) {
                if (run.getInvocation().handler() == Handler.TIMER) {
                    alarms.add(run.getInvocation().uncertainty());
                }
            }
        });
        scenario.scheduler.runFor(7000);
        device = scenario.openSender("device").getStream("rig");
        scenario.sendMessages(device, 1);
    }

    @Test
    void closedSenderDelaysNoMessageAndMarksNoAlarmAfterAFailover() {
        closeSender(device.sender);
        device.sender.client.kill();
        scenario.scheduler.runFor(2000);
        scenario.getMachine(0).cutPower();
        scenario.scheduler.runFor(2000);
        SentMessage message = scenario.openStream("rig").messages.getFirst();
        assertThat(message.acceptance).isNotNull();
        scenario.scheduler.runFor(10_000);
        assertThat(alarms).containsExactly(Uncertainty.NONE, Uncertainty.NONE);
        assertThat(rig.state.isMerging()).isFalse();
    }

    @Test
    void closeOfTheClientAloneIsLoggedToo() {
        device.sender.client.router().getSendContext().reporter.close(device.sender.client::kill);
        scenario.startTraffic(scenario.openStream("rig"), 100_000);
        scenario.scheduler.runFor(6000);
        scenario.getMachine(0).cutPower();
        scenario.scheduler.runFor(3000);
        scenario.stopTraffic();
        scenario.scheduler.runFor(10_000);
        assertThat(alarms).containsExactly(Uncertainty.NONE);
    }

    @Test
    void nextInstanceContinuesTheNumberingAndIsAwaited() {
        closeSender(device.sender);
        SendStream next = scenario.openSender("device").getStream("rig");
        scenario.sendMessages(next, 1);
        assertThat(next.messages.getFirst().acceptance.record().sequence()).isEqualTo(2);
        next.sender.client.kill();
        scenario.scheduler.runFor(10_000);
        assertThat(alarms).containsExactly(Uncertainty.CLIENT_TIMEOUT);
    }

    @Test
    void scanOfTheInputsOmitsClosedSenders() {
        for (int index = 0; index < 20; index++) {
            SenderHistory sender = scenario.openSender("device-" + index);
            scenario.sendMessages(sender.getStream("rig"), 1);
            closeSender(sender);
        }
        assertThat(rig.state.channels.listInputCandidates()).singleElement().matches(Channel::isInput);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void outageDuringAHandOverOrTheCloseIsNoSilence(boolean isCloseBlocked) {
        SenderHistory successor = scenario.openSender("successor");
        if (!isCloseBlocked) {
            pauseFollowers();
        }
        awaitCall(device.handOver("successor"));
        if (isCloseBlocked) {
            pauseFollowers();
        }
        closeSender(device.sender);
        scenario.startTraffic(successor.getStream("rig"), 100_000);
        scenario.scheduler.runFor(5000);
        assertThat(alarms).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void partitionDuringAChangeOfSendersIsNoSilence(boolean handsOver) {
        SenderHistory successor = scenario.history.openSender(device.sender.client, "successor");
        scenario.cluster.waitUntil("the sender is open", successor::isOpen);
        if (handsOver) {
            awaitCall(device.handOver("successor"));
            closeSender(device.sender);
        } else {
            readLastSequence(successor);
        }
        scenario.cluster.getNetwork().isolateHost(device.sender.client.host());
        scenario.scheduler.scheduleMs(2000, scenario.cluster.getNetwork()::healPartitions);
        if (handsOver) {
            readLastSequence(successor);
            scenario.scheduler.runFor(100);
        } else {
            closeSender(device.sender);
        }
        scenario.startTraffic(successor.getStream("rig"), 100_000);
        scenario.scheduler.runFor(5000);
        assertThat(alarms).isEmpty();
    }

    @Test
    void handOverAtTheEndOfAPartitionRaisesNoSecondAlarm() {
        SenderHistory successor = scenario.openSender("successor");
        scenario.cluster.getNetwork().isolateHost(device.sender.client.host());
        scenario.scheduler.scheduleMs(10_000, scenario.cluster.getNetwork()::healPartitions);
        // The hand-over arrives between the message and the report of its own wait.
        long startMs = scenario.scheduler.getNowMs();
        scenario.cluster
                .getNetwork()
                .addFilter((_, _, type, frame, _) -> !(type == FrameType.REQUEST
                        && RequestFrame.CODEC.decode(frame).request() instanceof DataRequest.Execute execute
                        && execute.groups().getFirst().operation() instanceof Operation.HandOver handOver
                        && scenario.scheduler.getNowMs() - startMs < (handOver.block() == null ? 13_000 : 17_000)));
        scenario.scheduler.runFor(200);
        device.sendMessage(20);
        awaitCall(device.handOver("successor"));
        scenario.waitUntilAnswered(device);
        closeSender(device.sender);
        scenario.startTraffic(successor.getStream("rig"), 100_000);
        scenario.scheduler.runFor(5000);
        assertThat(alarms).containsExactly(Uncertainty.CLIENT_TIMEOUT);
    }

    @Test
    void closeOfASuccessorThatWasOpenedAgainWithdrawsTheHandOver() {
        SenderHistory successor = scenario.openSender("successor");
        readLastSequence(successor);
        scenario.cluster.await(device.handOver("successor"));
        readLastSequence(successor);
        closeSender(successor);
        scenario.scheduler.runFor(2000);
        assertThat(alarms).containsExactly(Uncertainty.NONE);
    }

    private void readLastSequence(SenderHistory sender) {
        CompletableFuture<Void> result = new CompletableFuture<>();
        sender.getSession().getLastSequence("rig", (_, _) -> result.complete(null));
        scenario.cluster.await(result);
    }

    private void pauseFollowers() {
        for (SimulatedMachine machine : List.of(scenario.getMachine(1), scenario.getMachine(2))) {
            machine.pause();
            scenario.scheduler.scheduleMs(2000, machine::removeFaults);
        }
    }

    private void closeSender(SenderHistory sender) {
        CompletableFuture<Void> result = new CompletableFuture<>();
        sender.getSession().close(() -> result.complete(null));
        awaitCall(result);
    }

    /** Blocks the device's thread until {@code call} ends. */
    private void awaitCall(CompletableFuture<?> call) {
        ClientClock.Wait wait = device.sender
                .client
                .router()
                .getSendContext()
                .clock
                .startWait(
                        device.producer, device.sender.client.router().getLoop().getMonotonicMs());
        scenario.cluster.await(call);
        wait.confirm();
        wait.end();
    }
}
