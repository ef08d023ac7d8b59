package io.postrider.bench.load;

/**
 * The regular outputs above {@link #MIN_LATENCY_MICROS} whose messages were intended in one second.
 *
 * @param startMs in Unix milliseconds
 */
public record SlowSecond(long startMs, int outputCount, long maxLatencyMs) {
    /** The main job's target for the p99 while moving. */
    public static final long MIN_LATENCY_MICROS = 100 * RunClock.MILLISECOND;

    public SlowSecond mergeWith(SlowSecond other) {
        return new SlowSecond(startMs, outputCount + other.outputCount, Math.max(maxLatencyMs, other.maxLatencyMs));
    }
}
