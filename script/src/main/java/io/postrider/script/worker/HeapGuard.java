package io.postrider.script.worker;

import io.postrider.core.heap.HeapBudget;
import io.postrider.core.heap.HeapLevel;

/** Guards the heap of a worker for Java handlers. It holds objects of users' classes, which only the garbage collector can measure. */
public final class HeapGuard {
    public static final HeapBudget BUDGET = new HeapBudget(HeapMeter.MAX_HEAP_BYTES, HeapGuard::estimateLiveBytes);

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
        String reason = BUDGET.checkBriefcaseSize(previousByteCount, byteCount);
        if (reason == null
                && byteCount > Math.max(previousByteCount, HeapLevel.GROWTH.computeShareBytes(BUDGET.getUsage()))) {
            BUDGET.recordRefusal(byteCount);
            reason = "briefcase cannot grow to " + byteCount + " bytes: the heap of its worker "
                    + HeapBudget.describeUsage(BUDGET.getUsage(), HeapLevel.GROWTH);
        }
        if (reason != null) {
            throw new LimitExceededException(reason);
        }
    }

    /** Throws {@link LimitExceededException} unless two more copies of a large Java briefcase fit in the heap. */
    public static void checkCodecSpace(long byteCount) {
        if (byteCount > BUDGET.getLargeResultBytes() && !hasSpace(2, byteCount)) {
            throw new LimitExceededException(
                    "briefcase has at least " + byteCount + " bytes; the node's heap has no space to copy it");
        }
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
        if (liveBytes > HeapLevel.GROWTH.computeLimitBytes(HeapMeter.MAX_HEAP_BYTES)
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
