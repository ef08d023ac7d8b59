package io.postrider.transport;

import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Decides when a connection loses so many packets that TCP should retransmit early. Early retransmission also shortens
 * delayed acknowledgements, which would add packets to healthy connections. See journal/design/connections.md.
 */
final class LossDetector {
    private static final long SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(200);
    /** On a connection that rarely writes, a sample would otherwise add a system call to each write. */
    private static final int MIN_WRITES_PER_SAMPLE = 8;

    private static final double TOLERATED_RETRANSMISSIONS_PER_WRITE = 0.02;
    private static final double LOSSY_SCORE = 2;
    private static final double MAX_SCORE = 10;

    private final LongSupplier retransmissionCounter;
    private final Consumer<Boolean> lossListener;
    private long sampledAtNs;
    private long retransmissionCount;
    private long unsampledWriteCount;

    /** A leaky bucket that retransmissions fill and writes drain. */
    private double score;

    private boolean isLossy;

    LossDetector(LongSupplier retransmissionCounter, Consumer<Boolean> lossListener, long nowNs) {
        this.retransmissionCounter = retransmissionCounter;
        this.lossListener = lossListener;
        sampledAtNs = nowNs;
    }

    void recordWrite(long nowNs) {
        score -= TOLERATED_RETRANSMISSIONS_PER_WRITE;
        if (++unsampledWriteCount < MIN_WRITES_PER_SAMPLE || nowNs - sampledAtNs < SAMPLE_INTERVAL_NS) {
            return;
        }
        sampledAtNs = nowNs;
        unsampledWriteCount = 0;
        long previousCount = retransmissionCount;
        retransmissionCount = retransmissionCounter.getAsLong();
        score = Math.clamp(score + (retransmissionCount - previousCount), 0, MAX_SCORE);
        if (isLossy ? score == 0 : score >= LOSSY_SCORE) {
            isLossy = !isLossy;
            lossListener.accept(isLossy);
        }
    }
}
