package io.postrider.transport.datagram;

import io.postrider.protocol.runtime.EventLoop;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** A client's end of a {@link SegmentedStream}. It sends datagrams only after the answer to a probe, and stops at the first loss. */
public final class ClientStream extends SegmentedStream {
    /** With shorter gaps between writes, TCP's acknowledgement travels with the next request. */
    private static final long MIN_MEAN_GAP_NS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final long MAX_COUNTED_GAP_NS = 4 * MIN_MEAN_GAP_NS;

    /** The least retransmission timeout of Linux's TCP. */
    private static final long MIN_TIMEOUT_NS = 2 * ServerStream.ACKNOWLEDGEMENT_DELAY_NS;

    private static final long MIN_PROBE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long MAX_PROBE_INTERVAL_NS = TimeUnit.MINUTES.toNanos(5);

    /** A probe doubles the interval, and about 180 answers halve it, so a link that loses 1% of its packets ends up with TCP. */
    private static final int PROBE_INTERVAL_DECAY_SHIFT = 8;

    private final Runnable timeoutTask = this::onTimeout;
    private long lastWriteAtNs;
    private long meanGapNs;
    private long probeIntervalNs = MIN_PROBE_INTERVAL_NS;
    private long nextProbeAtNs;
    private long probedAtNs;
    private long roundTripNs;
    private long timerOffset;
    private boolean isProbeDue;
    private boolean isPathOpen;

    public ClientStream(EventLoop loop, StreamWriter socket, Supplier<ByteBuffer> outputSource) {
        super(loop, socket, outputSource);
        lastWriteAtNs = loop.getNanoTime();
        nextProbeAtNs = lastWriteAtNs;
    }

    @Override
    boolean chooseDatagram(int byteCount) {
        long nowNs = loop.getNanoTime();
        meanGapNs += (Math.min(nowNs - lastWriteAtNs, MAX_COUNTED_GAP_NS) - meanGapNs) / 8;
        lastWriteAtNs = nowNs;
        if (meanGapNs < MIN_MEAN_GAP_NS || !segments.fitsDatagram(byteCount)) {
            return false;
        }
        if (isPathOpen) {
            startTimeout();
        } else if (!isProbeDue && nowNs - nextProbeAtNs >= 0) {
            // The current write occupies the output buffer.
            isProbeDue = true;
            loop.execute(this::sendProbe);
        }
        return isPathOpen;
    }

    @Override
    void onSocketSegment() {
        updateTimeout();
    }

    /** A late response reopens the path as well, because it shows that the node was slow and nothing was lost. */
    @Override
    void onDatagram(boolean hasNewBytes) {
        if (roundTripNs == 0) {
            roundTripNs = Math.clamp(loop.getNanoTime() - probedAtNs, 1, MIN_TIMEOUT_NS);
        }
        isPathOpen = true;
        probeIntervalNs -= (probeIntervalNs - MIN_PROBE_INTERVAL_NS) >> PROBE_INTERVAL_DECAY_SHIFT;
        updateTimeout();
    }

    private void sendProbe() {
        isProbeDue = false;
        probedAtNs = loop.getNanoTime();
        probeIntervalNs = Math.min(2 * probeIntervalNs, MAX_PROBE_INTERVAL_NS);
        nextProbeAtNs = probedAtNs + probeIntervalNs;
        sendEmptyDatagram();
    }

    private void startTimeout() {
        if (!hasTimer()) {
            timerOffset = segments.getAcknowledgedOffset();
            startTimer(MIN_TIMEOUT_NS + roundTripNs, timeoutTask);
        }
    }

    private void updateTimeout() {
        if (segments.getAcknowledgedOffset() > timerOffset) {
            cancelTimer();
            if (segments.getPendingBytes() > 0) {
                startTimeout();
            }
        }
    }

    private void onTimeout() {
        isPathOpen = false;
        nextProbeAtNs = loop.getNanoTime() + probeIntervalNs;
        writePendingBytes();
    }
}
