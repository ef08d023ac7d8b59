package io.postrider.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BatchIntervalTest {
    @Test
    void intervalFollowsTheCpuLoadWithinItsBounds() {
        BatchInterval interval = new BatchInterval(
                DoubleStream.of(0.9, 0.9, 0.9, 0.9, 0.75, 0.5, 0).iterator()::nextDouble, 0);
        assertThat(LongStream.of(100, 250, 500, 750, 1000, 1250, 1500, 60_000)
                        .mapToInt(nowMs -> interval.getIntervalMs(TimeUnit.MILLISECONDS.toNanos(nowMs))))
                .containsExactly(20, 30, 45, 67, 80, 80, 64, 20);
    }

    @Test
    void intervalExceeds80MsOnlyWhileTheCoreIsSaturated() {
        BatchInterval interval = new BatchInterval(
                DoubleStream.of(1, 1, 1, 1, 0.9, 0.85, 0.85, 0.85, 0.75, 0.75).iterator()::nextDouble, 0);

        assertThat(LongStream.rangeClosed(1, 10)
                        .mapToInt(sample -> interval.getIntervalMs(TimeUnit.MILLISECONDS.toNanos(250 * sample))))
                .containsExactly(40, 80, 160, 160, 160, 128, 102, 81, 64, 64);
    }

    @Test
    void loadExcludesLowPriorityThreadsAndIncludesStealTime() {
        ForegroundCpuLoad load = new ForegroundCpuLoad();

        assertThat(load.computeLoad("cpu  100 0 0 100 0 0 0 0 0 0")).isEqualTo(0.5);
        assertThat(load.computeLoad("cpu  120 50 10 105 5 1 2 7 9 9")).isEqualTo(0.4);
    }
}
