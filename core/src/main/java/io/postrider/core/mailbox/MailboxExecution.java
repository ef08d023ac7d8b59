package io.postrider.core.mailbox;

import org.jspecify.annotations.Nullable;

/**
 * The part of a mailbox that is not replicated. Only the leader uses it, except for {@link #snapshotNumber}.
 *
 * <p>It is a superclass and not a separate object, which saves a cache miss for each message.
 */
public abstract class MailboxExecution extends Inbox {
    /** The leader predicts no message until it has applied this many entries of its term. */
    public long predictionBarrier;

    /** Whether the scheduler knows of new events. */
    public boolean scheduled;

    /** Whether an operation waits for a change. */
    public boolean watched;

    /** Set while a move copies this mailbox. */
    public @Nullable ChangeTracker changeTracker;

    /** The window that {@link #windowMessageCount} and {@link #isAmongHottest} belong to. */
    public int rateWindowId;

    public int windowMessageCount;
    public boolean isAmongHottest;

    /** Replaces {@link Mailbox#moveHold} once the leader has refused messages. */
    public @Nullable TimerHold refusalHold;

    // The last Silence that a message ended, and that message's offset. silenceMs is 0 if there is none. These are
    // plain
    // fields because an object for each would survive collections.
    public int silenceMs;
    public int silenceChannelId;
    public long silenceSequence;
    public long silenceOffset;
    public long silenceEndMs;

    /** The last snapshot of this replica that needs nothing more from this mailbox. */
    public int snapshotNumber;

    /** The bytes that are counted in the node's budget. */
    public long chargedOutboxBytes;

    public long chargedDeadLetterBytes;

    /** The bytes that unapplied commits will add to the outbox. */
    public long proposedEffectBytes;

    MailboxExecution(MessageStore store) {
        super(store);
    }
}
