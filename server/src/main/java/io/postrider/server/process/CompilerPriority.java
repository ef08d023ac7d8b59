package io.postrider.server.process;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Lowers the Linux scheduling priority of the optimizing compilers. A burst of load is what starts them, and on a shared
 * core they would take the time that the burst needs. See journal/hot-mailbox.md.
 */
final class CompilerPriority {
    /** The system property with the nice value of the compiler threads. Without it they keep the process's priority. */
    static final String NICENESS_PROPERTY = "postrider.compilerNiceness";

    private static final Path TASK_DIRECTORY = Path.of("/proc/self/task");

    private final int niceness;
    private final List<String> threadNamePrefixes;
    private Set<String> previousThreadIds = Set.of();
    private Set<String> settledThreadIds = Set.of();

    /** Linux truncates thread names to 15 bytes, so longer {@code threadNamePrefixes} match nothing. */
    CompilerPriority(int niceness, String... threadNamePrefixes) {
        this.niceness = niceness;
        this.threadNamePrefixes = List.of(threadNamePrefixes);
    }

    /** C1 keeps its priority, because interpreted Java code costs more than its compilation. */
    static CompilerPriority createForNode() {
        return new CompilerPriority(Integer.getInteger(NICENESS_PROPERTY, 0), "C2 Compiler", "TruffleCompiler");
    }

    /** Applies the nice value to new compiler threads. Does nothing on a system without {@code /proc}. */
    void updateThreads() {
        if (niceness == 0) {
            return;
        }
        File directory = TASK_DIRECTORY.toFile();
        Set<String> threadIds = new HashSet<>(List.of(Objects.requireNonNullElse(directory.list(), new String[0])));
        for (String threadId : threadIds) {
            if (!settledThreadIds.contains(threadId) && isCompilerThread(threadId)) {
                setNiceness(Integer.parseInt(threadId));
            }
        }
        // A thread has its creator's name until it runs, so each is examined twice.
        settledThreadIds = previousThreadIds;
        previousThreadIds = threadIds;
    }

    private boolean isCompilerThread(String threadId) {
        try {
            String name = Files.readString(TASK_DIRECTORY.resolve(threadId, "comm"), StandardCharsets.ISO_8859_1);
            return threadNamePrefixes.stream().anyMatch(name::startsWith);
        } catch (IOException _) {
            // The thread has exited.
            return false;
        }
    }

    @SuppressWarnings("restricted")
    private void setNiceness(int threadId) {
        Linker linker = Linker.nativeLinker();
        MethodHandle setPriority = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("setpriority"),
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
        try {
            // On Linux, PRIO_PROCESS (0) selects one thread. The call fails harmlessly if its priority is already
            // lower.
            var _ = (int) setPriority.invokeExact(0, threadId, niceness);
        } catch (Throwable failure) {
            throw new LinkageError("cannot call setpriority with nice value " + niceness, failure);
        }
    }
}
