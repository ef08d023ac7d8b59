package io.postrider.server.process;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * The least usage of G1's old generation since its last marking or full collection. {@code getCollectionUsage} includes garbage,
 * because young collections update it while any candidate region remains. See journal/measurements/resident-memory.md.
 */
final class LiveHeapEstimate {
    private final LongSupplier usedBytes;
    private final LongSupplier collectionCount;
    private long lastCollectionCount;
    private long liveBytes;

    LiveHeapEstimate(LongSupplier usedBytes, LongSupplier collectionCount) {
        this.usedBytes = usedBytes;
        this.collectionCount = collectionCount;
    }

    static LiveHeapEstimate ofPool(MemoryPoolMXBean oldGeneration) {
        List<GarbageCollectorMXBean> collectors = ManagementFactory.getGarbageCollectorMXBeans().stream()
                .filter(collector -> !collector.getName().equals("G1 Young Generation"))
                .toList();
        return new LiveHeapEstimate(
                () -> oldGeneration.getUsage().getUsed(),
                () -> collectors.stream()
                        .mapToLong(GarbageCollectorMXBean::getCollectionCount)
                        .sum());
    }

    /** Must be called every few seconds, to see the end of the mixed collections. Returns 0 before the first marking. */
    long sampleLiveBytes() {
        long count = collectionCount.getAsLong();
        liveBytes = Math.min(usedBytes.getAsLong(), count == lastCollectionCount ? liveBytes : Long.MAX_VALUE);
        lastCollectionCount = count;
        return liveBytes;
    }
}
