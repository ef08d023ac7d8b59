package io.postrider.protocol.runtime;

import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** A task that runs once for any number of requests made before it starts. One event loop uses it. */
public class CoalescedTask {
    private final Executor scheduler;
    private final Runnable task;
    private final Runnable runner = this::runTask;
    private boolean requested;

    /** {@code scheduler} decides when the task runs after a request. */
    public CoalescedTask(Executor scheduler, Runnable task) {
        this.scheduler = scheduler;
        this.task = task;
    }

    public static CoalescedTask createDelayed(EventLoop loop, long delayMs, Runnable task) {
        return new CoalescedTask(run -> loop.schedule(delayMs, TimeUnit.MILLISECONDS, run), task);
    }

    public final boolean isRequested() {
        return requested;
    }

    public final void request() {
        if (!requested) {
            requested = true;
            scheduler.execute(runner);
        }
    }

    private void runTask() {
        requested = false;
        task.run();
    }
}
