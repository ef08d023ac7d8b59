package io.postrider.bench.peer;

import io.postrider.bench.cluster.CpuMeter;
import io.postrider.bench.load.LoadGenerator;
import io.postrider.bench.load.LoadObserver;
import io.postrider.bench.load.LoadPhase;
import io.postrider.bench.load.LoadResult;
import io.postrider.bench.load.Progress;
import io.postrider.bench.load.Report;
import io.postrider.bench.load.RunningPhase;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/** The procedure of the peer comparison, the same for every system. */
public final class PeerBenchmark {
    private static final int SETTLE_SECONDS = 2;

    private final LoadGenerator generator;
    private final DoubleSupplier serverCpuSeconds;
    private final Report report;
    private final List<Trial> trials = new ArrayList<>();

    private record Trial(LoadResult result, CpuMeter cpuMeter) {
        void addFigures(Report report) {
            result.addFigures(report);
            cpuMeter.addFigures(result, report);
        }
    }

    public PeerBenchmark(LoadGenerator generator, DoubleSupplier serverCpuSeconds, Report report) {
        this.generator = generator;
        this.serverCpuSeconds = serverCpuSeconds;
        this.report = report;
    }

    /** Warms up, and then reports and returns a window at {@code rate} or, if that is null, at the highest sustained rate. */
    public LoadResult measureRate(@Nullable Integer rate, int initialSearchRate, int warmUpSeconds, int seconds) {
        int firstRate = Objects.requireNonNullElse(rate, initialSearchRate);
        generator
                .startPhase(
                        LoadPhase.withWarmUp(firstRate, warmUpSeconds, 0, PeerTraffic.OUTPUT_INTERVAL),
                        LoadObserver.NONE)
                .awaitResult();
        report.addFigure("initialWarmUpSeconds", warmUpSeconds);
        if (rate == null) {
            return searchRate(firstRate, seconds);
        }
        Trial trial = runTrial(rate, seconds);
        trial.addFigures(report);
        return trial.result();
    }

    /** Reports and returns the window with the worst p99 of the three at the highest sustained rate, or else the last one. */
    private LoadResult searchRate(int initialRate, int seconds) {
        Optional<Integer> rate = RateSearch.findMaxRate(
                initialRate,
                seconds,
                (trialRate, trialSeconds) ->
                        runTrial(trialRate, trialSeconds).result().isSustained());
        Progress.printLine(
                "highest sustained rate: %s",
                rate.map(found -> found + " messages/s").orElse("none"));
        Trial worst = Collections.max(
                trials.subList(trials.size() - (rate.isPresent() ? RateSearch.REPEAT_COUNT : 1), trials.size()),
                Comparator.comparingDouble(
                        trial -> trial.result().window().output().getPercentileMs(99)));
        worst.addFigures(report);
        trials.forEach(trial -> trial.addFigures(report.addRow("trials")));
        return worst.result();
    }

    /** Offers twice the rate of {@code peak}, and reports the throughput as a fraction of the peak's. */
    public void measureOverload(LoadResult peak) {
        Trial trial = runTrial(2 * peak.phase().rate(), peak.phase().measuredSeconds());
        trial.addFigures(report.addSection("overload")
                .addFigure("fractionOfPeak", (double) trial.result().getHandledCount() / peak.getHandledCount()));
    }

    private Trial runTrial(int rate, int seconds) {
        LoadPhase phase = new LoadPhase(rate, 0, SETTLE_SECONDS, seconds, PeerTraffic.OUTPUT_INTERVAL);
        RunningPhase running = generator.startPhase(phase, LoadObserver.NONE);
        CpuMeter cpuMeter = new CpuMeter(serverCpuSeconds);
        cpuMeter.measureWindow(running);
        Trial trial = new Trial(running.awaitResult(), cpuMeter);
        trials.add(trial);
        Report line = new Report();
        trial.addFigures(line);
        Progress.printLine("trial %s", line);
        return trial;
    }
}
