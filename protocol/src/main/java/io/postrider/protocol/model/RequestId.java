package io.postrider.protocol.model;

/**
 * Identifies a control operation, so that a retry has no second effect.
 *
 * <p>A session has at most one unfinished operation per mailbox, and its sequence numbers increase. A mailbox keeps
 * only the last outcome of each session. Clients choose random positive session ids; an outbox uses a negative one.
 */
public record RequestId(long sessionId, long sequence) {
    /** For reads and for operations that are idempotent by themselves. */
    public static final RequestId NONE = new RequestId(0, 0);
}
