package io.postrider.core.handler;

import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.Failure;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs user code for one event loop. Callbacks run later on that loop, never inside the call. */
public interface HandlerEngine {
    /** The outcome of a code check or hook that could not run. It is no verdict, so the request may be repeated. */
    Failure WORKER_UNAVAILABLE =
            new Failure(ErrorCode.UNAVAILABLE, "the handler worker process is not available; see the node's log");

    /**
     * Opens a worker with its own thread and no loaded groups.
     *
     * @param preemptive whether a run that exceeds a short time slice is stopped as {@code PREEMPTED}
     */
    HandlerWorker openWorker(boolean preemptive);

    /** Opens a preemptive worker whose loss affects no other worker. */
    default HandlerWorker openQuarantineWorker() {
        return openWorker(true);
    }

    /**
     * Compiles {@code definition} before this node needs it, then reports null, {@code INVALID_ARGUMENT} or {@link #WORKER_UNAVAILABLE}.
     */
    void prepare(GroupDefinition definition, Consumer<@Nullable Failure> callback);

    /** Like {@link #prepare}, for a group that is attached already, so its code needs no static check. */
    default void prepareAccepted(GroupDefinition definition, Consumer<@Nullable Failure> callback) {
        prepare(definition, callback);
    }

    /** Returns whether {@link #warmUpCode} would run the code of {@code definition}. */
    boolean isCold(GroupDefinition definition);

    /** Runs the tasks of cold code for a bounded time, so that it is optimized before it is needed, and discards their results. */
    void warmUpCode(List<WarmUpTask> tasks, Runnable onDone);

    /** Returns whether {@link #runSamples} would run the code of {@code definition}. */
    default boolean needsSamples(GroupDefinition definition) {
        return isCold(definition);
    }

    /** Like {@link #warmUpCode}, but continues with each call until the code has had enough messages to take its rare branches. */
    default void runSamples(List<WarmUpTask> tasks) {
        warmUpCode(tasks, () -> {});
    }

    /** Returns why this node cannot start workers, or null. Call it periodically, because a call may start a new attempt. */
    default @Nullable String checkWorkerStart() {
        return null;
    }
}
