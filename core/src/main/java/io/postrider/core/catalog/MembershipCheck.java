package io.postrider.core.catalog;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.ClusterResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.topology.Membership;
import io.postrider.routing.access.Router;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Asks the voters of a reported membership to confirm it, because a false one would hide the shard from all callers. */
final class MembershipCheck {
    private static final int CALL_TIMEOUT_MS = 2000;

    private final Membership reported;
    private final Consumer<@Nullable Failure> callback;
    private int pendingCount;

    private MembershipCheck(Membership reported, Consumer<@Nullable Failure> callback) {
        this.reported = reported;
        this.callback = callback;
    }

    /** Passes null to {@code callback} once one voter has confirmed {@code reported}. */
    static void confirmMembership(
            Router router, CatalogState state, Membership reported, Consumer<@Nullable Failure> callback) {
        List<Long> voterIds = NodeInfo.listIds(reported.voters());
        MembershipCheck check = new MembershipCheck(reported, callback);
        if (voterIds.stream().anyMatch(nodeId -> state.findNode(nodeId) == null)) {
            check.refuseReport();
            return;
        }
        // The first report of a shard has the voters that the catalog gave it.
        ShardRecord shard = state.findShard(reported.shardId());
        if (shard != null && isSameMembership(CatalogViews.buildMembership(state, shard), reported)) {
            callback.accept(null);
            return;
        }
        List<NodeInfo> voters = state.resolveNodes(voterIds);
        check.pendingCount = voters.size();
        for (int index = 0; index < voters.size(); index++) {
            NodeInfo relay = voters.get((index + 1) % voters.size());
            router.callNodeOrRelay(
                    voters.get(index),
                    reported.shardId(),
                    () -> relay,
                    new ClusterRequest.GetMembership(),
                    CALL_TIMEOUT_MS,
                    check::onResponse);
        }
    }

    private void onResponse(Response response) {
        if (pendingCount == 0) {
            return;
        }
        if (response instanceof ClusterResponse.KnownMembership(Membership known)
                && isSameMembership(known, reported)) {
            pendingCount = 0;
            callback.accept(null);
        } else if (--pendingCount == 0) {
            refuseReport();
        }
    }

    private static boolean isSameMembership(Membership known, Membership reported) {
        return known.version() == reported.version()
                && NodeInfo.listIds(known.voters()).equals(NodeInfo.listIds(reported.voters()))
                && NodeInfo.listIds(known.learners()).equals(NodeInfo.listIds(reported.learners()));
    }

    private void refuseReport() {
        callback.accept(new Failure(
                ErrorCode.INVALID_ARGUMENT,
                "no voter of shard " + reported.shardId() + " confirms version " + reported.version()
                        + " of its membership"));
    }
}
