package io.postrider.agent.forward;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BlockTrackerTest {
    private final List<Long> intervalLengths = new ArrayList<>();
    private final WaitTracker waits = new WaitTracker();
    private final BlockTracker blocks =
            new BlockTracker(waits, (_, lengthMs) -> intervalLengths.add(lengthMs), 0, 0, 0);
    private long nowMs = 1_000_000;

    @Test
    void interruptionThatLosesAReadingLastsUntilTheNextOne() {
        publishPeriodically(3, 60_000);
        passTime(60_000);
        blocks.recordPublication(nowMs);
        blocks.recordInterruption(nowMs, nowMs);
        publishPeriodically(1, 60_000);
        assertThat(intervalLengths).containsExactly(60_000L);
    }

    @Test
    void interruptionEndsWithItsCauseIfTheDeviceDoesNotReturn() {
        publishPeriodically(3, 1000);
        publishPeriodically(1, 3_600_000);
        publishPeriodically(3, 1000);
        nowMs += 2000;
        blocks.recordInterruption(nowMs - 2000, nowMs);
        passTime(12_000);
        assertThat(intervalLengths).containsExactly(2000L);
    }

    @Test
    void burstsDoNotHideThePeriod() {
        for (int count = 0; count < 10; count++) {
            publishPeriodically(1, 30_000 - count);
            publishPeriodically(100, 1);
        }
        assertThat(blocks.getPeriodMs()).isBetween(29_990L, 30_000L);
    }

    @Test
    void secondBurstShowsThePeriod() {
        for (int count = 0; count < 2; count++) {
            publishPeriodically(1, 30_000);
            publishPeriodically(1, 20);
        }
        assertThat(blocks.getPeriodMs()).isEqualTo(30_000);
    }

    @Test
    void timeoutsCountAfterPausesAndBetweenBursts() {
        for (int count = 0; count < 2; count++) {
            publishPeriodically(1, 8000);
            publishPeriodically(3, 200);
        }
        waits.startWait(nowMs);
        for (int count = 0; count < 3; count++) {
            publishPeriodically(1, 4000);
            publishPeriodically(1, 20);
        }
        assertThat(intervalLengths).containsExactly(4000L, 4000L, 4000L);
    }

    @Test
    void waitEndsWithItsReply() {
        publishPeriodically(3, 1000);
        waits.startWait(nowMs);
        passTime(5000);
        waits.endWait(nowMs);
        publishPeriodically(1, 4000);
        assertThat(intervalLengths).containsExactly(5000L);
    }

    @Test
    void ordinaryLatencyAddsNoInterval() {
        for (int count = 0; count < 100; count++) {
            waits.startWait(nowMs);
            passTime(100);
            waits.endWait(nowMs);
            publishPeriodically(1, 100);
        }
        assertThat(intervalLengths).isEmpty();
    }

    @Test
    void eachTimeoutOfTheDeviceCounts() {
        publishPeriodically(3, 500);
        waits.startWait(nowMs);
        publishPeriodically(3, 10_000);
        assertThat(intervalLengths).containsExactly(10_000L, 10_000L, 10_000L);
    }

    @Test
    void deviceThatKeepsItsPeriodIsBlockedOnlyUntilAReply() {
        publishPeriodically(3, 500);
        waits.startWait(nowMs);
        publishPeriodically(3, 500);
        publishPeriodically(1, 10_000);
        assertThat(intervalLengths).isEmpty();
        passTime(7000);
        waits.recordProgress(nowMs);
        publishPeriodically(1, 1);
        assertThat(intervalLengths).containsExactly(7000L);
    }

    @Test
    void waitWithinAnInterruptionCountsOnce() {
        publishPeriodically(3, 500);
        waits.startWait(nowMs);
        nowMs += 5000;
        blocks.recordInterruption(nowMs - 5000, nowMs);
        waits.endWait(nowMs);
        publishPeriodically(2, 500);
        assertThat(intervalLengths).containsExactly(5500L);
    }

    private void publishPeriodically(int count, long periodMs) {
        for (int index = 0; index < count; index++) {
            passTime(periodMs);
            waits.recordPublication(nowMs);
            blocks.recordPublication(nowMs);
            blocks.recordMessage(nowMs);
        }
    }

    private void passTime(long durationMs) {
        for (long endMs = nowMs + durationMs; nowMs < endMs; ) {
            nowMs = Math.min(endMs, nowMs + 100);
            blocks.expireInterruption(timeMs -> timeMs, nowMs);
        }
    }
}
