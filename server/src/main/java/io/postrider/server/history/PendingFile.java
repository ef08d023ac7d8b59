package io.postrider.server.history;

import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.history.HistoryFileName;
import io.postrider.replication.disk.Disk;
import io.postrider.replication.disk.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;

/** A history file that is being written. It has its name only once it is complete and durable. */
final class PendingFile implements Closeable {
    final HistoryFileName name;
    final DiskFile file;

    private final Disk disk;
    private long size;
    private boolean isClosed;

    PendingFile(Disk disk, HistoryFileName name) throws IOException {
        this.disk = disk;
        this.name = name;
        file = disk.openFile(getTemporaryName());
    }

    long getSize() {
        return size;
    }

    void appendBytes(Slice bytes) throws IOException {
        file.write(size, List.of(bytes));
        size += bytes.length();
    }

    void commit(HistoryFileName finalName) throws IOException {
        file.sync();
        disk.renameFile(getTemporaryName(), finalName.format());
        disk.syncDirectory();
    }

    /** Deletes the file unless it was committed. */
    @Override
    public void close() throws IOException {
        if (!isClosed) {
            isClosed = true;
            file.close();
            disk.deleteFile(getTemporaryName());
        }
    }

    private String getTemporaryName() {
        return name.format() + ".tmp";
    }
}
