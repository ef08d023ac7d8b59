package io.postrider.server.node;

import io.postrider.core.shard.timer.ClientQueryServer;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.ClusterResponse;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.HistoryRequest;
import io.postrider.protocol.rpc.Refusals;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.rpc.ResponseFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Network;
import io.postrider.protocol.runtime.Peer;
import io.postrider.protocol.runtime.Principal;
import io.postrider.protocol.runtime.Role;
import io.postrider.protocol.topology.Assignment;
import io.postrider.protocol.topology.ClusterContact;
import io.postrider.protocol.topology.Topology;
import io.postrider.routing.access.Router;
import io.postrider.server.history.HistoryReplica;
import io.postrider.server.node.agent.NodeAgent;
import io.postrider.server.node.placement.LoopContext;
import io.postrider.server.node.serving.HeldWatches;
import io.postrider.server.node.serving.RequestRelay;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Passes each request that one event loop receives to a shard's leader, to a replica's supervisor or to the agent. */
final class RequestDispatcher implements Network.Receiver {
    private final NodeAgent agent;
    private final Router router;
    private final Map<Integer, ShardSupervisor> supervisors;
    private final RequestRelay relay;
    private final ClientQueryServer witness;
    private final LoopContext loop;
    private final HeldWatches nodeWatches = new HeldWatches();

    /** Equal for the retransmissions of one call on one connection. */
    private record Responder(Peer sender, long callId) implements Consumer<Response> {
        @Override
        public void accept(Response response) {
            sender.send(FrameType.RESPONSE, ResponseFrame.CODEC.encode(new ResponseFrame(callId, response)));
        }
    }

    /** A record, because the shard recognizes retransmissions by their equal responders. */
    private record CheckedResponder(RequestDispatcher dispatcher, Principal principal, Consumer<Response> responder)
            implements Consumer<Response> {
        @Override
        public void accept(Response response) {
            responder.accept(dispatcher.withholdMessages(response, principal));
        }

        /** The generated method would hash the token's patterns, five times for each batch. */
        @Override
        public int hashCode() {
            return responder.hashCode();
        }
    }

    RequestDispatcher(
            NodeAgent agent,
            Router router,
            Network network,
            Map<Integer, ShardSupervisor> supervisors,
            LoopContext loop) {
        this.loop = loop;
        this.agent = agent;
        this.router = router;
        this.supervisors = supervisors;
        witness = new ClientQueryServer(
                router.getLoop(), (delayMs, task) -> router.getLoop().schedule(delayMs, TimeUnit.MILLISECONDS, task));
        relay = new RequestRelay(router, agent.getAddresses(), network);
        network.addDisconnectListener(peer -> {
            nodeWatches.removeWatch(peer);
            supervisors.values().forEach(supervisor -> supervisor.removeWatch(peer));
        });
    }

    /** Tells idle clients that this node is leaving, while they can still learn of its successors. */
    void checkNodeState() {
        Assignment assignment = agent.getRegistration().getAssignment();
        if (assignment != null && assignment.entry().state() != Topology.NodeState.ACTIVE) {
            nodeWatches.releaseWatches(Response.DONE);
        }
    }

    @Override
    public void onFrame(Peer sender, Slice bytes) {
        RequestFrame frame = RequestFrame.decodeFrame(bytes, sender.getRole());
        Consumer<Response> responder = new Responder(sender, frame.callId());
        switch (frame.request()) {
            case ClusterRequest.Relay request -> relay.forwardRequest(sender, frame.shardId(), request);
            case ClusterRequest.RelayedResponse response
            when sender.getRole() == Role.NODE -> relay.forwardResponse(sender, response);
            case ClusterRequest.RelayedRequest relayed
            when sender.getRole() == Role.NODE -> dispatchRelayed(sender, relayed);
            case ClusterRequest.WatchLeader watch -> {
                ShardSupervisor supervisor = supervisors.get(frame.shardId());
                if (supervisor == null) {
                    responder.accept(createRedirect(frame.shardId()));
                } else {
                    supervisor.watchLeader(watch.leaderId(), sender, responder);
                }
            }
            case ClusterRequest.WatchNode _ -> {
                nodeWatches.addWatch(sender, responder);
                checkNodeState();
            }
            default -> dispatchFrame(frame, sender.getPrincipal(), responder);
        }
    }

    private void dispatchRelayed(Peer sender, ClusterRequest.RelayedRequest relayed) {
        RequestFrame frame;
        try {
            frame = RequestFrame.decodeFrame(
                    relayed.frame(), relayed.principal().role());
        } catch (MalformedDataException _) {
            // A caller's malformed frame must not close the connection between two nodes.
            return;
        }
        dispatchFrame(
                frame,
                relayed.principal(),
                new RequestRelay.RelayedResponder(sender, relayed.callerId(), frame.callId()));
    }

    private void dispatchFrame(RequestFrame frame, Principal principal, Consumer<Response> responder) {
        if (frame.request() instanceof HistoryRequest request) {
            dispatchHistoryRequest(frame.shardId(), request, principal, responder);
            return;
        }
        if (!(frame.request() instanceof ClusterRequest request)) {
            dispatchToLeader(frame.shardId(), frame.request(), principal, responder);
            return;
        }
        Failure refusal = Refusals.checkRole(request, principal.role(), request.getRequiredRole());
        if (refusal == null) {
            dispatchClusterRequest(frame.shardId(), request, principal, responder);
        } else {
            responder.accept(refusal);
        }
    }

    private void dispatchHistoryRequest(
            int shardId, HistoryRequest request, Principal principal, Consumer<Response> responder) {
        Failure refusal = Refusals.checkRole(request, principal.role(), Role.NODE);
        HistoryReplica replica = loop.getHistory().findReplica(shardId);
        if (refusal != null || replica == null) {
            responder.accept(refusal != null ? refusal : createRedirect(shardId));
        } else {
            replica.onRequest(request, responder);
        }
    }

    private void dispatchClusterRequest(
            int shardId, ClusterRequest request, Principal principal, Consumer<Response> responder) {
        switch (request) {
            case ClusterRequest.GetControllers get
            when shardId != ShardIds.CATALOG -> {
                ShardSupervisor supervisor = supervisors.get(shardId);
                agent.getRevocations().observeVersion(get.knownVersion());
                responder.accept(agent.getControllers()
                        .readCopy(get.knownVersion(), supervisor != null && supervisor.hasVerifiedControllers()));
            }
            case ClusterRequest.WatchLeader _, ClusterRequest.WatchNode _ ->
                responder.accept(new Failure(ErrorCode.INVALID_ARGUMENT, "a watch request cannot be relayed"));
            case ClusterRequest.CallWitness call -> {
                Failure revocation = agent.getRevocations().checkToken(principal);
                if (revocation == null) {
                    witness.onRequest(call.request(), responder);
                } else {
                    responder.accept(revocation);
                }
            }
            case ClusterRequest.ReadHints read -> {
                ShardSupervisor supervisor = supervisors.get(shardId);
                Failure revocation = agent.getRevocations().checkToken(principal);
                if (supervisor == null || revocation != null) {
                    responder.accept(revocation != null ? revocation : createRedirect(shardId));
                } else {
                    supervisor.onRequest(read, responder);
                }
            }
            case ClusterRequest.CheckToken _ ->
                responder.accept(
                        Objects.requireNonNullElse(agent.getRevocations().checkToken(principal), Response.DONE));
            case ClusterRequest.ReadClock _ ->
                responder.accept(new ClusterResponse.WallClock(router.getLoop().getWallClockMs()));
            case ClusterRequest.CheckEligibility _ ->
                responder.accept(Objects.requireNonNullElse(loop.checkEligibility(), Response.DONE));
            case ClusterRequest.ReserveReplica reserve ->
                responder.accept(loop.getReservations().reserveReplica(shardId, reserve));
            case ClusterRequest.CatalogRequest _ -> dispatchToLeader(shardId, request, principal, responder);

            case ClusterRequest.Ping _,
                    ClusterRequest.GetCachedPlan _,
                    ClusterRequest.GetMembership _,
                    ClusterRequest.OfferLeadership _,
                    ClusterRequest.GetHealth _,
                    ClusterRequest.RecoverReplica _ -> {
                ShardSupervisor supervisor = supervisors.get(shardId);
                if (supervisor == null) {
                    responder.accept(createRedirect(shardId));
                } else {
                    supervisor.onRequest(request, responder);
                }
            }
            default ->
                agent.submitRequest(
                        request,
                        principal.role(),
                        response -> router.getLoop().execute(() -> responder.accept(response)));
        }
    }

    private void dispatchToLeader(int shardId, Request request, Principal principal, Consumer<Response> responder) {
        ShardSupervisor supervisor = supervisors.get(shardId);
        Failure revocation = agent.getRevocations().checkToken(principal);
        if (supervisor == null || revocation != null) {
            responder.accept(revocation != null ? revocation : createRedirect(shardId));
            return;
        }
        if (request instanceof DataRequest) {
            agent.getTopology().schedulePrefetch();
        } else if ((principal.role() == Role.NODE || request instanceof DirectoryRequest.LookUp)
                && ShardIds.isDataShard(shardId)
                && supervisor.getShard().isLeader()
                && router.getRelay().relayRequest(request, responder)) {
            return;
        }
        supervisor.getShard().onRequest(request, principal, new CheckedResponder(this, principal, responder));
    }

    /** Refuses a fetch or poll whose token was revoked after its start. */
    private Response withholdMessages(Response response, Principal principal) {
        return response instanceof DataResponse.Page || response instanceof DataResponse.Leased
                ? Objects.requireNonNullElse(agent.getControllers().checkRevocation(principal), response)
                : response;
    }

    private Response createRedirect(int shardId) {
        Topology.ShardEntry entry = agent.getTopology().getSnapshot().getShard(shardId);
        ClusterContact contact = agent.getDiscovery().getContact();
        if (shardId == ShardIds.CATALOG && contact != null) {
            return new Response.NotLeader(0, contact.catalog());
        }
        return new Response.NotLeader(0, entry == null ? null : entry.membership());
    }
}
