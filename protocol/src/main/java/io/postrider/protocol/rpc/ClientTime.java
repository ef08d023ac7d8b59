package io.postrider.protocol.rpc;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The clock of a client when it created a batch, and its promise. Each message of that batch starts with a stamp: the low 32 bits of
 * its send time on this clock.
 *
 * @param lagMs by how much the clock is behind the client's wall clock, because it has stopped
 * @param hasEventTimes whether the stamps may become event times
 * @param wallOffsetMs what an earlier response gave as the cluster's wall clock minus the client's, or null
 * @param promiseMs all messages with an earlier stamp are acknowledged, if the client sends them to this shard; 0 promises nothing
 * @param delayedMailboxIds the exceptions to the promise
 */
public record ClientTime(
        long clientKey,
        long nowMs,
        long lagMs,
        boolean hasEventTimes,
        @Nullable Long wallOffsetMs,
        long promiseMs,
        List<Long> delayedMailboxIds) {
    public static final int STAMP_BYTES = Integer.BYTES;

    /** Returns the time with the low bits of {@code stamp} that is at most {@code nowMs}. */
    public static long expandStamp(int stamp, long nowMs) {
        return nowMs - Math.max(0, (int) nowMs - stamp);
    }
}
