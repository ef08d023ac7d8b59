package io.postrider.server.local;

import io.postrider.protocol.model.Limits;
import io.postrider.protocol.topology.FailureDomain;
import io.postrider.server.process.MachineShare;
import java.nio.file.Path;
import java.util.List;
import java.util.function.ToIntBiFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** How to start a {@link LocalCluster}. A count or limit that is not set is taken from the existing directory. */
public final class LocalClusterOptions {
    private static final long MACHINE_BYTES_PER_CPU = 4L << 30;

    final Path directory;

    @Nullable
    Integer machineCount;

    @Nullable
    Integer nodesPerMachine;

    @Nullable
    Integer siteCount;

    @Nullable
    Limits limits;

    @Nullable
    FailureDomain failureDomain;

    @Nullable
    String serverCpus;

    List<List<Integer>> machineCpus = List.of();
    List<String> jvmOptions = List.of();
    boolean allowJavaHandlers;
    boolean detached;
    boolean hasRegionPerSite;
    ToIntBiFunction<LocalNode, LocalNode> linkRouter = (source, destination) -> destination.port();

    public LocalClusterOptions(Path directory) {
        this.directory = directory;
    }

    /** The default is 3. An existing cluster may grow. */
    public LocalClusterOptions setMachineCount(@Nullable Integer count) {
        machineCount = count;
        return this;
    }

    /** The default is 1. */
    public LocalClusterOptions setNodesPerMachine(@Nullable Integer count) {
        nodesPerMachine = count;
        return this;
    }

    /** The default is 3. Machine {@code i} is at site {@code i % count}. */
    public LocalClusterOptions setSiteCount(@Nullable Integer count) {
        siteCount = count;
        return this;
    }

    /** By default all sites are in one region. */
    public LocalClusterOptions setRegionPerSite(boolean isEnabled) {
        hasRegionPerSite = isEnabled;
        return this;
    }

    public LocalClusterOptions setLimits(@Nullable Limits newLimits) {
        limits = newLimits;
        return this;
    }

    public LocalClusterOptions setFailureDomain(@Nullable FailureDomain domain) {
        failureDomain = domain;
        return this;
    }

    public LocalClusterOptions setAllowJavaHandlers(boolean allow) {
        allowJavaHandlers = allow;
        return this;
    }

    /** Confines all nodes to a CPU list such as {@code 0-7,12}, and sizes them from it. Needs {@code taskset}. */
    public LocalClusterOptions setServerCpus(@Nullable String cpuList) {
        serverCpus = cpuList;
        return this;
    }

    /**
     * Confines the nodes of machine {@code i} to {@code cpusByMachine.get(i)} instead, and sizes them as on a real machine with
     * those cores and at most 4 GiB for each.
     */
    public LocalClusterOptions setMachineCpus(List<List<Integer>> cpusByMachine) {
        machineCpus = List.copyOf(cpusByMachine);
        return this;
    }

    /** These take precedence over the heap size and collector that the launcher chooses. */
    public LocalClusterOptions setJvmOptions(List<String> options) {
        jvmOptions = List.copyOf(options);
        return this;
    }

    /** Detached nodes outlive this JVM. Others are killed when it ends. */
    public LocalClusterOptions setDetached(boolean newDetached) {
        detached = newDetached;
        return this;
    }

    /** Sets the loopback port that a source node dials to reach a destination node. It is asked once for each pair. */
    public LocalClusterOptions setLinkRouter(ToIntBiFunction<LocalNode, LocalNode> router) {
        linkRouter = router;
        return this;
    }

    /** Returns the CPU list of a machine's nodes, or null if they are not confined. */
    @Nullable
    String formatCpus(int machineIndex) {
        return machineCpus.isEmpty()
                ? serverCpus
                : machineCpus.get(machineIndex).stream().map(String::valueOf).collect(Collectors.joining(","));
    }

    MachineShare computeMachineShare(int machineIndex, int totalMachineCount) {
        MachineShare share = MachineShare.divideMachine(countServerCpus(), totalMachineCount);
        if (machineCpus.isEmpty()) {
            return share;
        }
        int coreCount = machineCpus.get(machineIndex).size();
        return new MachineShare(coreCount, Math.min(share.memoryBytes(), coreCount * MACHINE_BYTES_PER_CPU));
    }

    private int countServerCpus() {
        if (serverCpus == null) {
            return Runtime.getRuntime().availableProcessors();
        }
        if (!serverCpus.matches("\\d{1,4}(-\\d{1,4})?(,\\d{1,4}(-\\d{1,4})?)*")) {
            throw new IllegalArgumentException("CPU list '" + serverCpus + "' is not of the form 0-7,12");
        }
        int count = 0;
        for (String range : serverCpus.split(",", -1)) {
            String[] bounds = range.split("-", -1);
            count += Integer.parseInt(bounds[bounds.length - 1]) - Integer.parseInt(bounds[0]) + 1;
        }
        return count;
    }
}
