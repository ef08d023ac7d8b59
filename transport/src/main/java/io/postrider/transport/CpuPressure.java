package io.postrider.transport;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Turns a shortage of CPU time on this machine into a delay for batches. Packets, log entries and wake-ups cost more than the messages
 * in them, so longer batches free most of a core. Thread-safe. See journal/design/cpu-pressure.md.
 */
final class CpuPressure {
    private static final long MIN_WINDOW_NS = TimeUnit.MILLISECONDS.toNanos(150);
    private static final long SMOOTHING_NS = TimeUnit.MILLISECONDS.toNanos(450);
    private static final long MAX_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(120);

    /** With less than this part of one core idle, threads often wait for each other. */
    private static final double AMPLE_IDLE_CORES = 0.35;

    private final LongSupplier idleTimeSource;
    private long sampledAtNs;
    private long idleNs;
    private double idleCores = 1;
    private long delayNs;

    /** {@code idleTimeSource} is as {@link IdleTimeReader#readIdleNs}. */
    CpuPressure(LongSupplier idleTimeSource, long nowNs) {
        this.idleTimeSource = idleTimeSource;
        sampledAtNs = nowNs;
        idleNs = idleTimeSource.getAsLong();
    }

    synchronized double measureIdleCores(long nowNs) {
        var _ = measureDelayNs(nowNs);
        return idleCores;
    }

    synchronized long measureDelayNs(long nowNs) {
        long windowNs = nowNs - sampledAtNs;
        if (windowNs >= MIN_WINDOW_NS) {
            long previousIdleNs = idleNs;
            idleNs = idleTimeSource.getAsLong();
            sampledAtNs = nowNs;
            double sample = idleNs == 0 || previousIdleNs == 0 ? 1 : (double) (idleNs - previousIdleNs) / windowNs;
            idleCores += (sample - idleCores) * windowNs / (SMOOTHING_NS + windowNs);
            double shortage = Math.clamp(1 - idleCores / AMPLE_IDLE_CORES, 0, 1);
            delayNs = (long) (MAX_DELAY_NS * Math.pow(shortage, 1.5));
        }
        return delayNs;
    }
}
