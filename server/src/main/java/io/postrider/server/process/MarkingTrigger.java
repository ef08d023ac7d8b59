package io.postrider.server.process;

import com.sun.management.GarbageCollectionNotificationInfo;
import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.time.Duration;
import java.util.Optional;
import javax.management.Notification;
import javax.management.NotificationEmitter;
import javax.management.openmbean.CompositeData;

/**
 * Starts a concurrent marking cycle of G1 when the old generation has grown by half. G1's own threshold is a part of the
 * committed heap, so garbage would make an untouched heap resident over hours. See journal/measurements/resident-memory.md.
 */
final class MarkingTrigger {
    private static final long MIN_OLD_BYTES = 256L << 20;

    /** Bounds the cost of marking on a busy node, and lets the mixed collections of the previous cycle finish. */
    private static final Duration MIN_CYCLE_INTERVAL = Duration.ofMinutes(1);

    /** The only way to request a concurrent cycle while {@code System.gc()} remains a full collection. */
    private static final String INTERVAL_OPTION = "G1PeriodicGCInterval";

    /** G1 starts a periodic cycle only after this time without any collection. */
    private static final String REQUEST_INTERVAL_MS = "20";

    private final HotSpotDiagnosticMXBean options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    private final String configuredIntervalMs =
            options.getVMOption(INTERVAL_OPTION).getValue();
    private final MemoryPoolMXBean oldGeneration;
    private final LiveHeapEstimate liveHeap;
    private final GarbageCollectorMXBean markingCollector = getCollector("G1 Concurrent GC");
    private long markingPauseCount;
    private long lastCycleNanos;

    private MarkingTrigger(MemoryPoolMXBean oldGeneration, long nowNanos) {
        this.oldGeneration = oldGeneration;
        liveHeap = LiveHeapEstimate.ofPool(oldGeneration);
        lastCycleNanos = nowNanos;
        ((NotificationEmitter) getCollector("G1 Young Generation"))
                .addNotificationListener((notification, _) -> endRequest(notification), null, null);
    }

    /** Returns an empty result if the collector is not G1. */
    static Optional<MarkingTrigger> create(long nowNanos) {
        return HeapExpansion.findOldGeneration().map(pool -> new MarkingTrigger(pool, nowNanos));
    }

    /** Returns whether it requested a cycle, which starts within a second. */
    boolean requestCycleIfDue(long nowNanos) {
        long pauseCount = markingCollector.getCollectionCount();
        if (pauseCount != markingPauseCount) {
            markingPauseCount = pauseCount;
            lastCycleNanos = nowNanos;
        }
        long retainedBytes = liveHeap.sampleLiveBytes();
        boolean isDue = nowNanos - lastCycleNanos >= MIN_CYCLE_INTERVAL.toNanos()
                && oldGeneration.getUsage().getUsed() > Math.max(MIN_OLD_BYTES, retainedBytes * 3 / 2);
        if (isDue) {
            lastCycleNanos = nowNanos;
            options.setVMOption(INTERVAL_OPTION, REQUEST_INTERVAL_MS);
        }
        return isDue;
    }

    private void endRequest(Notification notification) {
        String cause = GarbageCollectionNotificationInfo.from((CompositeData) notification.getUserData())
                .getGcCause();
        if (cause.equals("G1 Periodic Collection")) {
            options.setVMOption(INTERVAL_OPTION, configuredIntervalMs);
        }
    }

    private static GarbageCollectorMXBean getCollector(String name) {
        return ManagementFactory.getGarbageCollectorMXBeans().stream()
                .filter(collector -> collector.getName().equals(name))
                .findAny()
                .orElseThrow();
    }
}
