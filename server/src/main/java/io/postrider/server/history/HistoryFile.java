package io.postrider.server.history;

import io.postrider.protocol.codec.ByteReader;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.history.HistoryFileName;
import io.postrider.protocol.history.OffsetRange;
import io.postrider.replication.disk.DamagedFileException;
import io.postrider.replication.disk.DiskFile;
import java.io.IOException;
import java.util.zip.CRC32C;

/**
 * What a replica keeps in memory of an immutable file. docs/storage-format.md describes the layout.
 *
 * @param eventBytes the size of its records before compression
 * @param minMs with {@code maxMs}, the range of their times of acceptance, which is empty if there is no record
 */
record HistoryFile(HistoryFileName name, long fileBytes, int blockCount, long eventBytes, long minMs, long maxMs) {
    static final int FORMAT_VERSION = 4;

    /** The first mailbox id, the first offset and the position of a block. */
    static final int INDEX_ENTRY_BYTES = 3 * Long.BYTES;

    static final int FOOTER_BYTES = 3 * Integer.BYTES + 3 * Long.BYTES;

    // The header of a run in a block starts with the mailbox id.
    static final int RUN_FIRST_OFFSET = 8;
    static final int RUN_EVENT_COUNT = 16;
    static final int RUN_LENGTH = 20;
    static final int RUN_HEADER_BYTES = 24;

    static HistoryFile readFooter(HistoryFileName name, DiskFile file) throws IOException {
        long fileBytes = file.getSize();
        ByteReader footer = new ByteReader(readVerified(name, file, fileBytes - FOOTER_BYTES, FOOTER_BYTES));
        int version = footer.readInt();
        if (version != FORMAT_VERSION) {
            throw new IOException(name.format() + " has format version " + version + "; expected " + FORMAT_VERSION);
        }
        return new HistoryFile(
                name, fileBytes, footer.readInt(), footer.readLong(), footer.readLong(), footer.readLong());
    }

    /** Returns the content of a section, which is followed by its checksum. */
    static Slice readVerified(HistoryFileName name, DiskFile file, long position, long length) throws IOException {
        byte[] bytes = position < 0 || length > Integer.MAX_VALUE ? new byte[0] : file.read(position, (int) length);
        int contentBytes = bytes.length - Integer.BYTES;
        if (bytes.length != length
                || contentBytes < 0
                || LittleEndian.getInt(bytes, contentBytes) != computeChecksum(position, bytes, 0, contentBytes)) {
            throw new DamagedFileException(name.format() + " has a wrong checksum at position " + position);
        }
        return new Slice(bytes, 0, contentBytes);
    }

    /** Includes the section's {@code position} in the file, so that zeros and misplaced data are invalid. */
    static int computeChecksum(long position, byte[] array, int offset, int length) {
        CRC32C crc = new CRC32C();
        crc.update(array, offset, length);
        return (int) crc.getValue() ^ Long.hashCode(position + 1);
    }

    /** The id changes with the {@code cause}, so that two copies of one file with different damage have different names. */
    HistoryFile markDamaged(IOException cause) {
        long id = name.id() + String.valueOf(cause.getMessage()).hashCode();
        HistoryFileName damagedName = new HistoryFileName(name.shardId(), name.positions(), id, true);
        return new HistoryFile(damagedName, fileBytes, blockCount, eventBytes, minMs, maxMs);
    }

    OffsetRange getPositions() {
        return name.positions();
    }

    long getIndexPosition() {
        return fileBytes - FOOTER_BYTES - Integer.BYTES - (long) blockCount * INDEX_ENTRY_BYTES;
    }
}
