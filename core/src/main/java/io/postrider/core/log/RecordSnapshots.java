package io.postrider.core.log;

import io.postrider.protocol.codec.ByteReader;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.Codec;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.log.StateMachine;
import java.util.Iterator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Snapshots that consist of a sequence of records of one type. */
public final class RecordSnapshots {
    private RecordSnapshots() {}

    /** Returns a source that advances {@code records} only while it reads a chunk. */
    public static <T> StateMachine.SnapshotSource createSource(
            Codec<T> codec, Iterator<? extends T> records, int chunkBytes, Runnable onClose) {
        return new StateMachine.SnapshotSource() {
            @Override
            public @Nullable Slice readChunk() {
                ByteWriter writer = new ByteWriter();
                while (writer.getSize() < chunkBytes && records.hasNext()) {
                    codec.write(writer, records.next());
                }
                return writer.getSize() == 0 ? null : writer.toSlice();
            }

            @Override
            public void close() {
                onClose.run();
            }
        };
    }

    public static <T> StateMachine.SnapshotSink createSink(Codec<T> codec, Consumer<T> consumer) {
        return new StateMachine.SnapshotSink() {
            @Override
            public void writeChunk(Slice chunk) {
                ByteReader reader = new ByteReader(chunk);
                while (reader.hasRemaining()) {
                    consumer.accept(codec.read(reader));
                }
            }

            @Override
            public void finish() {}
        };
    }
}
