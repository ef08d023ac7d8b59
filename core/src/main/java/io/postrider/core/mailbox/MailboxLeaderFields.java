package io.postrider.core.mailbox;

import io.postrider.core.shard.inbox.state.MessageStore;
import io.postrider.core.shard.timer.state.TimerHold;
import org.jspecify.annotations.Nullable;

/** The unreplicated fields that most messages do not use. Here they follow the cache lines of {@link MailboxHotFields}. */
public abstract class MailboxLeaderFields extends MailboxHotFields {
    /** Replaces {@link Mailbox#moveHold} once the leader has refused messages. */
    public @Nullable TimerHold refusalHold;

    /** Whether the leader raises the mailbox's release limit. */
    public boolean hasMerge;

    /** Whether the answer of a mailbox upstream has shown that it depends on this one. */
    public boolean isInCycle;

    /** Describes the sender or mailbox at the root of the wait, if the last frontier was seconds behind. */
    public @Nullable String awaitedInput;

    /** That limit once all proposed commands have applied, or 0. */
    public long proposedLimitMs;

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

    /** Forgets what the timers of an earlier term knew. */
    public final void clearPromises() {
        hasMerge = false;
        isInCycle = false;
        proposedLimitMs = 0;
        announcedTimeoutMs = 0;
        channels.asList().forEach(channel -> channel.progress = null);
    }
}
