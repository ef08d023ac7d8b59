package io.postrider.core.shard.append;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.term.DeferredTask;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.shard.timer.TimerDriver;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;

/**
 * Delays the timers and the clients of mailboxes whose destinations a bulk delete removes first. A pause expires, so a delete
 * that fails leaves nothing behind.
 */
public final class InputPauses {
    private static final long DURATION_MS = 10_000;
    /** Shorter than the hold of timers after a refusal. */
    private static final long RENEWAL_INTERVAL_MS = 500;

    private final Leadership leadership;
    private final TimerDriver timers;
    private final Long2LongMap endMsByMailboxId = new Long2LongLinkedOpenHashMap();
    private final DeferredTask renewal;

    InputPauses(Leadership leadership, TimerDriver timers) {
        this.leadership = leadership;
        this.timers = timers;
        renewal = new DeferredTask(leadership, RENEWAL_INTERVAL_MS, this::renewHolds);
    }

    public void pauseMailbox(Mailbox mailbox) {
        endMsByMailboxId.put(mailbox.id, leadership.getMonotonicMs() + DURATION_MS);
        timers.onMessagesRefused(mailbox);
        renewal.request();
    }

    boolean isEmpty() {
        return endMsByMailboxId.isEmpty();
    }

    boolean isPaused(long mailboxId) {
        return endMsByMailboxId.containsKey(mailboxId);
    }

    private void renewHolds() {
        for (long mailboxId : endMsByMailboxId.keySet().toLongArray()) {
            Mailbox mailbox = leadership.state.findMailbox(mailboxId);
            if (mailbox == null || endMsByMailboxId.get(mailboxId) <= leadership.getMonotonicMs()) {
                endMsByMailboxId.remove(mailboxId);
            } else {
                timers.onMessagesRefused(mailbox);
                renewal.request();
            }
        }
    }
}
