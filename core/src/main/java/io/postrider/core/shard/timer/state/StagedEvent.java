package io.postrider.core.shard.timer.state;

import io.postrider.protocol.codec.Field;
import io.postrider.protocol.model.SuppliedTimes;
import io.postrider.protocol.model.TimeFlags;

/**
 * A saved message that has no offset yet, or with {@code postponementMs} the postponement of its sender's timers.
 *
 * @param timeMs its event time, or the start of the block
 * @param flags its {@code TimeFlags}
 * @param sentAtMs the time that its sender has supplied, the send time of a late message, or 0
 */
public record StagedEvent(
        long timeMs,
        String sender,
        long acceptedAtMs,
        long sequence,
        int flags,
        byte[] body,
        long postponementMs,
        long sentAtMs,
        @Field(8) Source source) {
    private static final int OVERHEAD_BYTES = 112;

    public enum Source {
        /** Format 4 did not record it. */
        UNKNOWN,
        CLIENT,
        LINK
    }

    public boolean isMessage() {
        return postponementMs == 0;
    }

    StagedEvent addDelay(long delayMs) {
        long sentMs = sentAtMs + (isLate() ? delayMs : 0);
        return new StagedEvent(
                timeMs + delayMs, sender, acceptedAtMs, sequence, flags, body, postponementMs, sentMs, source);
    }

    /** Returns whether {@code sentAtMs} is a send time that precedes {@code timeMs}. */
    public boolean isLate() {
        return sentAtMs != SuppliedTimes.NONE && (flags & TimeFlags.SUPPLIED) == 0;
    }

    public StagedEvent withTime(long newTimeMs) {
        return new StagedEvent(
                newTimeMs, sender, acceptedAtMs, sequence, flags, body, postponementMs, sentAtMs, source);
    }

    /** Returns the approximate heap use. */
    public long getByteCount() {
        return OVERHEAD_BYTES + (long) body.length;
    }
}
