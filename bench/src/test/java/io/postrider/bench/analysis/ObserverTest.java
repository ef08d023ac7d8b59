package io.postrider.bench.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.bench.load.LoadChannel;
import io.postrider.bench.load.OutputRequest;
import io.postrider.bench.load.Report;
import io.postrider.bench.load.RunClock;
import org.junit.jupiter.api.Test;

class ObserverTest {
    private static final long MS = RunClock.MILLISECOND;

    @Test
    void findsLongestGapOfAnyClientDuringMoveOnly() {
        PauseObserver observer = new PauseObserver(2, channelId -> channelId);
        for (long time = 0; time < 2000; time++) {
            if (time == 500) {
                observer.startMove(time * MS);
            } else if (time == 520) {
                observer.endMove(time * MS);
            }
            if (time <= 1000 || time >= 1400) {
                observer.onAck(createChannel(0), 0, 0, time * MS);
            }
            if (time <= 510 || time >= 545) {
                observer.onAck(createChannel(1), 0, 0, time * MS);
            }
            if (time <= 505 || time >= 525) {
                observer.onOutput(0, time * MS);
            }
        }
        Report report = new Report();
        observer.addFigures(report);
        assertThat(report.toString()).contains("\"movePauseMaxMs\":35,", "\"outputGapMaxMs\":20,");
    }

    @Test
    void measuresAckOutageAndCatchUp() {
        FailoverObserver observer = new FailoverObserver();
        observer.scheduleFault(1000 * MS);
        for (long intended = 0; intended < 6000; intended++) {
            // Acknowledgements resume at 1,700 ms, and the handlers then run at twice the senders' rate.
            long acknowledged = intended < 1000 ? intended : Math.max(intended, 1700);
            long handled = intended < 1000 ? intended : Math.max(intended, 1700 + (intended - 1000) / 2);
            observer.onAck(createChannel(0), 0, intended * MS, acknowledged * MS);
            observer.onOutput(intended * MS, handled * MS);
        }
        assertThat(observer.getFailoverMs()).isEqualTo(700);
        assertThat(observer.computeCatchUpMs()).isEqualTo(1300);
    }

    private static LoadChannel createChannel(int id) {
        return new LoadChannel(id, 0) {
            @Override
            protected void sendMessage(long intendedMicros, OutputRequest output, AckCallback callback) {}
        };
    }

    @Test
    void separatesLatenciesBeforeDuringAndAfterFault() {
        FailoverObserver observer = new FailoverObserver();
        observer.scheduleFault(1000 * MS);
        observer.scheduleFaultEnd(9000 * MS);
        observer.onOutput(500 * MS, 502 * MS);
        observer.onOutput(990 * MS, 1490 * MS);
        observer.onOutput(5900 * MS, 5980 * MS);
        observer.onOutput(6100 * MS, 6107 * MS);
        observer.onOutput(9500 * MS, 9620 * MS);
        Report report = new Report();
        observer.addFigures(report);
        assertThat(report.toString())
                .contains(
                        "\"baselineP99Ms\":2,\"faultLatencyMaxMs\":500,\"adaptedP99Ms\":7,\"returnLatencyMaxMs\":120");
    }
}
