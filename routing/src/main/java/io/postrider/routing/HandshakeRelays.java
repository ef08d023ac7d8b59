package io.postrider.routing;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.topology.Topology;
import io.postrider.protocol.topology.TopologySource;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A new connection takes two round trips before its first frame. If its node is in another region, calls meanwhile go through a
 * connected node of that region. See journal/design/wan-round-trips.md.
 */
final class HandshakeRelays {
    /** A node at another site is chosen only if it has responded this much more recently. */
    private static final int OTHER_SITE_COST_MS = 60_000;

    private final RpcCaller caller;
    private final TopologySource topology;
    private final Collection<ShardRoute> routes;

    /** {@code routes} is a live view, whose leaders are the candidates. */
    HandshakeRelays(RpcCaller caller, TopologySource topology, Collection<ShardRoute> routes) {
        this.caller = caller;
        this.topology = topology;
        this.routes = routes;
    }

    /** Returns whether the caller's site is known, and in another region than {@code node}. */
    boolean isRemote(NodeInfo node) {
        List<String> sites = topology.listLocalSites();
        if (!sites.isEmpty()) {
            for (Topology.NodeEntry entry : topology.getSnapshot().getNodes()) {
                if (entry.info().site().equals(sites.getFirst())) {
                    return !entry.info().region().equals(node.region());
                }
            }
        }
        return false;
    }

    /** Prefers the site of {@code node}, whose nodes are connected to it already, and then the most recent response. */
    @Nullable
    NodeInfo findRelay(NodeInfo node, int shardId) {
        if (caller.isConnected(node, shardId) || !isRemote(node)) {
            return null;
        }
        NodeInfo best = null;
        long bestCost = Long.MAX_VALUE;
        for (ShardRoute route : routes) {
            NodeInfo candidate = route.getTracker().getConfirmedLeader(Long.MAX_VALUE);
            if (candidate != null && candidate.region().equals(node.region())) {
                long cost = route.getTracker().getSilenceMs()
                        + (candidate.site().equals(node.site()) ? 0 : OTHER_SITE_COST_MS);
                if (cost < bestCost && caller.isConnected(candidate, shardId)) {
                    best = candidate;
                    bestCost = cost;
                }
            }
        }
        return best;
    }
}
