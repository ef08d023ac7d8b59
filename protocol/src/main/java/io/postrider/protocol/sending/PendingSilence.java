package io.postrider.protocol.sending;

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
    /** Only the first message that the mailbox lacks matters, and it is among the oldest. */
    private static final int MAX_COUNT = 16;

    /** Adds {@code offset} to the sequences, for messages that were sent before their channel was open. */
    static @Nullable PendingSilence renumber(@Nullable PendingSilence last, long offset) {
        return last == null
                ? null
                : append(
                        renumber(last.previous, offset),
                        last.sequence + offset,
                        last.durationMs,
                        last.endMs,
                        last.uncertainty);
    }

    static PendingSilence append(
            @Nullable PendingSilence last, long sequence, int durationMs, long endMs, Uncertainty uncertainty) {
        return last != null && last.count == MAX_COUNT
                ? last
                : new PendingSilence(sequence, durationMs, endMs, uncertainty, last == null ? 1 : last.count + 1, last);
    }
}
