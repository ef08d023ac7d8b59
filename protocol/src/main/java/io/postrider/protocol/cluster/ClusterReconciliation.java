package io.postrider.protocol.cluster;

import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.routing.Router;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Cancellable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/**
 * The last stage of {@code recover --accept-data-loss}. The directory may have lost moves too, so all data shards announce
 * their mailboxes before any of them resolves a conflict. See journal/lost-names.md.
 */
final class ClusterReconciliation implements Cancellable {
    private static final int PROBE_TIMEOUT_MS = 10_000;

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
        callAll(
                reports.listReachableNodes(),
                this::probeNode,
                () -> reconcileShards(false, () -> reconcileShards(true, onReconciled)));
        return this;
    }

    @Override
    public void cancel() {
        calls.forEach(Cancellable::cancel);
        calls.clear();
    }

    private Cancellable probeNode(NodeInfo node, Consumer<Response> callback) {
        Failure failure = new Failure(
                ErrorCode.UNAVAILABLE,
                "every shard has a leader, but stale mailbox copies may remain: " + node.getName() + " on "
                        + node.machine() + " is unreachable or runs version 0.2.0 or earlier."
                        + " Upgrade all nodes and repeat the recovery");
        return router.callNode(
                node,
                ShardIds.CATALOG,
                new ClusterRequest.ProbeReconciliation(),
                PROBE_TIMEOUT_MS,
                response -> callback.accept(response instanceof Failure ? failure : response));
    }

    private void reconcileShards(boolean resolvesConflicts, Runnable onAnswered) {
        callAll(
                reports.listShardIds().stream().filter(ShardIds::isDataShard).toList(),
                (shardId, callback) ->
                        router.callUntilAvailable(shardId, new DataRequest.Reconcile(resolvesConflicts), callback),
                onAnswered);
    }

    private <T> void callAll(
            List<T> targets, BiFunction<T, Consumer<Response>, Cancellable> caller, Runnable onAnswered) {
        calls.clear();
        pendingCallCount = targets.size();
        if (targets.isEmpty()) {
            onAnswered.run();
        }
        for (T target : targets) {
            calls.add(caller.apply(target, response -> {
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
