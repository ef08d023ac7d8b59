package io.postrider.agent.forward;

import io.postrider.protocol.codec.ByteReader;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.MessageHash;

/**
 * An item of a channel's queue: a message, or an interval in which the agent could not accept any.
 *
 * @param timeMs when the message arrived, or the interval ended
 * @param blockedMs the length of the interval, or 0 for a message
 */
record Item(long timeMs, long blockedMs, Slice body) {
    private static final Item LOST = new Item(0, -1, Slice.EMPTY);

    static Item decode(Slice bytes) {
        if (bytes.length() == 0) {
            return LOST;
        }
        ByteReader reader = new ByteReader(bytes);
        return new Item(reader.readVarLong(), reader.readVarLong(), reader.readRemaining());
    }

    /** The result is valid until the next use of {@code writer}. */
    Slice encode(ByteWriter writer) {
        writer.truncate(0);
        writer.writeVarLong(timeMs);
        writer.writeVarLong(blockedMs);
        writer.writeRaw(body.array(), body.offset(), body.length());
        return new Slice(writer.getArray(), 0, writer.getSize());
    }

    /** Returns whether the spool's copy was damaged. */
    boolean isLost() {
        return blockedMs < 0;
    }

    boolean isMessage() {
        return blockedMs == 0;
    }

    int computeHash(long sequence) {
        return MessageHash.computeHash(sequence, body.array(), body.offset(), body.length());
    }
}
