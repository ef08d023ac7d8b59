package io.postrider.core.shard.term;

import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.rpc.MessageRun;
import java.util.concurrent.TimeUnit;

/**
 * Follows a shard's main stream, which consists of its largest batches of messages. Each of those gets an entry. Smaller batches and
 * commands that nothing waits for join the next one. See journal/design/one-entry-per-batch.md.
 */
final class StreamTracker {
    /** A stream with longer gaps is not awaited. */
    private static final long MAX_WAIT_NS = TimeUnit.MILLISECONDS.toNanos(45);

    private static final int SMOOTHING_COUNT = 8;

    private long lastBatchNs;
    private long meanBatchBytes;
    private boolean isPipelined;

    /** A decaying maximum, because several senders together have uneven gaps. */
    private long maxGapNs = MAX_WAIT_NS;

    StreamTracker(long nowNs) {
        lastBatchNs = nowNs - MAX_WAIT_NS;
    }

    /** Returns whether the batch {@code runs} belongs to the main stream. */
    boolean recordBatch(long nowNs, Slice runs) {
        int byteCount = runs.length();
        long gapNs = Math.min(nowNs - lastBatchNs, MAX_WAIT_NS);
        if (2L * byteCount < meanBatchBytes && gapNs < MAX_WAIT_NS) {
            return false;
        }
        lastBatchNs = nowNs;
        maxGapNs = Math.max(gapNs, maxGapNs - maxGapNs / (2 * SMOOTHING_COUNT));
        isPipelined = MessageRun.hasSeveralMessages(runs);
        // One large message is not a stream.
        meanBatchBytes += (Math.min(byteCount, 4 * meanBatchBytes + 1024) - meanBatchBytes) / SMOOTHING_COUNT;
        return true;
    }

    /** Returns false if the last batch had a single message, whose sender may await each of its calls. */
    boolean isPipelined() {
        return isPipelined;
    }

    /** Returns the time until the stream's next batch is overdue, or 0 if there is no stream. */
    long getRemainingWaitNs(long nowNs) {
        return Math.max(0, lastBatchNs + getWaitNs() - nowNs);
    }

    /** Returns for how long after a batch the next one is awaited. */
    long getWaitNs() {
        long waitNs = maxGapNs * 5 / 4;
        return waitNs > MAX_WAIT_NS ? 0 : waitNs;
    }

    /** After a busy mailbox has left, the batches of the others would seem too small for an entry. */
    void resetBatchSize() {
        meanBatchBytes = 0;
    }
}
