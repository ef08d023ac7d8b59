package io.postrider.routing.sending;

import io.postrider.protocol.model.Uncertainty;
import org.jspecify.annotations.Nullable;

/** A silence that the unacknowledged message {@code sequence} ended at {@code endMs} on the loop's clock, and the earlier ones. */
record PendingSilence(
        long sequence,
        int durationMs,
        long endMs,
        Uncertainty uncertainty,
        int count,
        @Nullable PendingSilence previous) {
    /** Of a client's messages, only the first that the mailbox lacks matters, and it is among the oldest. */
    static final int MAX_CLIENT_COUNT = 16;

    /** A link carries the silences of many devices. This exceeds what a shared relay passes on while timers wait for a dead client. */
    static final int MAX_LINK_COUNT = 128;

    /** Adds {@code offset} to the sequences, for messages that were sent before their channel was open. */
    static @Nullable PendingSilence renumber(@Nullable PendingSilence last, long offset) {
        return last == null
                ? null
                : new PendingSilence(
                        last.sequence + offset,
                        last.durationMs,
                        last.endMs,
                        last.uncertainty,
                        last.count,
                        renumber(last.previous, offset));
    }

    static PendingSilence append(
            @Nullable PendingSilence last, long sequence, int durationMs, long endMs, Uncertainty uncertainty) {
        return new PendingSilence(sequence, durationMs, endMs, uncertainty, last == null ? 1 : last.count + 1, last);
    }
}
