package io.postrider.replication.store;

import io.postrider.protocol.codec.ByteReader;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.codec.Slice;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A log entry or another checksummed unit of a file. docs/storage-format.md gives the layout. */
public record LogRecord(RecordType type, int shardId, long index, long term, Slice payload) {
    /** The payload of a compressed entry is padded to keep this limit. */
    public static final int MAX_COMPRESSION_RATIO = 4;

    public static final int HEADER_BYTES = 29;
    static final int MAX_BLOCK_BYTES = 4096;
    private static final byte[] ZEROS = new byte[MAX_BLOCK_BYTES];

    /** Returns the size on disk. */
    public int getByteCount() {
        return HEADER_BYTES + payload.length();
    }

    /** Returns 0 for an empty payload. */
    int computePayloadChecksum() {
        CRC32C checksum = new CRC32C();
        checksum.update(payload.array(), payload.offset(), payload.length());
        return (int) checksum.getValue();
    }

    /**
     * Appends the header and payload to {@code parts}.
     *
     * @param seed the file's salt plus the record's position, so that old content of a recycled file is invalid
     */
    public void encode(long seed, List<Slice> parts) {
        ByteWriter header = new ByteWriter(HEADER_BYTES);
        header.writeInt(0);
        header.writeInt(payload.length());
        header.writeByte(type.ordinal());
        header.writeInt(shardId);
        header.writeLong(index);
        header.writeLong(term);
        LittleEndian.putInt(header.getArray(), 0, computeChecksum(seed, header.toSlice(), payload));
        parts.add(header.toSlice());
        parts.add(payload);
    }

    /** Returns null unless {@code bytes} is exactly one record that was encoded with {@code seed}. */
    static @Nullable LogRecord decode(long seed, Slice bytes) {
        ByteReader reader = new ByteReader(bytes);
        int checksum = reader.readInt();
        reader.skip(Integer.BYTES);
        RecordType type = RecordType.findByCode(reader.readByte());
        if (type == null) {
            return null;
        }
        LogRecord record =
                new LogRecord(type, reader.readInt(), reader.readLong(), reader.readLong(), reader.readRemaining());
        return checksum == computeChecksum(seed, bytes, record.payload) ? record : null;
    }

    /** Returns the zeros between {@code position} and the next multiple of {@code blockBytes}. */
    public static Slice getPadding(long position, int blockBytes) {
        return new Slice(ZEROS, 0, Math.floorMod(-position, blockBytes));
    }

    private static int computeChecksum(long seed, Slice header, Slice payload) {
        CRC32C checksum = new CRC32C();
        checksum.update(header.array(), header.offset() + Integer.BYTES, HEADER_BYTES - Integer.BYTES);
        checksum.update(payload.array(), payload.offset(), payload.length());
        return finishChecksum(seed, checksum);
    }

    static int finishChecksum(long seed, CRC32C checksum) {
        return (int) checksum.getValue() ^ Long.hashCode(seed);
    }
}
