package io.postrider.core.mailbox;

import org.jspecify.annotations.Nullable;

/** The unreplicated fields that most messages do not use. Here they follow the cache lines of {@link MailboxHotFields}. */
public abstract class MailboxLeaderFields extends MailboxHotFields {
    /** Replaces {@link Mailbox#moveHold} once the leader has refused messages. */
    public @Nullable TimerHold refusalHold;

    /** Null unless a recent message has ended a silence that matters downstream. */
    public @Nullable RelayedSilences relayedSilences;

    /** The last message whose silence was forwarded ahead of a lagging group. */
    public long unorderedOffset;

    /** When a lagging group's first send to a destination last followed such a silence, on the shard's clock. */
    public long lastUnorderedSendMs;

    /** When timers downstream last awaited this relay, on the shard's clock. */
    public long lastForwardingWaitMs;

    // The timeout that this leader has announced to the sources of the channels up to that id.
    public long announcedTimeoutMs;
    public int announcedChannelId;

    /** The bytes that are counted in the node's budget. */
    public long chargedOutboxBytes;

    public long chargedDeadLetterBytes;

    // What this replica, whatever its role, has charged for the mailbox itself and for the values that it shares.
    public long chargedHeapBytes;
    public Object @Nullable [] chargedValues;

    MailboxLeaderFields(long id, MessageStore store) {
        super(id, store);
    }
}
