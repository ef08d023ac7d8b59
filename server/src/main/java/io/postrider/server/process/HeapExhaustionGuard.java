package io.postrider.server.process;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Throws {@link OutOfMemoryError} in a thread of its own once the node does little but collect a full heap. The JVM does that only
 * when an allocation fails, which can take minutes in which the node neither serves nor lets its supervisor restart it.
 */
final class HeapExhaustionGuard {
    private static final int SAMPLE_INTERVAL_MS = 250;
    private static final int MIN_LIVE_PERCENT = 90;
    private static final int MIN_COLLECTING_PERCENT = 75;
    // A pause of the process can lengthen one collection, and a large result can fill the heap for a few.
    private static final int MIN_COLLECTION_COUNT = 4;
    private static final int MIN_DURATION_MS = 5000;

    /** The sample before the full collections that have since taken most of the time. */
    private @Nullable Sample start;

    /** The totals of the full collections at {@code timeMs}, and the part of the old generation that the last one left in use. */
    record Sample(long timeMs, long collectionCount, long collectionMs, long livePercent) {}

    /** Does nothing unless the collector is the serial one or G1. */
    static void start() {
        Optional<GarbageCollectorMXBean> collector = ManagementFactory.getGarbageCollectorMXBeans().stream()
                .filter(bean -> Set.of("MarkSweepCompact", "G1 Old Generation").contains(bean.getName()))
                .findFirst();
        Optional<MemoryPoolMXBean> pool = ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(bean -> Set.of("Tenured Gen", "G1 Old Gen").contains(bean.getName()))
                .findFirst();
        if (collector.isPresent() && pool.isPresent()) {
            Thread.ofPlatform().name("heap-guard").daemon().start(() -> watchHeap(collector.get(), pool.get()));
        }
    }

    /** Returns whether the heap is exhausted. */
    boolean addSample(Sample sample) {
        if (start == null
                || sample.livePercent() < MIN_LIVE_PERCENT
                || 100 * (sample.collectionMs() - start.collectionMs())
                        < MIN_COLLECTING_PERCENT * (sample.timeMs() - start.timeMs())) {
            start = sample;
        }
        return sample.collectionCount() - start.collectionCount() >= MIN_COLLECTION_COUNT
                && sample.timeMs() - start.timeMs() >= MIN_DURATION_MS;
    }

    private static void watchHeap(GarbageCollectorMXBean collector, MemoryPoolMXBean pool) {
        HeapExhaustionGuard guard = new HeapExhaustionGuard();
        while (true) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(SAMPLE_INTERVAL_MS));
            MemoryUsage usage = pool.getCollectionUsage();
            Sample sample = new Sample(
                    TimeUnit.NANOSECONDS.toMillis(System.nanoTime()),
                    collector.getCollectionCount(),
                    collector.getCollectionTime(),
                    100 * usage.getUsed() / Math.max(1, pool.getUsage().getMax()));
            if (guard.addSample(sample)) {
                throw new OutOfMemoryError("full collections take most of the time, and leave the heap full");
            }
        }
    }
}
