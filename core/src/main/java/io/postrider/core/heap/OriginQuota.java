package io.postrider.core.heap;

import io.postrider.protocol.runtime.Cancellable;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap that a node's open requests to outside servers hold. It is thread-safe.
 *
 * <p>Beyond its first request, an origin may hold half of the free space, so servers that do not answer leave space for the others.
 * Small requests have their own pool, and pass in a shortage.
 */
public final class OriginQuota {
    private static final int MAX_SMALL_BYTES = 256 << 10;

    private final HeapBudget budget;
    private final Pool smallRequests;
    private final Pool largeRequests;

    private static final class Pool {
        final long limitBytes;
        final Map<String, Long> bytesByOrigin = new HashMap<>();
        long usedBytes;

        Pool(long limitBytes) {
            this.limitBytes = limitBytes;
        }

        boolean hasSpace(String origin, long byteCount) {
            long freeBytes = limitBytes - usedBytes;
            Long heldBytes = bytesByOrigin.get(origin);
            return usedBytes == 0 || (heldBytes == null ? byteCount : 2 * (heldBytes + byteCount)) <= freeBytes;
        }
    }

    /** A single request may exceed its pool if the heap has the space. */
    public OriginQuota(HeapBudget budget, long smallLimitBytes, long largeLimitBytes) {
        this.budget = budget;
        smallRequests = new Pool(smallLimitBytes);
        largeRequests = new Pool(largeLimitBytes);
    }

    /** Returns the release, which may run repeatedly, or null if the request must wait. */
    public synchronized @Nullable Cancellable tryReserve(String origin, long byteCount) {
        boolean isSmall = byteCount <= MAX_SMALL_BYTES;
        Pool pool = isSmall ? smallRequests : largeRequests;
        if (!pool.hasSpace(origin, byteCount) || !(isSmall || budget.hasTransientSpace(byteCount))) {
            return null;
        }
        addBytes(pool, origin, byteCount);
        long[] heldBytes = {byteCount};
        return () -> {
            synchronized (this) {
                addBytes(pool, origin, -heldBytes[0]);
                heldBytes[0] = 0;
            }
        };
    }

    private void addBytes(Pool pool, String origin, long byteCount) {
        pool.usedBytes += byteCount;
        pool.bytesByOrigin.compute(origin, (_, heldBytes) -> {
            long sum = byteCount + (heldBytes == null ? 0 : heldBytes);
            return sum == 0 ? null : sum;
        });
        budget.addRequestBytes(byteCount);
    }
}
