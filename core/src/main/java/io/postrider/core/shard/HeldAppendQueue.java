package io.postrider.core.shard;

import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.rpc.MessageRun;
import io.postrider.protocol.runtime.Cancellable;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds a mailbox's batches until its departure or arrival is proposed. Refusing them earlier would cost the sender more
 * round trips. A batch that also has messages for another mailbox is never held.
 */
final class HeldAppendQueue {
    private static final long MAX_HOLD_MS = 200;
    private static final long MAX_HELD_BYTES = 8 << 20;

    private final Leadership leadership;
    private final Long2ObjectOpenHashMap<Hold> holdsByMailboxId = new Long2ObjectOpenHashMap<>();
    private long heldBytes;

    private record Hold(List<Runnable> admissions, Cancellable timer) {}

    HeldAppendQueue(Leadership leadership) {
        this.leadership = leadership;
    }

    /** Returns the mailbox id of the validated {@code runs}, or 0 unless there is exactly one. */
    static long findOnlyMailboxId(Slice runs) {
        long mailboxId = 0;
        int end = runs.offset() + runs.length();
        for (int position = runs.offset(); position < end; position = MessageRun.findEnd(runs.array(), position)) {
            long runMailboxId = LittleEndian.getLong(runs.array(), position + MessageRun.MAILBOX_ID);
            if (position > runs.offset() && runMailboxId != mailboxId) {
                return 0;
            }
            mailboxId = runMailboxId;
        }
        return mailboxId;
    }

    /** Runs {@code admission} when the mailbox's batches are released, at the latest after a timeout. */
    void holdBatch(long mailboxId, int byteCount, Runnable admission) {
        heldBytes += byteCount;
        holdsByMailboxId
                .computeIfAbsent(
                        mailboxId,
                        _ -> new Hold(
                                new ArrayList<>(), leadership.schedule(MAX_HOLD_MS, () -> releaseBatches(mailboxId))))
                .admissions()
                .add(() -> {
                    heldBytes -= byteCount;
                    admission.run();
                });
        if (heldBytes > MAX_HELD_BYTES) {
            releaseBatches(mailboxId);
        }
    }

    void releaseBatches(long mailboxId) {
        Hold hold = holdsByMailboxId.remove(mailboxId);
        if (hold != null) {
            hold.timer().cancel();
            hold.admissions().forEach(Runnable::run);
        }
    }
}
