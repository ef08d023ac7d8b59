package io.postrider.core.shard.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.context.ReplaySettings;
import io.postrider.core.shard.term.ShardCounters;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplayWindowTest {
    @ParameterizedTest
    @CsvSource({"0, 4", "25, 4", "26, 3", "50, 2", "51, 1"})
    void handlerTimeSinceTheStartLimitsThePeriods(int periodHandlerTimeMs, int expectedPeriodCount) {
        ReplaySettings settings = new ReplaySettings(4, 16, 0, 1000, 100, 1000);
        ShardCounters counters = new ShardCounters();
        counters.handlerTimeMs = 5000;
        ReplayWindow window = ReplayWindow.start(counters);
        counters.handlerTimeMs += periodHandlerTimeMs;
        while (window.canExtend(counters, settings)) {
            window = window.addPeriod();
            counters.handlerTimeMs += periodHandlerTimeMs;
        }
        assertThat(window.periodCount()).isEqualTo(expectedPeriodCount);
    }
}
