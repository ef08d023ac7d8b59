package io.postrider.routing;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.ClusterResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.rpc.ResponseFrame;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.EventLoop;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Network;
import io.postrider.protocol.runtime.Peer;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Matches responses to requests. */
public final class RpcCaller {
    private static final int MIN_RETRANSMIT_INTERVAL_MS = 1000;
    private static final int MAX_RECENT_NODES = 8;
    private static final String DISCONNECT_REASON = "closed or refused the connection";
    private static final int RELAY_POLL_INTERVAL_MS = 20;

    private final EventLoop loop;
    private final Network network;
    private final Long2ObjectOpenHashMap<Exchange> exchanges = new Long2ObjectOpenHashMap<>();
    private final Set<NodeCall> nodeCalls = new LinkedHashSet<>();
    private final LinkedHashSet<NodeInfo> recentNodes = new LinkedHashSet<>();
    private long nextCallId;

    public RpcCaller(EventLoop loop, Network network) {
        this.loop = loop;
        this.network = network;
        // A late response to an earlier process at the same address must not match a call of this one.
        nextCallId = loop.getRandom().nextLong() >>> 2;
        network.setReceiver(FrameType.RESPONSE, this::onFrame);
        network.addDisconnectListener(this::onDisconnect);
    }

    /** Encodes {@code request}. The receiver gets every response with its node's id, duplicates included, until the exchange is closed. */
    Exchange openExchange(int shardId, Request request, ObjLongConsumer<Response> receiver) {
        long callId = nextCallId++;
        Slice frame = RequestFrame.CODEC.encode(new RequestFrame(callId, shardId, request));
        Exchange exchange = new Exchange(callId, frame, receiver);
        exchanges.put(callId, exchange);
        return exchange;
    }

    Peer getPeer(NodeInfo node, int shardId) {
        recentNodes.addLast(node);
        if (recentNodes.size() > MAX_RECENT_NODES) {
            recentNodes.removeFirst();
        }
        return network.getPeer(node, shardId);
    }

    boolean isConnected(NodeInfo node, int shardId) {
        return network.getPeer(node, shardId).isConnected();
    }

    /** Returns the nodes that were addressed last. Redirects may have named them before any topology did. */
    public Set<NodeInfo> getRecentNodes() {
        return recentNodes;
    }

    public Cancellable callNode(
            NodeInfo node, int shardId, Request request, long timeoutMs, Consumer<Response> callback) {
        return callNode(node, null, shardId, request, timeoutMs, callback);
    }

    /** When the request is due again or its connection fails, it goes through the node that {@code relaySupplier} returns. */
    public Cancellable callNode(
            NodeInfo node,
            @Nullable Supplier<@Nullable NodeInfo> relaySupplier,
            int shardId,
            Request request,
            long timeoutMs,
            Consumer<Response> callback) {
        NodeCall call = new NodeCall(node, relaySupplier, shardId, request, timeoutMs, callback);
        nodeCalls.add(call);
        call.transmitRequest(call.peer, timeoutMs);
        return call;
    }

    private void onFrame(Peer sender, Slice bytes) {
        ResponseFrame frame = ResponseFrame.CODEC.decode(bytes);
        if (frame.response() instanceof ClusterResponse.RelayFailed failed) {
            forEachCall(call -> {
                if (call.node.id() == failed.nodeId()) {
                    call.onRelayFailed(sender);
                }
            });
            return;
        }
        long nodeId = sender.getNodeId();
        if (frame.response() instanceof ClusterResponse.Relayed relayed) {
            nodeId = relayed.nodeId();
            frame = ResponseFrame.CODEC.decode(relayed.frame());
        }
        Exchange exchange = exchanges.get(frame.callId());
        if (exchange != null) {
            exchange.receiver.accept(frame.response(), nodeId);
        }
    }

    private void onDisconnect(Peer peer) {
        forEachCall(call -> {
            if (call.peer == peer) {
                call.onConnectionFailed();
            } else {
                call.onRelayFailed(peer);
            }
        });
    }

    private void forEachCall(Consumer<NodeCall> action) {
        for (NodeCall call : List.copyOf(nodeCalls)) {
            if (nodeCalls.contains(call)) {
                action.accept(call);
            }
        }
    }

    /** A request that keeps its call id across transmissions, so that a slow response still counts. */
    final class Exchange {
        private final long callId;
        private final Slice frame;
        private final ObjLongConsumer<Response> receiver;

        private Exchange(long callId, Slice frame, ObjLongConsumer<Response> receiver) {
            this.callId = callId;
            this.frame = frame;
            this.receiver = receiver;
        }

        int getFrameBytes() {
            return frame.length();
        }

        void sendTo(Peer peer) {
            peer.send(FrameType.REQUEST, frame);
        }

        void close() {
            exchanges.remove(callId);
        }
    }

    private final class NodeCall implements Cancellable {
        private final NodeInfo node;
        private final @Nullable Supplier<@Nullable NodeInfo> relaySupplier;
        private final int shardId;
        private final Peer peer;
        private final Exchange exchange;
        private final long timeoutMs;
        private final Consumer<Response> callback;
        private Cancellable timer = Cancellable.NONE;
        private Cancellable relayTimer = Cancellable.NONE;
        private @Nullable Peer relayPeer;
        private boolean hasConnectionFailed;

        NodeCall(
                NodeInfo node,
                @Nullable Supplier<@Nullable NodeInfo> relaySupplier,
                int shardId,
                Request request,
                long timeoutMs,
                Consumer<Response> callback) {
            this.node = node;
            this.relaySupplier = relaySupplier;
            this.shardId = shardId;
            this.timeoutMs = timeoutMs;
            this.callback = callback;
            peer = getPeer(node, shardId);
            exchange = openExchange(shardId, request, (response, _) -> finishCall(response));
        }

        void transmitRequest(Peer path, long remainingMs) {
            exchange.sendTo(path);
            long delayMs = Math.min(remainingMs, Math.max(MIN_RETRANSMIT_INTERVAL_MS, timeoutMs / 2));
            timer = loop.schedule(delayMs, TimeUnit.MILLISECONDS, () -> {
                if (remainingMs > delayMs) {
                    transmitRequest(Objects.requireNonNullElse(selectRelayPath(), peer), remainingMs - delayMs);
                } else {
                    failCall("did not respond within " + timeoutMs + " ms");
                }
            });
        }

        private @Nullable Peer selectRelayPath() {
            NodeInfo relay = relaySupplier == null ? null : relaySupplier.get();
            relayPeer = relay == null ? null : getPeer(relay, shardId);
            return relayPeer == null ? null : new RelayPeer(relayPeer, node.id(), shardId);
        }

        /** A failed connection says nothing about the node, because only this link may be lost. */
        void onConnectionFailed() {
            if (relaySupplier == null) {
                failCall(DISCONNECT_REASON);
            } else if (!hasConnectionFailed) {
                hasConnectionFailed = true;
                sendThroughRelay();
            }
        }

        /** The supplier may learn of a relay only from the responses to concurrent calls. */
        private void sendThroughRelay() {
            Peer path = selectRelayPath();
            if (path == null) {
                relayTimer = loop.schedule(RELAY_POLL_INTERVAL_MS, TimeUnit.MILLISECONDS, this::sendThroughRelay);
            } else {
                exchange.sendTo(path);
            }
        }

        void onRelayFailed(Peer relay) {
            if (hasConnectionFailed && relay == relayPeer) {
                failCall(DISCONNECT_REASON);
            }
        }

        void failCall(String reason) {
            finishCall(new Failure(ErrorCode.UNAVAILABLE, "node " + node.host() + ":" + node.port() + " " + reason));
        }

        private void finishCall(Response response) {
            cancel();
            callback.accept(response);
        }

        @Override
        public void cancel() {
            timer.cancel();
            relayTimer.cancel();
            exchange.close();
            nodeCalls.remove(this);
        }
    }
}
