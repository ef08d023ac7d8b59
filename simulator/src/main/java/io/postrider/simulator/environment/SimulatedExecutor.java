package io.postrider.simulator.environment;

import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/** A disk thread: it runs its tasks in order, each after a random delay that stands for the device's latency. */
public final class SimulatedExecutor implements Executor {
    private static final long MIN_DELAY_NANOS = 20_000;

    private final SimulatedProcess process;
    private final LongSupplier maxDelayNanos;
    private long busyUntilNanos;

    public SimulatedExecutor(SimulatedProcess process, LongSupplier maxDelayNanos) {
        this.process = process;
        this.maxDelayNanos = maxDelayNanos;
    }

    @Override
    public void execute(Runnable task) {
        Scheduler scheduler = process.scheduler;
        busyUntilNanos = Math.max(busyUntilNanos, scheduler.getNowNanos())
                + process.host.addedDiskLatencyMs * Scheduler.NANOS_PER_MS
                + scheduler.drawLogUniform(MIN_DELAY_NANOS, maxDelayNanos.getAsLong());
        scheduler.scheduleAt(busyUntilNanos, process, task);
    }
}
