package io.postrider.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LiveHeapEstimateTest {
    private long usedBytes;
    private long collectionCount;
    private final LiveHeapEstimate estimate = new LiveHeapEstimate(() -> usedBytes, () -> collectionCount);

    @Test
    void followsMixedCollectionsAndIgnoresLaterPromotions() {
        assertThat(sampleAt(900, 0)).isZero();
        assertThat(sampleAt(1400, 2)).isEqualTo(1400);
        assertThat(sampleAt(650, 2)).isEqualTo(650);
        assertThat(sampleAt(3000, 2)).isEqualTo(650);
        assertThat(sampleAt(2000, 4)).isEqualTo(2000);
    }

    private long sampleAt(long byteCount, long count) {
        usedBytes = byteCount;
        collectionCount = count;
        return estimate.sampleLiveBytes();
    }
}
