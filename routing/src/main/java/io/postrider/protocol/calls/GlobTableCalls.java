package io.postrider.protocol.calls;

import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.Glob;
import io.postrider.protocol.model.GlobSubscriptionInfo;
import io.postrider.protocol.model.MailboxLocation;
import io.postrider.protocol.rpc.DirectoryRequest.ChangeGlobSubscription;
import io.postrider.protocol.rpc.DirectoryRequest.FindGlobSubscriptions;
import io.postrider.protocol.rpc.DirectoryRequest.ListGlobSubscriptions;
import io.postrider.protocol.rpc.DirectoryResponse;
import io.postrider.protocol.rpc.DirectoryResponse.Coverage;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.DeviceToken;
import io.postrider.routing.access.Router;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads and changes the directory's entries for one subscription, as steps of one call. A glob is in all shards, and a name in its own. */
final class GlobTableCalls {
    private final Router router;
    private final Call<?> call;
    private final Operation.OpenSubscription opening;
    private final @Nullable DeviceToken token;
    private final Map<Integer, Cancellable> requests = new TreeMap<>();
    private final Map<Integer, List<Addition>> additionsByShardId = new HashMap<>();

    private record Addition(Glob glob, long firstMailboxId) {}

    GlobTableCalls(Router router, Call<?> call, Operation.OpenSubscription opening, @Nullable DeviceToken token) {
        this.router = router;
        this.call = call;
        this.opening = opening;
        this.token = token;
    }

    /** Includes the entries that a failed call has left in only some shards. */
    static void listEntries(Router router, Call<List<GlobSubscriptionInfo>> call) {
        Map<Integer, List<GlobSubscriptionInfo>> entriesByShardId = new TreeMap<>();
        List<Cancellable> listings = IntStream.range(ShardIds.CATALOG + 1, ShardIds.FIRST_DATA_SHARD)
                .mapToObj(shardId -> router.callUntilAvailable(shardId, new ListGlobSubscriptions(), response -> {
                    if (!(response
                            instanceof DirectoryResponse.GlobSubscriptions(List<GlobSubscriptionInfo> entries))) {
                        call.finish((Failure) response);
                        return;
                    }
                    entriesByShardId.put(shardId, entries);
                    if (entriesByShardId.size() == ShardIds.DIRECTORY_COUNT) {
                        call.complete(entriesByShardId.values().stream()
                                .flatMap(List::stream)
                                .distinct()
                                .toList());
                    }
                }))
                .toList();
        call.setStep(() -> listings.forEach(Cancellable::cancel));
    }

    /** Reports the greatest coverage of each pattern in any shard. */
    void findEntries(List<String> patterns, boolean isRemoval, Consumer<Map<String, Coverage>> callback) {
        Map<String, Coverage> coverages = new LinkedHashMap<>();
        Map<Integer, List<String>> patternsByShardId = groupByShard(patterns);
        if (patternsByShardId.isEmpty()) {
            callback.accept(coverages);
            return;
        }
        patternsByShardId.forEach((shardId, asked) -> requests.put(
                shardId,
                router.callUntilAvailable(
                        shardId, new FindGlobSubscriptions(asked, opening, isRemoval, token), response -> {
                            if (!(response instanceof DirectoryResponse.Coverages(List<Coverage> found))) {
                                call.finish((Failure) response);
                                return;
                            }
                            for (int index = 0; index < asked.size(); index++) {
                                coverages.merge(
                                        asked.get(index),
                                        found.get(index),
                                        BinaryOperator.maxBy(Comparator.naturalOrder()));
                            }
                            finishShard(shardId, () -> callback.accept(coverages));
                        })));
        call.setStep(this::cancelRequests);
    }

    void changeEntries(List<String> patterns, boolean isRemoval, Runnable onChanged) {
        Map<Integer, List<String>> patternsByShardId = groupByShard(patterns);
        if (patternsByShardId.isEmpty()) {
            onChanged.run();
            return;
        }
        call.setAbortHandler(failure -> new PostriderException(failure, true));
        patternsByShardId.forEach((shardId, changed) -> sendChange(shardId, changed, isRemoval, 0, onChanged));
        call.setStep(this::cancelRequests);
    }

    /** Returns whether an entry that this call has added was in effect at the creation of the mailbox. */
    boolean wasCreatedWithEntry(String name, MailboxLocation location) {
        return additionsByShardId.getOrDefault(ShardIds.getDirectoryShard(name), List.of()).stream()
                .anyMatch(addition -> location.mailboxId() >= addition.firstMailboxId()
                        && addition.glob().matchesName(name));
    }

    private static Map<Integer, List<String>> groupByShard(List<String> patterns) {
        Map<Integer, List<String>> patternsByShardId = new TreeMap<>();
        for (String pattern : patterns) {
            for (int shardId = ShardIds.CATALOG + 1; shardId < ShardIds.FIRST_DATA_SHARD; shardId++) {
                if (Selector.isGlob(pattern) || ShardIds.getDirectoryShard(pattern) == shardId) {
                    patternsByShardId
                            .computeIfAbsent(shardId, _ -> new ArrayList<>())
                            .add(pattern);
                }
            }
        }
        return patternsByShardId;
    }

    private void sendChange(int shardId, List<String> patterns, boolean isRemoval, long ticket, Runnable onChanged) {
        var change = new ChangeGlobSubscription(patterns.getFirst(), opening, isRemoval, ticket, token);
        requests.put(shardId, router.callUntilAvailable(shardId, change, response -> {
            switch (response) {
                case DirectoryResponse.Generation(long newTicket) ->
                    sendChange(shardId, patterns, isRemoval, newTicket, onChanged);
                case DirectoryResponse.GlobChanged(long firstMailboxId) -> {
                    additionsByShardId
                            .computeIfAbsent(shardId, _ -> new ArrayList<>())
                            .add(new Addition(new Glob(change.glob()), firstMailboxId));
                    if (patterns.size() == 1) {
                        finishShard(shardId, onChanged);
                    } else {
                        call.recordProgress();
                        sendChange(shardId, patterns.subList(1, patterns.size()), isRemoval, 0, onChanged);
                    }
                }
                default -> call.finish((Failure) response);
            }
        }));
    }

    private void finishShard(int shardId, Runnable onAllFinished) {
        call.recordProgress();
        requests.remove(shardId);
        if (requests.isEmpty()) {
            onAllFinished.run();
        }
    }

    private void cancelRequests() {
        requests.values().forEach(Cancellable::cancel);
    }
}
