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
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Lowers the Linux scheduling priority of the optimizing compilers. A burst of load is what starts them, and on a shared
 * core they would take the time that the burst needs. See journal/hot-mailbox.md.
 */
final class CompilerPriority {
    /** The boolean system property that enables this class. */
    static final String ENABLED_PROPERTY = "postrider.lowCompilerPriority";

    /** C2 keeps a larger share, and C1 all of it, because a slow machine stays saturated until they have compiled its code. */
    private static final Map<String, Integer> COMPILER_NICENESS = Map.of("C2 Compiler", 5, "TruffleCompiler", 14);

    private static final Path TASK_DIRECTORY = Path.of("/proc/self/task");

    private final Map<String, Integer> nicenessByNamePrefix;
    private Set<String> previousThreadIds = Set.of();
    private Set<String> settledThreadIds = Set.of();

    /** Linux truncates thread names to 15 bytes, so a longer prefix matches nothing. */
    CompilerPriority(Map<String, Integer> nicenessByNamePrefix) {
        this.nicenessByNamePrefix = nicenessByNamePrefix;
    }

    static CompilerPriority createForNode() {
        return new CompilerPriority(Boolean.getBoolean(ENABLED_PROPERTY) ? COMPILER_NICENESS : Map.of());
    }

    /** Applies the nice value to new compiler threads. Does nothing on a system without {@code /proc}. */
    void updateThreads() {
        if (nicenessByNamePrefix.isEmpty()) {
            return;
        }
        File directory = TASK_DIRECTORY.toFile();
        Set<String> threadIds = new HashSet<>(List.of(Objects.requireNonNullElse(directory.list(), new String[0])));
        for (String threadId : threadIds) {
            if (!settledThreadIds.contains(threadId)) {
                updateThread(threadId);
            }
        }
        // A thread has its creator's name until it runs, so each is examined twice.
        settledThreadIds = previousThreadIds;
        previousThreadIds = threadIds;
    }

    private void updateThread(String threadId) {
        try {
            String name = Files.readString(TASK_DIRECTORY.resolve(threadId, "comm"), StandardCharsets.ISO_8859_1);
            nicenessByNamePrefix.forEach((prefix, niceness) -> {
                if (name.startsWith(prefix)) {
                    setNiceness(Integer.parseInt(threadId), niceness);
                }
            });
        } catch (IOException _) {
            // The thread has exited.
        }
    }

    @SuppressWarnings("restricted")
    private static void setNiceness(int threadId, int niceness) {
        Linker linker = Linker.nativeLinker();
        MethodHandle setPriority = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("setpriority"),
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
        MethodHandle getPriority = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("getpriority"), FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
        try {
            // On Linux, PRIO_PROCESS (0) selects one thread.
            // With CAP_SYS_NICE, setpriority could also raise its priority.
            if ((int) getPriority.invokeExact(0, threadId) < niceness) {
                var _ = (int) setPriority.invokeExact(0, threadId, niceness);
            }
        } catch (Throwable failure) {
            throw new LinkageError("cannot call setpriority with nice value " + niceness, failure);
        }
    }
}
