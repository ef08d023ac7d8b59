package io.postrider.routing.admin;

import io.postrider.protocol.cluster.ClusterStatus;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.CancellableSlot;
import io.postrider.routing.access.Router;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * One run of {@code status}. The nodes report at different times, so no replica may claim a shard whose leadership is
 * being transferred. The replicas of such a shard are asked again.
 */
final class StatusCollection implements Cancellable {
    private static final int POLL_INTERVAL_MS = 100;
    private static final int ELECTION_TIMEOUT_MS = 1500;

    private final Router router;
    private final Consumer<ClusterStatus> callback;
    private final CancellableSlot poll = new CancellableSlot();
    private final CancellableSlot deadline = new CancellableSlot();
    private StatusBuilder reports;

    private StatusCollection(Router router, StatusBuilder reports, Consumer<ClusterStatus> callback) {
        this.router = router;
        this.reports = reports;
        this.callback = callback;
    }

    static Cancellable start(ClusterAdmin admin, Router router, Consumer<ClusterStatus> callback) {
        CancellableSlot slot = new CancellableSlot();
        slot.setStep(admin.collectReports(true, reports -> {
            StatusCollection collection = new StatusCollection(router, reports, callback);
            slot.setStep(collection);
            collection.deadline.setStep(
                    router.getLoop().schedule(ELECTION_TIMEOUT_MS, TimeUnit.MILLISECONDS, collection::finish));
            collection.awaitElections();
        }));
        return slot;
    }

    @Override
    public void cancel() {
        poll.cancel();
        deadline.cancel();
    }

    private void awaitElections() {
        Set<Integer> shardIds = reports.listElectingShardIds();
        if (shardIds.isEmpty()) {
            finish();
        } else {
            poll.setStep(
                    router.getLoop().schedule(POLL_INTERVAL_MS, TimeUnit.MILLISECONDS, () -> queryReplicas(shardIds)));
        }
    }

    private void queryReplicas(Set<Integer> shardIds) {
        poll.setStep(
                ReportCollector.collectReports(router, reports.listReplicaNodes(shardIds), true, _ -> {}, later -> {
                    reports = reports.replaceShards(shardIds, later);
                    awaitElections();
                }));
    }

    private void finish() {
        cancel();
        callback.accept(reports.buildStatus());
    }
}
