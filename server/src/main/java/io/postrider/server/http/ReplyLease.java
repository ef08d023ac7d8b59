package io.postrider.server.http;

import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.model.ErrorCode;
import java.util.concurrent.atomic.AtomicLong;

/** The memory of a connection's current reply, from the arrival of its data until the socket has taken it. It is thread-safe. */
final class ReplyLease {
    private static final int MAX_EXEMPT_BYTES = 64 << 10;

    final RequestMemory memory;
    private final AtomicLong totalBytes;
    private final long limitBytes;
    private long heldBytes;
    private boolean isRefusable;

    ReplyLease(RequestMemory memory, AtomicLong totalBytes, long limitBytes) {
        this.memory = memory;
        this.totalBytes = totalBytes;
        this.limitBytes = limitBytes;
    }

    static PostriderException createRefusal() {
        return new PostriderException(ErrorCode.UNAVAILABLE, "the node's memory for HTTP replies is in use");
    }

    /** Returns false if other replies must be sent first. Only reads may call it, because it lets {@link #adoptReply} fail. */
    synchronized boolean tryReserve(long byteCount) {
        isRefusable = true;
        if (!mayGrowTo(byteCount, limitBytes)) {
            return false;
        }
        setHeldBytes(Math.max(heldBytes, byteCount));
        return true;
    }

    /** JSON can be much larger than the data for which memory was reserved. */
    synchronized Reply adoptReply(Reply reply) {
        if (isRefusable && !mayGrowTo(reply.content().length, 2 * limitBytes)) {
            throw createRefusal();
        }
        setHeldBytes(reply.content().length);
        return reply;
    }

    synchronized void releaseBytes() {
        isRefusable = false;
        setHeldBytes(0);
    }

    private boolean mayGrowTo(long byteCount, long maxOtherBytes) {
        return byteCount <= Math.max(heldBytes, MAX_EXEMPT_BYTES) || totalBytes.get() - heldBytes < maxOtherBytes;
    }

    private void setHeldBytes(long byteCount) {
        totalBytes.addAndGet(byteCount - heldBytes);
        heldBytes = byteCount;
    }
}
