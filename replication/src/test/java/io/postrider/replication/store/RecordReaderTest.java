package io.postrider.replication.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.codec.Slice;
import io.postrider.replication.disk.DiskFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RecordReaderTest {
    private static final long SALT = 7;

    private final byte[] payload = new byte[5 << 20];
    private final byte[] content;
    private int maxReadBytes;

    RecordReaderTest() {
        new Random(1).nextBytes(payload);
        List<Slice> parts = new ArrayList<>();
        new LogRecord(RecordType.SNAPSHOT_CHUNK, 1, 2, 3, Slice.of(payload)).encode(SALT, parts);
        ByteWriter writer = new ByteWriter();
        parts.forEach(part -> writer.writeRaw(part.array(), part.offset(), part.length()));
        content = Arrays.copyOf(writer.toByteArray(), 24 << 20);
    }

    @Test
    void readsALargeRecord() throws IOException {
        assertThat(readRecord().payload().copyBytes()).isEqualTo(payload);
    }

    @Test
    void damagedLengthIsNotAllocated() throws IOException {
        LittleEndian.putInt(content, Integer.BYTES, payload.length ^ (1 << 24));

        assertThat(readRecord()).isNull();
        assertThat(maxReadBytes).isLessThan(payload.length);
    }

    private LogRecord readRecord() throws IOException {
        DiskFile file = new DiskFile() {
            @Override
            public long getSize() {
                return content.length;
            }

            @Override
            public byte[] read(long position, int length) {
                maxReadBytes = Math.max(maxReadBytes, length);
                return Arrays.copyOfRange(content, (int) position, (int) position + length);
            }

            @Override
            public void write(long position, List<Slice> parts) {}

            @Override
            public void sync() {}

            @Override
            public void close() {}
        };
        return new RecordReader(file, SALT, 0).readRecord(0);
    }
}
