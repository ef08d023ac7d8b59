package io.postrider.script.remote;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.File;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.util.function.IntPredicate;

/** Lowers the scheduling priority of a worker's threads. It has no effect on a system without {@code /proc}. */
final class ThreadPriority {
    /** Linux gives such a thread a tenth of the CPU time of a competing one. */
    static final int LOW_NICE_VALUE = 10;

    private static final int PRIO_PROCESS = 0;

    private ThreadPriority() {}

    /** Affects the threads of {@code process} whose ids satisfy {@code isSelected}, and those that they start later. */
    @SuppressWarnings("restricted")
    static void lowerPriority(Process process, IntPredicate isSelected) {
        String[] threadIds = new File("/proc/" + process.pid() + "/task").list();
        if (threadIds == null || !process.isAlive()) {
            return;
        }
        Linker linker = Linker.nativeLinker();
        MethodHandle setPriority = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("setpriority"),
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
        for (String text : threadIds) {
            int threadId = Integer.parseInt(text);
            try {
                // The call fails if the thread has ended, or if its priority is lower already.
                int _ = isSelected.test(threadId)
                        ? (int) setPriority.invokeExact(PRIO_PROCESS, threadId, LOW_NICE_VALUE)
                        : 0;
            } catch (Throwable failure) {
                throw new LinkageError("cannot call setpriority for thread " + threadId, failure);
            }
        }
    }
}
