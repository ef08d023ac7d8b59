package io.postrider.bench.cluster;

import io.postrider.bench.load.BackgroundTask;
import io.postrider.bench.load.Gate;
import io.postrider.bench.load.Progress;
import io.postrider.server.local.Directories;
import io.postrider.server.local.LocalCluster;
import io.postrider.server.local.LocalClusterOptions;
import io.postrider.server.local.LocalNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A local cluster that a scenario started in a temporary directory, and may therefore measure and damage. */
public final class OwnedCluster {
    private final Path directory;
    private final boolean keepData;
    private final LocalCluster processes;
    private final ServerMonitor monitor;
    private final BackgroundTask sampling;

    OwnedCluster(ClusterOptions options, Consumer<LocalClusterOptions> configure, Gate gate) {
        keepData = options.keepData;
        try {
            directory = Files.createTempDirectory(Files.createDirectories(options.parentDirectory), "postrider-bench-");
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        LocalClusterOptions settings = new LocalClusterOptions(directory)
                .setMachineCount(options.machineCount)
                .setNodesPerMachine(options.nodesPerMachine)
                .setSiteCount(options.machineCount)
                .setJvmOptions(options.serverJvmOptions);
        if (options.serverCpus != null || options.generatorCpus != null) {
            // Without a list of its own, a restarted node would inherit the generator's CPUs.
            settings.setServerCpus(Objects.requireNonNullElseGet(options.serverCpus, Processes::readOwnCpus));
        }
        configure.accept(settings);
        Progress.printLine("starting a cluster in %s", directory);
        processes = LocalCluster.start(settings);
        monitor = new ServerMonitor(processes);
        sampling = BackgroundTask.start("server monitor", gate, monitor::runSampling);
    }

    public Path getDirectory() {
        return directory;
    }

    public LocalCluster getProcesses() {
        return processes;
    }

    public ServerMonitor getMonitor() {
        return monitor;
    }

    public int getMachineCount() {
        return processes.listNodes().getLast().machineIndex() + 1;
    }

    public int findMachineIndex(String machine) {
        return processes.listNodes().stream()
                .filter(node -> node.machine().equals(machine))
                .findFirst()
                .orElseThrow()
                .machineIndex();
    }

    public long countElections() {
        return countLogLines("elected leader");
    }

    public long countAddedReplicas() {
        return countLogLines(": adding ");
    }

    private long countLogLines(String text) {
        long count = 0;
        for (LocalNode node : processes.listNodes()) {
            try (Stream<String> lines = Files.lines(processes.getLogFile(node))) {
                count += lines.filter(line -> line.contains(text)).count();
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        }
        return count;
    }

    /** Reports each node that is not running. A scenario restarts what it killed before it ends. */
    void checkProcesses(Gate gate) {
        for (LocalNode node : processes.listNodes()) {
            if (processes.findProcess(node).filter(ProcessHandle::isAlive).isEmpty()) {
                gate.addViolation("a node of " + node.machine() + " exited; see " + processes.getLogFile(node));
            }
        }
    }

    void stopCluster(boolean failed) {
        sampling.close();
        processes.close();
        if (!keepData && !failed) {
            Directories.deleteTree(directory);
            return;
        }
        if (!keepData) {
            processes.listNodes().stream()
                    .map(LocalNode::dataDirectory)
                    .filter(Files::exists)
                    .forEach(Directories::deleteTree);
        }
        Progress.printLine("kept %s", directory);
    }
}
