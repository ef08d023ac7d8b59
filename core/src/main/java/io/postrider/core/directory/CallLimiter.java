package io.postrider.core.directory;

import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.EventLoop;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;

/** Starts calls to many shards a few at a time, with at most one call per shard. */
final class CallLimiter {
    /** Connecting to thousands of nodes at once would cost a small machine its leadership. */
    private static final int MAX_ACTIVE_CALLS = 32;
    /** A call stops counting as active after this time, so that unavailable shards do not block the others. */
    private static final int ACTIVE_TIMEOUT_MS = 300;

    private final EventLoop loop;
    private final IntConsumer caller;
    private final LinkedHashSet<Integer> queuedShardIds = new LinkedHashSet<>();
    private final Map<Integer, Cancellable> activeCallTimers = new TreeMap<>();

    CallLimiter(EventLoop loop, IntConsumer caller) {
        this.loop = loop;
        this.caller = caller;
    }

    void queueCall(int shardId) {
        queuedShardIds.add(shardId);
        startQueuedCalls();
    }

    /** Ends the shard's call, whether it is queued or active. */
    void releaseSlot(int shardId) {
        queuedShardIds.remove(shardId);
        Cancellable timer = activeCallTimers.remove(shardId);
        if (timer != null) {
            timer.cancel();
            startQueuedCalls();
        }
    }

    void stop() {
        activeCallTimers.values().forEach(Cancellable::cancel);
    }

    private void startQueuedCalls() {
        while (!queuedShardIds.isEmpty() && activeCallTimers.size() < MAX_ACTIVE_CALLS) {
            int shardId = queuedShardIds.removeFirst();
            activeCallTimers.put(
                    shardId, loop.schedule(ACTIVE_TIMEOUT_MS, TimeUnit.MILLISECONDS, () -> releaseSlot(shardId)));
            caller.accept(shardId);
        }
    }
}
