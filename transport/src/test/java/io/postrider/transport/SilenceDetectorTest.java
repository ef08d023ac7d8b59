package io.postrider.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class SilenceDetectorTest implements EventLoop {
    private final List<Integer> sentTypes = new ArrayList<>();
    private final Map<Long, Runnable> timersByTime = new HashMap<>();
    private long nowNs;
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

    private void runSeconds(int count, Runnable action) {
        for (int index = 0; index < count; index++) {
            action.run();
            nowNs += TimeUnit.SECONDS.toNanos(1);
            Optional.ofNullable(timersByTime.remove(nowNs)).ifPresent(Runnable::run);
        }
    }

    @Override
    public Cancellable schedule(long delay, TimeUnit unit, Runnable task) {
        long dueNs = nowNs + unit.toNanos(delay);
        timersByTime.put(dueNs, task);
        return () -> timersByTime.remove(dueNs);
    }

    @Override
    public long getNanoTime() {
        return nowNs;
    }

    @Override
    public long getWallClockMs() {
        return 0;
    }

    @Override
    public RandomGenerator getRandom() {
        return RandomGenerator.getDefault();
    }

    @Override
    public void execute(Runnable task) {
        task.run();
    }
}
