package io.postrider.core.directory;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.List;

/**
 * Recognizes a repeated create effect whose mailbox has been deleted, however many creations followed it. It holds only positive
 * evidence, so it never refuses an effect that has not applied. See journal/bugs/k23-late-retries.md.
 */
final class EffectCreations {
    private static final int MAX_DELETED_COUNT = 16_384;

    private final Long2LongLinkedOpenHashMap keysByMailboxId = new Long2LongLinkedOpenHashMap();

    /** Oldest first. */
    private final LongLinkedOpenHashSet deletedKeys = new LongLinkedOpenHashSet();

    /** The name is part of the key, because a restored outbox may use a request id again for another effect. */
    static long computeKey(String name, long effectToken) {
        return HashCommon.murmurHash3(effectToken) + name.hashCode();
    }

    void addCreation(long mailboxId, long key) {
        keysByMailboxId.put(mailboxId, key);
    }

    void recordDeletion(long mailboxId) {
        if (keysByMailboxId.containsKey(mailboxId)) {
            addDeletedKey(keysByMailboxId.remove(mailboxId));
        }
    }

    void addDeletedKey(long key) {
        deletedKeys.add(key);
        if (deletedKeys.size() > MAX_DELETED_COUNT) {
            deletedKeys.removeFirstLong();
        }
    }

    boolean wasDeleted(long key) {
        return deletedKeys.contains(key);
    }

    List<Long> listMailboxIds() {
        return new LongArrayList(keysByMailboxId.keySet());
    }

    /** Returns them in the order of {@link #listMailboxIds}. */
    List<Long> listKeys() {
        return new LongArrayList(keysByMailboxId.values());
    }

    List<Long> listDeletedKeys() {
        return new LongArrayList(deletedKeys);
    }
}
