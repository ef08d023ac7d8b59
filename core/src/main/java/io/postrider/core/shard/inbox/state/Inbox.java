package io.postrider.core.shard.inbox.state;

import io.postrider.core.shard.timer.state.LiveTimers;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.EventRecord;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.Uncertainty;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * The retained events of a mailbox: a ring of {@link MessageStore} references, indexed by offset.
 *
 * <p>On the leader, predicted messages follow the last event. They are proposed but not accepted, and only handlers read them.
 */
public class Inbox {
    private static final long[] EMPTY = new long[1];
    private static final int MIN_CAPACITY = 8;

    /** Only a backlog, or a mailbox that commits many times a second, needs such a ring. */
    private static final int MIN_BUSY_CAPACITY = 2048;

    private static final int MAX_SAMPLED_EVENTS = 256;
    private static final int PREFETCHED_EVENTS = 128;

    public final MessageStore store;
    private long[] ring = EMPTY;

    /** The ring's length minus 1, or 0 without a ring. With it, reading a slot does not wait for the array's header. */
    private int indexMask;

    private long firstOffset;
    private long nextOffset;
    private long byteCount;
    private int predictedCount;
    private int predictedBytes;
    private long compactedOffset;

    public Inbox(MessageStore store) {
        this.store = store;
    }

    public long getFirstOffset() {
        return firstOffset;
    }

    public long getNextOffset() {
        return nextOffset;
    }

    public long getEventCount() {
        return nextOffset - firstOffset;
    }

    public long getByteCount() {
        return byteCount;
    }

    /** The sends of handlers may fill a backlog to twice {@code maxBacklogBytes}. */
    public boolean isFullForOutboxes(long maxBacklogBytes) {
        return getByteCount() / 2 >= maxBacklogBytes;
    }

    /** Returns the offset after the last event or predicted message. */
    public long getPredictedOffset() {
        return nextOffset + predictedCount;
    }

    /** Returns the size of the events and predicted messages. */
    public long getPredictedByteCount() {
        return byteCount + predictedBytes;
    }

    public boolean hasPredictions() {
        return predictedCount > 0;
    }

    public long getReference(long offset) {
        return ring[getIndex(offset)];
    }

    /** Covers three cache lines without a branch. The processor prefetches the rest of a longer range by itself. */
    public long prefetchOldestReferences() {
        return getReference(firstOffset) + getReference((firstOffset + nextOffset) >>> 1) + getReference(nextOffset);
    }

    /**
     * Adds the references of the first and the last record from {@code offset} to the {@code count} in {@code references}, and
     * returns the new count. The processor could not predict branches here, so it always writes two elements.
     */
    public int collectOuterReferences(long offset, long[] references, int count) {
        long endOffset = getPredictedOffset();
        references[count] = getReference(offset);
        references[count + 1] = getReference(endOffset - 1);
        return offset < firstOffset ? count : count + Math.max(0, Math.min((int) (endOffset - offset), 2));
    }

    public void addMessage(
            EventTimes times, long sequence, byte[] sender, byte[] body, int bodyOffset, int bodyLength) {
        addReference(
                store.addEvent(getLifetime(), Handler.MESSAGE, times, sequence, sender, body, bodyOffset, bodyLength));
    }

    public void addPrediction(
            EventTimes times, long sequence, byte[] sender, byte[] body, int bodyOffset, int bodyLength) {
        long reference =
                store.addEvent(getLifetime(), Handler.MESSAGE, times, sequence, sender, body, bodyOffset, bodyLength);
        putLastReference(reference);
        predictedCount++;
        predictedBytes += store.getLength(reference);
    }

    /** Makes the first predicted message an event. Reading its {@code length} from the ring would be a cache miss. */
    public void confirmPrediction(int length) {
        nextOffset++;
        byteCount += length;
        predictedBytes -= length;
        predictedCount--;
    }

    public void discardPredictions() {
        for (; predictedCount > 0; predictedCount--) {
            predictedBytes -= store.release(getReference(getPredictedOffset() - 1));
        }
    }

    public void addEvent(Event event) {
        addReference(storeEvent(event, Slice.EMPTY.array()));
    }

    /** Before format 4, the body of an uncertain tick is the ordinal of its {@code uncertainty}. */
    public void addTick(EventTimes times, long tickMs, Uncertainty uncertainty) {
        byte[] body = uncertainty == Uncertainty.NONE ? Slice.EMPTY.array() : new byte[] {(byte) uncertainty.ordinal()};
        // The sequence 0 denotes a postponement, and a device can supply any time.
        long sequence = tickMs == 0 ? 1 : tickMs;
        addReference(store.addEvent(
                getLifetime(), Handler.TIMER, times, sequence, Slice.EMPTY.array(), body, 0, body.length));
    }

    /** Adds a tick without a time, at which the groups postpone the timers of {@code senderHash}. */
    public void addPostponement(long acceptedAtMs, int senderHash, long delayMs) {
        byte[] body = new byte[Integer.BYTES + Long.BYTES];
        LittleEndian.putInt(body, 0, senderHash);
        LittleEndian.putLong(body, Integer.BYTES, delayMs);
        addReference(storeEvent(new Event(Handler.TIMER, acceptedAtMs, 0, ""), body));
    }

    /** Applies the record of such an event. */
    public static void postponeTimers(byte[] array, int position, LiveTimers timers) {
        timers.postponeTimers(
                LittleEndian.getInt(array, position + EventRecord.HEADER_BYTES), getPostponementMs(array, position));
    }

    public static long getPostponementMs(byte[] array, int position) {
        return LittleEndian.getLong(array, position + EventRecord.HEADER_BYTES + Integer.BYTES);
    }

    /** Returns the event time, or {@link EventRecord#UNSTAMPED}. */
    public long readEventTimeMs(long offset) {
        return store.getEventTimeMs(getReference(offset));
    }

    /** Returns the record without its body. */
    public byte[] readHeader(long offset) {
        return store.copyHeader(getReference(offset));
    }

    /** Returns the uncertainty of a tick of an earlier format. */
    public Uncertainty readUncertainty(long tickOffset) {
        byte[] record = readRecord(tickOffset);
        // Only an expiration of format 1 has a name.
        int bodyPosition = EventRecord.getSenderPosition(record, 0);
        return record.length > bodyPosition && Event.parse(record).name().isEmpty()
                ? Uncertainty.values()[record[bodyPosition]]
                : Uncertainty.NONE;
    }

    /** Adds the message {@code record} as an event that subscriptions and all other groups skip. */
    public void addReplay(long timeMs, int groupId, byte[] record) {
        byte[] envelope = encodeRecord(new Event(Handler.MESSAGE, timeMs, groupId, ""), record);
        envelope[EventRecord.KIND] |= (byte) EventRecord.REPLAY_FLAG;
        addRecords(Slice.of(envelope));
    }

    /** Returns whether the event at {@code offset} is a message for all groups, or a replay for {@code groupId}. */
    public boolean isMessageFor(long offset, int groupId) {
        if (store.isMessage(getReference(offset))) {
            return true;
        }
        Event event = readEvent(offset);
        return event.kind() == Handler.MESSAGE && event.sequence() == groupId;
    }

    /** Returns the record of a message, also if it is a replay. */
    public byte[] readMessage(long offset) {
        return unwrapMessage(readRecord(offset));
    }

    /** Like {@link #readMessage}, for the {@code record} of an event. */
    public static byte[] unwrapMessage(byte[] record) {
        return record[EventRecord.KIND] == Handler.MESSAGE.ordinal()
                ? record
                : Arrays.copyOfRange(record, EventRecord.HEADER_BYTES, record.length);
    }

    /** Returns the record of an event that is not added to the inbox. */
    public byte[] encodeRecord(Event event, byte[] body) {
        long reference = storeEvent(event, body);
        byte[] record = copyRecord(reference);
        store.release(reference);
        return record;
    }

    public void addRecords(Slice records) {
        int end = records.offset() + records.length();
        for (int position = records.offset(); position < end; ) {
            int length = LittleEndian.getInt(records.array(), position + EventRecord.LENGTH);
            addReference(store.addRecord(getLifetime(), records.array(), position, length));
            position += length;
        }
    }

    /** Returns the offset of the first message from {@code fromOffset}, or the end. */
    public long findMessage(long fromOffset) {
        long offset = fromOffset;
        while (offset < nextOffset && !store.isMessage(getReference(offset))) {
            offset++;
        }
        return offset;
    }

    public long countMessages(long fromOffset, long endOffset, int groupId) {
        long count = 0;
        // Entries of format 2 can refer to released events.
        for (long offset = Math.max(fromOffset, firstOffset); offset < endOffset; offset++) {
            count += isMessageFor(offset, groupId) ? 1 : 0;
        }
        return count;
    }

    /** Extrapolates from the newest events, whose size may differ from that of an older backlog. */
    public long estimateBytesFrom(long offset) {
        long eventCount = nextOffset - Math.clamp(offset, firstOffset, nextOffset);
        long sampleCount = Math.min(eventCount, MAX_SAMPLED_EVENTS);
        return measureEvents(nextOffset - sampleCount, nextOffset) * eventCount / Math.max(1, sampleCount);
    }

    public long measureEvents(long fromOffset, long endOffset) {
        long sum = 0;
        for (long offset = fromOffset; offset < endOffset; offset++) {
            sum += store.getLength(getReference(offset));
        }
        return sum;
    }

    /**
     * Copies the messages from {@code fromOffset} until another event, {@code maxCount} or {@code maxBytes} is reached, and returns
     * their number.
     */
    public int copyConsecutiveMessages(long fromOffset, int maxCount, int maxBytes, ByteWriter records) {
        return copyEvents(fromOffset, maxCount, maxBytes, false, records);
    }

    /** Like {@link #copyConsecutiveMessages}. With {@code includesPostponements}, those do not end the series. */
    public int copyEvents(
            long fromOffset, int maxCount, int maxBytes, boolean includesPostponements, ByteWriter records) {
        int count = 0;
        for (int length = 0; count < maxCount && length < maxBytes; count++) {
            long reference = getReference(fromOffset + count);
            if (!store.isMessage(reference)
                    && !(includesPostponements && readEvent(fromOffset + count).isPostponement())) {
                break;
            }
            length += store.getLength(reference);
        }
        int index = getIndex(fromOffset);
        store.copyRecords(ring, index, Math.min(index + count, ring.length), records);
        store.copyRecords(ring, 0, index + count - ring.length, records);
        return count;
    }

    public byte[] readRecord(long offset) {
        return copyRecord(getReference(offset));
    }

    public Event readEvent(long offset) {
        return Event.parse(store.copyHeader(getReference(offset)));
    }

    /** Releases the events below {@code offset}. An offset past the end leaves the inbox empty at that offset. */
    public void releaseBefore(long offset) {
        for (long end = Math.min(offset, nextOffset); firstOffset < end; ) {
            int index = getIndex(firstOffset);
            int count = (int) Math.min(end - firstOffset, ring.length - index);
            byteCount -= store.releaseRecords(ring, index, index + count);
            firstOffset += count;
        }
        if (offset > nextOffset) {
            firstOffset = offset;
            nextOffset = offset;
        }
    }

    public void clear() {
        releaseBefore(nextOffset);
    }

    /** Returns a copy that shares the records, and that is readable for as long as the store stays pinned. */
    public Inbox createView() {
        Inbox view = new Inbox(store);
        view.ring = ring;
        view.indexMask = indexMask;
        view.firstOffset = firstOffset;
        view.nextOffset = nextOffset;
        // The ring of a busy mailbox is mostly unused after a commit.
        view.resizeReferences(Integer.highestOneBit(Math.max(1, 2 * (int) getEventCount() - 1)));
        return view;
    }

    public record CopiedEvents(long nextOffset, Slice records) {}

    /** Copies the events from {@code fromOffset} until {@code maxBytes} or the end is reached. */
    public CopiedEvents readEvents(long fromOffset, int maxBytes) {
        long endOffset = fromOffset;
        int length = 0;
        while (endOffset < nextOffset && length < maxBytes) {
            length += store.getLength(getReference(endOffset++));
        }
        ByteWriter records = new ByteWriter(length);
        copyRange(fromOffset, endOffset, records);
        return new CopiedEvents(endOffset, records.toSlice());
    }

    /** Copies the events from {@code fromOffset} until {@code limitOffset} or {@code maxBytes} is reached, and returns the offset after them. */
    public long copyEvents(long fromOffset, long limitOffset, int maxBytes, ByteWriter records) {
        long endOffset = fromOffset;
        for (long length = 0; endOffset < limitOffset && length < maxBytes; ) {
            length += store.getLength(getReference(endOffset++));
        }
        copyRange(fromOffset, endOffset, records);
        return endOffset;
    }

    private void copyRange(long fromOffset, long endOffset, ByteWriter records) {
        for (long offset = fromOffset; offset < endOffset; ) {
            int index = getIndex(offset);
            int count = (int) Math.min(endOffset - offset, Math.min(PREFETCHED_EVENTS, ring.length - index));
            store.prefetchRecords(ring, index, index + count);
            store.copyRecords(ring, index, index + count, records);
            offset += count;
        }
    }

    /** Moves events out of sparse pages, visiting each once between two calls of {@link #trim}. */
    public void compact() {
        compactedOffset = Math.max(compactedOffset, firstOffset);
        for (; compactedOffset < nextOffset && store.isOld(getReference(compactedOffset)); compactedOffset++) {
            ring[getIndex(compactedOffset)] = store.compact(getReference(compactedOffset));
        }
    }

    /** Frees the capacity that an earlier backlog left. */
    public void trim() {
        compactedOffset = firstOffset;
        int size = (int) (getPredictedOffset() - firstOffset);
        if (ring.length > 8 * Math.max(size, MIN_CAPACITY)) {
            resizeReferences(Integer.highestOneBit(Math.max(size, MIN_CAPACITY)) * 2);
        }
    }

    private long storeEvent(Event event, byte[] body) {
        return store.addEvent(
                getLifetime(),
                event.kind(),
                EventTimes.createUnstamped(event.acceptedAtMs()),
                event.sequence(),
                event.name().getBytes(StandardCharsets.UTF_8),
                body,
                0,
                body.length);
    }

    private byte[] copyRecord(long reference) {
        ByteWriter record = new ByteWriter(store.getLength(reference));
        store.copyRecord(reference, record);
        return record.getArray();
    }

    private void addReference(long reference) {
        if (hasPredictions()) {
            discardPredictions();
        }
        putLastReference(reference);
        nextOffset++;
        byteCount += store.getLength(reference);
    }

    private void putLastReference(long reference) {
        if (getPredictedOffset() - firstOffset > indexMask || indexMask == 0) {
            resizeReferences(Math.max(MIN_CAPACITY, ring.length * 2));
        }
        ring[getIndex(getPredictedOffset())] = reference;
    }

    private void resizeReferences(int capacity) {
        long[] resized = new long[capacity];
        for (long offset = firstOffset; offset < getPredictedOffset(); ) {
            int index = (int) offset & (capacity - 1);
            int count = (int)
                    Math.min(getPredictedOffset() - offset, Math.min(capacity - index, ring.length - getIndex(offset)));
            System.arraycopy(ring, getIndex(offset), resized, index, count);
            offset += count;
        }
        ring = resized;
        indexMask = capacity - 1;
    }

    /** A subscriber acknowledges its messages only after seconds. */
    protected boolean hasSubscription() {
        return false;
    }

    private MessageStore.Lifetime getLifetime() {
        return indexMask + 1 >= MIN_BUSY_CAPACITY && !hasSubscription()
                ? MessageStore.Lifetime.BUSY
                : MessageStore.Lifetime.ORDINARY;
    }

    private int getIndex(long offset) {
        return (int) offset & indexMask;
    }
}
