package io.postrider.core.shard.timer.state;

import io.postrider.protocol.model.MarkInterval;
import io.postrider.protocol.model.TimeFlags;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/** The intervals in which expirations are uncertain, in the order of their ends. See journal/design/mark-intervals.md. */
public record Marks(List<MarkInterval> intervals) {
    public static final Marks NONE = new Marks(List.of());

    /** Exceeds the number of reasons, so that two intervals of one reason can always be joined. */
    private static final int MAX_COUNT = 8;

    public static Marks of(List<MarkInterval> intervals) {
        return intervals.isEmpty() ? NONE : new Marks(List.copyOf(intervals));
    }

    @SuppressWarnings("ReferenceEquality") // Each message asks, and must not read the list.
    public boolean isEmpty() {
        return this == NONE;
    }

    /** Returns the mark of an event at {@code timeMs}, which runs the timers that are due from {@code previousTimeMs}. */
    public int findMark(long previousTimeMs, long timeMs) {
        int mark = TimeFlags.NO_MARK;
        for (int index = 0; index < intervals.size(); index++) {
            MarkInterval interval = intervals.get(index);
            mark = previousTimeMs < interval.untilMs() && timeMs > interval.fromMs()
                    ? Math.max(mark, interval.mark())
                    : mark;
        }
        return mark;
    }

    public boolean coversInterval(MarkInterval other) {
        for (MarkInterval interval : intervals) {
            if (hasSameReason(interval.mark(), other.mark())
                    && interval.fromMs() <= other.fromMs()
                    && interval.untilMs() >= other.untilMs()) {
                return true;
            }
        }
        return false;
    }

    public Marks addInterval(int mark, long fromMs, long untilMs) {
        MarkInterval added = new MarkInterval(mark, fromMs, untilMs);
        if (mark == TimeFlags.NO_MARK || untilMs <= fromMs || coversInterval(added)) {
            return this;
        }
        List<MarkInterval> result = new ArrayList<>(intervals.size() + 1);
        for (MarkInterval interval : intervals) {
            if (hasSameReason(interval.mark(), mark) && interval.fromMs() <= untilMs && interval.untilMs() >= fromMs) {
                added = joinIntervals(interval, added);
            } else {
                result.add(interval);
            }
        }
        result.add(added);
        result.sort(Comparator.comparingLong(MarkInterval::untilMs));
        for (int later = 1; later < result.size() && result.size() > MAX_COUNT; later++) {
            for (int earlier = 0; earlier < later && result.size() > MAX_COUNT; earlier++) {
                if (hasSameReason(result.get(earlier).mark(), result.get(later).mark())) {
                    result.set(later, joinIntervals(result.get(earlier), result.get(later)));
                    result.remove(earlier);
                }
            }
        }
        return of(result);
    }

    /** Adds {@code others}, whose times are behind by {@code offsetMs}. */
    public Marks addIntervals(List<MarkInterval> others, long offsetMs) {
        Marks result = this;
        for (MarkInterval other : others) {
            result = result.addInterval(other.mark(), other.fromMs() + offsetMs, other.untilMs() + offsetMs);
        }
        return result;
    }

    public boolean endsBefore(long timeMs) {
        return !isEmpty() && intervals.getFirst().untilMs() < timeMs;
    }

    /** Removes the intervals that end by {@code timeMs}. */
    public Marks removeEnded(long timeMs) {
        return isEmpty() || intervals.getFirst().untilMs() > timeMs
                ? this
                : of(listIntervals(interval -> interval.untilMs() > timeMs));
    }

    public List<MarkInterval> listIntervals(Predicate<MarkInterval> condition) {
        return isEmpty() ? List.of() : intervals.stream().filter(condition).toList();
    }

    public static boolean hasSameReason(int mark, int otherMark) {
        return TimeFlags.getUncertainty(mark) == TimeFlags.getUncertainty(otherMark);
    }

    /** The later mark counts. The greater one would renew its hops with each pass around a cycle. */
    private static MarkInterval joinIntervals(MarkInterval first, MarkInterval second) {
        MarkInterval later = first.untilMs() >= second.untilMs() ? first : second;
        return new MarkInterval(later.mark(), Math.min(first.fromMs(), second.fromMs()), later.untilMs());
    }
}
