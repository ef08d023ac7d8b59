package io.postrider.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LossDetectorTest {
    private final List<Boolean> changes = new ArrayList<>();
    private long retransmissionCount;
    private long nowNs;
    private final LossDetector detector = new LossDetector(() -> retransmissionCount, changes::add, 0);

    @Test
    void reportsFrequentLossesAndTheirEnd() {
        writeFrames(10_000, 200);
        assertThat(changes).isEmpty();
        writeFrames(100, 10);
        assertThat(changes).containsExactly(true);
        writeFrames(1000, 200);
        assertThat(changes).containsExactly(true, false);
    }

    private void writeFrames(int frameCount, int framesPerLoss) {
        for (int count = 1; count <= frameCount; count++) {
            retransmissionCount += count % framesPerLoss == 0 ? 1 : 0;
            nowNs += TimeUnit.MILLISECONDS.toNanos(10);
            detector.recordWrite(nowNs);
        }
    }
}
