package io.postrider.bench.load;

import org.HdrHistogram.Histogram;

/**
 * The latencies of the messages that were intended in one period: the warm-up, or the measured window.
 *
 * @param hotMoving one sample for every {@code outputInterval} messages that met the move of a hot mailbox
 * @param ordinaryMoving one sample for each message that met another move
 */
public record PeriodLatencies(Latencies ack, Latencies output, Latencies hotMoving, Latencies ordinaryMoving) {
    /** The mutable form. */
    static final class Histograms {
        final Histogram ack = Latencies.createHistogram();
        final Histogram output = Latencies.createHistogram();
        final Histogram hotMoving = Latencies.createHistogram();
        final Histogram ordinaryMoving = Latencies.createHistogram();

        PeriodLatencies copyLatencies() {
            return new PeriodLatencies(
                    Latencies.copyOf(ack),
                    Latencies.copyOf(output),
                    Latencies.copyOf(hotMoving),
                    Latencies.copyOf(ordinaryMoving));
        }
    }

    PeriodLatencies mergeWith(PeriodLatencies other) {
        return new PeriodLatencies(
                ack.mergeWith(other.ack),
                output.mergeWith(other.output),
                hotMoving.mergeWith(other.hotMoving),
                ordinaryMoving.mergeWith(other.ordinaryMoving));
    }

    public void addFigures(Report report) {
        report.addFigure("ackP50Ms", ack.getPercentileMs(50)).addFigure("ackP99Ms", ack.getPercentileMs(99));
        addPercentiles(report, "latency", output).addFigure("latencySampleCount", output.getCount());
    }

    public void addMovingFigures(Report report, int outputInterval) {
        addPercentiles(report, "movingLatency", mergeMoving(outputInterval))
                .addFigure("movingSampleCount", hotMoving.getCount() + ordinaryMoving.getCount());
        addPercentiles(report, "hotMovingLatency", hotMoving).addFigure("hotMovingSampleCount", hotMoving.getCount());
        addPercentiles(report, "ordinaryMovingLatency", ordinaryMoving)
                .addFigure("ordinaryMovingSampleCount", ordinaryMoving.getCount());
    }

    public String formatSummary(int outputInterval) {
        return "ack %s, all %s, moving %s (hot %s, %d samples; ordinary %s, %d samples)"
                .formatted(
                        ack.formatPercentiles(),
                        output.formatPercentiles(),
                        mergeMoving(outputInterval).formatPercentiles(),
                        hotMoving.formatPercentiles(),
                        hotMoving.getCount(),
                        ordinaryMoving.formatPercentiles(),
                        ordinaryMoving.getCount());
    }

    /** Gives every message that met a move the same weight. */
    private Latencies mergeMoving(int outputInterval) {
        return hotMoving.multiplyCounts(outputInterval).mergeWith(ordinaryMoving);
    }

    private static Report addPercentiles(Report report, String prefix, Latencies latencies) {
        return report.addFigure(prefix + "P50Ms", latencies.getPercentileMs(50))
                .addFigure(prefix + "P99Ms", latencies.getPercentileMs(99))
                .addFigure(prefix + "MaxMs", latencies.getPercentileMs(100));
    }
}
