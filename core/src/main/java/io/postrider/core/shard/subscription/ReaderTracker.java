package io.postrider.core.shard.subscription;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.subscription.state.Subscription;
import io.postrider.core.shard.term.Leadership;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.Map;

/** Knows when each subscription was last read. That is not replicated, so the start of the term and an arrival count as reads. */
public final class ReaderTracker {
    private final Leadership leadership;
    private final Long2LongOpenHashMap additionTimesMs = new Long2LongOpenHashMap();
    private final Long2ObjectOpenHashMap<Map<String, Long>> readTimesMs = new Long2ObjectOpenHashMap<>();

    ReaderTracker(Leadership leadership) {
        this.leadership = leadership;
        additionTimesMs.defaultReturnValue(leadership.getMonotonicMs());
    }

    public void onMailboxAdded(Mailbox mailbox) {
        if (!mailbox.subscriptions.isEmpty()) {
            additionTimesMs.put(mailbox.id, leadership.getMonotonicMs());
        }
    }

    public void onMailboxRemoved(Mailbox mailbox) {
        additionTimesMs.remove(mailbox.id);
        readTimesMs.remove(mailbox.id);
    }

    void recordRead(Mailbox mailbox, String name) {
        Map<String, Long> timesMs = readTimesMs.computeIfAbsent(mailbox.id, _ -> new HashMap<>());
        timesMs.put(name, leadership.getMonotonicMs());
        if (timesMs.size() > 2 * mailbox.subscriptions.size()) {
            timesMs.keySet().removeIf(other -> mailbox.findSubscription(other) == null);
        }
    }

    public long getUnreadMs(Mailbox mailbox, Subscription subscription) {
        return leadership.getMonotonicMs()
                - readTimesMs
                        .getOrDefault(mailbox.id, Map.of())
                        .getOrDefault(subscription.name(), additionTimesMs.get(mailbox.id));
    }
}
