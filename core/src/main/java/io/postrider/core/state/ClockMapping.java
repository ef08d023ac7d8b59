package io.postrider.core.state;

/** The difference between the wall clock and the monotonic clock of a shard's latest entries. It is not replicated. */
public record ClockMapping(long wallClockOffsetMs, long firstClockMs) {
    static final ClockMapping NONE = new ClockMapping(0, Long.MAX_VALUE);
    private static final int TOLERANCE_MS = 10;

    ClockMapping addEntry(long wallClockMs, long clockMs) {
        return clockMs >= firstClockMs && Math.abs(wallClockMs - clockMs - wallClockOffsetMs) < TOLERANCE_MS
                ? this
                : new ClockMapping(wallClockMs - clockMs, clockMs);
    }

    /** Returns an upper bound for the shard's clock at an entry with {@code wallClockMs}, also if the wall clock has jumped since. */
    public long estimateClockMs(long wallClockMs) {
        return Math.max(firstClockMs, wallClockMs - wallClockOffsetMs + TOLERANCE_MS);
    }
}
