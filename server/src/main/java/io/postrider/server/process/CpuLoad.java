package io.postrider.server.process;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Measures how busy all programs keep the CPUs on which this process may run. Thread-safe. */
final class CpuLoad {
    private static final long MIN_WINDOW_NS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long SMOOTHING_NS = TimeUnit.SECONDS.toNanos(8);
    private static final long TICK_NS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final String AFFINITY_PREFIX = "Cpus_allowed_list:";

    private final Path statFile;
    private final LongSupplier clock;
    private final Set<String> cpuNames = new HashSet<>();
    private long sampledAtNs;
    private long idleNs;
    private double busyPercent;
    private long averagedNs;

    CpuLoad(Path procDirectory, LongSupplier clock) {
        statFile = procDirectory.resolve("stat");
        this.clock = clock;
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
        sampledAtNs = clock.getAsLong();
        idleNs = readMeanIdleNs();
    }

    /** Returns the mean load of the last seconds, which it reuses for 500 ms. It is 0 without {@code /proc}. */
    synchronized int measureBusyPercent() {
        long windowNs = clock.getAsLong() - sampledAtNs;
        if (windowNs >= MIN_WINDOW_NS) {
            long previousIdleNs = idleNs;
            idleNs = readMeanIdleNs();
            sampledAtNs += windowNs;
            int sample = idleNs == 0 ? 0 : Math.clamp(100 - 100 * (idleNs - previousIdleNs) / windowNs, 0, 100);
            averagedNs = Math.min(averagedNs, SMOOTHING_NS) + windowNs;
            busyPercent += (sample - busyPercent) * windowNs / averagedNs;
        }
        return (int) Math.round(busyPercent);
    }

    /** The kernel measures the idle and iowait times, whereas it only samples the busy ones. */
    private long readMeanIdleNs() {
        return (long) readLines(statFile).stream()
                .takeWhile(line -> line.startsWith("cpu"))
                .map(line -> line.split(" ", -1))
                .filter(fields -> cpuNames.contains(fields[0]))
                .mapToDouble(fields -> (double) TICK_NS * (Long.parseLong(fields[4]) + Long.parseLong(fields[5])))
                .average()
                .orElse(0);
    }

    private static List<String> readLines(Path file) {
        try {
            return Files.readAllLines(file, StandardCharsets.ISO_8859_1);
        } catch (IOException _) {
            return List.of();
        }
    }
}
