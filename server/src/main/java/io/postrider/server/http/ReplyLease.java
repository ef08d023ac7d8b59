package io.postrider.server.http;

import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.model.ErrorCode;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** The memory of a connection's current reply, from the arrival of its data until the socket has taken it. It is thread-safe. */
final class ReplyLease {
    static final int MAX_EXEMPT_BYTES = 64 << 10;
    static final long RETRY_DELAY_MS = 20;

    /** Leases up to this size have their own pool, so that they never wait for the readers of large values. */
    private static final int MAX_SMALL_BYTES = 1 << 20;

    final RequestMemory memory;

    private final ReplyPool smallPool;
    private final ReplyPool largePool;
    private long heldBytes;
    private long refusedBytes;
    private boolean isRead;
    private long deadlineNs;

    ReplyLease(RequestMemory memory, ReplyPool smallPool, ReplyPool largePool) {
        this.memory = memory;
        this.smallPool = smallPool;
        this.largePool = largePool;
    }

    /** Declares that the request changes nothing, so that it can wait for memory and run again. */
    synchronized void beginRead(long timeoutMs) {
        if (!isRead) {
            isRead = true;
            deadlineNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMs);
        }
    }

    /** Returns false if other replies must be sent first. */
    synchronized boolean tryReserve(long byteCount) {
        if (!mayGrowTo(byteCount, 1)) {
            return false;
        }
        setHeldBytes(Math.max(heldBytes, byteCount));
        return true;
    }

    /** Blocks until the read's timeout. */
    void awaitReservation(long byteCount) {
        while (!tryReserve(byteCount)) {
            prepareWait();
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(RETRY_DELAY_MS));
        }
    }

    /** Returns false if a read must drop its reply, whose JSON can be much larger than the data for which memory was reserved. */
    synchronized boolean tryAdopt(Reply reply) {
        if (isRead && !mayGrowTo(reply.content().length, 2)) {
            refusedBytes = reply.content().length;
            return false;
        }
        setHeldBytes(reply.content().length);
        return true;
    }

    /** Returns the size of the last reply that {@link #tryAdopt} has refused. */
    synchronized long getRefusedBytes() {
        return refusedBytes;
    }

    synchronized boolean delaysOtherReaders() {
        return getPool(heldBytes).hasWaitingReader();
    }

    synchronized void releaseBytes() {
        isRead = false;
        setHeldBytes(0);
    }

    private synchronized void prepareWait() {
        // Readers that kept their memory could wait for each other.
        setHeldBytes(0);
        if (System.nanoTime() - deadlineNs >= 0) {
            throw new PostriderException(ErrorCode.UNAVAILABLE, "the node's memory for HTTP replies is in use");
        }
    }

    private boolean mayGrowTo(long byteCount, int limitFactor) {
        ReplyPool pool = getPool(byteCount);
        long otherBytes = pool.usedBytes.get() - (pool == getPool(heldBytes) ? heldBytes : 0);
        if (byteCount <= Math.max(heldBytes, MAX_EXEMPT_BYTES) || otherBytes < limitFactor * pool.limitBytes) {
            return true;
        }
        pool.recordRefusal();
        return false;
    }

    private void setHeldBytes(long byteCount) {
        getPool(byteCount).usedBytes.addAndGet(byteCount);
        getPool(heldBytes).usedBytes.addAndGet(-heldBytes);
        heldBytes = byteCount;
    }

    private ReplyPool getPool(long byteCount) {
        return byteCount <= MAX_SMALL_BYTES ? smallPool : largePool;
    }
}
