package io.postrider.transport;

import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import java.util.function.IntSupplier;

/**
 * The batch interval of a loop that has one processor. Most CPU time there is spent per packet and per log entry, so the
 * interval grows while the machine is nearly saturated. See journal/scale-machines.md.
 */
final class BatchInterval {
    private static final int MIN_INTERVAL_MS = 20;
    private static final int MAX_INTERVAL_MS = 80;
    private static final double HIGH_CPU_LOAD = 0.8;
    private static final double LOW_CPU_LOAD = 0.7;

    // Without idle time a backlog grows, which delays messages more than a longer interval does.
    private static final int MAX_SATURATED_INTERVAL_MS = 160;
    private static final double SATURATED_CPU_LOAD = 0.94;
    private static final double UNSATURATED_CPU_LOAD = 0.88;
    private static final long SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);

    private final DoubleSupplier cpuLoad;
    private long sampledAtNs;
    private int intervalMs = MIN_INTERVAL_MS;

    /** {@code cpuLoad} returns the busy fraction of the machine since its previous call. */
    BatchInterval(DoubleSupplier cpuLoad, long nowNs) {
        this.cpuLoad = cpuLoad;
        sampledAtNs = nowNs;
    }

    /** Returns the source of one loop's interval in milliseconds. */
    static IntSupplier createSupplier() {
        Integer fixedMs = Integer.getInteger("postrider.batchIntervalMs");
        if (fixedMs != null || Runtime.getRuntime().availableProcessors() > 1) {
            int constantMs = Objects.requireNonNullElse(fixedMs, 0);
            return () -> constantMs;
        }
        BatchInterval interval = new BatchInterval(ForegroundCpuLoad.createSupplier(), System.nanoTime());
        return () -> interval.getIntervalMs(System.nanoTime());
    }

    int getIntervalMs(long nowNs) {
        long sampleCount = (nowNs - sampledAtNs) / SAMPLE_INTERVAL_NS;
        if (sampleCount > 0) {
            sampledAtNs = nowNs;
            double load = cpuLoad.getAsDouble();
            if (load > SATURATED_CPU_LOAD) {
                intervalMs = Math.min(MAX_SATURATED_INTERVAL_MS, intervalMs * 2);
            } else if (load < (intervalMs > MAX_INTERVAL_MS ? UNSATURATED_CPU_LOAD : LOW_CPU_LOAD)) {
                intervalMs = (int) Math.max(MIN_INTERVAL_MS, intervalMs * Math.pow(0.8, (double) sampleCount));
            } else if (load > HIGH_CPU_LOAD && intervalMs < MAX_INTERVAL_MS) {
                intervalMs = Math.min(MAX_INTERVAL_MS, intervalMs * 3 / 2);
            }
        }
        return intervalMs;
    }
}
