package io.postrider.simulator.harness;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.server.node.config.MachineLoad;
import io.postrider.simulator.environment.Host;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.environment.SimulatedDisk;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** A failure domain: a host and its nodes. */
public final class SimulatedMachine {
    public static final long NORMAL_DISK_LATENCY_NANOS = 2 * Scheduler.NANOS_PER_MS;

    /** The situation under which the coverage counts {@link #cutPower}. */
    public static final String POWER_LOSS = "power loss";

    private static final int FIRST_PORT = 7000;

    private final SimulatedCluster cluster;
    private final Host host;
    private final String region;
    private final String site;
    private final List<SimulatedNode> nodes = new ArrayList<>();
    private long maxDiskLatencyNanos = NORMAL_DISK_LATENCY_NANOS;
    private MachineLoad load = MachineLoad.IDLE;
    private int createdNodeCount;
    private int remainingCrashPoints;
    private Runnable crash = () -> {};

    SimulatedMachine(SimulatedCluster cluster, String name, String region, String site) {
        this.cluster = cluster;
        this.region = region;
        this.site = site;
        host = cluster.getNetwork().addHost(name);
        host.setRegion(region);
        createNodes();
    }

    private SimulatedMachine(SimulatedMachine original) {
        cluster = original.cluster;
        region = original.region;
        site = original.site;
        host = cluster.getNetwork()
                .addHost("copy-" + cluster.getNetwork().getHosts().size());
        host.setRegion(region);
        for (SimulatedNode node : original.nodes) {
            NodeInfo info = node.getInfo();
            SimulatedNode copy = new SimulatedNode(
                    cluster,
                    this,
                    new NodeInfo(info.id(), getName(), info.port(), info.loopCount(), region, site, info.machine()),
                    node + "." + getName());
            Collections.copy(
                    copy.getDisks(),
                    node.getDisks().stream()
                            .map(SimulatedDisk::copyAfterPowerLoss)
                            .toList());
            copy.getDisks().forEach(SimulatedDisk::removeFaults);
            nodes.add(copy);
        }
    }

    /** Returns a stopped machine with another address and copies of the data directories. The cluster does not list it. */
    public SimulatedMachine createCopy() {
        return new SimulatedMachine(this);
    }

    public Host getHost() {
        return host;
    }

    public String getName() {
        return host.getName();
    }

    public String getSite() {
        return site;
    }

    /** Returns no node after {@link #destroy}. */
    public List<SimulatedNode> getNodes() {
        return nodes;
    }

    MachineLoad getLoad() {
        return load.withMachine(cluster.coresPerMachine, load.hasLocalClients());
    }

    /** Sets the load that the nodes report. It lengthens their batches, but does not slow them. */
    public void setLoad(MachineLoad load) {
        this.load = load;
        host.setPressureDelayMs(Math.max(0, load.latestPercent() - 70) * 4L);
    }

    long getMaxDiskLatencyNanos() {
        return maxDiskLatencyNanos;
    }

    public void setMaxDiskLatencyNanos(long latencyNanos) {
        maxDiskLatencyNanos = latencyNanos;
    }

    /** Starts the nodes that are not running. */
    public void start() {
        nodes.forEach(SimulatedNode::start);
    }

    public void kill() {
        nodes.forEach(SimulatedNode::kill);
    }

    public void pause() {
        nodes.forEach(SimulatedNode::pause);
    }

    public void resume() {
        nodes.forEach(SimulatedNode::resume);
    }

    /** Stops all nodes without closing their connections, and loses a random part of their unsynced writes. */
    public void cutPower() {
        host.setPowered(false);
        cluster.getCoverage().count(POWER_LOSS);
        for (SimulatedNode node : nodes) {
            node.kill();
            node.getDisks().replaceAll(SimulatedDisk::copyAfterPowerLoss);
        }
    }

    /** Loses the machine with its disk. */
    public void destroy() {
        cutPower();
        nodes.clear();
    }

    /** Replaces the nodes with new, stopped ones at the same addresses. */
    public void installEmptyDisk() {
        destroy();
        createNodes();
    }

    private void createNodes() {
        ClusterSpec spec = cluster.getSpec();
        for (int nodeIndex = 0; nodeIndex < spec.nodesPerMachine(); nodeIndex++) {
            long nodeId = cluster.getScheduler().getRandom().nextLong(1, 1L << 48);
            NodeInfo info =
                    new NodeInfo(nodeId, getName(), FIRST_PORT + nodeIndex, spec.loopCount(), region, site, getName());
            nodes.add(new SimulatedNode(
                    cluster, this, info, getName().replace("machine-", "m") + ".n" + createdNodeCount++));
        }
    }

    /** Copies the disks now. The returned task cuts the power and puts the copies back. */
    public Runnable captureDiskImage() {
        return captureDisks(SimulatedDisk::copyAfterPowerLoss);
    }

    /**
     * Stops the nodes and copies their directories to other paths, which have no watermarks. The returned task stops
     * them again and returns them to the old paths, whose watermarks are still valid.
     */
    public Runnable migrateDirectories() {
        kill();
        Runnable undo = captureDisks(SimulatedDisk::copyAfterProcessCrash);
        cutPower();
        return undo;
    }

    private Runnable captureDisks(UnaryOperator<SimulatedDisk> copyDisk) {
        Map<SimulatedNode, List<SimulatedDisk>> images = new LinkedHashMap<>();
        nodes.forEach(
                node -> images.put(node, node.getDisks().stream().map(copyDisk).toList()));
        return () -> {
            cutPower();
            images.forEach((node, disks) -> {
                disks.forEach(SimulatedDisk::removeFaults);
                Collections.copy(node.getDisks(), disks);
            });
        };
    }

    public List<SimulatedDisk> getDisks() {
        return nodes.stream().flatMap(node -> node.getDisks().stream()).toList();
    }

    /** Runs {@code task} in the middle of a disk task, after {@code operationCount} further disk operations. */
    public void runAtCrashPoint(int operationCount, Runnable task) {
        remainingCrashPoints = operationCount;
        crash = task;
    }

    void passCrashPoint() {
        if (remainingCrashPoints > 0 && --remainingCrashPoints == 0) {
            crash.run();
        }
    }

    /** Ends every fault of this machine other than the loss of data. */
    public void removeFaults() {
        remainingCrashPoints = 0;
        setLoad(MachineLoad.IDLE);
        maxDiskLatencyNanos = NORMAL_DISK_LATENCY_NANOS;
        host.setWallClockOffsetMs(0);
        getDisks().forEach(SimulatedDisk::removeFaults);
        resume();
        start();
    }

    @Override
    public String toString() {
        return getName();
    }
}
