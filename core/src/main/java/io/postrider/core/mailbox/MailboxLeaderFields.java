package io.postrider.core.mailbox;

import org.jspecify.annotations.Nullable;

/** The unreplicated fields that most messages do not use. Here they follow the cache lines of {@link MailboxHotFields}. */
public abstract class MailboxLeaderFields extends MailboxHotFields {
    /** Replaces {@link Mailbox#moveHold} once the leader has refused messages. */
    public @Nullable TimerHold refusalHold;

    // The last Silence that a message ended, and that message's offset. silenceMs is 0 if there is none. These are
    // plain fields because an object for each would survive collections.
    public int silenceMs;
    public int silenceChannelId;
    public long silenceSequence;
    public long silenceOffset;
    public long silenceEndMs;

    /** The bytes that are counted in the node's budget. */
    public long chargedOutboxBytes;

    public long chargedDeadLetterBytes;

    MailboxLeaderFields(long id, MessageStore store) {
        super(id, store);
    }
}
