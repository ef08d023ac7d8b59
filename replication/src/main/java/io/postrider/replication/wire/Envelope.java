package io.postrider.replication.wire;

import io.postrider.protocol.codec.ByteReader;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.Codec;
import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.codec.Slice;
import io.postrider.replication.store.Incarnations;
import io.postrider.replication.store.LogRecord;
import io.postrider.replication.store.RecordType;
import java.util.ArrayList;
import java.util.List;

/**
 * A message with its address. A replication frame is a sequence of envelopes.
 *
 * @param epoch the number of the latest forced recovery in the sender's history of the shard
 * @param incarnations those that the sender knows, with its own
 * @param entries the entries of an {@link Message.Append}
 */
public record Envelope(int shardId, int epoch, Incarnations incarnations, Message message, List<LogRecord> entries) {
    private static final Codec<Message> MESSAGE_CODEC = Codec.of(Message.class);

    private static final Codec<Incarnations> INCARNATIONS_CODEC = Codec.of(Incarnations.class);

    /** Decodes a frame. The entries refer to its bytes. */
    public static List<Envelope> decodeFrame(Slice frame) {
        List<Envelope> envelopes = new ArrayList<>();
        ByteReader reader = new ByteReader(frame);
        while (reader.hasRemaining()) {
            int shardId = reader.readVarInt();
            int epoch = reader.readVarInt();
            Incarnations incarnations = INCARNATIONS_CODEC.read(reader);
            Message message = MESSAGE_CODEC.read(reader);
            List<LogRecord> entries = message instanceof Message.Append append
                    ? readEntries(reader, shardId, append.previous().index() + 1)
                    : List.of();
            envelopes.add(new Envelope(shardId, epoch, incarnations, message, entries));
        }
        return envelopes;
    }

    /** Appends the encoding to {@code parts} without copying the payloads, and returns its size. */
    public int encode(List<Slice> parts) {
        ByteWriter writer = new ByteWriter(128);
        writer.writeVarInt(shardId);
        writer.writeVarInt(epoch);
        INCARNATIONS_CODEC.write(writer, incarnations);
        MESSAGE_CODEC.write(writer, message);
        if (message instanceof Message.Append) {
            ByteWriter headers = new ByteWriter(8 * entries.size());
            for (LogRecord entry : entries) {
                headers.writeByte(entry.type().ordinal());
                headers.writeVarLong(entry.term());
                headers.writeVarInt(entry.payload().length());
            }
            writer.writeSlice(headers.toSlice());
        }
        parts.add(writer.toSlice());
        int byteCount = writer.getSize();
        for (LogRecord entry : entries) {
            parts.add(entry.payload());
            byteCount += entry.payload().length();
        }
        return byteCount;
    }

    private static List<LogRecord> readEntries(ByteReader reader, int shardId, long firstIndex) {
        List<LogRecord> entries = new ArrayList<>();
        ByteReader headers = new ByteReader(reader.readSlice());
        while (headers.hasRemaining()) {
            int code = headers.readByte();
            RecordType type = RecordType.findByCode(code);
            if (type == null || !type.isEntry()) {
                throw new MalformedDataException("unknown entry type " + code);
            }
            long term = headers.readVarLong();
            int length = headers.readVarInt();
            Slice payload = new Slice(reader.getArray(), reader.skip(length), length);
            entries.add(new LogRecord(type, shardId, firstIndex + entries.size(), term, payload));
        }
        return entries;
    }
}
