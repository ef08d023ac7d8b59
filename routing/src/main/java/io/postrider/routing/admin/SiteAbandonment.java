package io.postrider.routing.admin;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.RecoveryMode;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.DirectoryRequest.NamedLocation;
import io.postrider.protocol.rpc.DirectoryResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Refusals;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.CancellableSlot;
import io.postrider.protocol.topology.Topology;
import io.postrider.protocol.topology.TopologySnapshot;
import io.postrider.routing.access.Router;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One run of {@code recover --abandon-site}. The catalog fences the site's nodes, and gives each shard without another replica
 * an empty one. The rest is a forced recovery of the shards that the site has taken the quorum from, after which the lost
 * mailboxes lose their names. Each step can be repeated. See journal/design/abandoned-sites.md.
 */
final class SiteAbandonment {
    private final ClusterAdmin admin;
    private final Router router;
    private final String site;
    private final Consumer<List<String>> lostNameListener;
    private final Consumer<List<String>> rolledBackNameListener;
    private final Consumer<@Nullable Failure> callback;
    private final Set<Integer> forcedShardIds = new HashSet<>();
    private final CancellableSlot slot = new CancellableSlot();

    SiteAbandonment(
            ClusterAdmin admin,
            Router router,
            String site,
            Consumer<List<String>> lostNameListener,
            Consumer<List<String>> rolledBackNameListener,
            Consumer<@Nullable Failure> callback) {
        this.admin = admin;
        this.router = router;
        this.site = site;
        this.lostNameListener = lostNameListener;
        this.rolledBackNameListener = rolledBackNameListener;
        this.callback = callback;
    }

    Cancellable start() {
        slot.setStep(admin.collectReports(true, reports -> {
            if (!refuseIfInvalid(reports)) {
                recoverShards(
                        shardId -> shardId == ShardIds.CATALOG,
                        (_, leaderlessIds, _) -> onCatalogRecovered(leaderlessIds));
            }
        }));
        return slot;
    }

    private void onCatalogRecovered(Set<Integer> leaderlessIds) {
        if (leaderlessIds.isEmpty()) {
            slot.setStep(admin.collectReports(true, this::abandonNodes));
        } else {
            callback.accept(new Failure(
                    ErrorCode.UNAVAILABLE,
                    "the catalog has no leader, and site '" + site
                            + "' was not abandoned; start the catalog's other machines"));
        }
    }

    /** Has each check of the catalog, because the recovery of that cannot be undone. */
    private boolean refuseIfInvalid(StatusBuilder reports) {
        List<NodeInfo> nodes = listSiteNodes();
        NodeInfo live = nodes.stream()
                .filter(node -> reports.hasReport(node.id()))
                .findFirst()
                .orElse(null);
        Failure refusal;
        if (nodes.isEmpty()) {
            refusal = new Failure(ErrorCode.NO_MATCH, "no node is at site '" + site + "'");
        } else if (live != null) {
            refusal = Refusals.describeLiveSite(live);
        } else {
            refusal = Refusals.checkRemoval(
                    ClusterAdmin.listActiveNodes(getTopology()).stream()
                            .filter(node -> !isAtSite(node))
                            .toList(),
                    reports.getFailureDomain());
        }
        if (refusal != null) {
            callback.accept(refusal);
        }
        return refusal != null;
    }

    private List<NodeInfo> listSiteNodes() {
        return getTopology().getNodes().stream()
                .map(Topology.NodeEntry::info)
                .filter(this::isAtSite)
                .toList();
    }

    private void abandonNodes(StatusBuilder reports) {
        if (refuseIfInvalid(reports)) {
            return;
        }
        Request request = new ClusterRequest.AbandonNodes(
                NodeInfo.listIds(listSiteNodes()),
                chooseReplacements(reports),
                router.getLoop().getWallClockMs());
        callShard(
                ShardIds.CATALOG,
                request,
                _ -> recoverShards(_ -> true, (latest, leaderlessIds, _) -> {
                    forcedShardIds.removeIf(
                            shardId -> !ShardIds.isDataShard(shardId) || leaderlessIds.contains(shardId));
                    reconcileMailboxes(latest, leaderlessIds);
                }));
    }

    /** The catalog ignores the replacement of a shard that has a member at another site. */
    private List<ClusterRequest.Replacement> chooseReplacements(StatusBuilder reports) {
        List<NodeInfo> hosts = ClusterAdmin.listActiveNodes(getTopology()).stream()
                .filter(node -> reports.hasReport(node.id()))
                .toList();
        String region = listSiteNodes().getFirst().region();
        Map<Long, Integer> shardCounts = new HashMap<>();
        Comparator<NodeInfo> preference = Comparator.comparing(NodeInfo::isSecondary)
                .thenComparing(node -> !node.region().equals(region))
                .thenComparing(node -> shardCounts.getOrDefault(node.id(), 0));
        List<ClusterRequest.Replacement> replacements = new ArrayList<>();
        for (int shardId : reports.listShardIds()) {
            if (ShardIds.isDataShard(shardId) && reports.listReplicas(shardId).isEmpty()) {
                hosts.stream().min(preference).ifPresent(host -> {
                    shardCounts.merge(host.id(), 1, Integer::sum);
                    replacements.add(new ClusterRequest.Replacement(shardId, host.id()));
                });
            }
        }
        return replacements;
    }

    private void recoverShards(IntPredicate isAwaited, ShardRecovery.Listener listener) {
        slot.setStep(
                new ShardRecovery(admin, router, RecoveryMode.ACCEPT_DATA_LOSS, isAwaited, this::admitStage, listener)
                        .start());
    }

    /** Records the shards that may lose data. One whose quorum is at other sites loses nothing by waiting for them. */
    private boolean admitStage(int shardId, RecoveryMode mode) {
        List<NodeInfo> voters = Objects.requireNonNull(getTopology().getShard(shardId))
                .membership()
                .voters();
        long lostCount = voters.stream().filter(this::isAtSite).count();
        if (mode == RecoveryMode.TRUST_DISKS) {
            return lostCount > 0;
        }
        boolean isForced = 2 * lostCount >= voters.size();
        if (isForced) {
            forcedShardIds.add(shardId);
        }
        return isForced;
    }

    private void reconcileMailboxes(StatusBuilder reports, Set<Integer> leaderlessIds) {
        slot.setStep(new ClusterReconciliation(
                        router,
                        reports,
                        leaderlessIds,
                        true,
                        () -> releaseNames(ShardIds.CATALOG + 1, leaderlessIds),
                        callback)
                .start());
    }

    /** Reports each name before it is released, so that an interruption hides none. */
    private void releaseNames(int shardId, Set<Integer> leaderlessIds) {
        if (ShardIds.isDataShard(shardId)) {
            callback.accept(null);
        } else if (leaderlessIds.contains(shardId)) {
            releaseNames(shardId + 1, leaderlessIds);
        } else {
            callShard(shardId, new DirectoryRequest.ListLostNames(), response -> {
                List<NamedLocation> entries = ((DirectoryResponse.Names) response).entries();
                if (entries.isEmpty()) {
                    listRolledBackNames(shardId, "", () -> releaseNames(shardId + 1, leaderlessIds));
                } else {
                    lostNameListener.accept(
                            entries.stream().map(NamedLocation::name).toList());
                    callShard(
                            shardId,
                            new DirectoryRequest.ReleaseLostNames(entries),
                            _ -> releaseNames(shardId, leaderlessIds));
                }
            });
        }
    }

    private void listRolledBackNames(int directoryShardId, String afterName, Runnable onDone) {
        if (forcedShardIds.isEmpty()) {
            onDone.run();
            return;
        }
        callShard(directoryShardId, new DirectoryRequest.ListNames("*", afterName), response -> {
            DirectoryResponse.Names page = (DirectoryResponse.Names) response;
            List<String> names = page.entries().stream()
                    .filter(entry -> forcedShardIds.contains(entry.location().shardId()))
                    .map(NamedLocation::name)
                    .toList();
            if (!names.isEmpty()) {
                rolledBackNameListener.accept(names);
            }
            String nextAfterName = page.nextAfterName();
            if (nextAfterName == null) {
                onDone.run();
            } else {
                listRolledBackNames(directoryShardId, nextAfterName, onDone);
            }
        });
    }

    private void callShard(int shardId, Request request, Consumer<Response> onSuccess) {
        slot.setStep(router.callUntilAvailable(shardId, request, response -> {
            if (response instanceof Failure failure) {
                callback.accept(failure);
            } else {
                onSuccess.accept(response);
            }
        }));
    }

    private boolean isAtSite(NodeInfo node) {
        return node.site().equals(site);
    }

    private TopologySnapshot getTopology() {
        return router.getTopology().getSnapshot();
    }
}
