package io.postrider.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BatchIntervalTest {
    @Test
    void intervalFollowsTheCpuLoadWithinItsBounds() {
        BatchInterval interval =
                new BatchInterval(DoubleStream.of(1, 1, 1, 1, 0.75, 0.5, 0).iterator()::nextDouble, 0);
        assertThat(LongStream.of(100, 250, 500, 750, 1000, 1250, 1500, 60_000)
                        .mapToInt(nowMs -> interval.getIntervalMs(TimeUnit.MILLISECONDS.toNanos(nowMs))))
                .containsExactly(20, 30, 45, 67, 80, 80, 64, 20);
    }
}
