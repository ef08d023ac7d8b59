package io.postrider.core.shard.timer.state;

import io.postrider.protocol.codec.Field;

/**
 * A committed timer of a group.
 *
 * @param dueMs a time on the mailbox's clock
 * @param repeatMs the period, or 0 for a single expiration
 * @param generation in entries of format 1, identifies the expiration. If negative, that many successive periods were skipped.
 * @param queued only in entries of format 1: whether the expiration is in the inbox
 * @param senderMask the {@link SenderHash} of the message whose run last set it
 * @param doubtMs if not 0, it may have expired in a history that a forced recovery has lost, which then lasted at most this much longer
 * @param isEventBased whether it counts from an event time, and not from a run
 * @param delayMs the delay with which it was set if {@code isEventBased}, and otherwise 0
 */
public record Timer(
        String name,
        long dueMs,
        long repeatMs,
        long generation,
        boolean queued,
        int senderMask,
        long doubtMs,
        @Field(7) boolean isEventBased,
        @Field(8) long delayMs) {
    public Timer(String name, long dueMs, long repeatMs, long generation, boolean queued, int senderMask) {
        this(name, dueMs, repeatMs, generation, queued, senderMask, 0, false, 0);
    }

    public Timer withDoubt(long newDoubtMs) {
        return new Timer(name, dueMs, repeatMs, generation, queued, senderMask, newDoubtMs, isEventBased, delayMs);
    }
}
