package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.LogLine;
import io.postrider.simulator.engine.ReceivedMessage;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.environment.SimulatedDisk;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.history.HistoryListener;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SenderHistory;
import io.postrider.simulator.workload.RandomFaults;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * R2: a fault of the cluster does not make a working device look silent, and a silent one still raises an alarm.
 * {@code -Dwatchdog.seedCount} extends it.
 */
class WatchdogTest {
    private static final String RELAY_PREFIX = "relay/";

    private static final int SEND_PERIOD_MS = 50;
    private static final int TIMEOUT_MS = 300;

    private final Set<String> alarmedMailboxes = new TreeSet<>();
    private Scenario scenario;
    private Scheduler scheduler;
    private SimulatedMachine owner;
    private long handlerDurationMs;
    private int deviceCount;

    enum Fault {
        FREEZE,
        FREEZE_ALL,
        FREEZE_FOLLOWERS,
        FLAPPING,
        KILL,
        POWER_LOSS,
        ISOLATION,
        RESTART_ALL,
        SERVER_PARTITION,
        SLOW_DISK,
        SLOW_DISKS,
        FULL_DISK,
        FULL_DISKS,
        UNWRITABLE_DISK,
        FULL_BACKLOG,
        MOVES,
        CLOCK_JUMP
    }

    @ParameterizedTest
    @EnumSource
    void workingDevicesRaiseNoAlarm(Fault fault) {
        checkAlarms(fault, 0);
    }

    @ParameterizedTest
    @EnumSource(names = {"FREEZE", "FLAPPING", "KILL", "POWER_LOSS", "ISOLATION", "RESTART_ALL"})
    void faultTwoMailboxesUpstreamRaisesNoAlarm(Fault fault) {
        checkAlarms(fault, 2);
    }

    /** The fault outlasts the timeout for a stuck relay. */
    @ParameterizedTest
    @EnumSource
    void longFaultUpstreamRaisesNoAlarm(Fault fault) {
        checkAlarms(fault, 2, _ -> 45_000);
    }

    private void checkAlarms(Fault fault, int relayCount) {
        // Short faults end without a failover.
        checkAlarms(
                fault,
                relayCount,
                seed -> seed % 2 == 0 ? scheduler.drawLogUniform(250, 1000) : scheduler.drawLogUniform(1000, 20_000));
    }

    private void checkAlarms(Fault fault, int relayCount, LongUnaryOperator drawDurationMs) {
        for (long seed : listSeeds().toArray()) {
            startDevices(seed, relayCount);
            injectFault(fault, drawDurationMs.applyAsLong(seed));
            scenario.cluster.removeFaults();
            scenario.waitUntilHandled("rig/*");
            scheduler.runFor(10_000);
            assertThat(alarmedMailboxes).as("seed %d", seed).isEmpty();
            scenario.stopTraffic();
            scheduler.runUntil(() -> alarmedMailboxes.size() == deviceCount, 10_000);
            assertThat(alarmedMailboxes).as("seed %d", seed).hasSize(deviceCount);
            scenario.finishAndCheck();
        }
    }

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("watchdog.firstSeed", 1);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("watchdog.seedCount", 2));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void randomFaultsAndMovesRaiseNoAlarm(long seed) {
        startDevices(seed, seed % 2 == 0 ? 2 : 0);
        RandomFaults faults = new RandomFaults(scenario.cluster);
        for (int count = 0; count < 6; count++) {

            var _ = scenario.startMove("*", scenario.getMachine(count % 3));
            faults.injectRandomFault();
            scheduler.runFor(scheduler.drawLogUniform(100, 5000));
        }
        faults.stop();
        scheduler.runFor(20_000);
        assertThat(alarmedMailboxes).as("seed %d", seed).isEmpty();

        scenario.stopTraffic();
        scenario.cluster.waitUntil("each silent device has an alarm", () -> alarmedMailboxes.size() == deviceCount);
        scenario.finishAndCheck();
    }

    @Test
    void silentDeviceRaisesAlarmWhileItsMailboxKeepsMoving() {
        startDevices(1, 0);
        moveContinuously(1500);
        scenario.stopTraffic();
        for (int second = 0; second < 10 && alarmedMailboxes.size() < deviceCount; second++) {
            moveContinuously(1000);
        }
        assertThat(alarmedMailboxes).hasSize(deviceCount);
    }

    private void injectFault(Fault fault, long durationMs) {
        List<SimulatedMachine> machines = scenario.cluster.getMachines();
        switch (fault) {
            case FREEZE -> owner.pause();
            case FREEZE_ALL -> machines.forEach(SimulatedMachine::pause);
            case FREEZE_FOLLOWERS ->
                machines.stream().filter(machine -> machine != owner).forEach(SimulatedMachine::pause);
            case FLAPPING -> {
                for (int count = 0; count < 10; count++) {
                    owner.pause();
                    scheduler.runFor(Math.min(durationMs, 1500));
                    owner.resume();
                    scheduler.runFor(scheduler.drawLogUniform(1, 100));
                }
            }
            case KILL -> owner.kill();
            case POWER_LOSS -> owner.cutPower();
            case ISOLATION -> scenario.cluster.getNetwork().isolateHost(owner.getHost());
            case RESTART_ALL -> machines.forEach(SimulatedMachine::cutPower);
            case SERVER_PARTITION ->
                machines.stream()
                        .filter(machine -> machine != owner)
                        .forEach(machine -> owner.getHost().blockFramesTo(machine.getHost()));
            case FULL_DISK -> owner.getDisks().forEach(disk -> disk.limitFreeBytes(0));
            case FULL_DISKS -> machines.forEach(machine -> machine.getDisks().forEach(disk -> disk.limitFreeBytes(0)));
            case UNWRITABLE_DISK -> owner.getDisks().forEach(SimulatedDisk::refuseAllWrites);
            case SLOW_DISK -> owner.setMaxDiskLatencyNanos(3000 * Scheduler.NANOS_PER_MS);
            case SLOW_DISKS ->
                machines.forEach(machine -> machine.setMaxDiskLatencyNanos(500 * Scheduler.NANOS_PER_MS));
            case FULL_BACKLOG -> handlerDurationMs = 400;
            case MOVES -> moveContinuously(Math.min(durationMs, 4000));
            case CLOCK_JUMP -> owner.getHost().setWallClockOffsetMs(3_600_000);
        }
        scheduler.runFor(durationMs);
        handlerDurationMs = 0;
    }

    private void moveContinuously(long durationMs) {
        long endMs = scheduler.getNowMs() + durationMs;
        for (int index = 1; scheduler.getNowMs() < endMs; index++) {
            scenario.moveMailbox("rig/*", scenario.getMachine(index % 3));
        }
    }

    /** Even devices have a timer that each message resets, and odd ones a repeating check for new messages. */
    private void startDevices(long seed, int relayCount) {
        alarmedMailboxes.clear();
        deviceCount = relayCount == 0 ? 12 : 2;
        scenario = new Scenario(seed, ClusterSpec.ofMachines(3).withQueueLimits(1500, 1 << 20, 1000));
        scheduler = scenario.scheduler;
        owner = scenario.getMachine(0);
        SenderHistory sender = scenario.openSender(null);
        List<SendStream> streams = new ArrayList<>();
        Set<String> periodicMailboxes = new TreeSet<>();
        for (int index = 0; index < deviceCount; index++) {
            MailboxHistory mailbox =
                    scenario.createMailbox("rig/" + index, scenario.getMachine(relayCount), "watchdog");
            for (int count = 1; count <= relayCount; count++) {
                scenario.createMailbox(
                        RELAY_PREFIX.repeat(count) + mailbox.name, scenario.getMachine(relayCount - count), "relay");
            }
            streams.add(sender.getStream(RELAY_PREFIX.repeat(relayCount) + mailbox.name));
            if (index % 2 == 1) {
                periodicMailboxes.add(mailbox.name);
            }
        }
        scenario.cluster
                .getHandlers()
                .setBehavior(run -> runWatchdog(
                        run, periodicMailboxes.contains(run.getInvocation().mailbox())));
        scenario.history.addListener(new HistoryListener() {
            @Override
            public void onLogLine(MailboxHistory mailbox, LogLine line) {
                scheduler.trace(() -> "alarm of " + mailbox.name);
                alarmedMailboxes.add(mailbox.name);
            }
        });
        for (SendStream stream : streams) {
            scenario.startTraffic(stream, SEND_PERIOD_MS * 1000L);
            scheduler.runFor(SEND_PERIOD_MS / deviceCount);
        }
        scheduler.runFor(scheduler.drawLogUniform(500, 3000));
    }

    private void runWatchdog(Run run, boolean isPeriodic) {
        ReceivedMessage message = run.getInvocation().message();
        String mailbox = run.getInvocation().mailbox();
        if (message != null && mailbox.startsWith(RELAY_PREFIX)) {
            scenario.history.emitMessage(run, mailbox.substring(RELAY_PREFIX.length()), 0);
        } else if (message != null) {
            run.setDurationMs(handlerDurationMs);
            if (!isPeriodic || message.sequence() == 1) {
                run.emitEffect(new Effect.SetTimer("silence", TIMEOUT_MS, isPeriodic));
            }
        } else if (run.getInvocation().handler() == Handler.TIMER && !(isPeriodic && followsMessage(run))) {
            run.emitEffect(new Effect.Log("silent"));
            run.emitEffect(new Effect.CancelTimer("silence"));
        }
    }

    /** Returns whether a message ran between the previous expiration and {@code run}. */
    private static boolean followsMessage(Run run) {
        Handler previous = run.getParent().getInvocation().handler();
        return previous == Handler.MESSAGE || (previous != Handler.TIMER && followsMessage(run.getParent()));
    }
}
