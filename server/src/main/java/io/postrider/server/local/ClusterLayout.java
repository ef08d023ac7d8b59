package io.postrider.server.local;

import io.postrider.protocol.model.Limits;
import io.postrider.protocol.runtime.Role;
import io.postrider.protocol.topology.FailureDomain;
import io.postrider.transport.ClusterFile;
import io.postrider.transport.JsonFiles;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** The machines, sites and ports of a local cluster, kept in its directory. */
record ClusterLayout(int nodesPerMachine, int siteCount, List<Integer> ports) {
    private static final String FILE_NAME = "layout.json";
    private static final int MIN_MACHINE_COUNT = 3;
    private static final int MAX_SEED_COUNT = 5;
    /** Below the ephemeral range, where an outgoing connection could take the port of a node that is down. */
    private static final int FIRST_PORT = 10_000;

    private static final int PORT_COUNT = 18_000;

    static ClusterLayout read(Path directory) {
        return JsonFiles.readFile(directory.resolve(FILE_NAME), ClusterLayout.class);
    }

    /** Creates or extends the layout and the cluster files in {@code directory}. */
    static ClusterLayout prepareDirectory(Path directory, LocalClusterOptions options) throws IOException {
        boolean exists = Files.exists(directory.resolve(FILE_NAME));
        ClusterLayout previous = exists
                ? read(directory)
                : new ClusterLayout(
                        Objects.requireNonNullElse(options.nodesPerMachine, 1),
                        Objects.requireNonNullElse(options.siteCount, 3),
                        List.of());
        ClusterLayout layout = previous.extendLayout(options);
        Path nodeFile = ClusterFile.getRoleFile(directory, Role.NODE);
        if (exists) {
            ClusterFile file = ClusterFile.read(nodeFile);
            requireUnchanged("the limits", file.limits(), options.limits);
            requireUnchanged("--failure-domain", file.failureDomain(), options.failureDomain);
            requireUnchanged(
                    "--allow-java-handlers",
                    file.allowJavaHandlers(),
                    options.allowJavaHandlers || file.allowJavaHandlers());
        } else if (Files.exists(nodeFile)) {
            throw new IllegalArgumentException(
                    directory + " has credentials but no " + FILE_NAME + ", so it is not a local cluster");
        } else {
            List<String> seeds = layout.listNodes(directory).stream()
                    .filter(node -> node.index() % layout.nodesPerMachine == 0)
                    .limit(MAX_SEED_COUNT)
                    .map(LocalNode::getAddress)
                    .toList();
            ClusterFile.generate(
                            seeds,
                            Objects.requireNonNullElse(options.limits, Limits.DEFAULT),
                            options.allowJavaHandlers,
                            Objects.requireNonNullElse(options.failureDomain, FailureDomain.MACHINE))
                    .writeRoleFiles(directory);
        }
        if (!layout.equals(previous)) {
            JsonFiles.writeFile(directory.resolve(FILE_NAME), layout);
        }
        return layout;
    }

    List<LocalNode> listNodes(Path directory) {
        List<LocalNode> nodes = new ArrayList<>();
        for (int index = 0; index < ports.size(); index++) {
            int machineIndex = index / nodesPerMachine;
            String machine = "machine-" + machineIndex;
            Path dataDirectory = directory.resolve(machine).resolve("node-" + index % nodesPerMachine);
            nodes.add(new LocalNode(
                    index, machineIndex, machine, "site-" + machineIndex % siteCount, ports.get(index), dataDirectory));
        }
        return List.copyOf(nodes);
    }

    private ClusterLayout extendLayout(LocalClusterOptions options) throws IOException {
        requireUnchanged("--nodes-per-machine", nodesPerMachine, options.nodesPerMachine);
        requireUnchanged("--sites", siteCount, options.siteCount);
        int minimum = Math.max(MIN_MACHINE_COUNT, ports.size() / nodesPerMachine);
        int machineCount = Objects.requireNonNullElse(options.machineCount, Math.max(minimum, siteCount));
        if (machineCount < Math.max(minimum, siteCount)) {
            throw new IllegalArgumentException("--machines is " + machineCount + "; this cluster needs at least "
                    + minimum + ", and one for each of its " + siteCount + " sites");
        }
        List<Integer> newPorts = new ArrayList<>(ports);
        while (newPorts.size() < machineCount * nodesPerMachine) {
            newPorts.add(findFreePort(newPorts));
        }
        return new ClusterLayout(nodesPerMachine, siteCount, newPorts);
    }

    private static void requireUnchanged(String name, Object existing, @Nullable Object requested) {
        if (requested != null && !requested.equals(existing)) {
            throw new IllegalArgumentException(
                    "cannot change " + name + " of an existing cluster from " + existing + " to " + requested);
        }
    }

    static int findFreePort(List<Integer> excluded) throws IOException {
        for (int attempt = 0; attempt < PORT_COUNT; attempt++) {
            int port = FIRST_PORT + ThreadLocalRandom.current().nextInt(PORT_COUNT);
            try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.ofLiteral(LocalNode.HOST))) {
                if (!excluded.contains(port)) {
                    return port;
                }
            } catch (BindException _) {
                // The port is in use.
            }
        }
        throw new BindException("no free loopback port from " + FIRST_PORT + " to " + (FIRST_PORT + PORT_COUNT));
    }
}
