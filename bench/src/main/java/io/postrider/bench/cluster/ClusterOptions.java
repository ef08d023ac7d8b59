package io.postrider.bench.cluster;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that choose the cluster of a scenario and divide the CPUs. */
public final class ClusterOptions {
    @Option(
            names = "--cluster",
            paramLabel = "FILE",
            description = "Operator file of a running cluster to use instead of starting one.")
    @Nullable
    Path clusterFile;

    @Option(
            names = "--machines",
            paramLabel = "N",
            description = "Machines to start or, with --remote-devices, to wait for (default: ${DEFAULT-VALUE}).")
    int machineCount = 3;

    @Option(
            names = "--nodes-per-machine",
            paramLabel = "N",
            description = "Nodes on each machine (default: ${DEFAULT-VALUE}).")
    int nodesPerMachine = 1;

    @Option(names = "--server-cpus", paramLabel = "LIST", description = "CPUs of the nodes, such as 0-11.")
    @Nullable
    String serverCpus;

    @Option(names = "--generator-cpus", paramLabel = "LIST", description = "CPUs of this process, such as 12-19.")
    @Nullable
    String generatorCpus;

    @Option(
            names = "--server-jvm-option",
            paramLabel = "OPTION",
            description = "A JVM option for the nodes. Repeatable.")
    List<String> serverJvmOptions = new ArrayList<>();

    @Option(
            names = "--data-dir",
            paramLabel = "DIRECTORY",
            description = "Where to create the cluster's temporary directory (default: ${DEFAULT-VALUE}).")
    Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(
            names = "--keep-data",
            description = "Keep that directory. Otherwise only the logs of a failed run are kept.")
    boolean keepData;

    /** Whether the cluster that {@code --cluster} names may still be starting. */
    public boolean mayBeForming;

    private final String initialCpus = Processes.readOwnCpus();
    private final int processorCount = Runtime.getRuntime().availableProcessors();

    public void addServerJvmOptions(List<String> options) {
        serverJvmOptions.addAll(options);
    }

    public int getMachineCount() {
        return machineCount;
    }

    public int countNodes() {
        return machineCount * nodesPerMachine;
    }

    public boolean hasGeneratorCpus() {
        return generatorCpus != null;
    }

    public boolean isExternal() {
        return clusterFile != null;
    }

    /** Returns the number of CPUs that the nodes and the generator have between them. */
    public int countCpus() {
        // Where the nodes are confined, the generator is assumed to need two CPUs for every three of theirs.
        return serverCpus == null
                ? processorCount
                : Processes.parseCpus(serverCpus).size() * 5 / 3;
    }

    /** Returns the CPUs on which nodes may run. */
    public List<Integer> listServerCpus() {
        return Processes.parseCpus(Objects.requireNonNullElse(serverCpus, initialCpus));
    }

    /** Uses the given split if the user chose none and this process may run on all of those CPUs. */
    public void setDefaultCpus(int serverCpuCount, int generatorCpuCount) {
        int cpuCount = serverCpuCount + generatorCpuCount;
        boolean available =
                processorCount >= cpuCount && Processes.readOwnCpus().equals("0-" + (processorCount - 1));
        if (available && !isExternal() && serverCpus == null && generatorCpus == null) {
            serverCpus = "0-" + (serverCpuCount - 1);
            generatorCpus = serverCpuCount + "-" + (cpuCount - 1);
        }
    }
}
