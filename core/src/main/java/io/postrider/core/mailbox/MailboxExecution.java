package io.postrider.core.mailbox;

import io.postrider.core.shard.inbox.state.Inbox;
import io.postrider.core.shard.inbox.state.MessageStore;
import org.jspecify.annotations.Nullable;

/**
 * The unreplicated fields of a mailbox that each message uses. Only the leader uses them, except for {@link #snapshotNumber} and {@link #isResized}.
 *
 * <p>It is a superclass and not a separate object, which saves a cache miss for each message.
 */
public abstract class MailboxExecution extends Inbox {
    /** The leader predicts no message until it has applied this many entries of its term. */
    public long predictionBarrier;

    // The times of the last predicted message, while there is one.
    public long predictedEventTimeMs;
    public long predictedNowMs;

    /** Whether the scheduler knows of new events. */
    public boolean scheduled;

    /** Whether the result of {@link MailboxSizes#measureMailbox} may have changed since this replica charged it. */
    public boolean isResized;

    /** Whether an operation waits for a change. */
    public boolean watched;

    /** Set while a move copies this mailbox. */
    public @Nullable ChangeTracker changeTracker;

    /** The window that {@link #windowMessageCount} and {@link #isAmongHottest} belong to. */
    public int rateWindowId;

    public int windowMessageCount;
    public int windowHandlerTimeMs;
    public int windowRequestCount;
    public boolean isAmongHottest;

    /** The last snapshot of this replica that needs nothing more from this mailbox. */
    public int snapshotNumber;

    /** The bytes that unapplied commits will add to the outbox. */
    public long proposedEffectBytes;

    MailboxExecution(MessageStore store) {
        super(store);
    }
}
