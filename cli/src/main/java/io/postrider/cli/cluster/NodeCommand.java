package io.postrider.cli.cluster;

import io.postrider.protocol.runtime.Role;
import io.postrider.script.remote.OomKills;
import io.postrider.server.process.MachineShare;
import io.postrider.server.process.NodeLauncher;
import io.postrider.server.process.NodeOptions;
import io.postrider.transport.Addresses;
import io.postrider.transport.ClusterFile;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Runs the nodes of one machine as child processes. */
@Command(
        name = "node",
        description = "Run this machine's nodes in the foreground. If one exits, the others are stopped.",
        sortOptions = false)
@SuppressWarnings("NullAway.Init")
public final class NodeCommand implements Callable<Integer> {
    /** The exit codes of a JVM that has run its shutdown hooks after SIGINT or SIGTERM. */
    private static final List<Integer> SIGNAL_EXIT_CODES = List.of(130, 143);

    private static final int SIGNAL_STATUS_OFFSET = 128;
    private static final int SIGKILL_STATUS = SIGNAL_STATUS_OFFSET + 9;

    /** About the time in which a restarted primary node leads again, if it has its core to itself. */
    private static final int SECONDARY_RESTART_DELAY_SECONDS = 7;

    @Spec
    private CommandSpec spec;

    @Option(
            names = "--cluster",
            paramLabel = "FILE",
            defaultValue = "${env:POSTRIDER_CLUSTER}",
            description = "The node.json that init wrote (default: POSTRIDER_CLUSTER).")
    private @Nullable Path clusterFile;

    @Option(
            names = "--data-dir",
            required = true,
            paramLabel = "DIRECTORY",
            description = "Holds a subdirectory node-INDEX for each node.")
    private Path dataDirectory;

    @Option(
            names = "--seeds",
            split = ",",
            paramLabel = "HOST[:PORT]",
            converter = AddressConverter.class,
            description = "The same list on every node (default: that of the cluster file).")
    private @Nullable List<String> seeds;

    @Option(
            names = "--bind",
            defaultValue = "127.0.0.1",
            paramLabel = "HOST[:PORT]",
            converter = AddressConverter.class,
            description = "The listening address (default: 127.0.0.1:7400).")
    private String bindAddress;

    @Option(
            names = "--advertise",
            paramLabel = "HOST[:PORT]",
            converter = AddressConverter.class,
            description = "The address that others dial (default: that of --bind, with the host name for 0.0.0.0).")
    private @Nullable String advertisedAddress;

    @Option(names = "--region", defaultValue = "region-0", paramLabel = "NAME", description = "Default: region-0.")
    private String region;

    @Option(names = "--site", defaultValue = "site-0", paramLabel = "NAME", description = "Default: site-0.")
    private String site;

    @Option(names = "--machine", paramLabel = "NAME", description = "The failure domain (default: the host name).")
    private @Nullable String machine;

    @Option(
            names = "--nodes",
            defaultValue = "1",
            paramLabel = "COUNT",
            description = "Processes on consecutive ports that share the machine (default: 1).")
    private int nodeCount;

    @Override
    public Integer call() throws IOException {
        ClusterSettingsOptions.requireRange(spec.commandLine(), "--nodes", nodeCount, 1, 256);
        if (clusterFile == null) {
            throw new ParameterException(spec.commandLine(), "--cluster or POSTRIDER_CLUSTER is required");
        }
        ClusterFile cluster = ClusterFile.read(clusterFile).withRole(Role.NODE);
        MachineShare share = MachineShare.divideMachine(Runtime.getRuntime().availableProcessors(), 1);
        List<Process> processes = new CopyOnWriteArrayList<>();
        OomKills oomKills = new OomKills();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            int exitCode = stopProcesses(processes);
            reportKilledNodes(processes, oomKills);
            Runtime.getRuntime().halt(exitCode);
        }));
        // At a first start, several secondary nodes per core would delay the seeds, for which all nodes wait.
        boolean delaysSecondaries = Files.exists(dataDirectory.resolve("node-0")) || nodeCount > 3 * share.coreCount();
        for (int index = 0; index < nodeCount; index++) {
            if (delaysSecondaries && share.computeNodeShare(index, nodeCount).isSecondary()) {
                delaysSecondaries = false;
                if (watchFirstExit(processes)
                        .completeOnTimeout(false, SECONDARY_RESTART_DELAY_SECONDS, TimeUnit.SECONDS)
                        .join()) {
                    return stopProcesses(processes);
                }
            }
            NodeOptions options = createNodeOptions(clusterFile, cluster, index);
            processes.add(NodeLauncher.createAttachedProcess(NodeLauncher.createCommand(
                            "node-" + index, options, share.computeNodeShare(index, nodeCount), List.of()))
                    .redirectOutput(ProcessBuilder.Redirect.INHERIT)
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start());
        }
        watchFirstExit(processes).join();
        return stopProcesses(processes);
    }

    private static CompletableFuture<Boolean> watchFirstExit(List<Process> processes) {
        return CompletableFuture.anyOf(processes.stream().map(Process::onExit).toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> true);
    }

    /** A node that a signal ends cannot log the cause itself. */
    private static void reportKilledNodes(List<Process> processes, OomKills oomKills) {
        for (int index = 0; index < processes.size(); index++) {
            int status = processes.get(index).onExit().join().exitValue();
            if (status > SIGNAL_STATUS_OFFSET && !SIGNAL_EXIT_CODES.contains(status)) {
                System.err.println(
                        "postrider: node-" + index + " was ended by signal " + (status - SIGNAL_STATUS_OFFSET)
                                + (status == SIGKILL_STATUS && oomKills.mayHaveOccurred()
                                        ? ", possibly by the kernel because the machine or container is out of memory"
                                        : ""));
            }
        }
    }

    private NodeOptions createNodeOptions(Path file, ClusterFile cluster, int index) throws IOException {
        InetSocketAddress bind = Addresses.parseAddress(bindAddress, Addresses.DEFAULT_PORT);
        String advertisedText = advertisedAddress;
        if (advertisedText == null) {
            advertisedText = bind.getHostString().matches("[0.:]+") ? getHostName() : bind.getHostString();
        }
        InetSocketAddress advertised = Addresses.parseAddress(advertisedText, bind.getPort());
        return new NodeOptions(
                file.toAbsolutePath().toString(),
                dataDirectory.toAbsolutePath().resolve("node-" + index).toString(),
                seeds == null ? cluster.seeds() : seeds,
                cluster.routes(),
                Addresses.formatAddress(bind.getHostString(), bind.getPort() + index),
                Addresses.formatAddress(advertised.getHostString(), advertised.getPort() + index),
                region,
                site,
                machine == null ? getHostName() : machine,
                "");
    }

    /** Returns the exit code of the command. */
    private static int stopProcesses(List<Process> processes) {
        // Process.destroy would also close the pipe whose end makes the watchdog send SIGKILL.
        processes.forEach(process -> process.toHandle().destroy());
        long cleanExitCount = processes.stream()
                .filter(process ->
                        SIGNAL_EXIT_CODES.contains(process.onExit().join().exitValue()))
                .count();
        return cleanExitCount == processes.size() ? 0 : 1;
    }

    /** {@link InetAddress#getLocalHost} fails where the host name does not resolve. */
    private static String getHostName() throws IOException {
        Path kernelValue = Path.of("/proc/sys/kernel/hostname");
        return Files.exists(kernelValue)
                ? Files.readAllLines(kernelValue).getFirst()
                : InetAddress.getLocalHost().getHostName();
    }
}
