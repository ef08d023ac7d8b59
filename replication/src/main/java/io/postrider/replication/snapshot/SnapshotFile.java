package io.postrider.replication.snapshot;

import io.postrider.protocol.codec.Slice;
import io.postrider.replication.disk.DamagedFileException;
import io.postrider.replication.disk.Disk;
import io.postrider.replication.disk.DiskFile;
import io.postrider.replication.disk.DiskQueue;
import io.postrider.replication.raft.ReplicaContext;
import io.postrider.replication.store.LogRecord;
import io.postrider.replication.store.RecordReader;
import io.postrider.replication.store.RecordType;
import io.postrider.replication.store.SnapshotFilePool;
import io.postrider.replication.store.SnapshotInfo;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A snapshot file that opens on first use. Only {@link #reuseSpare}, {@link #close} and {@link #delete} are for the event loop. */
final class SnapshotFile {
    /** Syncing often keeps the device's queue short for the log. */
    private static final int SYNC_BYTES = 8 << 20;

    private final Disk disk;
    private final DiskQueue queue;
    private final SnapshotFilePool pool;
    private final String name;
    private @Nullable DiskFile handle;
    private long unsyncedBytes;
    private boolean isClosed;

    SnapshotFile(ReplicaContext context, long fileId) {
        disk = context.environment().disk();
        queue = context.store().getBulkQueue();
        name = SnapshotInfo.getFileName(context.log().getShardId(), fileId);
        pool = context.store().getSnapshotFiles();
        pool.onFileOpened(name);
    }

    void reuseSpare(long expectedBytes) {
        pool.reuseFile(name, expectedBytes);
    }

    /** Returns the position of the chunk after {@code chunk}, which is at {@code position}. */
    static long getNextPosition(long position, LogRecord chunk, int blockBytes) {
        long end = position + chunk.getByteCount();
        return end + LogRecord.getPadding(end, blockBytes).length();
    }

    DiskFile open() throws IOException {
        if (handle == null) {
            handle = disk.openFile(name);
        }
        return handle;
    }

    LogRecord readChunk(long salt, long position) throws IOException {
        LogRecord chunk = new RecordReader(open(), salt, 0).readRecord(position);
        if (chunk == null || chunk.type() != RecordType.SNAPSHOT_CHUNK) {
            throw new DamagedFileException("file " + name + " is damaged at position " + position);
        }
        return chunk;
    }

    void write(long position, List<Slice> parts) throws IOException {
        open().write(position, parts);
        for (Slice part : parts) {
            unsyncedBytes += part.length();
        }
        if (unsyncedBytes >= SYNC_BYTES) {
            unsyncedBytes = 0;
            open().sync();
        }
    }

    void makeDurable() throws IOException {
        open().sync();
        disk.syncDirectory();
    }

    void close() {
        if (!isClosed) {
            isClosed = true;
            pool.onFileClosed(name);
        }
        queue.submitCleanup(() -> {
            if (handle != null) {
                handle.close();
            }
        });
    }

    void delete() {
        close();
        queue.submitCleanup(() -> disk.deleteFile(name));
    }
}
