package io.postrider.simulator.verdict;

import io.postrider.protocol.model.Uncertainty;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.environment.Property;
import io.postrider.simulator.environment.Violation;
import io.postrider.simulator.harness.Coverage;
import io.postrider.simulator.verdict.VerdictSpec.DeviceKind;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Judges one device by its true times and the manual alone: each verdict matches its silence or has a mark, each mark has a true
 * cause, and each heartbeat and alarm runs in time. It reads no state of a node.
 */
final class VerdictChecker {
    /** That of a mailbox whose shortest timer is {@link Watchdogs#TIMEOUT_MS}. */
    private static final int TOLERANCE_MS = 100;

    /** The transit of a channel's first message, and the rounding of stamps. */
    private static final int CLOCK_ERROR_MS = 50;

    private static final int BASE_LATENESS_MS = 1000;

    private final HeartbeatDevice device;
    private final Incidents incidents;
    private final Coverage coverage;
    private final Set<String> upstreamMailboxes = new HashSet<>();
    private final boolean isOnlySender;
    private final long errorMs;
    private final long skewMs;
    private final long maxLatenessMs;

    VerdictChecker(
            HeartbeatDevice device,
            List<HeartbeatDevice> devices,
            Incidents incidents,
            int maxSkewMs,
            Coverage coverage) {
        this.device = device;
        this.incidents = incidents;
        this.coverage = coverage;
        addUpstreamMailboxes(device.path.getLast(), devices);
        List<HeartbeatDevice> upstreamDevices = devices.stream()
                .filter(other -> upstreamMailboxes.contains(other.path.getFirst()))
                .toList();
        isOnlySender = upstreamDevices.size() == 1 && device.kind != DeviceKind.RELOCATING;
        errorMs =
                CLOCK_ERROR_MS + (isOnlySender && device.path.size() == 1 ? 0 : 3L * TOLERANCE_MS * device.path.size());
        boolean hasUploads = upstreamDevices.stream().anyMatch(other -> other.kind == DeviceKind.BUFFERED);
        // Supplied times are on the wall clock's scale.
        skewMs = hasUploads ? maxSkewMs : 0;
        maxLatenessMs = BASE_LATENESS_MS
                + 3L * TOLERANCE_MS * upstreamMailboxes.size()
                + (hasUploads ? HeartbeatDevice.UPLOAD_PERIOD_MS + 2L * skewMs : 0);
    }

    private void addUpstreamMailboxes(String mailbox, List<HeartbeatDevice> devices) {
        if (upstreamMailboxes.add(mailbox)) {
            for (HeartbeatDevice other : devices) {
                other.path
                        .subList(0, Math.max(0, other.path.indexOf(mailbox)))
                        .forEach(source -> addUpstreamMailboxes(source, devices));
            }
        }
    }

    void checkHeartbeats() {
        List<Heartbeat> heartbeats = device.heartbeats;
        for (int index = 0; index < heartbeats.size(); index++) {
            Heartbeat heartbeat = heartbeats.get(index);
            checkLateness("late message", heartbeat, heartbeat.sentMs, heartbeat.handledMs);
            long nextMs = index + 1 < heartbeats.size() ? heartbeats.get(index + 1).sentMs : Heartbeat.NEVER;
            if (heartbeat.alarm == null) {
                checkSilence(heartbeat, nextMs);
            } else {
                checkAlarm(heartbeat, heartbeat.alarm, nextMs);
            }
        }
    }

    void checkMarks() {
        for (Heartbeat heartbeat : device.heartbeats) {
            Uncertainty mark = heartbeat.alarm == null
                    ? Uncertainty.NONE
                    : heartbeat.alarm.getInvocation().uncertainty();
            if (mark != Uncertainty.NONE
                    && !incidents.hasMarkCause(
                            mark, upstreamMailboxes::contains, getMinDueMs(heartbeat), getMaxDueMs(heartbeat))) {
                throw createViolation("needless mark", heartbeat, mark + " has no cause");
            }
        }
    }

    private long getMinDueMs(Heartbeat heartbeat) {
        return heartbeat.sentMs + Watchdogs.TIMEOUT_MS - errorMs;
    }

    private long getMaxDueMs(Heartbeat heartbeat) {
        return heartbeat.sentMs + Watchdogs.TIMEOUT_MS + heartbeat.maxBlockedMs + errorMs;
    }

    private void checkSilence(Heartbeat heartbeat, long nextMs) {
        long minSilenceMs = nextMs - heartbeat.sentMs - heartbeat.maxBlockedMs;
        // Once a mailbox has stopped waiting for a sender, the messages of others hide the silences among its late
        // ones.
        boolean mayBeHidden = nextMs != Heartbeat.NEVER
                && !isOnlySender
                && (incidents.hasMarkCause(Uncertainty.OUTAGE, device.path::contains, heartbeat.sentMs, nextMs)
                        || incidents.hasMarkCause(
                                Uncertainty.CLIENT_TIMEOUT,
                                device.path.getFirst()::equals,
                                heartbeat.sentMs,
                                nextMs - 1));
        if (minSilenceMs > Watchdogs.TIMEOUT_MS + errorMs && !mayBeHidden) {
            throw createViolation("missed alarm", heartbeat, "the silence lasted " + minSilenceMs + " ms");
        }
        if (heartbeat.minBlockedMs > Watchdogs.TIMEOUT_MS) {
            coverage.count("block without an alarm");
        }
    }

    private void checkAlarm(Heartbeat heartbeat, Run alarm, long nextMs) {
        long maxSilenceMs = nextMs - heartbeat.sentMs - heartbeat.minBlockedMs;
        Uncertainty mark = alarm.getInvocation().uncertainty();
        coverage.count("alarm of a " + device.kind + " device");
        coverage.count("alarm with the mark " + mark);
        if (alarm.getStartMs() < getMinDueMs(heartbeat) - skewMs) {
            throw createViolation("early alarm", heartbeat, "it ran at " + alarm.getStartMs() + " ms");
        }
        if (mark == Uncertainty.NONE && maxSilenceMs < Watchdogs.TIMEOUT_MS - errorMs) {
            throw createViolation("false alarm", heartbeat, "the silence lasted " + maxSilenceMs + " ms");
        }
        checkLateness("late alarm", heartbeat, getMaxDueMs(heartbeat), alarm.getStartMs());
    }

    private void checkLateness(String problem, Heartbeat heartbeat, long dueMs, long runMs) {
        long deadlineMs = incidents.findDeadlineMs(upstreamMailboxes::contains, dueMs, maxLatenessMs);
        if (runMs > deadlineMs) {
            throw createViolation(problem, heartbeat, "it ran at " + runMs + " ms; expected at most " + deadlineMs);
        }
    }

    private static Violation createViolation(String problem, Heartbeat heartbeat, String detail) {
        return new Violation(Property.P3, problem + " for " + heartbeat + ": " + detail);
    }
}
