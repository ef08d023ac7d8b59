package io.postrider.routing.sending;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.routing.VirtualLoop;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** All durations are in virtual time. */
class SmallBatchLimiterTest {
    private final VirtualLoop loop = new VirtualLoop(1);
    private final BatchClock clock = new BatchClock(loop, true);
    private final SmallBatchLimiter limiter = new SmallBatchLimiter(loop, clock);

    @Test
    void delaysNothingWithoutPressure() {
        assertThat(offerBatches(1000)).allMatch(batch -> batch.waitMs == 0);
    }

    @Test
    void spacesBatchesUnderPressureAndBoundsTheirWait() {
        loop.pressureDelayNs = TimeUnit.MILLISECONDS.toNanos(32);
        List<Batch> batches = offerBatches(1000);
        loop.runUntil(loop::isIdle);
        assertThat(batches).allMatch(batch -> batch.waitMs < 770);
        assertThat(batches).filteredOn(batch -> batch.waitMs < 200).hasSizeBetween(45, 55);
    }

    @Test
    void admitsLargerBatchFirst() {
        loop.pressureDelayNs = TimeUnit.MILLISECONDS.toNanos(32);
        assertThat(offerBatches(100)).filteredOn(batch -> batch.waitMs == 0).hasSize(1);
        Batch larger = offerBatch(1000);
        loop.runUntil(loop::isIdle);
        assertThat(larger.waitMs).isBetween(1L, 17L);
    }

    @Test
    void doesNotDelayCallerOfSingleShard() {
        loop.pressureDelayNs = TimeUnit.MILLISECONDS.toNanos(120);
        Batch batch = new Batch(100);
        assertThat(Stream.generate(() -> limiter.tryAdmitBatch(batch)).limit(10))
                .containsOnly(true);
    }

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
        assertThat(offerBatches(100)).anyMatch(batch -> batch.waitMs > 0);
        loop.pressureDelayNs = 0;
        loop.runUntil(loop::isIdle);
        assertThat(clock.getNextBatchNs(0, 1_000_000, Long.MAX_VALUE)).isEqualTo(1L << 21);
        assertThat(offerBatches(1000)).allMatch(batch -> batch.waitMs == 0);
    }

    @Test
    @ExpectedToFail(value = "K69", withExceptions = AssertionError.class)
    void waitUnderPressureIsBelow270Ms() {
        loop.pressureDelayNs = TimeUnit.MILLISECONDS.toNanos(32);
        List<Batch> batches = offerBatches(1000);
        loop.runUntil(loop::isIdle);
        assertThat(batches.stream().mapToLong(batch -> batch.waitMs).max().orElseThrow())
                .isLessThan(270);
    }

    private List<Batch> offerBatches(int shardCount) {
        return Stream.generate(() -> offerBatch(100)).limit(shardCount).toList();
    }

    private Batch offerBatch(long byteCount) {
        Batch batch = new Batch(byteCount);
        if (limiter.tryAdmitBatch(batch)) {
            batch.onAdmitted();
        } else {
            assertThat(limiter.tryAdmitBatch(batch)).isFalse();
        }
        return batch;
    }

    private final class Batch implements SmallBatchLimiter.Applicant {
        private final long byteCount;
        private final long readyAtNs = loop.getNanoTime();
        private long waitMs = Long.MAX_VALUE;

        Batch(long byteCount) {
            this.byteCount = byteCount;
        }

        @Override
        public long getReadyBytes() {
            return byteCount;
        }

        @Override
        public long getFirstReadyAtNs() {
            return readyAtNs;
        }

        @Override
        public void onAdmitted() {
            waitMs = TimeUnit.NANOSECONDS.toMillis(loop.getNanoTime() - readyAtNs);
        }
    }
}
