package io.postrider.bench.load;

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
    private final PeriodLatencies.Histograms warmUp = new PeriodLatencies.Histograms();
    private final PeriodLatencies.Histograms window = new PeriodLatencies.Histograms();
    private Histogram recentAckLatency = Latencies.createHistogram();
    private Histogram recentOutputLatency = Latencies.createHistogram();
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
        selectPeriod(intendedMicros).ack.recordValue(nowMicros - intendedMicros);
        observer.onAck(channel, sequence, intendedMicros, nowMicros);
    }

    synchronized void recordOutput(long intendedMicros, OutputRequest request) {
        if (intendedMicros < startMicros) {
            // The phase that requested it has already reported itself incomplete.
            return;
        }
        pendingCount--;
        long nowMicros = RunClock.getMicros();
        long latencyMicros = nowMicros - intendedMicros;
        PeriodLatencies.Histograms period = selectPeriod(intendedMicros);
        if (request != OutputRequest.REGULAR) {
            recentMaxMovingMicros = Math.max(recentMaxMovingMicros, latencyMicros);
            (request == OutputRequest.REGULAR_IN_HOT_MOVE ? period.hotMoving : period.ordinaryMoving)
                    .recordValue(latencyMicros);
        }
        if (request != OutputRequest.ADDITIONAL_IN_ORDINARY_MOVE) {
            recentOutputLatency.recordValue(latencyMicros);
            period.output.recordValue(latencyMicros);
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

    /** Returns what happened since the previous call. The histograms are compressed outside the lock. */
    LoadInterval takeInterval() {
        Histogram ackLatency;
        Histogram outputLatency;
        long messageCount;
        long maxMovingMicros;
        long maxLagMicros;
        synchronized (this) {
            ackLatency = recentAckLatency;
            outputLatency = recentOutputLatency;
            messageCount = recentSentCount;
            maxMovingMicros = recentMaxMovingMicros;
            maxLagMicros = recentMaxLagMicros;
            recentAckLatency = new Histogram(ackLatency);
            recentOutputLatency = new Histogram(outputLatency);
            recentSentCount = 0;
            recentMaxMovingMicros = 0;
            recentMaxLagMicros = 0;
        }
        return new LoadInterval(
                messageCount,
                Latencies.copyOf(ackLatency),
                Latencies.copyOf(outputLatency),
                maxMovingMicros,
                maxLagMicros);
    }

    /** Returns the phase with the length that its window has after {@link RunningPhase#endWindow}. */
    LoadPhase getActualPhase() {
        return phase.withMeasuredSeconds((int) ((windowEndMicros - windowStartMicros) / RunClock.SECOND));
    }

    synchronized LoadResult createResult() {
        return new LoadResult(
                getActualPhase(),
                sentCount,
                windowOutputCount,
                !failed && pendingCount == 0,
                warmUp.copyLatencies(),
                window.copyLatencies());
    }

    private PeriodLatencies.Histograms selectPeriod(long intendedMicros) {
        return intendedMicros < windowStartMicros ? warmUp : window;
    }
}
