package io.postrider.core.mailbox;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The leader's disjoint {@link RunTime} ranges for the messages that a group may have to run again. */
public final class RunTimeTable {
    private final TreeMap<Long, RunTime> rangesByEndOffset = new TreeMap<>();

    /** Ignores {@code range} if it overlaps another, of which it is then a repetition. */
    public void addRange(RunTime range) {
        RunTime next = findNextRange(range.firstOffset());
        if (range.firstOffset() < range.endOffset() && (next == null || next.firstOffset() >= range.endOffset())) {
            rangesByEndOffset.put(range.endOffset(), range);
        }
    }

    /** Returns the first range that ends after {@code offset}. */
    public @Nullable RunTime findNextRange(long offset) {
        Map.Entry<Long, RunTime> entry = rangesByEndOffset.higherEntry(offset);
        return entry == null ? null : entry.getValue();
    }

    /** Keeps only the messages from {@code firstOffset} up to {@code endOffset}. */
    void retainOffsets(long firstOffset, long endOffset) {
        RunTime last = findNextRange(endOffset);
        rangesByEndOffset.tailMap(endOffset, false).clear();
        if (last != null) {
            addRange(new RunTime(last.firstOffset(), endOffset, last.timeMs()));
        }
        rangesByEndOffset.headMap(firstOffset, true).clear();
    }
}
