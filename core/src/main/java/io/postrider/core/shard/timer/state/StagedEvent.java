package io.postrider.core.shard.timer.state;

/**
 * A saved message that has no offset yet, or with {@code postponementMs} the postponement of its sender's timers.
 *
 * @param timeMs its event time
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
        long sentAtMs) {
    private static final int OVERHEAD_BYTES = 112;

    public boolean isMessage() {
        return postponementMs == 0;
    }

    StagedEvent addDelay(long delayMs) {
        return new StagedEvent(timeMs + delayMs, sender, acceptedAtMs, sequence, flags, body, postponementMs, sentAtMs);
    }

    /** Returns the approximate heap use. */
    public long getByteCount() {
        return OVERHEAD_BYTES + (long) body.length;
    }
}
