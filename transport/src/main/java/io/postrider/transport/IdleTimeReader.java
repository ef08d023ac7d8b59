package io.postrider.transport;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;

/**
 * Reads the idle time of the CPUs on which this process may run. The kernel measures that, whereas it only samples busy times.
 * Threads with a positive nice value, such as a compiler's, yield to a process with the normal priority, so their time is idle for it.
 */
public final class IdleTimeReader {
    private static final long TICK_NS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final int STEAL_INDEX = 8;
    private static final String AFFINITY_PREFIX = "Cpus_allowed_list:";

    /** The index of the nice value in /proc/self/stat, among the fields after the command name. */
    private static final int NICE_INDEX = 16;

    private final Path statFile;
    private final boolean hasNormalPriority;
    private final Set<String> cpuNames = new HashSet<>();

    public IdleTimeReader(Path procDirectory) {
        statFile = procDirectory.resolve("stat");
        hasNormalPriority = readLines(procDirectory.resolve("self/stat")).stream()
                .map(line -> line.substring(line.lastIndexOf(')') + 2).split(" ", -1))
                .anyMatch(fields -> fields.length > NICE_INDEX && Integer.parseInt(fields[NICE_INDEX]) <= 0);
        for (String line : readLines(procDirectory.resolve("self/status"))) {
            if (line.startsWith(AFFINITY_PREFIX)) {
                for (String range :
                        line.substring(AFFINITY_PREFIX.length()).strip().split(",", -1)) {
                    String[] bounds = range.split("-", -1);
                    int lastIndex = Integer.parseInt(bounds[bounds.length - 1]);
                    for (int index = Integer.parseInt(bounds[0]); index <= lastIndex; index++) {
                        cpuNames.add("cpu" + index);
                    }
                }
            }
        }
    }

    public int getCpuCount() {
        return cpuNames.size();
    }

    /** Returns the sum of the idle, iowait and yielding times, or 0 without {@code /proc}. */
    public long readIdleNs() {
        return sumTicksNs(fields -> Long.parseLong(fields[4])
                + Long.parseLong(fields[5])
                + (hasNormalPriority ? Long.parseLong(fields[2]) : 0));
    }

    /** Returns the time in which a virtual machine had work and its host ran others, or 0 without {@code /proc}. */
    public long readStealNs() {
        return sumTicksNs(fields -> fields.length > STEAL_INDEX ? Long.parseLong(fields[STEAL_INDEX]) : 0);
    }

    private long sumTicksNs(ToLongFunction<String[]> tickCounter) {
        long tickCount = 0;
        for (String line : readLines(statFile)) {
            if (!line.startsWith("cpu")) {
                break;
            }
            String[] fields = line.split(" ", -1);
            if (cpuNames.contains(fields[0])) {
                tickCount += tickCounter.applyAsLong(fields);
            }
        }
        return tickCount * TICK_NS;
    }

    private static List<String> readLines(Path file) {
        try {
            return Files.readAllLines(file, StandardCharsets.ISO_8859_1);
        } catch (IOException _) {
            return List.of();
        }
    }
}
