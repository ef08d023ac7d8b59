package io.postrider.protocol.history;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/** The offsets from {@code fromOffset} up to, but not including, {@code beforeOffset}. */
public record OffsetRange(long fromOffset, long beforeOffset) {
    public static final OffsetRange ALL = new OffsetRange(0, Long.MAX_VALUE);

    public boolean isEmpty() {
        return fromOffset >= beforeOffset;
    }

    public boolean contains(long offset) {
        return offset >= fromOffset && offset < beforeOffset;
    }

    public OffsetRange intersect(OffsetRange other) {
        return new OffsetRange(Math.max(fromOffset, other.fromOffset), Math.min(beforeOffset, other.beforeOffset));
    }

    /** Returns the parts of this range that none of {@code others} covers, in ascending order. */
    public List<OffsetRange> subtract(Collection<OffsetRange> others) {
        List<OffsetRange> parts = new ArrayList<>();
        long offset = fromOffset;
        for (OffsetRange other : others.stream()
                .map(this::intersect)
                .filter(range -> !range.isEmpty())
                .sorted(Comparator.comparingLong(OffsetRange::fromOffset))
                .toList()) {
            if (other.fromOffset > offset) {
                parts.add(new OffsetRange(offset, other.fromOffset));
            }
            offset = Math.max(offset, other.beforeOffset);
        }
        if (offset < beforeOffset) {
            parts.add(new OffsetRange(offset, beforeOffset));
        }
        return parts;
    }
}
