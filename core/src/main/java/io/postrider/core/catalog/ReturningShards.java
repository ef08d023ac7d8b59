package io.postrider.core.catalog;

import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.routing.access.Router;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** On the catalog's leader, awaits the shards that missed a reconciliation, and then leaves each of their mailboxes one owner. */
final class ReturningShards {
    private final Router router;
    private final Set<Integer> awaitedShardIds = new HashSet<>();
    private final List<Cancellable> calls = new ArrayList<>();

    ReturningShards(Router router) {
        this.router = router;
    }

    void awaitShards(CatalogState state) {
        for (int shardId : state.getReconciliations().pendingShardIds) {
            if (awaitedShardIds.add(shardId)) {
                awaitShard(state, shardId);
            }
        }
    }

    void cancelCalls() {
        calls.forEach(Cancellable::cancel);
        calls.clear();
        awaitedShardIds.clear();
    }

    private void awaitShard(CatalogState state, int shardId) {
        Runnable compareCopies = () -> state.listDataShards()
                .forEach(shard -> callShard(shard.shardId(), new DataRequest.CompareCopies(shardId), () -> {}));
        if (ShardIds.isDataShard(shardId)) {
            callShard(
                    shardId,
                    new DataRequest.ReclaimNames(List.of()),
                    () -> callShard(shardId, new DataRequest.Reconcile(false, List.of()), compareCopies));
        } else {
            callShard(shardId, new DirectoryRequest.ReconcileLocations(List.of()), compareCopies);
        }
    }

    private void callShard(int shardId, Request request, Runnable onAnswered) {
        calls.add(router.callUntilAvailable(shardId, request, _ -> onAnswered.run()));
    }
}
