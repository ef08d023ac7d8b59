package io.postrider.server.node.serving;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.ClusterResponse;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.rpc.ResponseFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Network;
import io.postrider.protocol.runtime.Peer;
import io.postrider.protocol.topology.Topology;
import io.postrider.routing.access.Router;
import io.postrider.server.node.discovery.AddressBook;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes requests to a node that their caller cannot reach, and the responses back. It keeps no state per call: the
 * caller retransmits, and the destination checks the caller's role.
 */
public final class RequestRelay {
    private final Router router;
    private final AddressBook addresses;
    private final Network network;
    private final Map<Peer, Long> idsByCaller = new HashMap<>();
    private final Map<Long, Peer> callersById = new HashMap<>();
    private final Map<Peer, Set<Peer>> callersByDestination = new HashMap<>();

    /** The caller behind {@code relay}, as the destination sees it. */
    public record RelayedResponder(Peer relay, long callerId, long callId) implements Consumer<Response> {
        @Override
        public void accept(Response response) {
            Slice frame = ResponseFrame.CODEC.encode(new ResponseFrame(callId, response));
            sendRequest(relay, new ClusterRequest.RelayedResponse(callerId, frame));
        }
    }

    public RequestRelay(Router router, AddressBook addresses, Network network) {
        this.router = router;
        this.addresses = addresses;
        this.network = network;
        network.addDisconnectListener(this::onDisconnect);
    }

    public void forwardRequest(Peer caller, int shardId, ClusterRequest.Relay request) {
        NodeInfo destination = findNode(request.nodeId());
        if (destination == null) {
            router.getTargets().runWithRecentTopology(() -> {});
            return;
        }
        // A random id keeps a late response to an earlier process from reaching another caller.
        long callerId = idsByCaller.computeIfAbsent(
                caller, _ -> router.getLoop().getRandom().nextLong());
        callersById.put(callerId, caller);
        Peer peer = network.getPeer(destination, shardId);
        callersByDestination.computeIfAbsent(peer, _ -> new LinkedHashSet<>()).add(caller);
        sendRequest(peer, new ClusterRequest.RelayedRequest(callerId, caller.getPrincipal(), request.frame()));
    }

    public void forwardResponse(Peer sender, ClusterRequest.RelayedResponse response) {
        Peer caller = callersById.get(response.callerId());
        if (caller != null) {
            sendResponse(caller, new ClusterResponse.Relayed(sender.getNodeId(), response.frame()));
        }
    }

    private void onDisconnect(Peer peer) {
        if (callersById.remove(idsByCaller.remove(peer)) != null) {
            callersByDestination.values().forEach(callers -> callers.remove(peer));
        }
        Set<Peer> callers = callersByDestination.remove(peer);
        if (callers != null) {
            callers.forEach(caller -> sendResponse(caller, new ClusterResponse.RelayFailed(peer.getNodeId())));
        }
    }

    private static void sendResponse(Peer caller, Response response) {
        caller.send(FrameType.RESPONSE, ResponseFrame.CODEC.encode(new ResponseFrame(0, response)));
    }

    private @Nullable NodeInfo findNode(long nodeId) {
        NodeInfo peer = addresses.findNode(nodeId);
        Topology.NodeEntry entry = router.getTopology().getSnapshot().getNode(nodeId);
        return peer != null || entry == null ? peer : entry.info();
    }

    private static void sendRequest(Peer peer, Request request) {
        peer.send(FrameType.REQUEST, RequestFrame.CODEC.encode(new RequestFrame(0, ShardIds.CATALOG, request)));
    }
}
