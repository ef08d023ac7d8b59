package io.postrider.agent.forward;

import io.postrider.agent.spool.SpoolTable;
import io.postrider.protocol.model.SuppliedTimes;
import java.util.ArrayList;
import java.util.List;

/**
 * The clock of the times in the spool. It counts monotonic time, and continues across restarts. The wall clock only estimates the length of
 * a downtime. Each run of the agent is an epoch, with its own offset to the cluster's wall clock. See journal/design/agent-time.md.
 */
final class AgentClock {
    /** A smaller error is corrected gradually. */
    static final long MAX_ERROR_MS = 1000;

    /** A correction changes the length of a gap by at most the inverse of this. */
    private static final int SLEW_DIVISOR = 100;

    private static final int MAX_EPOCH_COUNT = 32;

    private final SystemClocks system;
    private final SpoolTable<Heartbeat> heartbeats;
    private final List<Epoch> epochs = new ArrayList<>();
    private final long lastHeartbeatMs;

    /** This clock minus the monotonic one. */
    private long baseMs;

    /** The cluster's clock minus the monotonic one. */
    private volatile long clusterBaseMs;

    private long lastTimeMs;
    private long lastSlewMs;
    private long uncorrectedErrorMs;
    private long suspendedMs;
    private boolean isAligned;

    /** {@code wallOffsetMs} is this clock minus the wall clock. Release 0.7.0 wrote only {@code timeMs}, which was the wall clock's. */
    record Heartbeat(long timeMs, long wallOffsetMs, List<Epoch> epochs) {}

    /** It has the times above {@code previousEndMs}. Those below {@code startMs} are downtime. */
    record Epoch(long previousEndMs, long startMs, long offsetMs) {
        Epoch withOffset(long newOffsetMs) {
            return new Epoch(previousEndMs, startMs, newOffsetMs);
        }
    }

    /** No time in the spool is later than both {@code lastStoredMs} and the heartbeat. */
    AgentClock(SystemClocks system, SpoolTable<Heartbeat> heartbeats, long lastStoredMs) {
        this.system = system;
        this.heartbeats = heartbeats;
        Heartbeat stored = heartbeats.get("");
        Heartbeat heartbeat = stored == null ? new Heartbeat(0, 0, List.of()) : stored;
        lastHeartbeatMs = heartbeat.timeMs();
        long previousEndMs = Math.max(lastStoredMs, lastHeartbeatMs);
        lastTimeMs = Math.max(previousEndMs + 1, system.readWallClockMs() + heartbeat.wallOffsetMs());
        lastSlewMs = lastTimeMs;
        baseMs = lastTimeMs - system.readMonotonicMs();
        epochs.addAll(heartbeat.epochs().isEmpty() ? List.of(new Epoch(0, 0, 0)) : heartbeat.epochs());
        epochs.add(new Epoch(previousEndMs, lastTimeMs, epochs.getLast().offsetMs()));
        removeOldEpochs();
        clusterBaseMs = baseMs + epochs.getLast().offsetMs();
    }

    /** Returns when the previous run was last known to accept messages, or 0. */
    long getLastHeartbeatMs() {
        return lastHeartbeatMs;
    }

    /** Returns whether this run has compared the clock with the cluster's, without which no time may be sent. */
    boolean isAligned() {
        return isAligned;
    }

    long readTimeMs() {
        lastTimeMs = Math.max(lastTimeMs, system.readMonotonicMs() + baseMs);
        return lastTimeMs;
    }

    /** Any thread may call this. */
    long readClusterTimeMs() {
        return system.readMonotonicMs() + clusterBaseMs;
    }

    /** Returns {@code timeMs} on the cluster's wall clock. */
    long convertTime(long timeMs) {
        int index = epochs.size() - 1;
        while (index > 0 && timeMs <= epochs.get(index).previousEndMs()) {
            index--;
        }
        return timeMs + epochs.get(index).offsetMs();
    }

    /** Takes the cluster's time minus {@link #readClusterTimeMs}, and returns the time that this clock has skipped. */
    long correctError(long errorMs) {
        if (!isAligned) {
            isAligned = true;
            setOffset(epochs.getLast().offsetMs() + errorMs);
            return 0;
        }
        // A step back would give the messages of that interval one time, and so hide the silences among them.
        long skippedMs = errorMs > MAX_ERROR_MS ? errorMs : 0;
        uncorrectedErrorMs = errorMs - skippedMs;
        shiftClock(skippedMs);
        return skippedMs;
    }

    /** Corrects a part of the known error, and adds the time for which the machine was suspended. Call it periodically. */
    void runTick() {
        long nowMs = readTimeMs();
        if (nowMs - lastSlewMs >= SLEW_DIVISOR) {
            long slewMs = Math.clamp(uncorrectedErrorMs, -1, 1);
            uncorrectedErrorMs -= slewMs;
            lastSlewMs = nowMs + slewMs;
            shiftClock(slewMs);
        }
        long previousSuspendedMs = suspendedMs;
        suspendedMs = system.measureSuspendedMs();
        shiftClock(suspendedMs - previousSuspendedMs);
    }

    void saveHeartbeat() {
        long nowMs = readTimeMs();
        heartbeats.put("", new Heartbeat(nowMs, nowMs - system.readWallClockMs(), List.copyOf(epochs)));
    }

    private void shiftClock(long shiftMs) {
        baseMs += shiftMs;
        clusterBaseMs = baseMs + epochs.getLast().offsetMs();
    }

    /** Each earlier epoch moves back as far as it would overlap its successor. */
    private void setOffset(long offsetMs) {
        epochs.set(epochs.size() - 1, epochs.getLast().withOffset(offsetMs));
        for (int index = epochs.size() - 2; index >= 0; index--) {
            Epoch epoch = epochs.get(index);
            Epoch next = epochs.get(index + 1);
            long maxOffsetMs = next.startMs() + next.offsetMs() - next.previousEndMs();
            epochs.set(index, epoch.withOffset(Math.min(epoch.offsetMs(), maxOffsetMs)));
        }
        clusterBaseMs = baseMs + offsetMs;
    }

    private void removeOldEpochs() {
        while (epochs.size() > 2 && epochs.get(1).previousEndMs() < lastTimeMs - SuppliedTimes.MAX_AGE_MS) {
            epochs.removeFirst();
        }
        if (epochs.size() > MAX_EPOCH_COUNT) {
            // An epoch with the offset of its predecessor can become a part of that.
            int index = epochs.size() - 2;
            while (index > 0
                    && epochs.get(index).offsetMs() != epochs.get(index - 1).offsetMs()) {
                index--;
            }
            epochs.remove(index);
        }
    }
}
