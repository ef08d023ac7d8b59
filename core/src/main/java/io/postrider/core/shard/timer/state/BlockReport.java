package io.postrider.core.shard.timer.state;

/**
 * What a sender has reported about its blocked time. The times are on the mailbox's clock.
 *
 * @param blockedMs for a client the blocked time since its last message, and for an outbox the total lag of its mailbox
 * @param endMs when the block ended at the latest
 * @param hasExactEnd false if {@code endMs} is only the time of the report
 * @param nextMessageMs the sender's next message is not expected later
 */
public record BlockReport(long blockedMs, long endMs, boolean hasExactEnd, long nextMessageMs) {
    /** {@code endStampMs} is on the sender's clock, or 0 if it is unknown. */
    public static BlockReport of(long blockedMs, long endStampMs, long offsetMs, long reportMs, long nextMessageMs) {
        return new BlockReport(
                blockedMs,
                endStampMs == 0 ? reportMs : Math.min(reportMs, endStampMs + offsetMs),
                endStampMs != 0,
                nextMessageMs);
    }
}
