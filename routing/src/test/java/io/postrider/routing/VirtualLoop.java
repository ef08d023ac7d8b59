package io.postrider.routing;

import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.EventLoop;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** An event loop in virtual time. */
public final class VirtualLoop implements EventLoop {
    private final PriorityQueue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::dueAtNs).thenComparingLong(Task::id));
    private final RandomGenerator random;
    public long pressureDelayNs;

    private long nowNs;
    private long nextId;

    private record Task(long dueAtNs, long id, Runnable action) {}

    public VirtualLoop(long seed) {
        random = new SplittableRandom(seed);
    }

    /** Runs tasks until {@code condition} holds, and returns the virtual milliseconds that passed. */
    public long runUntil(BooleanSupplier condition) {
        long startNs = nowNs;
        while (!condition.getAsBoolean()) {
            if (tasks.isEmpty() || nowNs - startNs > TimeUnit.MINUTES.toNanos(30)) {
                throw new AssertionError("the condition does not hold; " + tasks.size() + " tasks remain");
            }
            Task task = tasks.remove();
            nowNs = task.dueAtNs();
            task.action().run();
        }
        return TimeUnit.NANOSECONDS.toMillis(nowNs - startNs);
    }

    public void runFor(long duration, TimeUnit unit) {
        boolean[] elapsed = {false};
        schedule(duration, unit, () -> elapsed[0] = true);
        runUntil(() -> elapsed[0]);
    }

    public <T> T awaitResult(CompletableFuture<T> future) {
        runUntil(future::isDone);
        return future.join();
    }

    public boolean isIdle() {
        return tasks.isEmpty();
    }

    @Override
    public long getNanoTime() {
        return nowNs;
    }

    @Override
    public long getWallClockMs() {
        return TimeUnit.NANOSECONDS.toMillis(nowNs);
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public void execute(Runnable task) {
        schedule(0, TimeUnit.NANOSECONDS, task);
    }

    @Override
    public long getPressureDelayNs() {
        return pressureDelayNs;
    }

    @Override
    public Cancellable schedule(long delay, TimeUnit unit, Runnable action) {
        Task task = new Task(nowNs + unit.toNanos(delay), nextId++, action);
        tasks.add(task);
        return () -> tasks.remove(task);
    }
}
