package io.postrider.core.log;

import io.postrider.protocol.rpc.Failure;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Provides memory for retained messages. Pages are not durable: the log and snapshots restore their content. */
public interface PageAllocator {
    /** Returns the size of an ordinary page, at most 1 MiB. Larger pages hold one large message each. */
    int getPageBytes();

    /** Returns a little-endian buffer of at least {@code byteCount} bytes, backed by a file above the memory budget. */
    ByteBuffer allocatePage(int byteCount);

    void releasePage(ByteBuffer page);

    /** Returns null unless the heap is too full for new mailboxes and groups, which cannot go to a file. */
    default @Nullable Failure checkHeapSpace() {
        return null;
    }
}
