package io.postrider.replication.store;

import io.postrider.protocol.codec.Slice;
import io.postrider.replication.disk.Disk;
import io.postrider.replication.disk.DiskFile;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A file that holds one segment after another. Its name carries no order, so recycling it changes no metadata. */
final class SegmentFile {
    static final String PREFIX = "segment-";

    private static final byte[] ZEROS = new byte[256 << 10];

    private final Disk disk;
    private final String name;
    private final long capacity;
    private @Nullable DiskFile handle;

    SegmentFile(Disk disk, String name, long capacity, @Nullable DiskFile handle) {
        this.disk = disk;
        this.name = name;
        this.capacity = capacity;
        this.handle = handle;
    }

    String getName() {
        return name;
    }

    long getCapacity() {
        return capacity;
    }

    /** Returns the handle. The first call blocks to create the file durably. */
    synchronized DiskFile open() throws IOException {
        if (handle == null) {
            DiskFile created = disk.openFile(name);
            disk.syncDirectory();
            handle = created;
        }
        return handle;
    }

    int getChunkBytes() {
        return (int) Math.min(capacity, ZEROS.length);
    }

    /** Writes zeros, because fdatasync is fast only on blocks that were written before. */
    void preallocate(long startPosition, long endPosition) throws IOException {
        Slice zeros = new Slice(ZEROS, 0, getChunkBytes());
        DiskFile file = open();
        // A log write waits for the write that the device is serving, so each is short.
        for (long position = startPosition; position < endPosition; position += zeros.length()) {
            file.write(position, List.of(zeros));
        }
        if (endPosition == capacity) {
            file.sync();
        }
    }

    synchronized void close() throws IOException {
        if (handle != null) {
            handle.close();
        }
    }

    void delete() throws IOException {
        close();
        disk.deleteFile(name);
    }
}
