package io.postrider.protocol.runtime;

/** Selects the receiver of a frame. */
public enum FrameType {
    REQUEST,
    RESPONSE,
    REPLICATION
}
