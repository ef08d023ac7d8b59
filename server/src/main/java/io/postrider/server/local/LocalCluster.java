package io.postrider.server.local;

import io.postrider.protocol.runtime.Role;
import io.postrider.replication.disk.FileDisk;
import io.postrider.server.process.DataDirectory;
import io.postrider.server.process.MachineShare;
import io.postrider.server.process.NodeOptions;
import io.postrider.transport.Addresses;
import io.postrider.transport.ClusterFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** A cluster on loopback ports of this machine, with one process for each node. */
public final class LocalCluster implements AutoCloseable {
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(15);

    private final Path directory;
    private final LocalClusterOptions options;
    private final List<LocalNode> nodes;
    private final List<NodeController> controllers;
    private final Map<LocalNode, Map<String, String>> routesBySource = new ConcurrentHashMap<>();
    private final Set<Integer> downMachines = ConcurrentHashMap.newKeySet();

    private LocalCluster(Path directory, ClusterLayout layout, LocalClusterOptions options) {
        this.directory = directory;
        this.options = options;
        nodes = layout.listNodes(directory);
        controllers =
                nodes.stream().map(node -> new NodeController(directory, node)).toList();
    }

    /** Creates the cluster if necessary, starts the nodes that are down, and returns when the cluster serves. */
    public static LocalCluster start(LocalClusterOptions options) {
        try {
            FileDisk.createDirectories(options.directory);
            Path directory = options.directory.toRealPath();
            try (FileChannel lock =
                    FileChannel.open(directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
                lock.lock();
                LocalCluster cluster =
                        new LocalCluster(directory, ClusterLayout.prepareDirectory(directory, options), options);
                cluster.startAllNodes();
                return cluster;
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Returns the existing cluster in {@code directory} without starting anything. */
    public static LocalCluster open(Path directory) throws IOException {
        ClusterLayout layout = ClusterLayout.read(directory);
        return new LocalCluster(directory.toRealPath(), layout, new LocalClusterOptions(directory).setDetached(true));
    }

    public Path getOperatorFile() {
        return ClusterFile.getRoleFile(directory, Role.OPERATOR);
    }

    public Path getDeviceFile() {
        return ClusterFile.getRoleFile(directory, Role.DEVICE);
    }

    public List<LocalNode> listNodes() {
        return nodes;
    }

    public Optional<ProcessHandle> findProcess(LocalNode node) {
        return controllers.get(node.index()).findProcess();
    }

    public Path getLogFile(LocalNode node) {
        return controllers.get(node.index()).getLogFile();
    }

    /** Sends SIGKILL to the machine's nodes and waits for them to exit. */
    public void killMachine(int machineIndex) {
        downMachines.add(machineIndex);
        stopNodes(selectMachine(machineIndex), true);
    }

    /** Sends SIGTERM, on which the nodes hand their leaderships over, and waits for them to exit. */
    public void stopMachine(int machineIndex) {
        downMachines.add(machineIndex);
        stopNodes(selectMachine(machineIndex), false);
    }

    public void pauseMachine(int machineIndex) {
        downMachines.add(machineIndex);
        selectMachine(machineIndex).forEach(controller -> controller.sendSignal("STOP"));
    }

    public void resumeMachine(int machineIndex) {
        selectMachine(machineIndex).forEach(controller -> controller.sendSignal("CONT"));
        downMachines.remove(machineIndex);
    }

    /** Starts the machine's nodes that are down, without waiting for them to serve. */
    public void restartMachine(int machineIndex) {
        selectMachine(machineIndex).forEach(this::startNode);
        downMachines.remove(machineIndex);
    }

    /** Waits until all nodes serve, except those of machines that were killed, stopped or paused through this object. */
    public void waitUntilServing() {
        List<NodeController> expected = controllers.stream()
                .filter(controller ->
                        !downMachines.contains(controller.getNode().machineIndex()))
                .toList();
        ReadinessCheck.waitUntilServing(getOperatorFile(), expected, expected.size() == nodes.size());
    }

    /** Sends SIGTERM to all nodes, waits for them to exit and keeps the data. */
    public void stop() {
        stopNodes(controllers, false);
        for (LocalNode node : listNodes()) {
            if (DataDirectory.isLocked(node.dataDirectory())) {
                throw new IllegalStateException("data directory " + node.dataDirectory()
                        + " is still in use by a process that no pid file names; send SIGTERM to that process");
            }
        }
    }

    /** Kills all nodes, waits for them to exit and keeps the data. */
    @Override
    public void close() {
        stopNodes(controllers, true);
    }

    private void startAllNodes() {
        List<NodeController> down = controllers.stream()
                .filter(controller -> controller.findProcess().isEmpty())
                .toList();
        try {
            down.forEach(this::startNode);
            waitUntilServing();
        } catch (RuntimeException exception) {
            // Detached nodes stay up, so that the operator can inspect and recover the cluster.
            if (!options.detached) {
                stopNodes(down, true);
            }
            throw exception;
        }
    }

    private void startNode(NodeController controller) {
        LocalNode node = controller.getNode();
        Path nodeFile = ClusterFile.getRoleFile(directory, Role.NODE);
        NodeOptions nodeOptions = new NodeOptions(
                nodeFile.toString(),
                node.dataDirectory().toString(),
                ClusterFile.read(nodeFile).seeds(),
                routesBySource.computeIfAbsent(node, this::createRoutes),
                node.getAddress(),
                node.getAddress(),
                options.hasRegionPerSite ? node.site() : "region-0",
                node.site(),
                node.machine(),
                controller.getLogFile().toString());
        int machineCount = nodes.getLast().machineIndex() + 1;
        int nodesPerMachine = nodes.size() / machineCount;
        MachineShare share = options.computeMachineShare(node.machineIndex(), machineCount)
                .computeNodeShare(node.index() % nodesPerMachine, nodesPerMachine);
        try {
            controller.startIfDown(nodeOptions, share, options);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private Map<String, String> createRoutes(LocalNode source) {
        Map<String, String> routes = new TreeMap<>();
        for (LocalNode destination : nodes) {
            int port = destination.equals(source)
                    ? destination.port()
                    : options.linkRouter.applyAsInt(source, destination);
            if (port != destination.port()) {
                routes.put(destination.getAddress(), Addresses.formatAddress(LocalNode.HOST, port));
            }
        }
        return routes;
    }

    private List<NodeController> selectMachine(int machineIndex) {
        Objects.checkIndex(machineIndex, nodes.getLast().machineIndex() + 1);
        return controllers.stream()
                .filter(controller -> controller.getNode().machineIndex() == machineIndex)
                .toList();
    }

    private static void stopNodes(List<NodeController> selected, boolean force) {
        List<ProcessHandle> processes = selected.stream()
                .flatMap(controller -> controller.findProcess().stream())
                .toList();
        processes.forEach(force ? ProcessHandle::destroyForcibly : ProcessHandle::destroy);
        long deadlineNanos = System.nanoTime() + STOP_TIMEOUT.toNanos();
        for (ProcessHandle process : processes) {
            if (!NodeController.waitForExit(process, deadlineNanos)) {
                process.destroyForcibly();
                if (!NodeController.waitForExit(process, System.nanoTime() + STOP_TIMEOUT.toNanos())) {
                    throw new IllegalStateException("process " + process.pid() + " has not exited after SIGKILL");
                }
            }
        }
    }
}
