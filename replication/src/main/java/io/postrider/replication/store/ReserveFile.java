package io.postrider.replication.store;

import io.postrider.replication.api.HostEnvironment;
import io.postrider.replication.disk.Disk;
import io.postrider.replication.disk.DiskFullException;
import io.postrider.replication.disk.DiskQueue;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Holds space that the log gets when another program has taken every free byte. Not every segment is preallocated. */
final class ReserveFile {
    private static final String NAME = "reserve";
    private static final int SEGMENT_COUNT = 4;

    private final Disk disk;
    private final DiskQueue bulkQueue;
    private final long byteCount;
    private @Nullable SegmentFile file;

    /** Blocks. */
    ReserveFile(HostEnvironment environment, DiskQueue bulkQueue, boolean isDiskFull) throws IOException {
        this.bulkQueue = bulkQueue;
        disk = environment.disk();
        byteCount = (long) SEGMENT_COUNT * environment.settings().minSegmentBytes();
        if (isDiskFull && !disk.listFiles().contains(NAME)) {
            return;
        }
        SegmentFile opened = new SegmentFile(disk, NAME, byteCount, null);
        file = opened;
        try {
            if (opened.open().getSize() < byteCount && !isDiskFull) {
                opened.preallocate(0, byteCount);
            }
        } catch (DiskFullException _) {
            releaseSpace();
        }
    }

    void allocateSpace() {
        if (file == null) {
            SegmentFile created = new SegmentFile(disk, NAME, byteCount, null);
            file = created;
            bulkQueue.submitUpdate(() -> created.preallocate(0, byteCount), () -> {}, this::releaseSpace);
        }
    }

    void releaseSpace() {
        if (file != null) {
            bulkQueue.submitCleanup(file::delete);
            file = null;
        }
    }

    void close() {
        if (file != null) {
            bulkQueue.submitCleanup(file::close);
        }
    }
}
