package io.postrider.protocol.runtime;

import io.postrider.protocol.codec.Slice;

/** A remote event loop. Frames may be lost, delayed, duplicated or reordered, but never altered. */
public interface Peer {
    /**
     * Sends the concatenation of {@code parts} as one frame. Never blocks or calls back; drops the frame on failure. It
     * may retain the bytes of {@code parts}, so the caller must not change them.
     */
    void send(FrameType type, Slice... parts);

    /** Returns false while the send queue is above its high-water mark. Bulk senders then wait. */
    boolean isWritable();

    /** Returns whether a frame is advancing slowly in either direction. Further copies of a request would only delay it. */
    default boolean hasSlowTransfer() {
        return false;
    }

    /** Returns false while a frame would first wait for a connection and its handshake. */
    default boolean isConnected() {
        return true;
    }

    Role getRole();

    default Principal getPrincipal() {
        return Principal.of(getRole());
    }

    /** Returns the remote node's id, or 0 for a client. */
    long getNodeId();
}
