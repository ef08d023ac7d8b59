package io.postrider.simulator.engine;

import io.postrider.protocol.codec.ByteReader;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.model.EventRecord;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.TimeFlags;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A message as a handler, subscriber or dead letter sees it. */
public record ReceivedMessage(
        long offset,
        String sender,
        long sequence,
        long acceptedAtMs,
        long eventTimeMs,
        long nowMs,
        int timeFlags,
        long sentAtMs,
        byte[] body) {
    public boolean countsFromRun() {
        return (timeFlags & TimeFlags.FROM_RUN) != 0;
    }

    public boolean isMarked() {
        return TimeFlags.getMark(timeFlags) != TimeFlags.NO_MARK;
    }

    /** Reads one record in the {@link EventRecord} layout, and returns null if it is another kind of event. */
    public static @Nullable ReceivedMessage readEvent(ByteReader reader, long offset) {
        byte[] bytes = reader.getArray();
        int start = reader.skip(EventRecord.HEADER_BYTES);
        int end = start + LittleEndian.getInt(bytes, start + EventRecord.LENGTH);
        reader.skip(end - reader.getPosition());
        int senderStart = EventRecord.getSenderPosition(bytes, start);

        if (bytes[start + EventRecord.KIND] != Handler.MESSAGE.ordinal()) {
            return null;
        }
        int senderLength = EventRecord.getSenderLength(bytes, start);
        return new ReceivedMessage(
                offset,
                new String(bytes, senderStart, senderLength, StandardCharsets.UTF_8),
                LittleEndian.getLong(bytes, start + EventRecord.SEQUENCE),
                LittleEndian.getLong(bytes, start + EventRecord.ACCEPTED_AT_MS),
                EventRecord.getEventTimeMs(bytes, start),
                EventRecord.getNowMs(bytes, start),
                EventRecord.getFlags(bytes, start),
                EventRecord.getSentAtMs(bytes, start),
                Arrays.copyOfRange(bytes, senderStart + senderLength, end));
    }

    /** Reads one record, which must be a message. */
    public static ReceivedMessage readMessage(ByteReader reader, long offset) {
        ReceivedMessage message = readEvent(reader, offset);
        if (message == null) {
            throw new AssertionError("the event at offset " + offset + " is not a message");
        }
        return message;
    }
}
