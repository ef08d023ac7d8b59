package io.postrider.bench.usage;

/** An interval in Unix milliseconds. */
public record Period(long startMs, long endMs) {
    public boolean containsTime(long epochMs) {
        return epochMs >= startMs && epochMs < endMs;
    }

    Period widenBy(long marginMs) {
        return new Period(startMs - marginMs, endMs + marginMs);
    }
}
