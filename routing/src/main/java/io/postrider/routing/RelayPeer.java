package io.postrider.routing;

import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Peer;
import io.postrider.protocol.runtime.Role;

/** The loop of node {@code nodeId} that hosts {@code shardId}, reached through another node. It carries only requests. */
record RelayPeer(Peer relay, long nodeId, int shardId) implements Peer {
    /** Returns the peer to which the frames for {@code peer} are sent. */
    static Peer getFirstHop(Peer peer) {
        return peer instanceof RelayPeer relayed ? relayed.relay : peer;
    }

    @Override
    public void send(FrameType type, Slice... parts) {
        if (type != FrameType.REQUEST || parts.length != 1) {
            throw new IllegalArgumentException(
                    "cannot relay a frame of type " + type + " with " + parts.length + " parts");
        }
        relay.send(
                type,
                RequestFrame.CODEC.encode(new RequestFrame(0, shardId, new ClusterRequest.Relay(nodeId, parts[0]))));
    }

    @Override
    public boolean isWritable() {
        return relay.isWritable();
    }

    @Override
    public boolean hasSlowTransfer() {
        return relay.hasSlowTransfer();
    }

    @Override
    public Role getRole() {
        return Role.NODE;
    }

    @Override
    public long getNodeId() {
        return nodeId;
    }
}
