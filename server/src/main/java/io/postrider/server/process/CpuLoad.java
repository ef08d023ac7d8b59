package io.postrider.server.process;

import io.postrider.server.node.config.MachineLoad;
import io.postrider.transport.IdleTimeReader;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Measures how busy all programs keep the CPUs on which this process may run. One thread samples, and any may read. */
final class CpuLoad {
    private static final long SMOOTHING_NS = TimeUnit.SECONDS.toNanos(8);

    /** Steal time that reaches this in two samples together usually lasts over ten seconds. See journal/design/starved-machines.md. */
    private static final int STARVED_PERCENT = 25;

    private final IdleTimeReader reader;
    private final LongSupplier clock;
    private final MovingMean busyPercent = new MovingMean();
    private final MovingMean stealPercent = new MovingMean();

    private long sampledAtNs;
    private long stealNs;
    private long idleNs;
    private double previousStealSample;
    private volatile MachineLoad load = MachineLoad.IDLE;

    CpuLoad(Path procDirectory, LongSupplier clock) {
        reader = new IdleTimeReader(procDirectory);
        this.clock = clock;
        sampledAtNs = clock.getAsLong();
        idleNs = reader.readIdleNs();
        stealNs = reader.readStealNs();
    }

    /** The load is 0 without {@code /proc}. */
    MachineLoad getLoad() {
        return load;
    }

    int getCoreCount() {
        return reader.getCpuCount();
    }

    void takeSample() {
        long windowNs = clock.getAsLong() - sampledAtNs;
        double percentPerNs = 100.0 / windowNs / Math.max(1, reader.getCpuCount());
        long previousIdleNs = idleNs;
        long previousStealNs = stealNs;
        sampledAtNs += windowNs;
        stealNs = reader.readStealNs();
        idleNs = reader.readIdleNs();
        double busySample = idleNs == 0 ? 0 : 100 - (idleNs - previousIdleNs) * percentPerNs;
        int busyMean = busyPercent.addSample(busySample, windowNs);
        load = new MachineLoad(
                busyMean,
                Math.clamp(Math.round(busySample), 0, 100),
                addStealSample((stealNs - previousStealNs) * percentPerNs, windowNs),
                0,
                false);
    }

    /** Returns the mean, or the steal time of the last two samples if the host has begun to starve this machine. */
    private int addStealSample(double percent, long windowNs) {
        int meanPercent = stealPercent.addSample(percent, windowNs);
        int recentPercent = Math.clamp(Math.round((percent + previousStealSample) / 2), 0, 100);
        previousStealSample = percent;
        return recentPercent >= STARVED_PERCENT ? Math.max(meanPercent, recentPercent) : meanPercent;
    }

    private static final class MovingMean {
        private double mean;
        private long averagedNs;

        /** Returns the new mean. */
        int addSample(double percent, long windowNs) {
            averagedNs = Math.min(averagedNs, SMOOTHING_NS) + windowNs;
            mean += (Math.clamp(percent, 0, 100) - mean) * windowNs / averagedNs;
            return (int) Math.round(mean);
        }
    }
}
