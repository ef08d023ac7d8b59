package io.postrider.server.process;

import io.postrider.server.node.config.MachineLoad;
import io.postrider.transport.IdleTimeReader;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Measures how busy all programs keep the CPUs on which this process may run. One thread samples, and any may read. */
final class CpuLoad {
    private static final long SMOOTHING_NS = TimeUnit.SECONDS.toNanos(8);

    /** Below this load nothing depends on who causes it, and finding out is expensive. */
    private static final int MIN_ATTRIBUTED_PERCENT = 40;

    /** After this many saturated samples, the means forget the earlier ones. */
    private static final int RESTART_SAMPLE_COUNT = 2;

    private static final long NOT_SAMPLED = -1;

    private final IdleTimeReader reader;
    private final LongSupplier clock;
    private final LongSupplier ownTimeSource;
    private final MovingMean busyPercent = new MovingMean();
    private final MovingMean foreignPercent = new MovingMean();
    private final MovingMean stealPercent = new MovingMean();

    private long sampledAtNs;
    private long stealNs;
    private long idleNs;
    private long ownTimeNs = NOT_SAMPLED;
    private long saturatedCount;
    private volatile MachineLoad load = MachineLoad.IDLE;

    /** {@code ownTimeSource} gives the CPU time of the node and its workers. */
    CpuLoad(Path procDirectory, LongSupplier clock, LongSupplier ownTimeSource) {
        reader = new IdleTimeReader(procDirectory);
        this.clock = clock;
        this.ownTimeSource = ownTimeSource;
        sampledAtNs = clock.getAsLong();
        idleNs = reader.readIdleNs();
        stealNs = reader.readStealNs();
    }

    /** Returns the mean load of the last seconds. It is 0 without {@code /proc}. */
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
        long previousOwnTimeNs = ownTimeNs;
        long previousStealNs = stealNs;
        sampledAtNs += windowNs;
        stealNs = reader.readStealNs();
        idleNs = reader.readIdleNs();
        double busySample = idleNs == 0 ? 0 : 100 - (idleNs - previousIdleNs) * percentPerNs;
        ownTimeNs = busySample < MIN_ATTRIBUTED_PERCENT ? NOT_SAMPLED : ownTimeSource.getAsLong();
        // The own time falls when a worker ends.
        boolean isAttributed = previousOwnTimeNs != NOT_SAMPLED && ownTimeNs >= previousOwnTimeNs;
        double foreignSample = isAttributed ? busySample - (ownTimeNs - previousOwnTimeNs) * percentPerNs : 0;
        saturatedCount = busySample >= MachineLoad.SATURATED_PERCENT ? saturatedCount + 1 : 0;
        if (saturatedCount == RESTART_SAMPLE_COUNT) {
            List.of(busyPercent, foreignPercent, stealPercent).forEach(MovingMean::restartMean);
        }
        load = new MachineLoad(
                busyPercent.addSample(busySample, windowNs),
                foreignPercent.addSample(foreignSample, windowNs),
                stealPercent.addSample((stealNs - previousStealNs) * percentPerNs, windowNs),
                0,
                false,
                saturatedCount > 0);
    }

    private static final class MovingMean {
        private double mean;
        private long averagedNs;

        void restartMean() {
            averagedNs = 0;
        }

        /** Returns the new mean. */
        int addSample(double percent, long windowNs) {
            averagedNs = Math.min(averagedNs, SMOOTHING_NS) + windowNs;
            mean += (Math.clamp(percent, 0, 100) - mean) * windowNs / averagedNs;
            return (int) Math.round(mean);
        }
    }
}
