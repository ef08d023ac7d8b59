package io.postrider.core.catalog;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Answers a change of controllers once no shard can decide a request without it: all earlier leases have expired, and
 * every majority of each shard's voters includes a node that has saved the change. See journal/design/controllers.md.
 */
final class ControllerRollout {
    private static final int POLL_INTERVAL_MS = 100;
    private static final int MAX_POLL_COUNT = 20;

    private final EventLoop loop;
    private final CatalogState state;
    private final AssignmentPublisher publisher;
    private final Consumer<Response> responder;
    private final long version;

    /** Call it after the change was applied to {@code state}. */
    ControllerRollout(EventLoop loop, CatalogState state, AssignmentPublisher publisher, Consumer<Response> responder) {
        this.loop = loop;
        this.state = state;
        this.publisher = publisher;
        this.responder = responder;
        version = state.getControllerVersion();
    }

    void start(int leaseMs) {
        publisher.requestConfirmations(version);
        loop.schedule(leaseMs, TimeUnit.MILLISECONDS, () -> pollShards(0));
    }

    /** The caller repeats its request after {@code UNAVAILABLE}, so nothing waits here for a caller that has left. */
    private void pollShards(int pollCount) {
        if (publisher.isStopped()) {
            return;
        }
        ShardRecord shard = state.listShards().stream()
                .filter(this::hasStaleMajority)
                .findFirst()
                .orElse(null);
        if (shard == null) {
            responder.accept(Response.DONE);
        } else if (pollCount < MAX_POLL_COUNT) {
            loop.schedule(POLL_INTERVAL_MS, TimeUnit.MILLISECONDS, () -> pollShards(pollCount + 1));
        } else {
            String machines = state.resolveNodes(listUnconfirmedVoters(shard)).stream()
                    .map(NodeInfo::machine)
                    .collect(Collectors.joining(", "));
            responder.accept(new Failure(
                    ErrorCode.UNAVAILABLE,
                    "the controller is saved, but shard " + shard.shardId()
                            + " may not apply it yet, because its voters on " + machines + " have not confirmed it",
                    true));
        }
    }

    /** A shard without an active voter does not count. Draining is the operator's way to exclude a lost shard. */
    private boolean hasStaleMajority(ShardRecord shard) {
        List<Long> voterIds = shard.members().voterIds();
        return shard.shardId() != ShardIds.CATALOG
                && shard.isInTopology()
                && 2 * listUnconfirmedVoters(shard).size() > voterIds.size()
                && voterIds.stream().anyMatch(nodeId -> state.getNode(nodeId).isActive());
    }

    private List<Long> listUnconfirmedVoters(ShardRecord shard) {
        return shard.members().voterIds().stream()
                .filter(nodeId -> !publisher.hasSavedControllers(nodeId, version))
                .toList();
    }
}
