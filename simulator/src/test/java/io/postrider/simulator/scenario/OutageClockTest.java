package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.simulator.engine.Invocation;
import io.postrider.simulator.engine.ReceivedMessage;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SenderHistory;
import io.postrider.simulator.history.SentMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After an outage of all replicas, a mailbox's clock is behind while a device's message from that outage is still in flight. */
class OutageClockTest {
    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3));
    private final Scheduler scheduler = scenario.scheduler;
    private final List<Invocation> invocations = new ArrayList<>();
    private Predicate<Object> dropsDeviceRequest = _ -> false;
    private boolean hasLostPower;

    @Test
    void timerOfOnFailoverFollowsAMessageFromTheOutage() {
        SendStream device = startDevice(run -> {
            if (run.getInvocation().handler() == Handler.FAILOVER) {
                run.emitEffect(new Effect.SetTimer("deadline", 100, false));
            }
        });
        SentMessage message = sendDuringOutage(device, 3000, 1500);
        scheduler.runFor(2000);

        // The stale batch arrives before any current reading of the device's clock.
        dropsDeviceRequest = request -> request instanceof DataRequest.PollQueries && message.acceptance == null;

        assertThat(countExpirationsBefore(message)).isZero();
    }

    @Test
    void silenceInAnOutageRaisesAnAlarmIfANewSenderArrivesFirst() {
        SendStream device = startDevice(run -> {
            ReceivedMessage received = run.getInvocation().message();
            if (received != null && received.offset() == 0) {
                run.emitEffect(new Effect.SetTimer("silence", 7000, false));
            }
        });
        SentMessage message = sendDuringOutage(device, 8000, 7800);

        // The second batch of the new channel has an exact bound for the shard's clock.
        scenario.sendMessages(scenario.openStream("rig"), 1);
        dropsDeviceRequest = _ -> false;

        assertThat(countExpirationsBefore(message)).isOne();
    }

    @Test
    void tickAtAPromiseFromBeforeTheOutageHidesNoSilence() {
        SendStream device = startDevice(run -> {
            ReceivedMessage received = run.getInvocation().message();
            if (received != null && !received.sender().equals("rig") && received.sequence() <= 2) {
                run.emitEffect(new Effect.SetTimer("short", 30, false));
                if (received.sequence() == 1) {
                    scenario.history.emitMessage(run, "rig", 0);
                } else if (!hasLostPower) {
                    // The mailbox's promise to itself keeps the next message staged until the outage.
                    run.setDurationMs(500);
                }
            }
            resetWatchdog(run);
        });
        scheduler.runFor(500);
        device.sendMessage(20);
        scheduler.runFor(150);
        SentMessage staged = device.sendMessage(20);
        scenario.waitUntilAnswered(device);
        assertThat(staged.acceptance).isNull();

        assertThat(countSilencesInOutage(device)).isOne();
    }

    @Test
    void relayWhoseClockHasStoodStillTooHidesNoSilence() {
        scenario.createMailbox("relay", scenario.getMachine(1), "relay");
        SendStream device = startDevice(run -> {
            if (!run.getInvocation().mailbox().equals("relay")) {
                resetWatchdog(run);
                if (run.getInvocation().handler() == Handler.FAILOVER) {
                    run.emitEffect(new Effect.SetTimer("query", 100, false));
                }
            } else if (run.getInvocation().handler() == Handler.ARRIVAL) {
                scenario.history.emitMessage(run, "rig", 0);
            }
        });
        for (int index = 2; index >= 1; index--) {
            scenario.moveMailbox("relay", scenario.getMachine(index));
            scheduler.runFor(500);
        }
        scenario.sendMessages(device, 1);

        assertThat(countSilencesInOutage(device)).isOne();
    }

    @Test
    void wallClockThatIsSetBackHidesNoSilence() {
        SendStream device = startDevice(OutageClockTest::resetWatchdog);
        scenario.openStream("rig");
        scheduler.runFor(100);
        // The end of the faults resets the wall clocks.
        scheduler.scheduleMs(
                7501,
                () -> scenario.cluster
                        .getMachines()
                        .forEach(machine -> machine.getHost().setWallClockOffsetMs(-60_000)));

        assertThat(countSilencesInOutage(device)).isOne();
    }

    @Test
    void silenceOfANewSenderInTheOutageRaisesAnAlarm() {
        startDevice(run -> {
            ReceivedMessage received = run.getInvocation().message();
            if (received != null && received.offset() > 0) {
                resetWatchdog(run);
            }
        });
        SenderHistory newSender = scenario.openSender(null);
        cutPower();
        scheduler.runFor(1000);
        newSender.getStream("rig").sendMessage(20);
        scheduler.runFor(5000);
        SentMessage message = newSender.getStream("rig").sendMessage(20);
        scheduler.runFor(500);
        scenario.cluster.getMachines().forEach(SimulatedMachine::removeFaults);
        scenario.waitUntilAnswered(newSender.getStream("rig"));
        dropsDeviceRequest = _ -> false;

        assertThat(countExpirationsBefore(message)).isOne();
    }

    @Test
    void messageOfANewSenderFollowsATimerThatWasDueInTheOutage() {
        SendStream device = startDevice(run -> {
            ReceivedMessage received = run.getInvocation().message();
            if (received != null && received.offset() == 0) {
                run.emitEffect(new Effect.SetTimer("silence", 7000, false));
            }
        });
        sendDuringOutage(device, 8000, 7800);

        SentMessage message = scenario.openStream("rig").messages.getFirst();
        dropsDeviceRequest = _ -> false;

        assertThat(countExpirationsBefore(message)).isOne();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 60_000})
    void timerOfANewSenderFollowsAMessageFromTheOutage(int wallClockJumpMs) {
        SendStream device = startDevice(run -> {
            ReceivedMessage received = run.getInvocation().message();
            if (received != null && received.offset() > 0 && received.sequence() == 1) {
                run.emitEffect(new Effect.SetTimer("silence", 3000, false));
            }
        });
        scenario.cluster.getMachines().forEach(machine -> machine.getHost().setWallClockOffsetMs(wallClockJumpMs));
        SentMessage message = sendDuringOutage(device, 8000, 7800);

        scenario.openStream("rig");
        dropsDeviceRequest = _ -> false;

        assertThat(countExpirationsBefore(message)).isZero();
        scheduler.runFor(3500);
        assertThat(invocations).anyMatch(invocation -> invocation.handler() == Handler.TIMER);
    }

    /** Responses that take over 1 s make every reading of the device's clock inexact, so only a limit can confirm the new channel. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1200})
    void fullStageOfANewSenderDrainsAfterTheToleranceHasDecreased(int responseDelayMs) {
        scenario.cluster.await(scenario.operator.setLimits(Map.of("maxBacklogBytes", 2000L)));
        SendStream device = startDevice(run -> {
            ReceivedMessage received = run.getInvocation().message();
            if (received != null && received.sequence() == 1) {
                run.emitEffect(new Effect.SetTimer("long", 60_000, false));
            } else if (received != null && received.sequence() == 2) {
                // Reduces the tolerance from 1,000 to 50 ms, after the leader has raised the limit.
                run.setDurationMs(400);
                run.emitEffect(new Effect.SetTimer("short", 500, false));
            }
        });
        SendStream newSender = scenario.openSender(null).getStream("rig");
        // The first batch to another shard has no exact reading, which would confirm the mailbox's clock.
        scenario.moveMailbox("rig", scenario.getMachine(1));
        scenario.sendMessages(device, 1);
        dropsDeviceRequest = _ -> true;
        scenario.cluster.getNetwork().addFilter((_, destination, _, _, delivery) -> {
            if (destination != device.sender.client.endpoint()) {
                return true;
            }
            scheduler.scheduleMs(responseDelayMs, delivery);
            return false;
        });

        // The wall clock's lead makes the new channel provisional.
        scenario.cluster.getMachines().forEach(machine -> machine.getHost().setWallClockOffsetMs(60_000));
        for (int index = 0; index < 4; index++) {
            newSender.sendMessage(1200);
        }
        scheduler.runFor(800);
        assertThat(newSender.getUnansweredCount()).isPositive();
        dropsDeviceRequest = _ -> false;
        scheduler.runFor(10_000);

        assertThat(newSender.messages).allMatch(message -> message.acceptance != null);
    }

    private static void resetWatchdog(Run run) {
        if (run.getInvocation().message() != null) {
            run.emitEffect(new Effect.SetTimer("silence", 3000, false));
        }
    }

    private void cutPower() {
        hasLostPower = true;
        dropsDeviceRequest = _ -> true;
        scenario.cluster.getMachines().forEach(SimulatedMachine::cutPower);
    }

    /** The device is silent for 5 s of the outage, and reaches the next leader a second late. */
    private long countSilencesInOutage(SendStream device) {
        cutPower();
        scheduler.runFor(2000);
        device.sendMessage(20);
        SentMessage message = sendDuringOutage(device, 5500, 5000);
        scheduler.runFor(1000);
        dropsDeviceRequest = _ -> false;
        return countExpirationsBefore(message, "silence"::equals);
    }

    private SendStream startDevice(Consumer<Run> behavior) {
        scenario.createMailbox("rig", scenario.getMachine(0), "watchdog");
        scenario.cluster.getHandlers().setBehavior(run -> {
            invocations.add(run.getInvocation());
            behavior.accept(run);
        });
        SendStream device = scenario.openStream("rig");
        scheduler.runFor(100);
        scenario.cluster
                .getNetwork()
                .addFilter((source, _, type, frame, _) -> source != device.sender.client.endpoint()
                        || type != FrameType.REQUEST
                        || !dropsDeviceRequest.test(
                                RequestFrame.CODEC.decode(frame).request()));
        return device;
    }

    /** Returns when the mailbox has a new leader, which has received no request from {@code device}. */
    private SentMessage sendDuringOutage(SendStream device, int outageMs, int sendDelayMs) {
        cutPower();
        scheduler.runFor(sendDelayMs);
        SentMessage message = device.sendMessage(20);
        scheduler.runFor(outageMs - sendDelayMs);
        scenario.cluster.getMachines().forEach(SimulatedMachine::removeFaults);
        scenario.cluster.waitUntil(
                "onFailover has run",
                () -> invocations.stream().anyMatch(invocation -> invocation.handler() == Handler.FAILOVER));
        return message;
    }

    private long countExpirationsBefore(SentMessage message) {
        return countExpirationsBefore(message, _ -> true);
    }

    private long countExpirationsBefore(SentMessage message, Predicate<String> matchesName) {
        Predicate<Invocation> handlesMessage =
                invocation -> invocation.message() != null && message.isAcceptedAs(invocation.message());
        scenario.cluster.waitUntil(
                "the message is handled",
                () -> message.acceptance != null && invocations.stream().anyMatch(handlesMessage));
        return invocations.stream()
                .takeWhile(handlesMessage.negate())
                .filter(invocation -> invocation.handler() == Handler.TIMER && matchesName.test(invocation.timerName()))
                .count();
    }
}
