package io.postrider.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeartbeatScheduleTest {
    private static final long PERIOD = 1000;

    private final LoadChannel channel = new LoadChannel(0, 0, new Activity(1, PERIOD, 5 * PERIOD, true)) {
        @Override
        protected void sendMessage(long intendedMicros, OutputRequest output, AckCallback callback) {}
    };
    private final HeartbeatSchedule schedule = new HeartbeatSchedule(List.of(channel), PERIOD);

    @Test
    void requestsHeartbeatOnlyOfActiveChannelThatSentNothingElse() {
        List<Integer> heartbeatPeriods = new ArrayList<>();
        for (int period = 0; period < 7; period++) {
            if (period == 3) {
                channel.sendNextMessage(0, OutputRequest.NONE, null);
            }
            if (schedule.visitChannel(period * PERIOD) != null) {
                heartbeatPeriods.add(period);
                channel.sendNextMessage(0, OutputRequest.NONE, null);
            }
        }
        assertThat(heartbeatPeriods).containsExactly(1, 2, 4);
    }

    @Test
    void marksChannelLateOnlyAfterThreePeriodsOfLag() {
        schedule.takeChannel(3 * PERIOD);
        assertThat(channel.wasLate()).isFalse();
        schedule.takeChannel(4 * PERIOD + 1);
        assertThat(channel.wasLate()).isTrue();
    }
}
