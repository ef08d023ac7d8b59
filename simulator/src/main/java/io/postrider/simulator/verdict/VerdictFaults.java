package io.postrider.simulator.verdict;

import io.postrider.core.context.TimeSettings;
import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.model.Uncertainty;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.verdict.VerdictSpec.FaultKind;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** Injects one fault at a time, beside continuous moves and attachments, and records what each may cause. */
final class VerdictFaults {
    /** Elections, reconnections and the backoff of retries after a fault. */
    private static final int RECOVERY_MS = 5000;

    /** A client that is cut off for this long may time out. */
    private static final int MIN_TIMEOUT_PARTITION_MS = 5000 - HeartbeatDevice.CONTACT_PERIOD_MS;

    private static final Set<FaultKind> CONTINUOUS_KINDS =
            Set.of(FaultKind.MOVES, FaultKind.ATTACHMENTS, FaultKind.CLOCK_SKEW);

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final ClusterClient operator;
    private final Watchdogs watchdogs;
    private final Incidents incidents;
    private final List<HeartbeatDevice> devices;
    private long endMs;
    private int attachmentCount;

    VerdictFaults(
            SimulatedCluster cluster,
            ClusterClient operator,
            Watchdogs watchdogs,
            Incidents incidents,
            List<HeartbeatDevice> devices) {
        this.cluster = cluster;
        this.operator = operator;
        this.watchdogs = watchdogs;
        this.incidents = incidents;
        this.devices = devices;
        scheduler = cluster.getScheduler();
    }

    void runFaults(Set<FaultKind> kinds, int durationMs) {
        endMs = scheduler.getNowMs() + durationMs;
        if (kinds.contains(FaultKind.MOVES)) {
            moveMailboxes();
        }
        if (kinds.contains(FaultKind.ATTACHMENTS)) {
            attachGroups();
        }
        List<FaultKind> episodeKinds =
                kinds.stream().filter(kind -> !CONTINUOUS_KINDS.contains(kind)).toList();
        while (scheduler.getNowMs() < endMs) {
            scheduler.runFor(scheduler.getRandom().nextInt(3000, 15_000));
            if (!episodeKinds.isEmpty()) {
                runEpisode(scheduler.drawElement(episodeKinds), scheduler.drawLogUniform(500, 12_000));
            }
        }
    }

    private void moveMailboxes() {
        Target target =
                Target.ofMachine(scheduler.drawElement(cluster.getMachines()).getName());
        var _ = operator.moveMailbox(Selector.of(drawMailbox()), target)
                .whenComplete((_, _) -> repeatAction(scheduler.drawLogUniform(20, 1000), this::moveMailboxes));
    }

    private void attachGroups() {
        long startMs = scheduler.getNowMs();
        String mailbox = drawMailbox();
        var _ = operator.attachGroup(
                        Selector.of(mailbox), HandlerRuntime.defineGroup("idle-" + attachmentCount++, "version 1"))
                .whenComplete((_, _) -> {
                    if (scheduler.getNowMs() - startMs >= TimeSettings.DEFAULT.operationWaitMs()) {
                        // It has released the waiting messages, which may be as old as any fault.
                        incidents.recordMarkCause(
                                Uncertainty.OUTAGE, mailbox, startMs - 12_000, scheduler.getNowMs() + RECOVERY_MS);
                    }
                    repeatAction(scheduler.getRandom().nextInt(2000, 10_000), this::attachGroups);
                });
    }

    private void repeatAction(long delayMs, Runnable action) {
        if (scheduler.getNowMs() + delayMs < endMs) {
            scheduler.scheduleMs(delayMs, action);
        }
    }

    private void runEpisode(FaultKind kind, long durationMs) {
        long startMs = scheduler.getNowMs();
        long recoveredMs = startMs + durationMs + RECOVERY_MS;
        SimulatedMachine machine = scheduler.drawElement(cluster.getMachines());
        HeartbeatDevice device = scheduler.drawElement(devices);
        String mailbox = null;
        Supplier<String> subject = machine::getName;
        switch (kind) {
            case SLOW_HANDLER -> {
                mailbox = drawMailbox();
                watchdogs.slowMailbox = mailbox;
                subject = () -> String.valueOf(watchdogs.slowMailbox);
            }
            case PAUSE -> {
                List<SimulatedMachine> paused = cluster.getMachines().stream()
                        .filter(other -> other == machine || scheduler.drawChance(0.4))
                        .toList();
                paused.forEach(SimulatedMachine::pause);
                subject = paused::toString;
            }
            case KILL -> machine.kill();
            case POWER_LOSS -> {
                cluster.getMachines().forEach(SimulatedMachine::cutPower);
                subject = () -> "all machines";
            }
            case MACHINE_PARTITION -> cluster.getNetwork().isolateHost(machine.getHost());
            case CLIENT_PARTITION -> {
                mailbox = device.path.getFirst();
                cluster.getNetwork().isolateHost(device.getClient().host());
                subject = device::toString;
                if (durationMs >= MIN_TIMEOUT_PARTITION_MS) {
                    incidents.recordMarkCause(
                            Uncertainty.CLIENT_TIMEOUT,
                            mailbox,
                            startMs - HeartbeatDevice.UPLOAD_PERIOD_MS,
                            recoveredMs);
                }
            }
            case MOVES, ATTACHMENTS, CLOCK_SKEW -> throw new IllegalArgumentException(kind + " is continuous");
        }
        String description = "fault " + kind + " of " + subject.get() + " for " + durationMs + " ms";
        scheduler.trace(() -> description);
        incidents.recordDelay(mailbox, startMs, recoveredMs);
        scheduler.runFor(durationMs);
        if (mailbox == null) {
            // A node that has restarted or was cut off must observe the silence of a dead client again.
            devices.stream()
                    .filter(other -> other.isLost)
                    .forEach(other -> incidents.recordDelay(
                            other.path.getFirst(), startMs, recoveredMs + HeartbeatDevice.CLIENT_TIMEOUT_MS));
        }
        watchdogs.slowMailbox = null;
        cluster.getNetwork().healPartitions();
        cluster.getMachines().forEach(other -> {
            other.resume();
            other.start();
        });
    }

    private String drawMailbox() {
        return scheduler.drawElement(scheduler.drawElement(devices).path);
    }
}
