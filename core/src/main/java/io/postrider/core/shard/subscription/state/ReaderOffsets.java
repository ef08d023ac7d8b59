package io.postrider.core.shard.subscription.state;

import io.postrider.core.collection.ImmutableLists;
import io.postrider.protocol.runtime.CounterFloors;
import java.util.Collections;
import java.util.List;

/**
 * Converts between the offsets of an inbox and those that handlers and clients see. After a forced recovery the inbox uses lost
 * offsets again, which a reader may have passed, so the readers' offsets jump there.
 *
 * @param recoveryOffsets the end of the inbox at each recovery
 * @param gaps the number of offsets that each recovery skipped; empty in format 2, which always skipped {@code GAP}
 * @param restartCount the number of jumps, at the end of these lists, that a restart caused
 */
public record ReaderOffsets(List<Long> recoveryOffsets, List<Long> gaps, int restartCount) {
    /** The offsets need no gap, because no reader knows the id of the new mailbox. */
    public static final ReaderOffsets RECOVERED_AT_CREATION = new ReaderOffsets(List.of(0L), List.of(0L), 0);

    public static final ReaderOffsets IDENTITY = new ReaderOffsets(List.of(), List.of(), 0);

    private static final long GAP = 1_000_000_000_000L;

    /** Allows for 8 million events per second, and keeps the floor below 2^53. */
    private static final int FLOOR_FACTOR = 8;

    public ReaderOffsets {
        gaps = gaps.isEmpty() ? Collections.nCopies(recoveryOffsets.size(), GAP) : gaps;
    }

    /** The jump follows the clock, because the lost history may have jumped too. A clock that is behind causes a fixed gap. */
    public ReaderOffsets addRecovery(long endOffset, long wallClockMs) {
        return addGap(endOffset, computeRecoveryGap(toReaderOffset(endOffset), wallClockMs), 0);
    }

    private static long computeRecoveryGap(long readerOffset, long wallClockMs) {
        long floor = CounterFloors.computeFloor(wallClockMs) * FLOOR_FACTOR;
        return floor >= Math.max(readerOffset, GAP) ? floor - readerOffset : GAP;
    }

    /** Uses a lower floor while it can, so that a later restore skips these offsets even if its clock is behind. */
    public ReaderOffsets addRestart(long endOffset, long wallClockMs) {
        long floor = CounterFloors.computeFloor(wallClockMs);
        long readerOffset = toReaderOffset(endOffset);
        long gap = floor >= Math.max(readerOffset, GAP)
                ? floor - readerOffset
                : computeRecoveryGap(readerOffset, wallClockMs);
        return addGap(endOffset, gap, restartCount + 1);
    }

    private ReaderOffsets addGap(long endOffset, long gap, int newRestartCount) {
        return new ReaderOffsets(
                ImmutableLists.append(recoveryOffsets, endOffset), ImmutableLists.append(gaps, gap), newRestartCount);
    }

    /**
     * Returns whether a restart since the latest recovery or restore has skipped {@code readerOffset}. The last offset of a gap does not
     * count, because a reader acknowledges it as the one before its next offset.
     */
    public boolean isSkippedByRestart(long readerOffset) {
        long totalGap = getTotalGap();
        for (int index = gaps.size() - 1; index >= gaps.size() - restartCount; index--) {
            long endOffset = recoveryOffsets.get(index) + totalGap;
            if (readerOffset >= endOffset - gaps.get(index) && readerOffset < endOffset - 1) {
                return true;
            }
            totalGap -= gaps.get(index);
        }
        return false;
    }

    public long getTotalGap() {
        return sumGaps(gaps.size());
    }

    private long sumGaps(int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += gaps.get(index);
        }
        return sum;
    }

    /** Returns the inbox offset of the first jump after {@code inboxOffset}, or {@code Long.MAX_VALUE}. */
    public long findNextJump(long inboxOffset) {
        int count = countJumps(inboxOffset);
        return count < recoveryOffsets.size() ? recoveryOffsets.get(count) : Long.MAX_VALUE;
    }

    public long toReaderOffset(long inboxOffset) {
        return inboxOffset + sumGaps(countJumps(inboxOffset));
    }

    private int countJumps(long inboxOffset) {
        int count = 0;
        while (count < recoveryOffsets.size() && recoveryOffsets.get(count) <= inboxOffset) {
            count++;
        }
        return count;
    }

    /** Maps an offset inside a gap to the first event after that gap. */
    public long toInboxOffset(long readerOffset) {
        long offset = readerOffset;
        for (int index = 0; index < recoveryOffsets.size() && recoveryOffsets.get(index) <= offset; index++) {
            offset = Math.max(recoveryOffsets.get(index), offset - gaps.get(index));
        }
        return offset;
    }
}
