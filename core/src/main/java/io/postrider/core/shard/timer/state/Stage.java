package io.postrider.core.shard.timer.state;

import io.postrider.core.heap.ProcessHeap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;

/** The events of a mailbox that wait until no input can deliver a much earlier one. Equal times keep their order of acceptance. */
public final class Stage {
    private final PriorityQueue<Item> items = new PriorityQueue<>(2);

    // All channels of one sender name keep one order. A client can have the name of a mailbox.
    private final Map<String, Item> lastClientItems = new HashMap<>(2);
    private final Map<String, Item> lastLinkItems = new HashMap<>(2);

    private long addedCount;
    private long byteCount;
    private long paddingBytes;
    private long maxTimeMs;
    private long maxMessageTimeMs;
    private int messageCount;

    private record Item(StagedEvent event, long timeMs, long index) implements Comparable<Item> {
        @Override
        public int compareTo(Item other) {
            return timeMs == other.timeMs ? Long.compare(index, other.index) : Long.compare(timeMs, other.timeMs);
        }
    }

    /** The time of {@code event} must be at least {@link #getLastTimeMs} of its sender. */
    public void addEvent(StagedEvent event) {
        Item item = new Item(event, event.timeMs(), addedCount++);
        items.add(item);
        if (event.source() != StagedEvent.Source.LINK) {
            lastClientItems.put(event.sender(), item);
        }
        if (event.source() != StagedEvent.Source.CLIENT) {
            lastLinkItems.put(event.sender(), item);
        }
        byteCount += event.getByteCount();
        paddingBytes += ProcessHeap.measurePadding(event.body().length);
        maxTimeMs = Math.max(maxTimeMs, event.timeMs());
        if (event.isMessage()) {
            maxMessageTimeMs = Math.max(maxMessageTimeMs, event.timeMs());
            messageCount++;
        }
    }

    public StagedEvent removeFirst() {
        Item item = items.remove();
        lastClientItems.remove(item.event.sender(), item);
        lastLinkItems.remove(item.event.sender(), item);
        byteCount -= item.event.getByteCount();
        paddingBytes -= ProcessHeap.measurePadding(item.event.body().length);
        messageCount -= item.event.isMessage() ? 1 : 0;
        return item.event;
    }

    /** Returns a copy in which the events of {@code senders} are later by {@code delayMs}. */
    public Stage delayEvents(Set<String> senders, long delayMs) {
        Stage delayed = new Stage();
        listEvents().forEach(event -> delayed.addEvent(event.addDelay(senders.contains(event.sender()) ? delayMs : 0)));
        return delayed;
    }

    /** Returns the time of the last event of {@code sender}, or 0 if it has none here. */
    public long getLastTimeMs(String sender, boolean isLink) {
        Item item = (isLink ? lastLinkItems : lastClientItems).get(sender);
        return item == null ? 0 : item.event.timeMs();
    }

    /** Returns {@link Long#MAX_VALUE} if the stage is empty. */
    public long getFirstTimeMs() {
        return items.isEmpty() ? Long.MAX_VALUE : items.element().event.timeMs();
    }

    public StagedEvent getFirstEvent() {
        return items.element().event;
    }

    public long getMaxTimeMs() {
        return maxTimeMs;
    }

    public long getMaxMessageTimeMs() {
        return maxMessageTimeMs;
    }

    public int getMessageCount() {
        return messageCount;
    }

    public int getEventCount() {
        return items.size();
    }

    /** Unlike {@link #getByteCount}, depends on this node's collector, so no applier may use it. */
    public long getHeapBytes() {
        return byteCount + paddingBytes;
    }

    public long getByteCount() {
        return byteCount;
    }

    /** Returns the events in their order. */
    public List<StagedEvent> listEvents() {
        return items.stream().sorted().map(Item::event).toList();
    }
}
