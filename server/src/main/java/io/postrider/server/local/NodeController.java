package io.postrider.server.local;

import io.postrider.server.process.MachineShare;
import io.postrider.server.process.NodeLauncher;
import io.postrider.server.process.NodeOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Starts, finds and signals the process of one local node, which an earlier JVM may have started. */
final class NodeController {
    private final LocalNode node;
    private final Path pidFile;
    private final Path logFile;
    /** Distinguishes the node's process from another that has reused its pid. */
    private final String label;

    private @Nullable Process child;

    NodeController(Path clusterDirectory, LocalNode node) {
        this.node = node;
        String name = node.machine() + "-" + node.dataDirectory().getFileName();
        pidFile = clusterDirectory.resolve("logs").resolve(name + ".pid");
        logFile = clusterDirectory.resolve("logs").resolve(name + ".log");
        label = name + "-"
                + HexFormat.of().toHexDigits(clusterDirectory.toString().hashCode());
    }

    LocalNode getNode() {
        return node;
    }

    Path getLogFile() {
        return logFile;
    }

    synchronized Optional<ProcessHandle> findProcess() {
        // Process.isAlive lags until the JDK's reaper thread has run.
        if (child != null && !hasExited(child.toHandle())) {
            return Optional.of(child.toHandle());
        }
        String pid = readText(pidFile).strip();
        if (!pid.matches("\\d{1,18}")) {
            return Optional.empty();
        }
        String option = NodeLauncher.formatLabelOption(label);
        return ProcessHandle.of(Long.parseLong(pid))
                .filter(process -> process.info().commandLine().orElse("").contains(option));
    }

    synchronized void startIfDown(NodeOptions nodeOptions, MachineShare share, LocalClusterOptions options)
            throws IOException {
        if (findProcess().isPresent()) {
            return;
        }
        String cpus = options.formatCpus(node.machineIndex());
        List<String> command = new ArrayList<>(cpus == null ? List.of() : List.of("taskset", "-c", cpus));
        command.addAll(NodeLauncher.createCommand(label, nodeOptions, share, options.jvmOptions));
        Files.createDirectories(Objects.requireNonNull(logFile.getParent()));
        ProcessBuilder builder = options.detached
                ? NodeLauncher.createDetachedProcess(command)
                : NodeLauncher.createAttachedProcess(command);
        child = builder.redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
                .start();
        Files.writeString(pidFile, child.pid() + "\n");
    }

    void requireRunning() {
        if (findProcess().isEmpty()) {
            List<String> lines = readText(logFile)
                    .lines()
                    .filter(line -> !line.isBlank() && !line.startsWith("\t"))
                    .toList();
            throw new IllegalStateException("a node of " + node.machine() + " has exited: "
                    + (lines.isEmpty() ? "no output" : lines.getLast()) + " (see " + logFile + ")");
        }
    }

    void sendSignal(String signalName) {
        findProcess().ifPresent(process -> {
            try {
                new ProcessBuilder("sh", "-c", "kill -" + signalName + " " + process.pid())
                        .start()
                        .onExit()
                        .join();
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        });
    }

    /** Waits until the process has released its port and its lock, and returns false at {@code deadlineNanos}. */
    static boolean waitForExit(ProcessHandle process, long deadlineNanos) {
        while (!hasExited(process)) {
            if (System.nanoTime() - deadlineNanos > 0) {
                return false;
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(5));
        }
        return true;
    }

    /** A process that nobody has reaped stays alive for {@link ProcessHandle}, as a zombie with one thread. */
    private static boolean hasExited(ProcessHandle process) {
        String status = readText(Path.of("/proc", Long.toString(process.pid()), "status"));
        return status.matches("(?s).*State:\t[XZ].*Threads:\t[01]\n.*") || !process.isAlive();
    }

    private static String readText(Path path) {
        try {
            return new String(Files.readAllBytes(path), StandardCharsets.UTF_8);
        } catch (IOException _) {
            return "";
        }
    }
}
