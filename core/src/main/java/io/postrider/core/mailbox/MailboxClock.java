package io.postrider.core.mailbox;

import io.postrider.core.shard.history.state.RetainedHistory;
import io.postrider.core.shard.inbox.state.MessageStore;
import io.postrider.core.shard.timer.state.Marks;
import io.postrider.core.shard.timer.state.Stage;
import org.jspecify.annotations.Nullable;

/** The replicated times of a mailbox. They are on its own clock, which travels with it. See journal/design/logical-time.md. */
public abstract class MailboxClock extends MailboxExecution {

    /** The mailbox's clock minus its shard's. Between two shards it is the clock itself, which then stands still. */
    public long clockOffsetMs;

    /** The wall clock minus the mailbox's clock. */
    public long wallOffsetMs;

    /** The greatest event time so far. */
    public long lastEventTimeMs;

    /** The {@code ctx.nowMs} of the last event with an event time. */
    public long lastNowMs;

    /** The total time for which its only input has been blocked. Its sends pass that on. It can overflow. */
    public int lagMs;

    /** The shortest timeout in the mailboxes that its sends can reach, or 0 if none of them has timers. */
    public long downstreamTimeoutMs;

    /** When the first of the channels that are {@link Channel#isProvisional} got its offset, or 0 if there is none. */
    public long provisionalSinceMs;

    /** Null unless events wait for the promises of other inputs. */
    public @Nullable Stage stage;

    /** The intervals that its events have yet to pass. Only commands that are never predicted add to them. */
    public Marks pendingMarks = Marks.NONE;

    /** Null without retention. */
    public @Nullable RetainedHistory history;

    boolean hasTimerHandler;

    /** The channels that are inputs, and its hand-overs. */
    int inputCount;

    MailboxClock(MessageStore store) {
        super(store);
    }

    /** Returns whether timers depend on the order of its messages, here or downstream. */
    public final boolean affectsTimers() {
        return mayRunTimers() || feedsTimers();
    }

    /** A group that is attached later can run timers among retained messages. */
    final boolean mayRunTimers() {
        return hasTimerHandler || history != null;
    }

    /** Reads the fields of {@link #isMerging}. The result has no meaning. */
    final long prefetchInputState() {
        return downstreamTimeoutMs + (stage == null ? 0 : 1);
    }

    public final boolean hasOneInput() {
        return inputCount == 1 && stage == null;
    }

    public final boolean feedsTimers() {
        return downstreamTimeoutMs != 0;
    }

    /** Returns whether it sorts the messages of several inputs by their event times. */
    public final boolean isMerging() {
        return stage != null || (inputCount > 1 && affectsTimers());
    }
}
