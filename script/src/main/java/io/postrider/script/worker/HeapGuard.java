package io.postrider.script.worker;

import org.jspecify.annotations.Nullable;

/** Refuses growth of the state before it exhausts the heap, which would halt one replica after another. */
public final class HeapGuard {
    /** Smaller briefcases vary in size without being the cause of a full heap. */
    private static final int MAX_EXEMPT_BRIEFCASE_BYTES = 1024;
    /** A node may hold a briefcase encoded, decoded, in a move and in a response at the same time. */
    private static final long MAX_BRIEFCASE_BYTES = HeapMeter.MAX_HEAP_BYTES / 5;

    private static final long MAX_LIVE_BYTES = HeapMeter.MAX_HEAP_BYTES / 3 * 2;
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
        if (byteCount <= Math.max(previousByteCount, MAX_EXEMPT_BRIEFCASE_BYTES)) {
            return;
        }
        String reason = byteCount > MAX_BRIEFCASE_BYTES
                ? "the limit on this node is " + MAX_BRIEFCASE_BYTES + ", a fifth of its heap"
                : findShortage();
        if (reason != null) {
            throw new LimitExceededException("briefcase cannot grow to " + byteCount + " bytes: " + reason);
        }
    }

    /** Returns null while the heap has space for more state, and otherwise the usage and the limit. */
    public static @Nullable String findShortage() {
        if (System.nanoTime() - nextSampleNanos >= 0) {
            sampleHeap();
        }
        long byteCount = liveBytes;
        return byteCount <= MAX_LIVE_BYTES
                ? null
                : "the node's heap holds " + (byteCount >> 20) + " MiB of live data; the limit is "
                        + (MAX_LIVE_BYTES >> 20) + " MiB";
    }

    /** The usage after a young collection includes old garbage, so only a full collection can raise the estimate. */
    private static synchronized void sampleHeap() {
        long startNanos = System.nanoTime();
        long retainedBytes = HeapMeter.getRetainedBytes(0);
        liveBytes = Math.min(liveBytes, retainedBytes);
        if (liveBytes > MAX_LIVE_BYTES
                ? startNanos - nextCollectionNanos >= 0
                : retainedBytes > COLLECTION_THRESHOLD_BYTES) {
            System.gc();
            liveBytes = HeapMeter.getRetainedBytes(0);
            nextCollectionNanos = startNanos + COLLECTION_INTERVAL_FACTOR * (System.nanoTime() - startNanos);
        }
        nextSampleNanos = System.nanoTime() + SAMPLE_INTERVAL_NANOS;
    }
}
