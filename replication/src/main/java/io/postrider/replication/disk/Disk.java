package io.postrider.replication.disk;

import java.io.IOException;
import java.util.List;

/**
 * One flat directory. All calls block, and may come from several threads. A created, renamed or deleted name survives a
 * power loss only after {@link #syncDirectory}.
 */
public interface Disk {
    /** Returns the file names in ascending order. */
    List<String> listFiles() throws IOException;

    /** Opens a file, and creates it empty if it does not exist. */
    DiskFile openFile(String name) throws IOException;

    /** Like {@link #openFile}, but faster, because all access uses the page cache. */
    default DiskFile openCachedFile(String name) throws IOException {
        return openFile(name);
    }

    /** Replaces {@code targetName} atomically. Open handles of both files stay valid. */
    void renameFile(String sourceName, String targetName) throws IOException;

    /** Does nothing if the file does not exist. Open handles stay valid. */
    void deleteFile(String name) throws IOException;

    void syncDirectory() throws IOException;

    long getFreeBytes() throws IOException;

    /** Returns the size of the volume. */
    default long getTotalBytes() throws IOException {
        return Long.MAX_VALUE;
    }

    /** Returns the last value of {@link #writeWatermark}, or an empty array if the machine has restarted since. */
    byte[] readWatermark() throws IOException;

    /** Stores a value outside the directory, in memory that survives the process but not a restart of the machine. */
    void writeWatermark(byte[] watermark) throws IOException;

    /**
     * Returns when a process last found that this directory is a copy, as after a restore, or 0. That may be now, at {@code nowMs}.
     *
     * @param hasData false for a new directory, which is no copy of an earlier one at its path
     */
    default long readCopyTimeMs(long nowMs, boolean hasData) throws IOException {
        return 0;
    }
}
