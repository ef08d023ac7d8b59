package io.postrider.bench.load;

import java.util.Locale;

/**
 * The sends, acknowledgements and regular outputs of a few seconds.
 *
 * @param maxLagMicros how far a sender thread was behind its schedule
 */
public record LoadInterval(
        long sentCount, Latencies ackLatency, Latencies outputLatency, long maxMovingMicros, long maxLagMicros) {
    public LoadInterval mergeWith(LoadInterval other) {
        return new LoadInterval(
                sentCount + other.sentCount,
                ackLatency.mergeWith(other.ackLatency),
                outputLatency.mergeWith(other.outputLatency),
                Math.max(maxMovingMicros, other.maxMovingMicros),
                Math.max(maxLagMicros, other.maxLagMicros));
    }

    /** Formats an interval of {@code seconds} that ended {@code endSecond} seconds after the start of {@code phase}. */
    public String formatLine(LoadPhase phase, int endSecond, int seconds) {
        int second = endSecond - phase.getWarmUpSeconds();
        return String.format(
                Locale.ROOT,
                "%-7s %4ds sent=%-8d handled=%-8d ackP99=%-7.1f p50=%-7.1f p99=%-7.1f max=%-7.1f movingMax=%-7.1f"
                        + " senderLag=%.1f",
                second <= 0 ? "warm-up" : second <= phase.measuredSeconds() ? "measure" : "drain",
                second,
                sentCount / seconds,
                outputLatency.getCount() * phase.outputInterval() / seconds,
                ackLatency.getPercentileMs(99),
                outputLatency.getPercentileMs(50),
                outputLatency.getPercentileMs(99),
                outputLatency.getPercentileMs(100),
                RunClock.toMillis(maxMovingMicros),
                RunClock.toMillis(maxLagMicros));
    }
}
