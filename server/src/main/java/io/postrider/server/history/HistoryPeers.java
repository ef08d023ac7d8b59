package io.postrider.server.history;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.history.HistoryState;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.HistoryRequest;
import io.postrider.protocol.rpc.Response;
import io.postrider.replication.api.Replica;
import io.postrider.routing.access.Router;
import io.postrider.server.node.discovery.AddressBook;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Calls the other replicas of a shard about their history. */
final class HistoryPeers {
    private static final int CHECK_TIMEOUT_MS = 2000;
    private static final int CHECK_LIFETIME_MS = 5000;

    private final Replica replica;
    private final Router router;
    private final AddressBook addresses;
    private final long nodeId;
    private final Map<Long, Check> checksByNodeId = new HashMap<>();

    /** Repeated questions about one node. They keep their first {@code position}, which a follower of a busy shard can reach. */
    private static final class Check {
        final long position;
        long askedAtMs;
        boolean isPending;
        HistoryState state = HistoryState.COPYING;

        Check(long position) {
            this.position = position;
        }
    }

    HistoryPeers(Replica replica, Router router, AddressBook addresses, long nodeId) {
        this.replica = replica;
        this.router = router;
        this.addresses = addresses;
        this.nodeId = nodeId;
    }

    int getShardId() {
        return replica.getShardId();
    }

    boolean isSelf(NodeInfo node) {
        return node.id() == nodeId;
    }

    void callPeer(NodeInfo peer, HistoryRequest request, int timeoutMs, Consumer<Response> callback) {
        router.callNode(addresses.resolveNode(peer), replica.getShardId(), request, timeoutMs, callback);
    }

    /** Reports the responses of all other members, including the failures of silent ones. */
    void callAll(HistoryRequest request, int timeoutMs, Consumer<Map<NodeInfo, Response>> callback) {
        List<NodeInfo> peers = replica.getMembership().listMembers().stream()
                .filter(node -> !isSelf(node))
                .toList();
        Map<NodeInfo, Response> responses = new LinkedHashMap<>();
        if (peers.isEmpty()) {
            callback.accept(responses);
        }
        for (NodeInfo peer : peers) {
            callPeer(peer, request, timeoutMs, response -> {
                responses.put(peer, response);
                if (responses.size() == peers.size()) {
                    callback.accept(responses);
                }
            });
        }
    }

    /** Returns the recent state of {@code peer} up to about {@code position}, and asks it again. */
    HistoryState checkPeer(NodeInfo peer, long position) {
        long nowMs = router.getLoop().getMonotonicMs();
        checksByNodeId.values().removeIf(check -> nowMs - check.askedAtMs > CHECK_LIFETIME_MS);
        Check check = checksByNodeId.computeIfAbsent(peer.id(), _ -> new Check(position));
        if (!check.isPending) {
            check.isPending = true;
            check.askedAtMs = nowMs;
            callPeer(peer, new HistoryRequest.CheckHistory(check.position), CHECK_TIMEOUT_MS, response -> {
                check.isPending = false;
                check.state = response instanceof DataResponse.HistoryChecked checked
                        ? checked.state()
                        : HistoryState.COPYING;
            });
        }
        return check.state;
    }
}
