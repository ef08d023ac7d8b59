package io.postrider.bench.remote;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.bench.device.SiteRange;
import io.postrider.bench.load.Latencies;
import io.postrider.bench.load.LoadInterval;
import io.postrider.bench.load.LoadPhase;
import io.postrider.bench.load.RunClock;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;

class FleetTest {
    @Test
    void runsDevicesOnceAtEverySite() {
        FleetLayout fleet = new FleetLayout(1000, 400);
        assertThat(IntStream.range(0, 1000)
                        .filter(fleet::hasDevices)
                        .map(fleet::getSiteIndex)
                        .toArray())
                .isEqualTo(IntStream.range(0, 400).toArray());
    }

    @Test
    void namesSlowAndMissingSites() {
        List<SiteRange> processes = IntStream.range(0, 3)
                .mapToObj(index -> new SiteRange(index, index))
                .toList();
        List<String> lines = new ArrayList<>();
        SiteProgress progress = new SiteProgress(processes, new LoadPhase(100, 0, 0, 60, 1), lines::add);
        progress.addReport(createReport(processes.get(0), 10, 5));
        progress.addReport(createReport(processes.get(2), 10, 900));
        progress.addReport(createReport(processes.get(0), 20, 5));
        assertThat(lines).singleElement().asString().endsWith("slowest sites: 2 (900), 0 (5); no report from 1: [1]");
    }

    private static FleetMessage.IntervalReport createReport(SiteRange sites, int endSecond, int latencyMs) {
        Histogram histogram = Latencies.createHistogram();
        histogram.recordValue(latencyMs * RunClock.MILLISECOND);
        Latencies latencies = Latencies.copyOf(histogram);
        return new FleetMessage.IntervalReport(sites, endSecond, new LoadInterval(1, latencies, latencies, 0, 0));
    }
}
