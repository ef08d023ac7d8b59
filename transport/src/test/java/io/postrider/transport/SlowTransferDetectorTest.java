package io.postrider.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SlowTransferDetectorTest {
    private long nowMs;
    private final SlowTransferDetector detector = new SlowTransferDetector(() -> TimeUnit.MILLISECONDS.toNanos(nowMs));

    @Test
    void frameThatAdvancesIsASlowTransferUntilItStalls() {
        for (; nowMs <= 10_000; nowMs += 500) {
            detector.recordPartialFrame();
            assertThat(detector.hasSlowTransfer()).isEqualTo(nowMs > 0);
        }
        nowMs = 13_000;
        assertThat(detector.hasSlowTransfer()).isFalse();
    }

    @Test
    void continuousFastFramesAreNoSlowTransfer() {
        for (; nowMs <= 10_000; nowMs += 50) {
            detector.recordFrameEnd();
            detector.recordPartialFrame();
            assertThat(detector.hasSlowTransfer()).isFalse();
        }
    }

    @Test
    void progressOfAnUploadLastsUntilTheNextReport() {
        detector.recordProgress();
        nowMs = 2500;
        assertThat(detector.hasSlowTransfer()).isTrue();
    }
}
