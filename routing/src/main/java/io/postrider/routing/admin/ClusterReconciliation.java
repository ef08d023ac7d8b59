package io.postrider.routing.admin;

import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.routing.access.Router;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The last stage of {@code recover --accept-data-loss}. The directory may have lost creations and moves too, so all
 * data shards reclaim their names and then announce their locations before any of them resolves a conflict. A second pass
 * covers the mailboxes that were between two shards until the recovered ones resumed. See
 * journal/bugs/lost-names.md.
 */
final class ClusterReconciliation implements Cancellable {

    private final Router router;
    private final StatusBuilder reports;
    private final Set<Integer> leaderlessIds;
    private final boolean findsLostNames;
    private final Runnable onReconciled;
    private final Consumer<Failure> onFailed;
    private final List<Cancellable> calls = new ArrayList<>();
    private int pendingCallCount;

    ClusterReconciliation(
            Router router,
            StatusBuilder reports,
            Set<Integer> leaderlessIds,
            boolean findsLostNames,
            Runnable onReconciled,
            Consumer<Failure> onFailed) {
        this.router = router;
        this.reports = reports;
        this.leaderlessIds = leaderlessIds;
        this.findsLostNames = findsLostNames;
        this.onReconciled = onReconciled;
        this.onFailed = onFailed;
    }

    Cancellable start() {
        List<Integer> skippedIds = List.copyOf(leaderlessIds);
        Request reclaim = new DataRequest.ReclaimNames(skippedIds);
        Request announce = new DataRequest.Reconcile(false, skippedIds);
        Request resolve = new DataRequest.Reconcile(true, skippedIds);
        List<Request> rounds = new ArrayList<>(List.of(
                reclaim,
                announce,
                resolve,
                new DataRequest.ResumeShard(),
                reclaim,
                announce,
                new DirectoryRequest.ResumeDirectory(),
                resolve));
        if (findsLostNames) {
            rounds.add(new DirectoryRequest.FindLostNames(skippedIds));
        }
        rounds.add(new ClusterRequest.RecordReconciliation(List.copyOf(reports.listShardIds()), skippedIds));
        runRounds(rounds);
        return this;
    }

    @Override
    public void cancel() {
        calls.forEach(Cancellable::cancel);
        calls.clear();
    }

    private void runRounds(List<Request> requests) {
        if (requests.isEmpty()) {
            onReconciled.run();
        } else {
            callShards(requests.getFirst(), () -> runRounds(requests.subList(1, requests.size())));
        }
    }

    private void callShards(Request request, Runnable onAnswered) {
        List<Integer> shardIds = reports.listShardIds().stream()
                .filter(shardId -> !leaderlessIds.contains(shardId))
                .filter(shardId -> (shardId == ShardIds.CATALOG) == (request instanceof ClusterRequest))
                .filter(shardId -> ShardIds.isDataShard(shardId) == (request instanceof DataRequest))
                .toList();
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
