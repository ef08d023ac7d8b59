package io.postrider.protocol.history;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.Slice;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Selects the events of many mailboxes in one archive, which decompresses each block once for all of them.
 *
 * @param maxBytes the size of all runs at which the scan ends, and defers its unfinished ranges
 */
public record BulkScan(List<Range> ranges, long maxBytes) {
    /**
     * The events of one mailbox. The ranges of a scan are in the order of their mailbox ids.
     *
     * @param minMs with {@code maxMs}, the times of acceptance of the files to search
     * @param maxBytes the size after which no further run is added
     */
    public record Range(long mailboxId, OffsetRange offsets, long minMs, long maxMs, int maxBytes) {}

    /** Consecutive event records of the range with {@code rangeIndex}. The shard's leader adds the {@code location} that handled them. */
    public record Run(
            int rangeIndex,
            OffsetRange offsets,
            Slice records,
            @Nullable NodeInfo location) {
        public Run(int rangeIndex, OffsetRange offsets, Slice records) {
            this(rangeIndex, offsets, records, null);
        }
    }

    /**
     * The runs may overlap.
     *
     * @param isUncertain whether a replica which did not answer may have more
     * @param deferredIndexes the ranges whose search has ended at the {@code maxBytes} of the scan, so that their missing events are no gap
     */
    public record Result(List<Run> runs, boolean isUncertain, List<Integer> deferredIndexes) {
        public static final Result UNREACHABLE = new Result(List.of(), true, List.of());
    }

    /** Returns the indexes of the ranges that {@code runs} do not cover. */
    public List<Integer> listIncompleteRanges(List<Run> runs) {
        Map<Integer, List<OffsetRange>> covered = runs.stream()
                .collect(Collectors.groupingBy(Run::rangeIndex, Collectors.mapping(Run::offsets, Collectors.toList())));
        return IntStream.range(0, ranges.size())
                .filter(index -> !ranges.get(index)
                        .offsets
                        .subtract(covered.getOrDefault(index, List.of()))
                        .isEmpty())
                .boxed()
                .toList();
    }

    /** Gives each range an equal part of {@code sharedBytes}, and at least one run. */
    public BulkScan limitRanges(int sharedBytes) {
        return new BulkScan(
                ranges.stream()
                        .map(range -> new Range(
                                range.mailboxId,
                                range.offsets,
                                range.minMs,
                                range.maxMs,
                                Math.clamp(sharedBytes / ranges.size(), 1, range.maxBytes)))
                        .toList(),
                maxBytes);
    }
}
