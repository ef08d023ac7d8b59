package io.postrider.server.node.discovery;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.topology.ClusterContact;
import io.postrider.protocol.topology.Membership;
import io.postrider.routing.access.Router;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's calls to the catalog. Unlike the router, it tries each replica once and then fails, so that
 * thousands of nodes neither poll an absent catalog nor fetch the whole topology to find it.
 */
public final class CatalogClient {
    /** The first attempts may precede the catalog's first election. */
    private static final int MAX_FORWARDED_JOIN_COUNT = 5;

    private final Discovery discovery;
    private final AddressBook addresses;
    private final AdaptiveCaller caller;
    private final Router router;
    private int callCount;
    private int forwardedJoinCount;

    public CatalogClient(Discovery discovery, AddressBook addresses, Router router) {
        this.discovery = discovery;
        this.addresses = addresses;
        this.router = router;
        caller = new AdaptiveCaller(router);
    }

    /** Calls {@code callback} later, with an {@code UNAVAILABLE} failure if no leader answered. */
    public void callCatalog(ClusterRequest.CatalogRequest request, Consumer<Response> callback) {
        ClusterContact contact = discovery.getContact();
        if (contact == null) {
            failCall(callback);
        } else {
            callNextReplica(contact.catalog(), new HashSet<>(), request, callback);
        }
    }

    /**
     * A new node first joins through the seed that it has a connection to. The catalog's leader then opens its connections at
     * its own pace, instead of accepting thousands at once.
     */
    public void sendJoin(ClusterRequest.Join join, Consumer<Response> callback) {
        NodeInfo seed = discovery.getIntroducingSeed();
        if (seed == null || forwardedJoinCount++ >= MAX_FORWARDED_JOIN_COUNT) {
            callCatalog(join, callback);
        } else {
            caller.callNode(seed, new ClusterRequest.ForwardJoin(join), callback);
        }
    }

    private void callNextReplica(
            Membership membership, Set<Long> triedIds, Request request, Consumer<Response> callback) {
        NodeInfo node = membership.voters().stream()
                .filter(voter -> !triedIds.contains(voter.id()))
                .max(Comparator.comparing(voter -> voter.id() == discovery.getCatalogLeaderId()))
                .orElse(null);
        if (node == null) {
            discovery.reportSilentNodes(membership.voters());
            failCall(callback);
            return;
        }
        triedIds.add(node.id());
        NodeInfo relay = chooseRelay(membership, node);
        caller.callNode(addresses.resolveNode(node), relay, request, response -> {
            if (response instanceof Response.NotLeader notLeader) {
                discovery.setCatalogLeaderId(notLeader.leaderId() == 0 ? node.id() : notLeader.leaderId());
                Membership reported = notLeader.membership();
                if (reported != null && reported.version() > membership.version()) {
                    discovery.reportCatalogMembership(reported);
                    callNextReplica(reported, triedIds, request, callback);
                } else {
                    callNextReplica(membership, triedIds, request, callback);
                }
            } else if (response instanceof Failure) {
                callNextReplica(membership, triedIds, request, callback);
            } else {
                discovery.setCatalogLeaderId(node.id());
                callback.accept(response);
            }
        });
    }

    private @Nullable NodeInfo chooseRelay(Membership membership, NodeInfo destination) {
        List<NodeInfo> others = membership.voters().stream()
                .filter(voter -> voter.id() != destination.id())
                .toList();
        return others.isEmpty() ? null : addresses.resolveNode(others.get(Math.floorMod(callCount++, others.size())));
    }

    private void failCall(Consumer<Response> callback) {
        router.getLoop()
                .execute(() ->
                        callback.accept(new Failure(ErrorCode.UNAVAILABLE, "the catalog has no reachable leader")));
    }
}
