package io.postrider.protocol.runtime;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.Slice;
import java.util.function.Consumer;

/** The connections of one event loop. All calls and callbacks happen on that loop. */
public interface Network {
    /**
     * Returns the loop of {@code node} that hosts {@code shardId}. The handle stays valid, and connects and reconnects
     * on demand. A node with another id at that address is unreachable, unless {@code node.id()} is 0 (a seed address).
     */
    Peer getPeer(NodeInfo node, int shardId);

    /** Sets the only receiver of {@code type}. Replication frames are accepted from {@link Role#NODE} only. */
    void setReceiver(FrameType type, Receiver receiver);

    /** Reports a closed or refused connection. It is a hint: a silent failure reports nothing. */
    void addDisconnectListener(Consumer<Peer> listener);

    /** Consumes frames. */
    interface Receiver {
        /** May retain {@code frame}. Throwing {@code MalformedDataException} closes that connection. */
        void onFrame(Peer sender, Slice frame);
    }
}
