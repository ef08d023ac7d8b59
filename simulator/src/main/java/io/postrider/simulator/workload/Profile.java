package io.postrider.simulator.workload;

import io.postrider.protocol.model.Limits;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.harness.ClusterSpec;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The shape of one seed's workload.
 *
 * @param allowsCycles false if the outbox limit is so small that a cycle of sends would rightly stop its groups
 * @param largeItemBytes the size of which a few dozen items fill the heap, or 0 if the heap is large
 */
record Profile(
        List<String> mailboxNames,
        int actionCount,
        long maxGapMicros,
        int maxBodyBytes,
        boolean deletesMailboxes,
        boolean allowsCycles,
        int largeItemBytes) {
    static Profile draw(Scheduler scheduler, ClusterSpec spec) {
        return new Profile(
                IntStream.range(0, scheduler.getRandom().nextInt(1, 6))
                        .mapToObj(index -> "box/" + index)
                        .toList(),
                (int) scheduler.drawLogUniform(20, 160),
                scheduler.drawLogUniform(200_000, 2_000_000),
                scheduler.drawElement(List.of(16, 200, 200, 3000)),
                scheduler.drawChance(0.5),
                spec.limits().maxOutboxBytes() == Limits.DEFAULT.maxOutboxBytes() && !spec.hasSmallHeap(),
                spec.hasSmallHeap() ? (int) spec.heapBytes() / 64 : 0);
    }

    int drawSize(Scheduler scheduler) {
        return largeItemBytes > 0 && scheduler.drawChance(0.2)
                ? scheduler.getRandom().nextInt(1, largeItemBytes)
                : (int) scheduler.drawLogUniform(1, maxBodyBytes);
    }
}
