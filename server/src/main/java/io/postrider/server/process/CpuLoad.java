package io.postrider.server.process;

import io.postrider.transport.IdleTimeReader;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Measures how busy all programs keep the CPUs on which this process may run. Thread-safe. */
final class CpuLoad {
    private static final long MIN_WINDOW_NS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long SMOOTHING_NS = TimeUnit.SECONDS.toNanos(8);
    private final IdleTimeReader reader;
    private final LongSupplier clock;

    private long sampledAtNs;
    private long idleNs;
    private double busyPercent;
    private long averagedNs;

    CpuLoad(Path procDirectory, LongSupplier clock) {
        reader = new IdleTimeReader(procDirectory);
        this.clock = clock;
        sampledAtNs = clock.getAsLong();
        idleNs = readMeanIdleNs();
    }

    /** Returns the mean load of the last seconds, which it reuses for 500 ms. It is 0 without {@code /proc}. */
    synchronized int measureBusyPercent() {
        long windowNs = clock.getAsLong() - sampledAtNs;
        if (windowNs >= MIN_WINDOW_NS) {
            long previousIdleNs = idleNs;
            idleNs = readMeanIdleNs();
            sampledAtNs += windowNs;
            int sample = idleNs == 0 ? 0 : Math.clamp(100 - 100 * (idleNs - previousIdleNs) / windowNs, 0, 100);
            averagedNs = Math.min(averagedNs, SMOOTHING_NS) + windowNs;
            busyPercent += (sample - busyPercent) * windowNs / averagedNs;
        }
        return (int) Math.round(busyPercent);
    }

    private long readMeanIdleNs() {
        return reader.readIdleNs() / Math.max(1, reader.getCpuCount());
    }
}
