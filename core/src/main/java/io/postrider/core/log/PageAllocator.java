package io.postrider.core.log;

import io.postrider.core.heap.HeapBudget;
import java.nio.ByteBuffer;

/** Provides memory for retained messages. Pages are not durable: the log and snapshots restore their content. */
public interface PageAllocator {
    /** Returns the size of an ordinary page, at most 1 MiB. Larger pages hold one large message each. */
    int getPageBytes();

    /** Returns a little-endian buffer of at least {@code byteCount} bytes, backed by a file above the memory budget. */
    ByteBuffer allocatePage(int byteCount);

    /** Returns whether a disk can damage the content of {@code page}. */
    default boolean isFileBacked(ByteBuffer page) {
        return true;
    }

    /** Returns whether the records in files should return to memory, because one page in use retains its whole file. */
    default boolean hasMemoryForFilePages() {
        return false;
    }

    void releasePage(ByteBuffer page);

    /** Returns the node's budget for the state that cannot go to a file. */
    HeapBudget getHeapBudget();
}
