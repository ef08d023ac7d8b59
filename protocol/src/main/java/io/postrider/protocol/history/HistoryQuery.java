package io.postrider.protocol.history;

/**
 * Selects the messages of a mailbox that are in {@code offsets} and were accepted from {@code fromMs} and before {@code toMs}.
 *
 * @param isBackward whether {@code limit} keeps the last messages instead of the first
 * @param mailboxId 0, or in the remainder of a read the id of its mailbox, so that no later mailbox of that name continues it
 */
public record HistoryQuery(OffsetRange offsets, long fromMs, long toMs, int limit, boolean isBackward, long mailboxId) {
    /** Selects all messages. With a limit it keeps the last ones, until it is given a start. */
    public static final HistoryQuery ALL =
            new HistoryQuery(OffsetRange.ALL, 0, Long.MAX_VALUE, Integer.MAX_VALUE, true, 0);

    public HistoryQuery withFromOffset(long fromOffset) {
        return new HistoryQuery(
                new OffsetRange(fromOffset, offsets.beforeOffset()), fromMs, toMs, limit, false, mailboxId);
    }

    public HistoryQuery withBeforeOffset(long beforeOffset) {
        return withOffsets(new OffsetRange(offsets.fromOffset(), beforeOffset));
    }

    public HistoryQuery withFromMs(long newFromMs) {
        return new HistoryQuery(offsets, newFromMs, toMs, limit, false, mailboxId);
    }

    public HistoryQuery withToMs(long newToMs) {
        return new HistoryQuery(offsets, fromMs, newToMs, limit, isBackward, mailboxId);
    }

    public HistoryQuery withLimit(int newLimit) {
        return new HistoryQuery(offsets, fromMs, toMs, newLimit, isBackward, mailboxId);
    }

    public HistoryQuery withOffsets(OffsetRange newOffsets) {
        return new HistoryQuery(newOffsets, fromMs, toMs, limit, isBackward, mailboxId);
    }

    public HistoryQuery withMailboxId(long newMailboxId) {
        return new HistoryQuery(offsets, fromMs, toMs, limit, isBackward, newMailboxId);
    }

    /** Returns whether a message that was accepted from {@code minMs} to {@code maxMs} may be selected. */
    public boolean overlapsTimes(long minMs, long maxMs) {
        return maxMs >= fromMs && minMs < toMs;
    }

    /** Returns the offsets that are left after a read that has examined those up to {@code boundary}. */
    public OffsetRange getOffsetsAfter(long boundary) {
        return offsets.intersect(isBackward ? new OffsetRange(0, boundary) : new OffsetRange(boundary, Long.MAX_VALUE));
    }

    /** Returns the offsets that such a read has examined. */
    public OffsetRange getOffsetsUpTo(long boundary) {
        return offsets.intersect(isBackward ? new OffsetRange(boundary, Long.MAX_VALUE) : new OffsetRange(0, boundary));
    }

    /** Returns the boundary of a read that has examined all offsets. */
    public long getFinalBoundary() {
        return isBackward ? offsets.fromOffset() : offsets.beforeOffset();
    }
}
