package io.postrider.replication.store;

import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.codec.Slice;
import io.postrider.replication.disk.DiskFile;
import java.io.IOException;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Reads and verifies the records of one file through a read-ahead buffer. All calls block. */
public final class RecordReader {
    /** A longer record is verified in pieces before it is allocated, because its length may be damaged. */
    private static final int MAX_UNVERIFIED_BYTES = 2 << 20;

    private final DiskFile file;
    private final long fileBytes;
    private final long salt;
    private final int readAheadBytes;
    private byte[] buffer = new byte[0];
    private long bufferPosition;

    public RecordReader(DiskFile file, long salt, int readAheadBytes) throws IOException {
        this.file = file;
        this.salt = salt;
        this.readAheadBytes = readAheadBytes;
        fileBytes = file.getSize();
    }

    /** Returns null if no intact record starts at {@code position}. */
    public @Nullable LogRecord readRecord(long position) throws IOException {
        int length = readByteCount(position);
        if (length < LogRecord.HEADER_BYTES || (length > MAX_UNVERIFIED_BYTES && !hasValidChecksum(position, length))) {
            return null;
        }
        Slice bytes = readRange(position, length);
        return bytes == null ? null : LogRecord.decode(salt + position, bytes);
    }

    /** Returns the unverified size of the record at {@code position}, or 0 at the end of the file. */
    int readByteCount(long position) throws IOException {
        Slice header = readRange(position, LogRecord.HEADER_BYTES);
        return header == null
                ? 0
                : LogRecord.HEADER_BYTES + LittleEndian.getInt(header.array(), header.offset() + Integer.BYTES);
    }

    /** Like {@link #readRecord}, for a record of {@code byteCount} bytes, without reading its neighbours. */
    @Nullable
    LogRecord readSingleRecord(long position, int byteCount) throws IOException {
        byte[] bytes = file.readUncached(position, byteCount);
        return bytes.length < byteCount ? null : LogRecord.decode(salt + position, Slice.of(bytes));
    }

    private boolean hasValidChecksum(long position, int length) throws IOException {
        long end = position + length;
        Slice stored = readRange(position, Integer.BYTES);
        if (stored == null || end > fileBytes) {
            return false;
        }
        CRC32C checksum = new CRC32C();
        for (long start = position + Integer.BYTES; start < end; start += MAX_UNVERIFIED_BYTES) {
            checksum.update(file.read(start, (int) Math.min(MAX_UNVERIFIED_BYTES, end - start)));
        }
        return LittleEndian.getInt(stored.array(), stored.offset())
                == LogRecord.finishChecksum(salt + position, checksum);
    }

    private @Nullable Slice readRange(long position, int length) throws IOException {
        if (position + length > fileBytes) {
            return null;
        }
        if (position < bufferPosition || position + length > bufferPosition + buffer.length) {
            buffer = file.read(position, Math.max(length, readAheadBytes));
            bufferPosition = position;
        }
        return length > buffer.length ? null : new Slice(buffer, (int) (position - bufferPosition), length);
    }
}
