package io.postrider.agent.spool;

import io.postrider.protocol.codec.Codec;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.codec.Tag;

/** One change of a {@link Spool}. */
sealed interface SpoolRecord {
    Codec<SpoolRecord> CODEC = Codec.of(SpoolRecord.class);

    /** Starts a segment. The rest of its frame has all tables and the bounds of all queues. */
    @Tag(1)
    record Header(int formatVersion, long nextQueueId) implements SpoolRecord {}

    @Tag(2)
    record Put(int tableId, String key, byte[] value) implements SpoolRecord {}

    @Tag(3)
    record Remove(int tableId, String key) implements SpoolRecord {}

    /** Adds an item, or repeats one from an earlier segment. */
    @Tag(4)
    record Append(long queueId, long index, Slice item) implements SpoolRecord {}

    /** The queue has the items from {@code headIndex} to before {@code tailIndex}. */
    @Tag(5)
    record Bounds(long queueId, long headIndex, long tailIndex) implements SpoolRecord {}

    @Tag(6)
    record DeleteQueue(long queueId) implements SpoolRecord {}
}
