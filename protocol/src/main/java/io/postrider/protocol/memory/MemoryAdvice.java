package io.postrider.protocol.memory;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** The arguments of Linux's {@code madvise}. */
public enum MemoryAdvice {
    DONTNEED(4),
    HUGEPAGE(14),
    /** Copies the range into huge pages at once. It needs Linux 6.1. */
    COLLAPSE(25);

    public static final int HUGE_PAGE_BYTES = 2 << 20;

    private final int code;

    MemoryAdvice(int code) {
        this.code = code;
    }

    /** Returns false if the system is not Linux, or refuses the advice. */
    @SuppressWarnings("restricted")
    public boolean adviseKernel(long address, long byteCount) {
        if (!System.getProperty("os.name").equals("Linux")) {
            return false;
        }
        Linker linker = Linker.nativeLinker();
        MethodHandle madvise = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("madvise"),
                FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
        try {
            return (int) madvise.invokeExact(address, byteCount, code) == 0;
        } catch (Throwable failure) {
            throw new LinkageError("cannot call madvise with advice " + this, failure);
        }
    }
}
