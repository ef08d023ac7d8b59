package io.postrider.bench.analysis;

import io.postrider.bench.load.Latencies;
import io.postrider.bench.load.LoadChannel;
import io.postrider.bench.load.LoadObserver;
import io.postrider.bench.load.Report;
import io.postrider.bench.load.RunClock;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.HdrHistogram.Histogram;

/** Measures how long acknowledgements stop after a fault, and the latency during the fault and after its end. */
public final class FailoverObserver implements LoadObserver {
    /** The messages intended within this time of the fault reveal for how long acknowledgements stopped. */
    private static final long PROBE_MICROS = 100 * RunClock.MILLISECOND;

    private static final long BASELINE_MICROS = 3 * RunClock.SECOND;
    private static final long ADAPTATION_MICROS = 5 * RunClock.SECOND;
    private static final long BUCKET_MICROS = 100 * RunClock.MILLISECOND;
    private static final long MIN_THRESHOLD_MICROS = 50 * RunClock.MILLISECOND;
    private static final int NORMAL_BUCKET_COUNT = 10;

    private final Histogram baseline = Latencies.createHistogram();
    private final Histogram adapted = Latencies.createHistogram();
    private final IntArrayList outputCounts = new IntArrayList();
    private final IntArrayList slowOutputCounts = new IntArrayList();
    private long faultMicros = Long.MAX_VALUE;
    private long thresholdMicros;
    private long faultEndMicros = Long.MAX_VALUE;
    private long outageMicros;
    private long faultMaxMicros;
    private long returnMaxMicros;

    /** Sets the time at which the fault will be injected. */
    public synchronized void scheduleFault(long timeMicros) {
        faultMicros = timeMicros;
    }

    public synchronized void scheduleFaultEnd(long timeMicros) {
        faultEndMicros = timeMicros;
    }

    @Override
    public synchronized void onAck(LoadChannel channel, long sequence, long intendedMicros, long nowMicros) {
        if (Math.abs(faultMicros - intendedMicros) <= PROBE_MICROS) {
            outageMicros = Math.max(outageMicros, nowMicros - intendedMicros);
        }
    }

    @Override
    public synchronized void onOutput(long intendedMicros, long nowMicros) {
        long latencyMicros = nowMicros - intendedMicros;
        if (intendedMicros >= faultEndMicros) {
            returnMaxMicros = Math.max(returnMaxMicros, latencyMicros);
        } else if (nowMicros >= faultMicros) {
            faultMaxMicros = Math.max(faultMaxMicros, latencyMicros);
            if (intendedMicros - faultMicros >= ADAPTATION_MICROS) {
                adapted.recordValue(latencyMicros);
            }
        }
        if (nowMicros < faultMicros) {
            if (nowMicros >= faultMicros - BASELINE_MICROS) {
                baseline.recordValue(latencyMicros);
            }
        } else if (intendedMicros >= faultMicros) {
            if (thresholdMicros == 0) {
                thresholdMicros = Math.max(MIN_THRESHOLD_MICROS, 2 * baseline.getValueAtPercentile(99));
            }
            int bucket = (int) ((intendedMicros - faultMicros) / BUCKET_MICROS);
            addCount(outputCounts, bucket, 1);
            addCount(slowOutputCounts, bucket, latencyMicros > thresholdMicros ? 1 : 0);
        }
    }

    /** Returns the longest wait for the acknowledgement of a message intended within 100 ms of the fault. */
    public synchronized double getFailoverMs() {
        return RunClock.toMillis(outageMicros);
    }

    /**
     * Returns the time from the fault to the first whole second in which p99 is normal, or NaN if there is none. Normal
     * means at most 50 ms, or twice the p99 before the fault.
     */
    public synchronized double computeCatchUpMs() {
        for (int first = 0; first + NORMAL_BUCKET_COUNT <= outputCounts.size(); first++) {
            int end = first + NORMAL_BUCKET_COUNT;
            int slowCount = slowOutputCounts.subList(first, end).intStream().sum();
            if (slowCount * 100L <= outputCounts.subList(first, end).intStream().sum()) {
                return RunClock.toMillis(first * BUCKET_MICROS);
            }
        }
        return Double.NaN;
    }

    public synchronized void addFigures(Report report) {
        report.addFigure("failoverMs", getFailoverMs())
                .addFigure("catchUpMs", computeCatchUpMs())
                .addFigure("caughtUp", !Double.isNaN(computeCatchUpMs()))
                .addFigure("normalLatencyMs", RunClock.toMillis(thresholdMicros))
                .addFigure("baselineP99Ms", Latencies.copyOf(baseline).getPercentileMs(99))
                .addFigure("faultLatencyMaxMs", RunClock.toMillis(faultMaxMicros))
                .addFigure("adaptedP99Ms", Latencies.copyOf(adapted).getPercentileMs(99))
                .addFigure("returnLatencyMaxMs", RunClock.toMillis(returnMaxMicros));
    }

    private static void addCount(IntArrayList counts, int bucket, int increment) {
        counts.size(Math.max(counts.size(), bucket + 1));
        counts.set(bucket, counts.getInt(bucket) + increment);
    }
}
