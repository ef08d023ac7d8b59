package io.postrider.script.worker;

import io.postrider.core.heap.HeapBudget;
import org.jspecify.annotations.Nullable;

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

    /** A follower holds the fragments of a log entry, the joined entry and the decoded commit. */
    private static final int RESULT_COPY_COUNT = 3;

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

    /** Returns null if the heap has space to commit a result of {@code byteCount} bytes, and otherwise the reason. */
    public static @Nullable String checkResultSpace(long byteCount) {
        return hasSpace(RESULT_COPY_COUNT, byteCount)
                ? null
                : "the changes and effects of this run have " + byteCount
                        + " bytes; the node's heap has space to commit "
                        + computeResultSpace(liveBytes);
    }

    /** Returns the size of the results that the heap could commit together, as of its last collection. */
    public static long estimateResultSpace() {
        return computeResultSpace(HeapMeter.readLastCollection().usedBytes());
    }

    private static long computeResultSpace(long usedBytes) {
        return Math.max(0, COLLECTION_THRESHOLD_BYTES - usedBytes) / RESULT_COPY_COUNT;
    }

    /** Throws {@link LimitExceededException} unless two more copies of a large Java briefcase fit in the heap. */
    public static void checkCodecSpace(long byteCount) {
        if (byteCount > BUDGET.getLargeResultBytes() && !hasSpace(2, byteCount)) {
            throw new LimitExceededException(
                    "briefcase has at least " + byteCount + " bytes; the node's heap has no space to copy it");
        }
    }

    /** Returns whether the heap can hold {@code byteCount} more bytes for a short time. */
    public static boolean hasSpace(long byteCount) {
        return byteCount <= COLLECTION_THRESHOLD_BYTES && hasSpace(1, byteCount);
    }

    private static synchronized boolean hasSpace(int copyCount, long byteCount) {
        long maxUsedBytes = COLLECTION_THRESHOLD_BYTES - copyCount * byteCount;
        if (HeapMeter.getUsedBytes() <= maxUsedBytes) {
            return true;
        }
        if (liveBytes <= maxUsedBytes || System.nanoTime() - nextCollectionNanos >= 0) {
            measureLiveBytes();
        }
        if (liveBytes <= maxUsedBytes) {
            return true;
        }
        BUDGET.recordRefusal(byteCount);
        return false;
    }

    private static long estimateLiveBytes() {
        if (System.nanoTime() - nextSampleNanos >= 0) {
            sampleHeap();
        }
        return liveBytes;
    }

    /** The usage after a young collection includes old garbage, so only a full collection can raise the estimate. */
    private static synchronized void sampleHeap() {
        long retainedBytes = HeapMeter.readLastCollection().usedBytes();
        liveBytes = Math.min(liveBytes, retainedBytes);
        if (liveBytes > BUDGET.getMaxLiveBytes()
                ? System.nanoTime() - nextCollectionNanos >= 0
                : retainedBytes > COLLECTION_THRESHOLD_BYTES) {
            measureLiveBytes();
        }
        nextSampleNanos = System.nanoTime() + SAMPLE_INTERVAL_NANOS;
    }

    private static void measureLiveBytes() {
        long startNanos = System.nanoTime();
        System.gc();
        liveBytes = HeapMeter.readLastCollection().usedBytes();
        nextCollectionNanos = startNanos + COLLECTION_INTERVAL_FACTOR * (System.nanoTime() - startNanos);
    }
}
