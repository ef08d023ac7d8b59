package io.postrider.server.warmup;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.rpc.ResponseFrame;
import io.postrider.protocol.runtime.EventLoop;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Network;
import io.postrider.protocol.runtime.Peer;
import io.postrider.protocol.runtime.Role;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The network of one router, and its only peer. It encodes and decodes each request and response. */
final class LoopbackLink implements Network, Peer {
    private final EventLoop loop;
    private final long nodeId;
    private final BiConsumer<RequestFrame, Consumer<Response>> server;
    private Receiver responseReceiver = (_, _) -> {};

    LoopbackLink(EventLoop loop, long nodeId, BiConsumer<RequestFrame, Consumer<Response>> server) {
        this.loop = loop;
        this.nodeId = nodeId;
        this.server = server;
    }

    @Override
    public void send(FrameType type, Slice... parts) {
        RequestFrame frame = RequestFrame.CODEC.decode(parts[0]);
        loop.execute(() -> server.accept(frame, response -> {
            Slice encoded = ResponseFrame.CODEC.encode(new ResponseFrame(frame.callId(), response));
            loop.execute(() -> responseReceiver.onFrame(this, encoded));
        }));
    }

    @Override
    public boolean isWritable() {
        return true;
    }

    @Override
    public Role getRole() {
        return Role.NODE;
    }

    @Override
    public long getNodeId() {
        return nodeId;
    }

    @Override
    public Peer getPeer(NodeInfo target, int shardId) {
        return this;
    }

    @Override
    public void setReceiver(FrameType type, Receiver receiver) {
        responseReceiver = receiver;
    }

    @Override
    public void addDisconnectListener(Consumer<Peer> listener) {}
}
