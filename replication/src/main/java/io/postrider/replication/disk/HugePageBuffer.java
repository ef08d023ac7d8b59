package io.postrider.replication.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;

/**
 * Allocates buffers for direct I/O in one huge page each. The device then gets one memory range per write, instead of one
 * per 4 KiB. See journal/design/segment-store.md.
 */
final class HugePageBuffer {
    private static final int HUGE_PAGE_BYTES = 2 << 20;
    private static final int MADV_DONTNEED = 4;
    private static final int MADV_HUGEPAGE = 14;

    private HugePageBuffer() {}

    /** Returns an aligned buffer of 2 MiB. It has ordinary pages if the system provides no huge page. */
    static ByteBuffer allocateBuffer() {
        MemorySegment memory = Arena.ofAuto().allocate(HUGE_PAGE_BYTES, HUGE_PAGE_BYTES);
        if (System.getProperty("os.name").equals("Linux") && adviseKernel(memory, MADV_HUGEPAGE)) {
            // Zeroing the memory has mapped ordinary pages. After this the next access maps it again.
            adviseKernel(memory, MADV_DONTNEED);
        }
        return memory.asByteBuffer();
    }

    @SuppressWarnings("restricted")
    private static boolean adviseKernel(MemorySegment memory, int advice) {
        Linker linker = Linker.nativeLinker();
        MethodHandle madvise = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("madvise"),
                FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));
        try {
            return (int) madvise.invokeExact(memory, memory.byteSize(), advice) == 0;
        } catch (Throwable failure) {
            throw new LinkageError("cannot call madvise with advice " + advice, failure);
        }
    }
}
