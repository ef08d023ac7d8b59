package io.postrider.core.shard.inbox;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.term.DeferredTask;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.shard.timer.TimerDriver;
import io.postrider.core.state.Command;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.Operation;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.util.List;

/**
 * Delays the timers and the clients of the mailboxes that a bulk delete has selected. A pause expires, so a caller
 * that dies leaves nothing behind. It is replicated, and counts on the mailbox's clock, so moves and failovers do not restart it.
 */
public final class InputPauses {
    /** Shorter than the hold of timers after a refusal. */
    private static final long RENEWAL_INTERVAL_MS = 500;

    private static final long RELEASE_RETRY_INTERVAL_MS = 5000;

    private final Leadership leadership;
    private final TimerDriver timers;
    /** For each paused mailbox, the earliest time at which this leader may propose the end of an expired pause. */
    private final Long2LongMap nextReleaseMsByMailboxId = new Long2LongLinkedOpenHashMap();

    private final DeferredTask renewal;

    InputPauses(Leadership leadership, TimerDriver timers) {
        this.leadership = leadership;
        this.timers = timers;
        renewal = new DeferredTask(leadership, RENEWAL_INTERVAL_MS, this::renewHolds);
    }

    public void onMailboxChanged(Mailbox mailbox) {
        if (mailbox.inputPauseCount == 0) {
            if (!isEmpty()) {
                nextReleaseMsByMailboxId.remove(mailbox.id);
            }
            return;
        }
        nextReleaseMsByMailboxId.putIfAbsent(mailbox.id, 0);
        timers.onMessagesRefused(mailbox);
        renewal.request();
        long nowMs = leadership.clock.getNowMs();
        if (mailbox.inputPauseEndMs <= nowMs + mailbox.clockOffsetMs
                && nextReleaseMsByMailboxId.get(mailbox.id) <= nowMs) {
            nextReleaseMsByMailboxId.put(mailbox.id, nowMs + RELEASE_RETRY_INTERVAL_MS);
            leadership.propose(new Command.ApplyOperation(new DataRequest.OperationGroup(
                    new Operation.PauseInputs(false), List.of(new DataRequest.Item(mailbox.id, RequestId.NONE, 0)))));
        }
    }

    boolean isEmpty() {
        return nextReleaseMsByMailboxId.isEmpty();
    }

    boolean isPaused(long mailboxId) {
        return nextReleaseMsByMailboxId.containsKey(mailboxId);
    }

    private void renewHolds() {
        for (long mailboxId : nextReleaseMsByMailboxId.keySet().toLongArray()) {
            Mailbox mailbox = leadership.state.findMailbox(mailboxId);
            if (mailbox == null) {
                nextReleaseMsByMailboxId.remove(mailboxId);
            } else {
                onMailboxChanged(mailbox);
            }
        }
    }
}
