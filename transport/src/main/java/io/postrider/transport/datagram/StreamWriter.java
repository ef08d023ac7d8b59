package io.postrider.transport.datagram;

import java.nio.ByteBuffer;
import java.util.List;

/** Takes the bytes that one connection sends. It may overwrite the {@link #HEADROOM_BYTES} before a buffer's position. */
public interface StreamWriter {
    /** The size of the largest datagram, which every IPv6 link carries without fragments. */
    int HEADROOM_BYTES = 1232;

    /** Consumes {@code bytes}, and runs {@code completionTasks} when their write has completed or failed. */
    void writeBytes(ByteBuffer bytes, List<Runnable> completionTasks);

    /** Consumes {@code bytes}, which leave with the next write or flush. */
    void deferBytes(ByteBuffer bytes);
}
