package io.postrider.bench.load;

import java.util.Locale;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** The counters and histograms of one phase. Only samples and batch totals reach it, so one lock suffices. */
final class PhaseRecorder {
    final LoadPhase phase;
    final long startMicros;
    final long windowStartMicros;
    volatile long windowEndMicros;

    private final LoadObserver observer;
    private final Gate gate;
    private final Histogram ackLatency = Latencies.createHistogram();
    private final Histogram outputLatency = Latencies.createHistogram();
    private final Histogram movingLatency = Latencies.createHistogram();
    private final Histogram recentAckLatency = Latencies.createHistogram();
    private final Histogram recentOutputLatency = Latencies.createHistogram();
    private long recentMaxMovingMicros;
    private long recentSentCount;
    private long recentMaxLagMicros;
    private long lastSendMicros;
    private long sentCount;
    private long windowOutputCount;
    private long pendingCount;
    private boolean failed;

    PhaseRecorder(LoadPhase phase, long startMicros, LoadObserver observer, Gate gate) {
        this.phase = phase;
        this.startMicros = startMicros;
        this.observer = observer;
        this.gate = gate;
        windowStartMicros = startMicros + phase.getWarmUpSeconds() * RunClock.SECOND;
        windowEndMicros = windowStartMicros + phase.measuredSeconds() * RunClock.SECOND;
    }

    /** Records a batch of sends, the last of which was due at {@code intendedMicros}. */
    synchronized void recordSends(int messageCount, int outputCount, long intendedMicros) {
        lastSendMicros = RunClock.getMicros();
        sentCount += messageCount;
        recentSentCount += messageCount;
        pendingCount += outputCount;
        recentMaxLagMicros = Math.max(recentMaxLagMicros, lastSendMicros - intendedMicros);
    }

    synchronized long getLastSendMicros() {
        return lastSendMicros;
    }

    synchronized void recordUnsentMessages() {
        failed = true;
    }

    /** Returns the callback that times the acknowledgement of the next message of {@code channel}. */
    synchronized LoadChannel.AckCallback sampleAck(LoadChannel channel, long intendedMicros) {
        long sequence = channel.getSequence() + 1;
        pendingCount++;
        observer.onSend(channel, sequence);
        return error -> recordAck(channel, sequence, intendedMicros, error);
    }

    private synchronized void recordAck(
            LoadChannel channel, long sequence, long intendedMicros, @Nullable Throwable error) {
        pendingCount--;
        if (error != null) {
            failed = true;
            gate.addViolation("message " + sequence + " of channel " + channel.getId() + " was refused: " + error);
            observer.onRefusal(channel, sequence, error);
            return;
        }
        long nowMicros = RunClock.getMicros();
        recentAckLatency.recordValue(nowMicros - intendedMicros);
        if (intendedMicros >= windowStartMicros) {
            ackLatency.recordValue(nowMicros - intendedMicros);
        }
        observer.onAck(channel, sequence, intendedMicros, nowMicros);
    }

    synchronized void recordOutput(long intendedMicros, OutputRequest request, boolean moving) {
        if (intendedMicros < startMicros) {
            // The phase that requested it has already reported itself incomplete.
            return;
        }
        pendingCount--;
        long nowMicros = RunClock.getMicros();
        long latencyMicros = nowMicros - intendedMicros;
        boolean measured = intendedMicros >= windowStartMicros;
        if (moving) {
            recentMaxMovingMicros = Math.max(recentMaxMovingMicros, latencyMicros);
            if (measured) {
                movingLatency.recordValue(latencyMicros);
            }
        }
        if (request == OutputRequest.REGULAR) {
            recentOutputLatency.recordValue(latencyMicros);
            if (measured) {
                outputLatency.recordValue(latencyMicros);
            }
            if (nowMicros >= windowStartMicros && nowMicros < windowEndMicros) {
                windowOutputCount++;
            }
            observer.onOutput(intendedMicros, nowMicros);
        }
    }

    /** Returns the number of sampled acknowledgements and requested outputs that have not arrived. */
    synchronized long getPendingCount() {
        return pendingCount;
    }

    /** Describes the time since the previous call. */
    synchronized String takeTimelineLine() {
        long second = Math.round((RunClock.getMicros() - windowStartMicros) / 1e6);
        String line = String.format(
                Locale.ROOT,
                "%-7s %4ds sent=%-8d handled=%-8d ackP99=%-7.1f p50=%-7.1f p99=%-7.1f max=%-7.1f movingMax=%-7.1f"
                        + " senderLag=%.1f",
                second <= 0 ? "warm-up" : second <= getMeasuredSeconds() ? "measure" : "drain",
                second,
                recentSentCount,
                recentOutputLatency.getTotalCount() * phase.outputInterval(),
                RunClock.toMillis(recentAckLatency.getValueAtPercentile(99)),
                RunClock.toMillis(recentOutputLatency.getValueAtPercentile(50)),
                RunClock.toMillis(recentOutputLatency.getValueAtPercentile(99)),
                RunClock.toMillis(recentOutputLatency.getMaxValue()),
                RunClock.toMillis(recentMaxMovingMicros),
                RunClock.toMillis(recentMaxLagMicros));
        recentAckLatency.reset();
        recentOutputLatency.reset();
        recentSentCount = 0;
        recentMaxMovingMicros = 0;
        recentMaxLagMicros = 0;
        return line;
    }

    private int getMeasuredSeconds() {
        return (int) ((windowEndMicros - windowStartMicros) / RunClock.SECOND);
    }

    synchronized LoadResult createResult() {
        return new LoadResult(
                new LoadPhase(
                        phase.rate(),
                        phase.rampSeconds(),
                        phase.settleSeconds(),
                        getMeasuredSeconds(),
                        phase.outputInterval()),
                sentCount,
                windowOutputCount,
                !failed && pendingCount == 0,
                Latencies.copyOf(ackLatency),
                Latencies.copyOf(outputLatency),
                Latencies.copyOf(movingLatency));
    }
}
