package io.postrider.core.handler;

import io.postrider.protocol.codec.Slice;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs user code for one event loop. Callbacks run later on that loop, never inside the call. */
public interface HandlerEngine {
    /**
     * Opens a worker with its own thread and no loaded groups.
     *
     * @param preemptive whether a run that exceeds a short time slice is stopped as {@code PREEMPTED}
     */
    HandlerWorker openWorker(boolean preemptive);

    /**
     * Compiles {@code definition} before this node needs it, then reports null or the reason why it cannot run here.
     * If the code is cold and {@code sampleRecords} holds message records, they are run for a bounded time and the
     * results are discarded.
     */
    void prepare(GroupDefinition definition, Slice sampleRecords, Consumer<@Nullable String> callback);

    /** Like {@link #prepare}, for a group that is attached already, so its code needs no static check. */
    default void prepareAccepted(GroupDefinition definition, Slice sampleRecords, Consumer<@Nullable String> callback) {
        prepare(definition, sampleRecords, callback);
    }
}
