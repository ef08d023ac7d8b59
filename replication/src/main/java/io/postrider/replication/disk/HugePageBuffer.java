package io.postrider.replication.disk;

import static io.postrider.protocol.memory.MemoryAdvice.HUGE_PAGE_BYTES;

import io.postrider.protocol.memory.MemoryAdvice;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/**
 * Allocates buffers for direct I/O in one huge page each. The device then gets one memory range per write, instead of one
 * per 4 KiB. See journal/design/segment-store.md.
 */
final class HugePageBuffer {
    private HugePageBuffer() {}

    /** Returns an aligned buffer of 2 MiB. It has ordinary pages if the system provides no huge page. */
    static ByteBuffer allocateBuffer() {
        MemorySegment memory = Arena.ofAuto().allocate(HUGE_PAGE_BYTES, HUGE_PAGE_BYTES);
        if (MemoryAdvice.HUGEPAGE.adviseKernel(memory.address(), HUGE_PAGE_BYTES)) {
            // Zeroing the memory has mapped ordinary pages. After this the next access maps it again.
            MemoryAdvice.DONTNEED.adviseKernel(memory.address(), HUGE_PAGE_BYTES);
        }
        return memory.asByteBuffer();
    }
}
