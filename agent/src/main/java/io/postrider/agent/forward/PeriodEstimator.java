package io.postrider.agent.forward;

/**
 * Estimates the period of a device as its second longest recent gap, so that neither a burst nor a single silence determines it. The longest
 * counts instead while only a short burst has followed it.
 */
final class PeriodEstimator {
    /** A gap is recent for this many times its length. */
    private static final int RETENTION_FACTOR = 3;

    private static final long MIN_RETENTION_MS = 1000;

    private static final long MAX_PERIOD_MS = 600_000;

    /** A burst is short if its gap is this many times as long. */
    private static final int BURST_DIVISOR = 4;

    private long lastTimeMs;
    private long longestEndMs;
    private long longestMs;
    private long longestExpiryMs;
    private long secondMs;
    private long secondExpiryMs;

    PeriodEstimator(long initialMs) {
        longestMs = initialMs;
    }

    long getPeriodMs() {
        boolean isInBurst = longestMs <= MAX_PERIOD_MS && lastTimeMs - longestEndMs < longestMs / BURST_DIVISOR;
        return Math.min(MAX_PERIOD_MS, secondMs == 0 || isInBurst ? longestMs : secondMs);
    }

    void addGap(long gapMs, long nowMs) {
        if (lastTimeMs == 0) {
            longestEndMs = nowMs - gapMs;
            longestExpiryMs = longestEndMs + RETENTION_FACTOR * longestMs;
        }
        lastTimeMs = nowMs;
        secondMs = nowMs > secondExpiryMs ? 0 : secondMs;
        if (nowMs > longestExpiryMs) {
            longestEndMs = 0;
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
            longestEndMs = nowMs;
            longestExpiryMs = expiryMs;
        } else if (lengthMs >= secondMs) {
            secondMs = lengthMs;
            secondExpiryMs = expiryMs;
        }
    }
}
