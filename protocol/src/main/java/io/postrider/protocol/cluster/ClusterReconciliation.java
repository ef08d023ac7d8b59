package io.postrider.protocol.cluster;

import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.routing.Router;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Cancellable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/**
 * The last stage of {@code recover --accept-data-loss}. The directory may have lost creations and moves too, so all
 * data shards reclaim their names and then announce their locations before any of them resolves a conflict. See
 * journal/lost-names.md.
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
        // A node closes its connection on a probe that it cannot decode, so the older probe comes first.
        probeNodes(
                new ClusterRequest.ProbeReconciliation(),
                "0.2.0",
                "stale mailbox copies may remain",
                this::restoreNames,
                onFailed);
        return this;
    }

    @Override
    public void cancel() {
        calls.forEach(Cancellable::cancel);
        calls.clear();
    }

    /** With a node of version 0.3.0, it still discards stale copies before it fails. */
    private void restoreNames() {
        probeNodes(
                new ClusterRequest.ProbeNameRestoration(),
                "0.3.0",
                "mailboxes may lack their names",
                () -> callShards(new DataRequest.ReclaimNames(), () -> reconcileLocations(onReconciled)),
                failure -> reconcileLocations(() -> onFailed.accept(failure)));
    }

    private void reconcileLocations(Runnable onAnswered) {
        callShards(new DataRequest.Reconcile(false), () -> callShards(new DataRequest.Reconcile(true), onAnswered));
    }

    private void probeNodes(
            Request probe, String oldVersion, String consequence, Runnable onAnswered, Consumer<Failure> onRefused) {
        callAll(
                reports.listReachableNodes(),
                (node, callback) -> {
                    Failure failure = new Failure(
                            ErrorCode.UNAVAILABLE,
                            "every shard has a leader, but " + consequence + ": " + node.getName() + " on "
                                    + node.machine() + " is unreachable or runs version " + oldVersion
                                    + " or earlier. Upgrade all nodes and repeat the recovery");
                    return router.callNode(
                            node,
                            ShardIds.CATALOG,
                            probe,
                            PROBE_TIMEOUT_MS,
                            response -> callback.accept(response instanceof Failure ? failure : response));
                },
                onAnswered,
                onRefused);
    }

    private void callShards(Request request, Runnable onAnswered) {
        callAll(
                reports.listShardIds().stream().filter(ShardIds::isDataShard).toList(),
                (shardId, callback) -> router.callUntilAvailable(shardId, request, callback),
                onAnswered,
                onFailed);
    }

    private <T> void callAll(
            List<T> targets,
            BiFunction<T, Consumer<Response>, Cancellable> caller,
            Runnable onAnswered,
            Consumer<Failure> onRefused) {
        calls.clear();
        pendingCallCount = targets.size();
        if (targets.isEmpty()) {
            onAnswered.run();
        }
        for (T target : targets) {
            calls.add(caller.apply(target, response -> {
                if (response instanceof Failure failure) {
                    cancel();
                    onRefused.accept(failure);
                } else if (--pendingCallCount == 0) {
                    onAnswered.run();
                }
            }));
        }
    }
}
