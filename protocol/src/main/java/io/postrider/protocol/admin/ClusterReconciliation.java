package io.postrider.protocol.admin;

import io.postrider.protocol.access.Router;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.runtime.Cancellable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The last stage of {@code recover --accept-data-loss}. The directory may have lost creations and moves too, so all
 * data shards reclaim their names and then announce their locations before any of them resolves a conflict. See
 * journal/lost-names.md.
 */
final class ClusterReconciliation implements Cancellable {

    private final Router router;
    private final StatusBuilder reports;
    private final Runnable onReconciled;
    private final Consumer<Failure> onFailed;
    private final List<Cancellable> calls = new ArrayList<>();
    private int pendingCallCount;

    ClusterReconciliation(Router router, StatusBuilder reports, Runnable onReconciled, Consumer<Failure> onFailed) {
        this.router = router;
        this.reports = reports;
        this.onReconciled = onReconciled;
        this.onFailed = onFailed;
    }

    Cancellable start() {
        callShards(new DataRequest.ReclaimNames(), this::reconcileLocations);
        return this;
    }

    @Override
    public void cancel() {
        calls.forEach(Cancellable::cancel);
        calls.clear();
    }

    private void reconcileLocations() {
        callShards(new DataRequest.Reconcile(false), () -> callShards(new DataRequest.Reconcile(true), onReconciled));
    }

    private void callShards(Request request, Runnable onAnswered) {
        List<Integer> shardIds =
                reports.listShardIds().stream().filter(ShardIds::isDataShard).toList();
        calls.clear();
        pendingCallCount = shardIds.size();
        if (shardIds.isEmpty()) {
            onAnswered.run();
        }
        for (int shardId : shardIds) {
            calls.add(router.callUntilAvailable(shardId, request, response -> {
                if (response instanceof Failure failure) {
                    cancel();
                    onFailed.accept(failure);
                } else if (--pendingCallCount == 0) {
                    onAnswered.run();
                }
            }));
        }
    }
}
