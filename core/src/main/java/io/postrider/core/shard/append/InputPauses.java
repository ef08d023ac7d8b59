package io.postrider.core.shard.append;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.term.DeferredTask;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.shard.timer.TimerDriver;
import io.postrider.core.state.Command;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.Operation;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.List;

/**
 * Delays the timers and the clients of mailboxes whose destinations a bulk delete removes first. A pause expires, so a delete
 * that fails leaves nothing behind. It is replicated, and each new leader or owner restarts its duration.
 */
public final class InputPauses {
    /** Shorter than the hold of timers after a refusal. */
    private static final long RENEWAL_INTERVAL_MS = 500;

    private final Leadership leadership;
    private final TimerDriver timers;
    private final Long2ObjectMap<Pause> pausesByMailboxId = new Long2ObjectLinkedOpenHashMap<>();
    private final DeferredTask renewal;

    private record Pause(int requestCount, long endMs) {}

    InputPauses(Leadership leadership, TimerDriver timers) {
        this.leadership = leadership;
        this.timers = timers;
        renewal = new DeferredTask(leadership, RENEWAL_INTERVAL_MS, this::renewHolds);
    }

    public void onMailboxChanged(Mailbox mailbox) {
        if (mailbox.inputPauseCount == 0) {
            if (!isEmpty()) {
                pausesByMailboxId.remove(mailbox.id);
            }
            return;
        }
        Pause pause = pausesByMailboxId.get(mailbox.id);
        if (pause == null || pause.requestCount != mailbox.inputPauseCount) {
            long endMs = leadership.getMonotonicMs() + Operation.PauseInputs.DURATION_MS;
            pausesByMailboxId.put(mailbox.id, new Pause(mailbox.inputPauseCount, endMs));
        }
        holdTimers(mailbox);
    }

    boolean isEmpty() {
        return pausesByMailboxId.isEmpty();
    }

    boolean isPaused(long mailboxId) {
        return pausesByMailboxId.containsKey(mailboxId);
    }

    private void holdTimers(Mailbox mailbox) {
        timers.onMessagesRefused(mailbox);
        renewal.request();
    }

    private void renewHolds() {
        for (long mailboxId : pausesByMailboxId.keySet().toLongArray()) {
            Mailbox mailbox = leadership.state.findMailbox(mailboxId);
            Pause pause = pausesByMailboxId.get(mailboxId);
            if (mailbox == null || pause == null) {
                pausesByMailboxId.remove(mailboxId);
                continue;
            }
            holdTimers(mailbox);
            if (pause.endMs <= leadership.getMonotonicMs()) {
                pausesByMailboxId.put(
                        mailboxId, new Pause(pause.requestCount, pause.endMs + Operation.PauseInputs.DURATION_MS));
                leadership.propose(new Command.ApplyOperation(new DataRequest.OperationGroup(
                        new Operation.PauseInputs(false),
                        List.of(new DataRequest.Item(mailboxId, RequestId.NONE, 0)))));
            }
        }
    }
}
