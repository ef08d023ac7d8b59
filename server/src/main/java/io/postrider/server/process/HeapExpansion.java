package io.postrider.server.process;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.util.Optional;

/**
 * Lets G1 expand the heap only when live data needs it. G1 counts old garbage when it applies {@code MinHeapFreeRatio}, so
 * with a fixed ratio every marking cycle expands the heap until its maximum. See journal/design/garbage-collection.md.
 */
final class HeapExpansion {
    private static final int EXPANDING_FREE_PERCENT = 40;

    private final Optional<LiveHeapEstimate> liveHeap = findOldGeneration().map(LiveHeapEstimate::ofPool);
    private int freePercent = EXPANDING_FREE_PERCENT;

    /** Returns an empty result if the collector is not G1. */
    static Optional<MemoryPoolMXBean> findOldGeneration() {
        return ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getName().equals("G1 Old Gen"))
                .findAny();
    }

    /** Applies the usage after the last collection of the old generation. Does nothing with other collectors. */
    void updateFreeRatio() {
        liveHeap.ifPresent(estimate -> {
            boolean needsSpace =
                    estimate.sampleLiveBytes() > Runtime.getRuntime().totalMemory() / 3;
            int percent = needsSpace ? EXPANDING_FREE_PERCENT : 0;
            if (percent != freePercent) {
                freePercent = percent;
                HotSpotDiagnosticMXBean options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
                int maxPercent =
                        Integer.parseInt(options.getVMOption("MaxHeapFreeRatio").getValue());
                options.setVMOption("MinHeapFreeRatio", Integer.toString(Math.min(percent, maxPercent)));
            }
        });
    }
}
