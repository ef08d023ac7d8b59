package io.postrider.routing.sending;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.routing.VirtualLoop;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** All durations are in virtual time. */
class BatchClockTest {
    private final VirtualLoop loop = new VirtualLoop(1);
    private final BatchClock clock = new BatchClock(loop, true);

    @Test
    void keepsIntervalOfLargeStreamUnderPressure() {
        loop.pressureDelayNs = TimeUnit.MILLISECONDS.toNanos(120);
        long smallFillNs = BatchClock.updateFillTimeNs(1L << 26, 1L << 24, 4000);
        long largeFillNs = BatchClock.updateFillTimeNs(1L << 26, 1L << 24, 90_000);
        assertThat(clock.getNextBatchNs(0, 5_000_000, smallFillNs)).isEqualTo(1L << 26);
        assertThat(clock.getNextBatchNs(0, 5_000_000, largeFillNs)).isEqualTo(1L << 24);
    }

    @Test
    void lengthensIntervalOfClientsOnlyUnderPressure() {
        assertThat(clock.getNextBatchNs(0, 1_000_000, Long.MAX_VALUE)).isEqualTo(1L << 21);
        loop.pressureDelayNs = TimeUnit.MILLISECONDS.toNanos(40);
        assertThat(clock.getNextBatchNs(0, 1_000_000, Long.MAX_VALUE)).isEqualTo(1L << 25);
        assertThat(new BatchClock(loop, false).getNextBatchNs(0, 1_000_000, Long.MAX_VALUE))
                .isEqualTo(1L << 19);
        loop.pressureDelayNs = 0;
        assertThat(clock.getNextBatchNs(0, 1_000_000, Long.MAX_VALUE)).isEqualTo(1L << 21);
    }
}
