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
import java.util.stream.Stream;

/** Calls the other replicas of a shard about their history. */
final class HistoryPeers {
    private static final int CHECK_TIMEOUT_MS = 2000;
    private static final int CHECK_LIFETIME_MS = 5000;

    private static final int OFFER_LIFETIME_MS = 5 * HistoryOffer.INTERVAL_MS;

    final NodeInfo self;

    private final Replica replica;
    private final Router router;
    private final AddressBook addresses;

    private final Map<Long, Check> checksByNodeId = new HashMap<>();

    private final Map<NodeInfo, Long> offerTimesMs = new LinkedHashMap<>();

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

    HistoryPeers(Replica replica, Router router, AddressBook addresses, NodeInfo self) {
        this.replica = replica;
        this.router = router;
        this.addresses = addresses;
        this.self = self;
    }

    int getShardId() {
        return replica.getShardId();
    }

    boolean isSelf(NodeInfo node) {
        return node.id() == self.id();
    }

    void callPeer(NodeInfo peer, HistoryRequest request, int timeoutMs, Consumer<Response> callback) {
        router.callNode(addresses.resolveNode(peer), replica.getShardId(), request, timeoutMs, callback);
    }

    /** Counts the removed replica on {@code node} as a peer for some time. Returns whether it is a new one. */
    boolean addFormerMember(NodeInfo node) {
        removeExpiredOffers();
        return offerTimesMs.put(node, router.getLoop().getMonotonicMs()) == null;
    }

    /** Reports the responses of all other members and of the former ones that offer their files, including the failures of silent ones. */
    void callAll(HistoryRequest request, int timeoutMs, Consumer<Map<NodeInfo, Response>> callback) {
        removeExpiredOffers();
        List<NodeInfo> members = replica.getMembership().listMembers();
        callPeers(
                Stream.concat(
                                members.stream().filter(node -> !isSelf(node)),
                                offerTimesMs.keySet().stream().filter(node -> !node.isIn(members)))
                        .toList(),
                request,
                timeoutMs,
                callback);
    }

    void callPeers(
            List<NodeInfo> peers, HistoryRequest request, int timeoutMs, Consumer<Map<NodeInfo, Response>> callback) {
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

    private void removeExpiredOffers() {
        long nowMs = router.getLoop().getMonotonicMs();
        offerTimesMs.values().removeIf(timeMs -> nowMs - timeMs > OFFER_LIFETIME_MS);
    }
}
