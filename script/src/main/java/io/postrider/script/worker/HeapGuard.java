package io.postrider.script.worker;

import io.postrider.core.heap.HeapBudget;

/** Connects the {@link HeapBudget} of this process to its garbage collector and its briefcases. */
public final class HeapGuard {
    public static final HeapBudget BUDGET = new HeapBudget(HeapMeter.MAX_HEAP_BYTES, HeapGuard::estimateLiveBytes);
    /** Smaller briefcases vary in size without being the cause of a full heap. */
    private static final int MAX_EXEMPT_BRIEFCASE_BYTES = 1024;

    /** G1 aims to collect old garbage below this usage, so a healthy node does not reach it. */
    private static final long COLLECTION_THRESHOLD_BYTES = HeapMeter.MAX_HEAP_BYTES / 20 * 17;

    private static final long SAMPLE_INTERVAL_NANOS = 10_000_000;
    /** Limits the collections during a shortage to a twentieth of the time. */
    private static final int COLLECTION_INTERVAL_FACTOR = 20;

    private static volatile long nextSampleNanos = System.nanoTime();
    private static volatile long liveBytes;
    private static long nextCollectionNanos = System.nanoTime();

    private HeapGuard() {}

    /** Throws {@link LimitExceededException} if the heap has no space for a briefcase to grow to {@code byteCount}. */
    public static void checkBriefcaseGrowth(long previousByteCount, long byteCount) {
        String reason = byteCount <= MAX_EXEMPT_BRIEFCASE_BYTES && previousByteCount <= MAX_EXEMPT_BRIEFCASE_BYTES
                ? null
                : BUDGET.reserveBriefcaseSpace(previousByteCount, byteCount);
        if (reason != null) {
            throw new LimitExceededException("briefcase cannot grow to " + byteCount + " bytes: " + reason);
        }
    }

    private static long estimateLiveBytes() {
        if (System.nanoTime() - nextSampleNanos >= 0) {
            sampleHeap();
        }
        return liveBytes;
    }

    /** The usage after a young collection includes old garbage, so only a full collection can raise the estimate. */
    private static synchronized void sampleHeap() {
        long startNanos = System.nanoTime();
        long retainedBytes = HeapMeter.readLastCollection().usedBytes();
        liveBytes = Math.min(liveBytes, retainedBytes);
        if (liveBytes > BUDGET.getMaxLiveBytes()
                ? startNanos - nextCollectionNanos >= 0
                : retainedBytes > COLLECTION_THRESHOLD_BYTES) {
            System.gc();
            liveBytes = HeapMeter.readLastCollection().usedBytes();
            nextCollectionNanos = startNanos + COLLECTION_INTERVAL_FACTOR * (System.nanoTime() - startNanos);
        }
        nextSampleNanos = System.nanoTime() + SAMPLE_INTERVAL_NANOS;
    }
}
