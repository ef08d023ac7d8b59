package io.postrider.core.handler;

import java.util.List;

/** Holds live briefcases in numbered slots and runs handlers on them. All of its state is disposable. */
public interface HandlerWorker {
    /**
     * Applies the batch's unloads, then its loads, then runs its tasks in order, and records their results in the batch.
     * The worker owns the batch until {@code onComplete} runs on the event loop. One batch runs at a time.
     */
    void submit(WorkBatch batch, Runnable onComplete);

    /** Starts the worker and evaluates {@code definitions} in it, so that the first batch that needs them does not. */
    void loadCode(List<GroupDefinition> definitions, Runnable onComplete);

    /** Discards all slots without blocking. A running batch is abandoned, and its callback may or may not run. */
    void close();
}
