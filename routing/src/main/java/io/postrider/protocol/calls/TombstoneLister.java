package io.postrider.protocol.calls;

import io.postrider.protocol.client.Selector;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.DirectoryRequest.Tombstone;
import io.postrider.protocol.rpc.DirectoryResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.routing.access.Router;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Reads the tombstones that match names or globs from all directory shards in parallel. */
final class TombstoneLister {
    private static final int MAX_REQUEST_PATTERNS = 4096;

    private final Router router;
    private final Call<?> call;
    private final Consumer<List<Tombstone>> callback;
    private final Consumer<String> onEvictedDestination;
    private final Map<Integer, Cancellable> requests = new TreeMap<>();
    private final List<Tombstone> tombstones = new ArrayList<>();

    TombstoneLister(
            Router router, Call<?> call, Consumer<String> onEvictedDestination, Consumer<List<Tombstone>> callback) {
        this.onEvictedDestination = onEvictedDestination;
        this.router = router;
        this.call = call;
        this.callback = callback;
    }

    void listMatches(Collection<String> patterns) {
        for (int shardId = ShardIds.CATALOG + 1; shardId < ShardIds.FIRST_DATA_SHARD; shardId++) {
            int directoryId = shardId;
            requestPage(
                    shardId,
                    patterns.stream()
                            .filter(pattern ->
                                    Selector.isGlob(pattern) || ShardIds.getDirectoryShard(pattern) == directoryId)
                            .toList());
        }
        call.setStep(() -> requests.values().forEach(Cancellable::cancel));
        finishIfAnswered();
    }

    private void requestPage(int shardId, List<String> patterns) {
        if (patterns.isEmpty()) {
            requests.remove(shardId);
            return;
        }
        int count = Math.min(patterns.size(), MAX_REQUEST_PATTERNS);
        requests.put(
                shardId,
                router.callUntilAvailable(
                        shardId, new DirectoryRequest.ListTombstones(patterns.subList(0, count)), response -> {
                            if (response instanceof DirectoryResponse.Tombstones page) {
                                tombstones.addAll(page.tombstones());
                                page.evictedDestinations().forEach(onEvictedDestination);
                                requestPage(shardId, patterns.subList(count, patterns.size()));
                                finishIfAnswered();
                            } else {
                                call.finish((Failure) response);
                            }
                        }));
    }

    private void finishIfAnswered() {
        if (requests.isEmpty()) {
            callback.accept(tombstones);
        }
    }
}
