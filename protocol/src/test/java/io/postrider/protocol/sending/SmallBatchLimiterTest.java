package io.postrider.protocol.sending;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.routing.VirtualLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** All durations are in virtual time. */
class SmallBatchLimiterTest {
    private final VirtualLoop loop = new VirtualLoop(1);
    private final BatchClock clock = new BatchClock(loop, true);
    private final SmallBatchLimiter limiter = new SmallBatchLimiter(loop, clock);

    @Test
    void delaysNothingWhileTimersAreOnTime() {
        runLateTimers(1);
        assertThat(measureWaitsMs(1000)).hasSize(1000).containsOnly(0L);
    }

    @Test
    void spacesBatchesOnSaturatedCoreAndBoundsTheirWait() {
        runLateTimers(3);
        List<Long> waitsMs = measureWaitsMs(1000);
        assertThat(waitsMs).hasSize(1000).allMatch(waitMs -> waitMs < 270);
        assertThat(waitsMs).filteredOn(waitMs -> waitMs < 200).hasSizeBetween(45, 55);
    }

    @Test
    void lengthensIntervalOnlyDuringSaturation() {
        long initialNs = clock.getNextBatchNs(0, 1_000_000);
        runLateTimers(6);
        assertThat(clock.getNextBatchNs(0, 1_000_000)).isEqualTo(1L << 25);
        runLateTimers(0);
        assertThat(clock.getNextBatchNs(0, 1_000_000)).isEqualTo(initialNs);
        assertThat(measureWaitsMs(1000)).containsOnly(0L);
    }

    private void runLateTimers(long latenessMs) {
        loop.timerLatenessNs = TimeUnit.MILLISECONDS.toNanos(latenessMs);
        for (int count = 0; count < 500; count++) {
            clock.scheduleTask(1, () -> {});
            loop.runUntil(loop::isIdle);
        }
    }

    private List<Long> measureWaitsMs(int shardCount) {
        long startNs = loop.getNanoTime();
        List<Long> waitsMs = new ArrayList<>();
        for (int index = 0; index < shardCount; index++) {
            Runnable recordWait = () -> waitsMs.add(TimeUnit.NANOSECONDS.toMillis(loop.getNanoTime() - startNs));
            if (limiter.tryAdmitBatch(recordWait)) {
                recordWait.run();
            } else {
                assertThat(limiter.tryAdmitBatch(recordWait)).isFalse();
            }
        }
        loop.runUntil(loop::isIdle);
        return waitsMs;
    }
}
