package io.postrider.bench.load;

/**
 * The measurements of one phase. Latencies cover the messages whose intended send time is in the measured window.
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
        Latencies ackLatency,
        Latencies outputLatency,
        Latencies movingLatency) {
    private static final int MAX_BACKLOG_GROWTH_MS = 300;
    private static final int MAX_MEDIAN_MS = 1000;
    private static final int MAX_P99_MS = 3000;

    /** Returns the messages handled in the window: each output stands for {@code outputInterval} of them. */
    public long getHandledCount() {
        return windowOutputCount * phase.outputInterval();
    }

    public long getHandledPerSecond() {
        return getHandledCount() / phase.measuredSeconds();
    }

    /** Returns the backlog that the window added, in milliseconds of the offered load. */
    public double getBacklogGrowthMs() {
        return 1000.0 * phase.measuredSeconds() * (1 - (double) windowOutputCount / outputLatency.getCount());
    }

    public boolean isSustained() {
        return complete
                && getBacklogGrowthMs() <= MAX_BACKLOG_GROWTH_MS
                && outputLatency.getPercentileMs(50) < MAX_MEDIAN_MS
                && outputLatency.getPercentileMs(99) < MAX_P99_MS;
    }

    public void addFigures(Report report) {
        report.addFigure("rate", phase.rate())
                .addFigure("warmUpSeconds", phase.getWarmUpSeconds())
                .addFigure("durationSeconds", phase.measuredSeconds())
                .addFigure("messageCount", sentCount)
                .addFigure("handledPerSecond", getHandledPerSecond())
                .addFigure("sustained", isSustained())
                .addFigure("ackP50Ms", ackLatency.getPercentileMs(50))
                .addFigure("ackP99Ms", ackLatency.getPercentileMs(99))
                .addFigure("latencyP50Ms", outputLatency.getPercentileMs(50))
                .addFigure("latencyP99Ms", outputLatency.getPercentileMs(99))
                .addFigure("latencyMaxMs", outputLatency.getPercentileMs(100))
                .addFigure("latencySampleCount", outputLatency.getCount());
    }

    /** Combines the results of two processes that ran the same phase on different channels. */
    public LoadResult mergeWith(LoadResult other) {
        return new LoadResult(
                phase,
                sentCount + other.sentCount,
                windowOutputCount + other.windowOutputCount,
                complete && other.complete,
                ackLatency.mergeWith(other.ackLatency),
                outputLatency.mergeWith(other.outputLatency),
                movingLatency.mergeWith(other.movingLatency));
    }
}
