package io.postrider.protocol.client;

import io.postrider.protocol.codec.ByteReader;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.EventRecord;
import java.nio.charset.StandardCharsets;

/** An accepted message. {@code offset} orders it in its mailbox, and {@code sequence} in its sender's channel. */
public record Message(long offset, String sender, long sequence, long acceptedAtMs, EncodedValue body) {
    /** Reads one {@link EventRecord}. The body refers to the reader's array. */
    public static Message readRecord(long offset, ByteReader reader) {
        byte[] array = reader.getArray();
        int start = reader.skip(EventRecord.HEADER_BYTES);
        reader.skip(array[start + EventRecord.EXTENSION_LENGTH]);
        int senderLength = EventRecord.getSenderLength(array, start);
        int bodyLength =
                start + LittleEndian.getInt(array, start + EventRecord.LENGTH) - reader.getPosition() - senderLength;
        return new Message(
                offset,
                new String(array, reader.skip(senderLength), senderLength, StandardCharsets.UTF_8),
                LittleEndian.getLong(array, start + EventRecord.SEQUENCE),
                LittleEndian.getLong(array, start + EventRecord.ACCEPTED_AT_MS),
                new EncodedValue(new Slice(array, reader.skip(bodyLength), bodyLength)));
    }
}
