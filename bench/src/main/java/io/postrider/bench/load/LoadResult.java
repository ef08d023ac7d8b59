package io.postrider.bench.load;

/**
 * The measurements of one phase.
 *
 * @param sentCount messages sent in the whole phase
 * @param windowOutputCount regular outputs that arrived in the measured window
 * @param complete whether every scheduled message was sent and saved, and every requested output arrived
 */
public record LoadResult(
        LoadPhase phase,
        long sentCount,
        long windowOutputCount,
        boolean complete,
        PeriodLatencies warmUp,
        PeriodLatencies window) {
    private static final int MAX_BACKLOG_GROWTH_MS = 300;
    private static final int MAX_MEDIAN_MS = 1000;
    private static final int MAX_P99_MS = 3000;
    private static final int MAX_LATENCY_MS = 10_000;

    /** Returns the highest output latency of the warm-up and the window. */
    public long getMaxLatencyMicros() {
        return Math.max(warmUp.output().getMaxMicros(), window.output().getMaxMicros());
    }

    /** Returns the messages handled in the window: each output stands for {@code outputInterval} of them. */
    public long getHandledCount() {
        return windowOutputCount * phase.outputInterval();
    }

    public long getHandledPerSecond() {
        return getHandledCount() / phase.measuredSeconds();
    }

    /** Returns the backlog that the window added, in milliseconds of the offered load. */
    public double getBacklogGrowthMs() {
        return 1000.0
                * phase.measuredSeconds()
                * (1 - (double) windowOutputCount / window.output().getCount());
    }

    public boolean isSustained() {
        return complete
                && getBacklogGrowthMs() <= MAX_BACKLOG_GROWTH_MS
                && window.output().getPercentileMs(50) < MAX_MEDIAN_MS
                && window.output().getPercentileMs(99) < MAX_P99_MS
                && window.output().getPercentileMs(100) < MAX_LATENCY_MS;
    }

    public void addFigures(Report report) {
        report.addFigure("rate", phase.rate())
                .addFigure("warmUpSeconds", phase.getWarmUpSeconds())
                .addFigure("durationSeconds", phase.measuredSeconds())
                .addFigure("messageCount", sentCount)
                .addFigure("handledPerSecond", getHandledPerSecond())
                .addFigure("sustained", isSustained());
        window.addFigures(report);
    }

    public void addMovingAndWarmUpFigures(Report report) {
        window.addMovingFigures(report, phase.outputInterval());
        Report section = report.addSection("warmUp");
        warmUp.addFigures(section);
        warmUp.addMovingFigures(section, phase.outputInterval());
    }

    /** Combines the results of two processes that ran the same phase on different channels. */
    public LoadResult mergeWith(LoadResult other) {
        return new LoadResult(
                phase,
                sentCount + other.sentCount,
                windowOutputCount + other.windowOutputCount,
                complete && other.complete,
                warmUp.mergeWith(other.warmUp),
                window.mergeWith(other.window));
    }
}
