package io.postrider.replication.disk;

import io.postrider.protocol.codec.Slice;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;

/** An open file. All calls block. Until {@link #sync} returns, a power loss may keep any part of a write. */
public interface DiskFile extends Closeable {
    long getSize() throws IOException;

    /** Returns {@code length} bytes, or fewer if the file ends first. */
    byte[] read(long position, int length) throws IOException;

    /** Like {@link #read}, but tells the system not to read ahead. */
    default byte[] readUncached(long position, int length) throws IOException {
        return read(position, length);
    }

    /**
     * Writes the concatenation of {@code parts}, and extends the file if needed.
     *
     * @throws DiskFullException if the file cannot grow; overwriting existing bytes needs no space
     */
    void write(long position, List<Slice> parts) throws IOException;

    /** Makes the content and size durable. After a failure the content of the unsynced ranges is unknown. */
    void sync() throws IOException;
}
