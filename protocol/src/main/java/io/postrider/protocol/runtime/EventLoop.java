package io.postrider.protocol.runtime;

import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** The thread, clocks and randomness of protocol logic. Only {@link #execute} may be called from other threads. */
public interface EventLoop {
    /** Returns monotonic time. */
    long getNanoTime();

    default long getMonotonicMs() {
        return Math.floorDiv(getNanoTime(), 1_000_000);
    }

    /** Returns time since the Unix epoch, which may jump in either direction. */
    long getWallClockMs();

    RandomGenerator getRandom();

    /** Returns how long work should collect in batches because this machine is short of CPU time, or 0 if it has enough. */
    default long getPressureDelayNs() {
        return 0;
    }

    /** Returns the part of this machine's CPUs that was idle in the last half second. */
    default double getIdleCpuShare() {
        return 1;
    }

    /** Runs {@code task} after the tasks already queued and the frames already read, which makes it a batching point. */
    void execute(Runnable task);

    /**
     * Runs a short {@code task} for which no request waits. It yields to frames and other tasks, but still runs on a saturated
     * loop. Such tasks keep their order.
     */
    default void executeInBackground(Runnable task) {
        execute(task);
    }

    Cancellable schedule(long delay, TimeUnit unit, Runnable task);
}
