package io.postrider.core.shard.term;

import java.util.concurrent.TimeUnit;

/** Detects that one step of a shard's messages takes much longer than usual, as in a burst. A lasting load is no peak. */
final class PeakDetector {
    private static final int RECENT_SAMPLE_COUNT = 4;
    private static final int BASELINE_SAMPLE_COUNT = 512;

    /** A smaller excess over the baseline is too short to matter to a message. */
    private static final long MIN_EXCESS_NS = TimeUnit.MILLISECONDS.toNanos(1);

    private static final long MAX_PEAK_NS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A peak ends this long after its last slow sample. */
    private static final long SAMPLE_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(40);

    private long recentNs;
    private long baselineNs;
    private int sampleCount;
    private long peakStartNs;
    private long peakEndNs;

    PeakDetector(long nowNs) {
        peakStartNs = nowNs;
        peakEndNs = nowNs;
    }

    void addSample(long nowNs, long elapsedNs) {
        sampleCount = Math.min(sampleCount + 1, BASELINE_SAMPLE_COUNT);
        recentNs += (elapsedNs - recentNs) / Math.min(sampleCount, RECENT_SAMPLE_COUNT);
        baselineNs += (elapsedNs - baselineNs) / sampleCount;
        if (recentNs > baselineNs * 3 / 2 + MIN_EXCESS_NS) {
            if (nowNs - elapsedNs - peakEndNs >= 0) {
                peakStartNs = nowNs;
            }
            peakEndNs = nowNs + SAMPLE_TIMEOUT_NS;
        }
    }

    boolean isInPeak(long nowNs) {
        return nowNs - peakEndNs < 0 && nowNs - peakStartNs < MAX_PEAK_NS;
    }
}
