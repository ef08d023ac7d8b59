package io.postrider.simulator.harness;

import io.postrider.core.context.ShardContext;
import io.postrider.core.heap.HeapBudget;
import io.postrider.core.log.ShardService;
import io.postrider.core.policy.NodeLimits;
import io.postrider.core.policy.RequestValidator;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ProcessInfo;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.runtime.Role;
import io.postrider.replication.api.SupersededException;
import io.postrider.server.history.HistoryReplica;
import io.postrider.server.node.NodeRuntime;
import io.postrider.server.node.config.LoopEnvironment;
import io.postrider.server.node.config.NodeConfig;
import io.postrider.server.node.config.ServiceFactory;
import io.postrider.simulator.engine.SimulatedEngine;
import io.postrider.simulator.environment.Endpoint;
import io.postrider.simulator.environment.SimulatedDisk;
import io.postrider.simulator.environment.SimulatedExecutor;
import io.postrider.simulator.environment.SimulatedLoop;
import io.postrider.simulator.environment.SimulatedPages;
import io.postrider.simulator.environment.SimulatedProcess;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A node's identity and disks, and the process that currently runs its {@link NodeRuntime}. */
public final class SimulatedNode {
    public static final String HEAP_USAGE_CHANGE = "change of the live heap data";

    public static final String SUPERSEDED_EXIT = "exit of a superseded process";

    private static final long RESTART_DELAY_MS = 1000;

    private final SimulatedCluster cluster;
    private final SimulatedMachine machine;

    private final String label;
    private final Map<Integer, HistoryReplica> archives = new HashMap<>();
    private final List<ObservedReplica> replicas = new ArrayList<>();
    private final List<Endpoint> endpoints = new ArrayList<>();
    private final List<SimulatedEngine> engines = new ArrayList<>();
    private final List<SimulatedDisk> disks = new ArrayList<>();
    private @Nullable SimulatedProcess process;
    private @Nullable NodeRuntime runtime;
    private SimulatedPages pages;
    private NodeInfo info;
    private @Nullable Limits fileLimits;
    private NodeLimits limits = new NodeLimits(Limits.DEFAULT);
    private long liveHeapBytes;

    SimulatedNode(SimulatedCluster cluster, SimulatedMachine machine, NodeInfo info, String label) {
        this.cluster = cluster;
        this.machine = machine;
        this.info = info;
        this.label = label;
        pages = new SimulatedPages(cluster.getSpec().pageBytes());
        for (int loopIndex = 0; loopIndex < info.loopCount(); loopIndex++) {
            disks.add(new SimulatedDisk(cluster.getScheduler()));
        }
    }

    public NodeInfo getInfo() {
        return info;
    }

    public SimulatedCluster getCluster() {
        return cluster;
    }

    public SimulatedMachine getMachine() {
        return machine;
    }

    public NodeRuntime getRuntime() {
        return Objects.requireNonNull(runtime, "the node is not running");
    }

    public boolean isRunning() {
        return process != null;
    }

    public boolean isPaused() {
        return process != null && process.isPaused();
    }

    /** Returns the directories of the event loops. While the node is stopped, a caller may replace them. */
    public List<SimulatedDisk> getDisks() {
        return disks;
    }

    /** Takes effect at the next start. */
    public void changePort(int port) {
        info = new NodeInfo(info.id(), info.host(), port, info.loopCount(), info.region(), info.site(), info.machine());
    }

    /** Changes only the label, at the next start. */
    public void changeMachineName(String name) {
        info = new NodeInfo(info.id(), info.host(), info.port(), info.loopCount(), info.region(), info.site(), name);
    }

    /** Edits the node's cluster file, which it reads at its next start. */
    public void changeFileLimits(Limits newLimits) {
        fileLimits = newLimits;
    }

    public NodeLimits getLimits() {
        return limits;
    }

    public List<SimulatedEngine> getEngines() {
        return engines;
    }

    /** Sets the live data in its heap that belongs to no replica. */
    public void setLiveHeapBytes(long byteCount) {
        cluster.getCoverage().count(HEAP_USAGE_CHANGE);
        liveHeapBytes = byteCount;
    }

    public SimulatedPages getPages() {
        return pages;
    }

    public List<ObservedReplica> getReplicas() {
        replicas.removeIf(ObservedReplica::isClosed);
        return replicas;
    }

    public List<HistoryReplica> listArchives() {
        return getReplicas().stream()
                .map(replica -> archives.get(replica.getShardId()))
                .filter(Objects::nonNull)
                .toList();
    }

    /** Starts a process on the node's disks, unless one is running. */
    public void start() {
        if (process != null) {
            return;
        }
        boolean isSecondary = machine.getNodes().indexOf(this) >= cluster.coresPerMachine;
        info = new NodeInfo(
                info.id(),
                info.host(),
                info.port(),
                info.loopCount(),
                info.region(),
                info.site(),
                info.machine(),
                isSecondary);
        cluster.getScheduler().trace(() -> "starting " + this + " as " + info.getName());
        machine.getHost().setPowered(true);
        SimulatedProcess started = new SimulatedProcess(cluster.getScheduler(), machine.getHost(), label);
        process = started;
        ClusterSpec spec = cluster.getSpec();
        pages = new SimulatedPages(
                spec.pageBytes(),
                new HeapBudget(spec.heapBytes(), () -> cluster.areHeapsEnlarged() ? Integer.MIN_VALUE : liveHeapBytes));
        List<LoopEnvironment> loops =
                disks.stream().map(disk -> createLoop(started, disk)).toList();
        cluster.getNetwork().listen(info, List.copyOf(endpoints));
        limits = new NodeLimits(Objects.requireNonNullElse(fileLimits, spec.limits()));
        NodeConfig config = new NodeConfig(
                info,
                new ProcessInfo(1, label, ""),
                List.copyOf(cluster.getSeeds()),
                cluster.failureDomain,
                new RequestValidator(limits, true),
                spec.settings(),
                machine::getLoad);
        runtime = new NodeRuntime(config, loops, new ServiceFactory() {
            @Override
            public ShardService createDataShard(ShardContext context) {
                if (started.isAlive()) {
                    archives.put(context.shardId(), (HistoryReplica) context.archive());
                }
                return ServiceFactory.super.createDataShard(context);
            }

            @Override
            public ShardService decorateService(int shardId, ShardService service) {
                ObservedReplica replica = new ObservedReplica(SimulatedNode.this, started, shardId, service);
                if (started.isAlive()) {
                    replicas.add(replica);
                }
                return replica;
            }
        });
        runtime.start(cause -> restartAfterError(started, cause));
    }

    /** Does what a service manager does with a process that exits. */
    private void restartAfterError(SimulatedProcess failed, IOException cause) {
        if (process == failed) {
            cluster.getScheduler().trace(() -> "fatal error: " + cause);
            cluster.getCoverage()
                    .count(cause instanceof SupersededException ? SUPERSEDED_EXIT : "exit after a disk error");
            kill();
            cluster.getScheduler().scheduleMs(RESTART_DELAY_MS, machine::start);
        }
    }

    private LoopEnvironment createLoop(SimulatedProcess owner, SimulatedDisk disk) {
        SimulatedLoop loop = new SimulatedLoop(owner);
        Endpoint endpoint = new Endpoint(cluster.getNetwork(), owner, Role.NODE, info.id());
        SimulatedEngine engine = new SimulatedEngine(cluster.getHandlers(), loop, info);
        endpoints.add(endpoint);
        engines.add(engine);
        disk.setObserver(new SimulatedDisk.Observer() {
            @Override
            public void onCrashPoint() {
                if (owner.isAlive()) {
                    machine.passCrashPoint();
                }
            }

            @Override
            public void onSynced(Slice content) {
                if (owner.isAlive()) {
                    cluster.observers.forEach(observer -> observer.onDiskSynced(machine.getHost(), content));
                }
            }
        });
        return new LoopEnvironment(
                loop,
                endpoint,
                disk,
                new SimulatedExecutor(owner, machine::getMaxDiskLatencyNanos),
                new SimulatedExecutor(owner, machine::getMaxDiskLatencyNanos),
                engine,
                engine,
                pages,
                cluster.getWebhooks().createClient(loop),
                Runnable::run);
    }

    /** Ends the process as SIGKILL does: its connections close, and its unsynced writes stay in the page cache. */
    public void kill() {

        if (process == null) {
            return;
        }
        cluster.getScheduler().trace(() -> "killing " + this);
        process.kill();
        process = null;
        runtime = null;
        endpoints.forEach(Endpoint::closeConnections);
        endpoints.clear();
        engines.clear();
        replicas.clear();
        disks.replaceAll(SimulatedDisk::copyAfterProcessCrash);
    }

    /** Ends the process as SIGTERM does, after it has handed over its leaderships. */
    public void terminate(Runnable onExit) {
        SimulatedProcess terminating = process;
        getRuntime().handOver(() -> {
            if (process == terminating) {
                kill();
                onExit.run();
            }
        });
    }

    public void pause() {
        if (process != null) {
            process.pause();
        }
    }

    public void resume() {
        if (process != null) {
            process.resume();
        }
    }

    @Override
    public String toString() {
        return label;
    }
}
