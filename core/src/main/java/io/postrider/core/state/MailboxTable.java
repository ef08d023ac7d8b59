package io.postrider.core.state;

import io.postrider.core.mailbox.Mailbox;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/** The mailboxes of a shard by id. */
@SuppressWarnings("serial")
final class MailboxTable extends Long2ObjectOpenHashMap<Mailbox> {
    /** Keeps the compiler from removing the prefetching loads. */
    long checksum;

    MailboxTable() {
        super(DEFAULT_INITIAL_SIZE, FAST_LOAD_FACTOR);
    }

    void getAll(long[] mailboxIds, int count, @Nullable Mailbox[] results) {
        // A search has unpredictable branches, which serialize its cache misses. These loads of its first slot overlap.
        Object[] slots = value;
        long sum = 0;
        for (int index = 0; index < count; index++) {
            int slot = (int) HashCommon.mix(mailboxIds[index]) & mask;
            sum += key[slot] + (slots[slot] instanceof Mailbox mailbox ? mailbox.epoch : 0);
        }
        checksum = sum;
        for (int index = 0; index < count; index++) {
            results[index] = get(mailboxIds[index]);
        }
    }
}
