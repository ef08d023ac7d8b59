package io.postrider.core.shard.move;

import io.postrider.core.shard.term.Leadership;
import io.postrider.protocol.runtime.Cancellable;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds a mailbox's runs until its departure or arrival has applied. Refusing them earlier would cost the sender more round
 * trips, and proposing them earlier would cost an entry.
 */
public final class HeldAppendQueue {
    public static final long MAX_HOLD_MS = 200;

    /** Applies if the acknowledgements of other runs wait too. */
    public static final long MAX_SHARED_HOLD_MS = 50;

    private static final long MAX_HELD_BYTES = 8 << 20;

    private final Leadership leadership;
    private final Long2ObjectOpenHashMap<ArrayDeque<Hold>> holdsByMailboxId = new Long2ObjectOpenHashMap<>();
    private long heldBytes;
    private long holdCount;

    private record Hold(long number, int byteCount, Cancellable timer, Runnable nextStep) {}

    HeldAppendQueue(Leadership leadership) {
        this.leadership = leadership;
    }

    /** Runs {@code nextStep} when the mailbox's batches are released, at the latest after {@code timeoutMs}. */
    public void holdBatch(long mailboxId, int byteCount, long timeoutMs, Runnable nextStep) {
        heldBytes += byteCount;
        long number = ++holdCount;
        Cancellable timer = leadership.schedule(timeoutMs, () -> releaseBatchesThrough(mailboxId, number));
        holdsByMailboxId
                .computeIfAbsent(mailboxId, _ -> new ArrayDeque<>())
                .add(new Hold(number, byteCount, timer, nextStep));
        if (heldBytes > MAX_HELD_BYTES) {
            releaseBatches(mailboxId);
        }
    }

    void releaseBatches(long mailboxId) {
        releaseBatchesThrough(mailboxId, holdCount);
    }

    /** A timeout leaves the later batches held, because each would be replicated in vain behind a departure. */
    private void releaseBatchesThrough(long mailboxId, long lastNumber) {
        ArrayDeque<Hold> holds = holdsByMailboxId.get(mailboxId);
        if (holds == null) {
            return;
        }
        List<Hold> released = new ArrayList<>();
        while (!holds.isEmpty() && holds.getFirst().number() <= lastNumber) {
            released.add(holds.removeFirst());
        }
        if (holds.isEmpty()) {
            holdsByMailboxId.remove(mailboxId);
        }
        for (Hold hold : released) {
            hold.timer().cancel();
            heldBytes -= hold.byteCount();
            hold.nextStep().run();
        }
    }
}
