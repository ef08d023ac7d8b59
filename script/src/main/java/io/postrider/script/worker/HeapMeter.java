package io.postrider.script.worker;

import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.GcInfo;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.util.List;
import java.util.Objects;

/** Estimates how much of the heap has outlived a garbage collection. */
final class HeapMeter {
    static final long MAX_HEAP_BYTES = Runtime.getRuntime().maxMemory();

    /** The usage after the remark and cleanup pauses of G1 includes the garbage in eden. */
    private static final List<GarbageCollectorMXBean> COLLECTORS =
            ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class).stream()
                    .filter(collector -> !collector.getName().equals("G1 Concurrent GC"))
                    .toList();

    private static final List<String> HEAP_POOLS = ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getType() == MemoryType.HEAP)
            .map(MemoryPoolMXBean::getName)
            .toList();

    private static final List<MemoryPoolMXBean> OLD_POOLS = ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getName().equals("G1 Old Gen"))
            .toList();

    private static CollectionResult cachedResult = new CollectionResult(0, 0);
    private static long cachedCollectionCount = -1;

    /** The heap usage after a collection, and for how long the collection ran concurrently with the program. */
    record CollectionResult(long usedBytes, long concurrentMs) {
        /** A concurrent cycle cannot collect what is allocated while it runs, so that amount is left out. */
        long estimateRetainedBytes(long allocatedBytesPerMs) {
            return Math.max(0, usedBytes - allocatedBytesPerMs * concurrentMs);
        }
    }

    private HeapMeter() {}

    /** Returns the current usage, garbage included. {@link Runtime} needs two readings, between which the heap can be resized. */
    static long getUsedBytes() {
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    /**
     * Returns the usage of G1's old generation, which only large arrays raise between collections, or 0 without G1. */
    static long getOldGenerationBytes() {
        return OLD_POOLS.isEmpty() ? 0 : OLD_POOLS.getFirst().getUsage().getUsed();
    }

    /** Reading the statistics is slow, so the result is cached until the next collection. */
    static synchronized CollectionResult readLastCollection() {
        long collectionCount = 0;
        for (GarbageCollectorMXBean collector : COLLECTORS) {
            collectionCount += collector.getCollectionCount();
        }
        if (collectionCount != cachedCollectionCount) {
            cachedResult = readStatistics();
            cachedCollectionCount = collectionCount;
        }
        return cachedResult;
    }

    private static CollectionResult readStatistics() {
        CollectionResult result = cachedResult;
        long latestEndTime = -1;
        for (GarbageCollectorMXBean collector : COLLECTORS) {
            GcInfo collection = collector.getLastGcInfo();
            if (collection != null && collection.getEndTime() >= latestEndTime) {
                long usedBytes = HEAP_POOLS.stream()
                        .map(collection.getMemoryUsageAfterGc()::get)
                        .filter(Objects::nonNull)
                        .mapToLong(MemoryUsage::getUsed)
                        .sum();
                // The beans for the pauses of a concurrent collector report no usage.
                if (usedBytes > 0) {
                    boolean isConcurrent = collector.getName().endsWith("Cycles");
                    result = new CollectionResult(usedBytes, isConcurrent ? collection.getDuration() + 1 : 0);
                    latestEndTime = collection.getEndTime();
                }
            }
        }
        return result;
    }
}
