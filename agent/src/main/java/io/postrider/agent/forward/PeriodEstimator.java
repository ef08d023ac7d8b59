package io.postrider.agent.forward;

/** Estimates the period of a device as its second longest recent gap, so that neither a burst nor a single silence determines it. */
final class PeriodEstimator {
    /** A gap is recent for this many times its length. */
    private static final int RETENTION_FACTOR = 3;

    private static final long MIN_RETENTION_MS = 1000;

    private long longestMs;
    private long longestExpiryMs;
    private long secondMs;
    private long secondExpiryMs;

    /** The first gap replaces {@code initialMs}. */
    PeriodEstimator(long initialMs) {
        longestMs = initialMs;
    }

    long getPeriodMs() {
        return secondMs == 0 ? longestMs : secondMs;
    }

    void addGap(long gapMs, long nowMs) {
        secondMs = nowMs > secondExpiryMs ? 0 : secondMs;
        if (nowMs > longestExpiryMs) {
            longestMs = secondMs;
            longestExpiryMs = secondExpiryMs;
            secondMs = 0;
        }
        long lengthMs = Math.max(1, gapMs);
        long expiryMs = nowMs + MIN_RETENTION_MS + RETENTION_FACTOR * lengthMs;
        if (lengthMs >= longestMs) {
            secondMs = longestMs;
            secondExpiryMs = longestExpiryMs;
            longestMs = lengthMs;
            longestExpiryMs = expiryMs;
        } else if (lengthMs >= secondMs) {
            secondMs = lengthMs;
            secondExpiryMs = expiryMs;
        }
    }
}
