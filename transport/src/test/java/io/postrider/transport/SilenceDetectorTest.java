package io.postrider.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SilenceDetectorTest extends ManualEventLoop {
    private final List<Integer> sentTypes = new ArrayList<>();
    private boolean isClosed;
    private final SilenceDetector detector = new SilenceDetector(this, sentTypes::add, () -> isClosed = true);

    @Test
    void unansweredRetransmissionsCloseTheConnection() {
        runSeconds(7, detector::recordWrite);
        assertThat(isClosed).isFalse();
        runSeconds(1, detector::recordWrite);
        assertThat(isClosed).isTrue();
        assertThat(sentTypes).containsExactly(SilenceDetector.PING_TYPE);
    }

    @Test
    void occasionalExchangesCostNoFrameAndNoTimer() {
        for (int count = 0; count < 3; count++) {
            detector.recordRead();
            detector.recordWrite();
            assertThat(timersByTime).isEmpty();
            runSeconds(100, () -> {});
        }
        assertThat(sentTypes).isEmpty();
        assertThat(isClosed).isFalse();
    }

    @Test
    void anyInputCancelsTheTimeout() {
        runSeconds(7, detector::recordWrite);
        detector.recordRead();
        runSeconds(100, () -> {});
        assertThat(isClosed).isFalse();
    }

    @Test
    void receiverOfASlowUploadReportsProgress() {
        runSeconds(7, detector::recordRead);
        assertThat(sentTypes).hasSize(3).containsOnly(SilenceDetector.PONG_TYPE);
    }
}
