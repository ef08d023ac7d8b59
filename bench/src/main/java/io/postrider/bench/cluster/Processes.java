package io.postrider.bench.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Measurements and settings of Linux processes. */
public final class Processes {
    private static final int MAX_AFFINITY_ATTEMPTS = 5;

    private Processes() {}

    /** Returns user plus system time, or 0 for a process that has exited. */
    public static double readCpuSeconds(ProcessHandle process) {
        return process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos() / 1e9;
    }

    /** Returns {@code process} and its descendants, such as a node's handler workers. */
    public static Stream<ProcessHandle> listProcessTree(ProcessHandle process) {
        return Stream.concat(Stream.of(process), process.descendants());
    }

    /** Returns the resident set size, or 0 for a process that has exited. */
    public static long readRssMiB(ProcessHandle process) {
        return Long.parseLong(readStatusField(process, "VmRSS", "0").replace(" kB", "")) / 1024;
    }

    /** Runs a full garbage collection in a JVM, and returns the size of the objects that remain. */
    public static long measureLiveHeapBytes(ProcessHandle process) {

        String histogram = runCommand(getJdkTool("jcmd"), String.valueOf(process.pid()), "GC.class_histogram")
                .strip();
        return Long.parseLong(histogram.substring(histogram.lastIndexOf(' ') + 1));
    }

    public static String getJdkTool(String name) {
        return Path.of(System.getProperty("java.home"), "bin", name).toString();
    }

    /** Returns the CPUs on which this process may run, in the syntax of {@code taskset -c}. */
    static String readOwnCpus() {
        return readStatusField(ProcessHandle.current(), "Cpus_allowed_list", "");
    }

    /** Restricts all present and future threads of this process to {@code cpus}. */
    public static void setOwnCpus(String cpus) {
        String pid = String.valueOf(ProcessHandle.current().pid());
        for (int attempt = 1; ; attempt++) {
            try {
                runCommand("taskset", "-a", "-c", "-p", cpus, pid);
                return;
            } catch (RuntimeException exception) {
                // The command fails if a thread ends after it has listed them.
                if (attempt == MAX_AFFINITY_ATTEMPTS) {
                    throw exception;
                }
            }
        }
    }

    /** Returns the CPUs in a list such as {@code 0-3,8}. */
    static List<Integer> parseCpus(String cpus) {
        return Arrays.stream(cpus.split(","))
                .map(range -> range.split("-", 2))
                .flatMapToInt(bounds ->
                        IntStream.rangeClosed(Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1])))
                .boxed()
                .toList();
    }

    private static String readStatusField(ProcessHandle process, String name, String valueIfExited) {
        try (Stream<String> lines = Files.lines(Path.of("/proc", String.valueOf(process.pid()), "status"))) {
            return lines.filter(line -> line.startsWith(name + ":"))
                    .map(line -> line.substring(name.length() + 1).strip())
                    .findFirst()
                    .orElse(valueIfExited);
        } catch (IOException | UncheckedIOException exited) {
            return valueIfExited;
        }
    }

    private static String runCommand(String... command) {
        try {
            Process process =
                    new ProcessBuilder(command).redirectErrorStream(true).start();
            String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            if (process.onExit().join().exitValue() != 0) {
                throw new IllegalStateException(String.join(" ", command) + " failed: " + output.strip());
            }
            return output;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
