package io.postrider.core.shard;

import io.postrider.protocol.runtime.CoalescedTask;

/** A {@link CoalescedTask} that ends with the leader's term. */
final class DeferredTask extends CoalescedTask {
    /** With a {@code delayMs} of 0, the task runs at the end of the current loop iteration. */
    DeferredTask(Leadership leadership, long delayMs, Runnable task) {
        super(delayMs == 0 ? leadership::execute : run -> leadership.schedule(delayMs, run), task);
    }
}
