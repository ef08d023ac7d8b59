package io.postrider.bench.remote;

import io.postrider.bench.device.SiteRange;
import io.postrider.bench.load.LoadInterval;
import io.postrider.bench.load.LoadPhase;
import io.postrider.bench.load.RunClock;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** Merges the device processes' reports into one line per interval, which names the slowest sites. */
final class SiteProgress {
    static final int INTERVAL_SECONDS = 10;

    private static final int NAMED_SITE_COUNT = 3;

    private final List<SiteRange> processes;
    private final LoadPhase phase;
    private final Consumer<String> output;
    private final Map<SiteRange, LoadInterval> intervals = new HashMap<>();
    private int endSecond;

    SiteProgress(List<SiteRange> processes, LoadPhase phase, Consumer<String> output) {
        this.processes = processes;
        this.phase = phase;
        this.output = output;
    }

    /** Lists the sites with the highest values of {@code getDelayMs}, each with its value. */
    static <T> String formatSlowest(Map<SiteRange, T> reports, ToLongFunction<T> getDelayMs) {
        return reports.entrySet().stream()
                .map(entry -> Map.entry(entry.getKey(), getDelayMs.applyAsLong(entry.getValue())))
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .limit(NAMED_SITE_COUNT)
                .map(entry -> entry.getKey() + " (" + entry.getValue() + ")")
                .collect(Collectors.joining(", "));
    }

    /** An interval is printed once every process has reported it, or any process has reported a later one. */
    void addReport(FleetMessage.IntervalReport report) {
        if (report.endSecond() > endSecond) {
            printInterval();
            endSecond = report.endSecond();
        }
        if (report.endSecond() == endSecond) {
            intervals.put(report.sites(), report.interval());
        }
        if (intervals.size() == processes.size()) {
            printInterval();
        }
    }

    private void printInterval() {
        if (intervals.isEmpty()) {
            return;
        }
        LoadInterval total =
                intervals.values().stream().reduce(LoadInterval::mergeWith).orElseThrow();
        List<SiteRange> missing = processes.stream()
                .filter(sites -> !intervals.containsKey(sites))
                .toList();
        // After the window, the sites that have finished do not report.
        boolean finishing = endSecond >= phase.getWarmUpSeconds() + phase.measuredSeconds();
        output.accept(total.formatLine(phase, endSecond, INTERVAL_SECONDS) + " slowest sites: "
                + formatSlowest(intervals, this::estimateDelayMs)
                + (missing.isEmpty() || finishing
                        ? ""
                        : "; no report from %d: %.60s".formatted(missing.size(), missing)));
        intervals.clear();
    }

    private long estimateDelayMs(LoadInterval interval) {
        boolean stalled = interval.outputLatency().getCount() == 0
                && (interval.sentCount() == 0 || interval.sentCount() > 2L * phase.outputInterval());
        return stalled
                ? INTERVAL_SECONDS * 1000L
                : Math.max(interval.outputLatency().getMaxMicros(), interval.maxLagMicros()) / RunClock.MILLISECOND;
    }
}
