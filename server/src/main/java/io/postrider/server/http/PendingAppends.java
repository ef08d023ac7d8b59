package io.postrider.server.http;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Orders this node's unanswered items of each channel, because a mailbox refuses a claim until the preceding sequences are saved. */
final class PendingAppends {
    private final Map<ChannelHandle, NavigableMap<Long, CompletableFuture<?>>> resultsByChannel = new HashMap<>();

    /** Passes to {@code starter} the result of the item that precedes {@code firstSequence}, or a completed future. */
    synchronized <T> CompletableFuture<T> startAppend(
            ChannelHandle handle, long firstSequence, Function<CompletableFuture<?>, CompletableFuture<T>> starter) {
        NavigableMap<Long, CompletableFuture<?>> results = resultsByChannel.get(handle);
        Map.Entry<Long, CompletableFuture<?>> predecessor = results == null ? null : results.lowerEntry(firstSequence);
        CompletableFuture<T> result =
                starter.apply(predecessor == null ? CompletableFuture.completedFuture(true) : predecessor.getValue());
        resultsByChannel.computeIfAbsent(handle, _ -> new TreeMap<>()).put(firstSequence, result);
        var _ = result.whenComplete((_, _) -> removeAppend(handle, firstSequence, result));
        return result;
    }

    private synchronized void removeAppend(ChannelHandle handle, long firstSequence, CompletableFuture<?> result) {
        NavigableMap<Long, CompletableFuture<?>> results = resultsByChannel.get(handle);
        if (results != null && results.remove(firstSequence, result) && results.isEmpty()) {
            resultsByChannel.remove(handle);
        }
    }
}
