package io.postrider.core.state;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.Prefetcher;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/** The mailboxes of a shard by id. */
@SuppressWarnings("serial")
final class MailboxTable extends Long2ObjectOpenHashMap<Mailbox> {
    /** Keeps the compiler from removing the prefetching loads. */
    long checksum;

    private final int[] slots = new int[Prefetcher.BATCH_SIZE];

    void getAll(long[] mailboxIds, int count, @Nullable Mailbox[] results) {
        // A search has unpredictable branches, which serialize cache misses. The loops before and after it overlap
        // theirs.
        Object[] values = value;
        long sum = 0;
        for (int index = 0; index < count; index++) {
            int slot = (int) HashCommon.mix(mailboxIds[index]) & mask;
            slots[index] = slot;
            sum += key[slot] + (values[slot] == null ? 0 : 1);
        }
        for (int index = 0; index < count; index++) {
            while (key[slots[index]] != mailboxIds[index] && key[slots[index]] != 0) {
                slots[index] = (slots[index] + 1) & mask;
            }
        }
        for (int index = 0; index < count; index++) {
            sum += values[slots[index]] instanceof Mailbox mailbox ? mailbox.prefetchFields() : 0;
        }
        // The instructions of a write barrier would leave fewer misses in flight in the previous loop.
        for (int index = 0; index < count; index++) {
            results[index] = (Mailbox) values[slots[index]];
        }
        checksum = sum;
    }
}
