package io.postrider.routing.sending;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Keeps the backlogs of the channels to one mailbox in the order of their stamps. A mailbox with timers must stage every message that
 * is ahead of its slowest channel, and equal turns in bytes let channels drift seconds apart. See journal/design/catch-up.md.
 */
final class BacklogOrder {
    private static final Comparator<Entry> ORDER =
            Comparator.comparingLong(Entry::stampMs).thenComparingInt(Entry::channelId);

    private final int shardId;
    private final int maxLeadMs;
    private final Long2ObjectOpenHashMap<NavigableSet<Entry>> entriesByMailboxId = new Long2ObjectOpenHashMap<>(0);

    /** {@code stampMs} is that of the channel's first unsent message when the entry was added. */
    private record Entry(long stampMs, int channelId, SendChannel channel) {
        static Entry of(SendChannel channel) {
            return new Entry(channel.getFirstUnsentStampMs(), channel.getKey().channelId(), channel);
        }
    }

    BacklogOrder(int shardId, int maxLeadMs) {
        this.shardId = shardId;
        this.maxLeadMs = maxLeadMs;
    }

    /** Returns how much of {@code maxBytes} the backlog of {@code channel} may send in this turn. It is 0 while another is far earlier. */
    int beginTurn(SendChannel channel, int maxBytes) {
        long mailboxId = channel.getKey().mailboxId();
        NavigableSet<Entry> entries = entriesByMailboxId.get(mailboxId);
        if (entries == null) {
            return maxBytes;
        }
        Entry own = Entry.of(channel);
        entries.remove(own);
        while (!entries.isEmpty() && !isCurrent(entries.getFirst())) {
            entries.removeFirst();
        }
        if (entries.isEmpty()) {
            entriesByMailboxId.remove(mailboxId);
            return maxBytes;
        }
        return channel.measureUnsentBytes(
                Math.min(own.stampMs(), entries.getFirst().stampMs()) + maxLeadMs, maxBytes);
    }

    void endTurn(SendChannel channel) {
        if (hasQueuedBacklog(channel)) {
            entriesByMailboxId
                    .computeIfAbsent(channel.getKey().mailboxId(), _ -> new TreeSet<>(ORDER))
                    .add(Entry.of(channel));
        }
    }

    void clear() {
        entriesByMailboxId.clear();
    }

    private boolean isCurrent(Entry entry) {
        return hasQueuedBacklog(entry.channel()) && entry.channel().getFirstUnsentStampMs() == entry.stampMs();
    }

    private boolean hasQueuedBacklog(SendChannel channel) {
        return channel.isQueuedAt(shardId) && channel.hasStampedBacklog();
    }
}
