package io.postrider.core.shard.term;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PeakDetectorTest {
    private long nowNs = -1_000_000_000;
    private final PeakDetector detector = new PeakDetector(nowNs);

    @Test
    void constantDurationIsNoPeak() {
        assertThat(addSamples(0, 0)).isFalse();
        assertThat(addSamples(1, 80_000)).isFalse();
        assertThat(addSamples(1000, 80_000)).isFalse();
    }

    @Test
    void shortDelayIsNoPeak() {
        addSamples(1000, 100);
        assertThat(addSamples(10, 1000)).isFalse();
    }

    @Test
    void peakEndsWithoutFurtherSamples() {
        addSamples(1000, 2000);
        assertThat(addSamples(2, 10_000)).isTrue();
        assertThat(detector.isInPeak(nowNs + TimeUnit.MILLISECONDS.toNanos(40))).isFalse();
    }

    @Test
    void lastingLoadEndsThePeak() {
        addSamples(1000, 2000);
        assertThat(addSamples(5, 100_000)).isTrue();
        assertThat(addSamples(1, 100_000)).isFalse();
        addSamples(100, 2000);
        assertThat(addSamples(1, 100_000)).isTrue();
    }

    /** Returns whether a peak follows the samples. */
    private boolean addSamples(int count, long durationMicros) {
        long durationNs = TimeUnit.MICROSECONDS.toNanos(durationMicros);
        for (int index = 0; index < count; index++) {
            nowNs += durationNs;
            detector.addSample(nowNs, durationNs);
        }
        return detector.isInPeak(nowNs);
    }
}
