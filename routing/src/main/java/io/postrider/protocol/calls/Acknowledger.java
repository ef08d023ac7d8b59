package io.postrider.protocol.calls;

import io.postrider.protocol.rpc.Failure;
import io.postrider.routing.ClusterAccess;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Keeps one acknowledgement in flight. Those requested meanwhile are cumulative, so only the highest is sent. */
final class Acknowledger {
    private final BiConsumer<Long, ClusterAccess.OperationCallback> executor;
    private final List<Runnable> idleCallbacks = new ArrayList<>();
    private final TreeMap<Long, Consumer<@Nullable Failure>> callbacksByOffset = new TreeMap<>();
    private boolean inFlight;

    Acknowledger(BiConsumer<Long, ClusterAccess.OperationCallback> executor) {
        this.executor = executor;
    }

    void acknowledgeOffset(long offset, Consumer<@Nullable Failure> callback) {
        callbacksByOffset.merge(offset, callback, Consumer::andThen);
        sendHighestOffset();
    }

    void awaitIdle(Runnable callback) {
        idleCallbacks.add(callback);
        sendHighestOffset();
    }

    private void sendHighestOffset() {
        if (inFlight) {
            return;
        }
        if (callbacksByOffset.isEmpty()) {
            idleCallbacks.forEach(Runnable::run);
            idleCallbacks.clear();
            return;
        }
        inFlight = true;
        long offset = callbacksByOffset.lastKey();
        executor.accept(offset, (_, result) -> {
            inFlight = false;
            if (result instanceof Failure failure) {
                // The offset may be invalid, so the lower ones get their own attempt.
                Objects.requireNonNull(callbacksByOffset.remove(offset)).accept(failure);
            } else {
                Map<Long, Consumer<@Nullable Failure>> covered = callbacksByOffset.headMap(offset, true);
                covered.values().forEach(callback -> callback.accept(null));
                covered.clear();
            }
            sendHighestOffset();
        });
    }
}
