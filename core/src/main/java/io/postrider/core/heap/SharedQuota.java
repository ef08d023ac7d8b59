package io.postrider.core.heap;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The heap that one kind of queue uses in all mailboxes of a node. It is thread-safe.
 *
 * <p>Near the limit, the share of one mailbox falls geometrically, so the longest queues stop growing first and short
 * ones are unaffected even if work in flight overshoots the limit.
 */
public final class SharedQuota {
    /** The share halves for each 32nd of the limit that is used beyond three quarters. */
    private static final int STEP_COUNT = 32;

    private static final int UNRESTRICTED_STEP_COUNT = 24;

    private final AtomicLong usedBytes = new AtomicLong();

    public void addUsedBytes(long byteCount) {
        usedBytes.addAndGet(byteCount);
    }

    public long getUsedBytes() {
        return usedBytes.get();
    }

    /** Returns the size above which the queue of one mailbox must not grow. */
    long computeShareBytes(long limitBytes) {
        return limitBytes >> Math.clamp(STEP_COUNT * getUsedBytes() / limitBytes - UNRESTRICTED_STEP_COUNT, 0, 63);
    }
}
