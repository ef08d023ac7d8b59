package io.postrider.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CpuPressureTest {
    private static final long STEP_NS = TimeUnit.MILLISECONDS.toNanos(10);

    private long nowNs;
    private long idleNs = 1;
    private final CpuPressure pressure = new CpuPressure(() -> idleNs, 0);

    @Test
    void delayGrowsWithLoadAndEndsWithIt() {
        assertThat(measureDelayMs(0.5, 5000)).isZero();
        assertThat(measureDelayMs(0.3, 5000)).isBetween(1L, 10L);
        assertThat(measureDelayMs(0.15, 5000)).isBetween(30L, 60L);
        assertThat(measureDelayMs(0, 5000)).isBetween(100L, 120L);
        assertThat(measureDelayMs(0.5, 1000)).isZero();
    }

    @Test
    void ignoresShortBurst() {
        assertThat(measureDelayMs(0.6, 4500)).isZero();
        assertThat(measureDelayMs(0, 150)).isZero();
    }

    @Test
    void reportsNoDelayWithoutIdleTimes() {
        assertThat(new CpuPressure(() -> 0, 0).measureDelayNs(1000 * STEP_NS)).isZero();
    }

    private long measureDelayMs(double idleCores, int durationMs) {
        long delayNs = 0;
        for (long endNs = nowNs + TimeUnit.MILLISECONDS.toNanos(durationMs); nowNs < endNs; ) {
            nowNs += STEP_NS;
            idleNs += (long) (idleCores * STEP_NS);
            delayNs = pressure.measureDelayNs(nowNs);
        }
        return TimeUnit.NANOSECONDS.toMillis(delayNs);
    }
}
