package io.postrider.core.mailbox;

/**
 * The messages that subscriptions have released while their mailbox had no group. They end at its {@code retainedOffset}.
 *
 * @param keptEventCount the events that the inbox still keeps for the first group
 * @param discardedCount the messages that the first group will miss. Once there is one, no later message is kept.
 */
public record ReleasedMessages(long keptEventCount, long keptByteCount, long discardedCount) {
    public static final ReleasedMessages NONE = new ReleasedMessages(0, 0, 0);

    /** Adds the events from {@code fromOffset} up to {@code endOffset}. */
    public ReleasedMessages addEvents(Mailbox mailbox, long fromOffset, long endOffset) {
        return discardedCount > 0
                ? new ReleasedMessages(0, 0, discardedCount + countMessages(mailbox, fromOffset, endOffset))
                : new ReleasedMessages(
                        keptEventCount + endOffset - fromOffset,
                        keptByteCount + mailbox.inbox.measureEvents(fromOffset, endOffset),
                        0);
    }

    public ReleasedMessages discardKeptEvents(Mailbox mailbox) {
        long endOffset = mailbox.retainedOffset;
        return new ReleasedMessages(
                0, 0, discardedCount + countMessages(mailbox, endOffset - keptEventCount, endOffset));
    }

    /** Only groups and stamps cause other events, so a mailbox that never had one need not read its records. */
    private static long countMessages(Mailbox mailbox, long fromOffset, long endOffset) {
        return mailbox.lastGroupId == 0 && mailbox.lastEventTimeMs == 0
                ? endOffset - fromOffset
                : mailbox.inbox.countMessages(fromOffset, endOffset, 0);
    }
}
