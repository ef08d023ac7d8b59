package io.postrider.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class TrafficTest {
    @Property(tries = 50)
    void sharesSumToOne(@ForAll @IntRange(min = 1, max = 3000) int mailboxCount, @ForAll @IntRange(max = 9) int epoch) {
        ZipfTraffic traffic = new ZipfTraffic(mailboxCount, 1, RunClock.SECOND);
        double total = IntStream.range(0, mailboxCount)
                .mapToDouble(index -> traffic.getShare(index, epoch))
                .sum();
        assertThat(total).isCloseTo(1, within(1e-9));
    }

    @Test
    void capsHottestMailboxAndShiftsHotSet() {
        ZipfTraffic traffic = new ZipfTraffic(200_000, 1, RunClock.SECOND);
        assertThat(traffic.getShare(0, 0) * 2_000_000).isEqualTo(50_000);
        assertThat(traffic.getShare(99, 0) / traffic.getShare(999, 0)).isCloseTo(Math.pow(10, 0.99), within(1e-6));
        assertThat(traffic.getShare(0, 1)).isLessThan(0.001);
    }

    @Test
    void drawsIndexesInProportionToWeights() {
        double[] weights = {8, 0, 1, 0.5, 0.5};
        WeightedSampler sampler = new WeightedSampler(weights);
        SplittableRandom random = new SplittableRandom(1);
        double[] observed = new double[weights.length];
        for (int draw = 0; draw < 1_000_000; draw++) {
            observed[sampler.drawIndex(random)] += sampler.getTotalWeight() / 1_000_000;
        }
        assertThat(observed).containsExactly(weights, within(0.02));
    }

    @Test
    void attributesTimesToEarlierAndOpenMoves() {
        MoveWindows windows = new MoveWindows(2);
        windows.openWindow(0, 10, false).closeAt(20);
        windows.openWindow(0, 30, false);
        assertThat(IntStream.of(9, 10, 20, 21, 29, 30, 1000).filter(time -> windows.findWindow(0, time, time) != null))
                .containsExactly(10, 20, 30, 1000);
        assertThat(windows.findWindow(0, 20, 29)).isNotNull();
        assertThat(windows.findWindow(1, 15, 15)).isNull();
    }
}
