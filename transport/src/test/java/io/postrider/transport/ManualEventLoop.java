package io.postrider.transport;

import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** An event loop whose time advances in whole seconds, with at most one timer for each. */
class ManualEventLoop implements EventLoop {
    final Map<Long, Runnable> timersByTime = new HashMap<>();
    private long nowNs;

    final void runSeconds(int count, Runnable action) {
        for (int index = 0; index < count; index++) {
            action.run();
            nowNs += TimeUnit.SECONDS.toNanos(1);
            Optional.ofNullable(timersByTime.remove(nowNs)).ifPresent(Runnable::run);
        }
    }

    @Override
    public Cancellable schedule(long delay, TimeUnit unit, Runnable task) {
        long dueNs = nowNs + unit.toNanos(delay);
        timersByTime.put(dueNs, task);
        return () -> timersByTime.remove(dueNs);
    }

    @Override
    public long getNanoTime() {
        return nowNs;
    }

    @Override
    public long getWallClockMs() {
        return 0;
    }

    @Override
    public RandomGenerator getRandom() {
        return RandomGenerator.getDefault();
    }

    @Override
    public void execute(Runnable task) {
        task.run();
    }
}
