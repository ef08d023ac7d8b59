package io.postrider.core.shard.move;

import io.postrider.core.shard.term.Leadership;
import io.postrider.protocol.runtime.Cancellable;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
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
    private final Long2ObjectOpenHashMap<List<Runnable>> stepsByMailboxId = new Long2ObjectOpenHashMap<>();
    private long heldBytes;

    HeldAppendQueue(Leadership leadership) {
        this.leadership = leadership;
    }

    /** Runs {@code nextStep} when the mailbox's batches are released, at the latest after {@code timeoutMs}. */
    public void holdBatch(long mailboxId, int byteCount, long timeoutMs, Runnable nextStep) {
        heldBytes += byteCount;
        Cancellable timer = leadership.schedule(timeoutMs, () -> releaseBatches(mailboxId));
        stepsByMailboxId.computeIfAbsent(mailboxId, _ -> new ArrayList<>()).add(() -> {
            timer.cancel();
            heldBytes -= byteCount;
            nextStep.run();
        });
        if (heldBytes > MAX_HELD_BYTES) {
            releaseBatches(mailboxId);
        }
    }

    void releaseBatches(long mailboxId) {
        List<Runnable> steps = stepsByMailboxId.remove(mailboxId);
        if (steps != null) {
            steps.forEach(Runnable::run);
        }
    }
}
