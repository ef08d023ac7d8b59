package io.postrider.core.shard;

/** A task that runs once for any number of requests made before it starts. */
final class DeferredTask {
    private final Leadership leadership;
    private final long delayMs;
    private final Runnable task;
    private boolean requested;

    /** With a {@code delayMs} of 0, the task runs at the end of the current loop iteration. */
    DeferredTask(Leadership leadership, long delayMs, Runnable task) {
        this.leadership = leadership;
        this.delayMs = delayMs;
        this.task = task;
    }

    boolean isRequested() {
        return requested;
    }

    void request() {
        if (requested) {
            return;
        }
        requested = true;
        if (delayMs == 0) {
            leadership.execute(this::run);
        } else {
            leadership.schedule(delayMs, this::run);
        }
    }

    private void run() {
        requested = false;
        task.run();
    }
}
