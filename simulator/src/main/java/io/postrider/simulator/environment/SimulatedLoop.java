package io.postrider.simulator.environment;

import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** An event loop of a simulated process. */
public final class SimulatedLoop implements EventLoop {
    public static final long START_WALL_CLOCK_MS = 1_800_000_000_000L;
    private static final int MAX_TASK_DELAY_NANOS = 40_000;
    private static final int MAX_BACKGROUND_DELAY_MICROS = 500;

    private final SimulatedProcess process;
    private final Scheduler scheduler;
    private final RandomGenerator random;

    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final ArrayDeque<Runnable> backgroundTasks = new ArrayDeque<>();

    public SimulatedLoop(SimulatedProcess process) {
        this.process = process;
        scheduler = process.scheduler;
        random = scheduler.getRandom().split();
    }

    @Override
    public long getNanoTime() {
        return process.nanoTimeOrigin + scheduler.getNowNanos();
    }

    @Override
    public long getWallClockMs() {
        return START_WALL_CLOCK_MS + process.host.wallClockOffsetMs + scheduler.getNowMs();
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public long getPressureDelayNs() {
        return process.host.pressureDelayNs;
    }

    /** Tasks keep their order. The random delay lets frames and timers run between them. */
    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        schedule(0, TimeUnit.NANOSECONDS, () -> tasks.remove().run());
    }

    @Override
    public void executeInBackground(Runnable task) {
        backgroundTasks.add(task);
        schedule(
                random.nextInt(MAX_BACKGROUND_DELAY_MICROS),
                TimeUnit.MICROSECONDS,
                () -> backgroundTasks.remove().run());
    }

    @Override
    public Cancellable schedule(long delay, TimeUnit unit, Runnable task) {
        long delayNanos =
                Math.max(0, unit.toNanos(delay)) + 1 + scheduler.getRandom().nextInt(MAX_TASK_DELAY_NANOS);
        return scheduler.scheduleAt(Math.addExact(scheduler.getNowNanos(), delayNanos), process, task);
    }
}
