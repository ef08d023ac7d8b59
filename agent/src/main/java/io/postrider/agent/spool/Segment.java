package io.postrider.agent.spool;

import io.postrider.protocol.codec.ByteReader;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.codec.Slice;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One file of the spool: a sequence of frames, each with its length, a checksum of that length, a checksum of its records, and
 * the records. A frame is synced before the next is written, so a crash can damage only the last.
 */
final class Segment {
    static final int FRAME_HEADER_BYTES = 3 * Integer.BYTES;
    static final String SUFFIX = ".spool";

    final int id;
    final Path path;

    /** Includes frames that are not written yet. */
    int size;

    /** The size of the records whose items are still in a queue. */
    long liveBytes;

    /** Whether a read has found damage. Its items are then moved, since a restart would refuse the file. */
    boolean isDamaged;

    private @Nullable FileChannel file;

    /** Damage that no crash explains. */
    static final class CorruptionException extends IOException {
        private static final long serialVersionUID = 1;

        CorruptionException(String message) {
            super(message);
        }
    }

    interface RecordVisitor {
        /** The offset of {@code bytes} is that of the record in the file. */
        void visitRecord(SpoolRecord record, Slice bytes);
    }

    Segment(Path directory, int id) {
        this.id = id;
        path = directory.resolve("%010d%s".formatted(id, SUFFIX));
    }

    /** Sets the header of {@code frame}, and writes it durably. A call that has failed may be repeated. */
    void writeFrame(int offset, byte[] frame, int length) throws IOException {
        LittleEndian.putInt(frame, 0, length - FRAME_HEADER_BYTES);
        LittleEndian.putInt(frame, 4, computeChecksum(frame, 0, Integer.BYTES));
        LittleEndian.putInt(frame, 8, computeChecksum(frame, FRAME_HEADER_BYTES, length - FRAME_HEADER_BYTES));
        ByteBuffer buffer = ByteBuffer.wrap(frame, 0, length);
        while (buffer.hasRemaining()) {
            openFile().write(buffer, (long) offset + buffer.position());
        }
        openFile().force(false);
        if (offset == 0) {
            try (FileChannel directory = FileChannel.open(Objects.requireNonNull(path.getParent()))) {
                directory.force(true);
            }
        }
    }

    /** Returns null unless the file has the bytes with {@code checksum}. */
    @Nullable
    Slice readBytes(int offset, int length, int checksum) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(length);
        while (buffer.hasRemaining()) {
            if (openFile().read(buffer, (long) offset + buffer.position()) < 0) {
                return null;
            }
        }
        return computeChecksum(buffer.array(), 0, length) == checksum ? Slice.of(buffer.array()) : null;
    }

    /** Visits the records and returns the size of the complete frames. It throws for damage that no crash explains. */
    int scanRecords(RecordVisitor visitor) throws IOException {
        byte[] bytes = Files.readAllBytes(path);
        int offset = 0;
        for (int length = measureFrame(bytes, 0); length > 0; length = measureFrame(bytes, offset)) {
            ByteReader reader =
                    new ByteReader(new Slice(bytes, offset + FRAME_HEADER_BYTES, length - FRAME_HEADER_BYTES));
            while (reader.hasRemaining()) {
                int start = reader.getPosition();
                SpoolRecord record = SpoolRecord.CODEC.read(reader);
                visitor.visitRecord(record, new Slice(bytes, start, reader.getPosition() - start));
            }
            offset += length;
        }
        for (int later = offset + 1; later < bytes.length; later++) {
            if (measureFrame(bytes, later) > 0) {
                throw new CorruptionException(path + " is corrupt from offset " + offset + " to " + later);
            }
        }
        return offset;
    }

    /** Drops an incomplete frame, and syncs those that a killed process has only written. */
    void truncateFile(int newSize) throws IOException {
        openFile().truncate(newSize).force(true);
    }

    /** The next use opens the file again. */
    synchronized void closeFile() throws IOException {
        if (file != null) {
            file.close();
            file = null;
        }
    }

    private synchronized FileChannel openFile() throws IOException {
        if (file == null) {
            file = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
        }
        return file;
    }

    /** Returns the size of the valid frame at {@code offset}, or 0. */
    private static int measureFrame(byte[] bytes, int offset) {
        int start = offset + FRAME_HEADER_BYTES;
        int length = start > bytes.length ? 0 : LittleEndian.getInt(bytes, offset);
        boolean isValid = length > 0
                && length <= bytes.length - start
                && LittleEndian.getInt(bytes, offset + 4) == computeChecksum(bytes, offset, Integer.BYTES)
                && LittleEndian.getInt(bytes, offset + 8) == computeChecksum(bytes, start, length);
        return isValid ? FRAME_HEADER_BYTES + length : 0;
    }

    static int computeChecksum(byte[] bytes, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, offset, length);
        return (int) checksum.getValue();
    }
}
