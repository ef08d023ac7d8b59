package io.postrider.server.http;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Orders this node's unanswered items of each channel, because a mailbox refuses a claim until the preceding sequences are saved. */
final class PendingAppends {
    private final Map<ChannelHandle, NavigableMap<Long, CompletableFuture<?>>> resultsByChannel = new HashMap<>();

    /** Returns the result of the item that precedes {@code run}, or a completed future. */
    synchronized CompletableFuture<?> addRun(AppendRun run) {
        ChannelHandle handle = run.key().handle();
        long firstSequence = run.getFirstSequence();
        CompletableFuture<?> result = run.getLastResult();
        NavigableMap<Long, CompletableFuture<?>> results =
                resultsByChannel.computeIfAbsent(handle, _ -> new TreeMap<>());
        Map.Entry<Long, CompletableFuture<?>> predecessor = results.lowerEntry(firstSequence);
        results.put(firstSequence, result);
        var _ = result.whenComplete((_, _) -> removeAppend(handle, firstSequence, result));
        return predecessor == null ? CompletableFuture.completedFuture(true) : predecessor.getValue();
    }

    private synchronized void removeAppend(ChannelHandle handle, long firstSequence, CompletableFuture<?> result) {
        NavigableMap<Long, CompletableFuture<?>> results = resultsByChannel.get(handle);
        if (results != null && results.remove(firstSequence, result) && results.isEmpty()) {
            resultsByChannel.remove(handle);
        }
    }
}
