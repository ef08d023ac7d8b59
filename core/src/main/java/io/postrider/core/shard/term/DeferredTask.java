package io.postrider.core.shard.term;

import io.postrider.protocol.runtime.CoalescedTask;
import java.util.function.LongSupplier;

/** A {@link CoalescedTask} that ends with the leader's term. */
public final class DeferredTask extends CoalescedTask {
    /** With a {@code delayMs} of 0, the task runs at the end of the current loop iteration. */
    public DeferredTask(Leadership leadership, long delayMs, Runnable task) {
        this(leadership, () -> delayMs, task);
    }

    /** Reads {@code delayMs} again for each run. */
    public DeferredTask(Leadership leadership, LongSupplier delayMs, Runnable task) {
        super(
                run -> {
                    long currentDelayMs = delayMs.getAsLong();
                    if (currentDelayMs == 0) {
                        leadership.execute(run);
                    } else {
                        leadership.schedule(currentDelayMs, run);
                    }
                },
                task);
    }
}
