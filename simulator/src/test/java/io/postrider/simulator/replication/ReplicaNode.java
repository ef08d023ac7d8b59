package io.postrider.simulator.replication;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.log.StateMachine;
import io.postrider.protocol.runtime.Role;
import io.postrider.protocol.topology.FailureDomain;
import io.postrider.replication.api.HostEnvironment;
import io.postrider.replication.api.HostListener;
import io.postrider.replication.api.Replica;
import io.postrider.replication.api.ReplicaStatus;
import io.postrider.replication.api.SupersededException;
import io.postrider.replication.host.ReplicaHost;
import io.postrider.simulator.environment.Endpoint;
import io.postrider.simulator.environment.Host;
import io.postrider.simulator.environment.SimulatedDisk;
import io.postrider.simulator.environment.SimulatedExecutor;
import io.postrider.simulator.environment.SimulatedLoop;
import io.postrider.simulator.environment.SimulatedProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;

/** A simulated machine that runs nothing but a {@link ReplicaHost}. */
final class ReplicaNode implements HostListener {
    final NodeInfo info;
    final Host machine;
    final Map<Integer, DigestStateMachine> shards = new TreeMap<>();
    int cpuPercent;
    SimulatedDisk disk;
    boolean hasReplacedDirectory;
    SimulatedProcess process;
    ReplicaHost host;
    long maxDiskLatencyNanos = 1_000_000;

    /** Delays each task of the bulk executor, which reads entries and snapshots. */
    long readDelayMs;

    private final ReplicaCluster cluster;
    Endpoint endpoint;

    ReplicaNode(ReplicaCluster cluster, int id) {
        this.cluster = cluster;
        // Nodes 3 and 6 share a failure domain, so that promotions also produce joint memberships.
        info = new NodeInfo(id, "host" + id, 1, 1, "region", "site", "machine" + (id == 6 ? 3 : id));
        machine = cluster.network.addHost(info.host());
        disk = new SimulatedDisk(cluster.scheduler);
    }

    boolean isRunning() {
        return process != null && process.isAlive();
    }

    boolean isResponsive() {
        return isRunning() && !process.isPaused();
    }

    void start() {
        if (isRunning()) {
            process.resume();
            return;
        }
        machine.setPowered(true);
        process = new SimulatedProcess(cluster.scheduler, machine, info.host());
        endpoint = new Endpoint(cluster.network, process, Role.NODE, info.id());
        cluster.network.listen(info, List.of(endpoint));
        Executor bulkExecutor = new SimulatedExecutor(process, () -> maxDiskLatencyNanos);
        HostEnvironment environment = new HostEnvironment(
                info,
                FailureDomain.MACHINE,
                new SimulatedLoop(process),
                endpoint,
                disk,
                new SimulatedExecutor(process, () -> maxDiskLatencyNanos),
                readDelayMs == 0
                        ? bulkExecutor
                        : task -> cluster.scheduler.scheduleMs(readDelayMs, () -> bulkExecutor.execute(task)),
                cluster.settings,
                () -> cpuPercent);
        try {
            host = ReplicaHost.open(environment, this);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    void kill() {
        if (isRunning()) {
            process.kill();
            endpoint.closeConnections();
            shards.clear();
            disk = disk.copyAfterProcessCrash();
        }
    }

    void cutPower() {
        machine.setPowered(false);
        kill();
        disk = disk.copyAfterPowerLoss();
    }

    /** Kills the process and replaces the directory, but not the watermark, by a copy of {@code backup}. */
    void rollBackDisk(SimulatedDisk backup) {
        kill();
        byte[] watermark = disk.readWatermark();
        disk = backup.copyAfterProcessCrash();
        disk.writeWatermark(watermark);
        hasReplacedDirectory = true;
    }

    ReplicaStatus getStatus(int shardId) {
        return shards.get(shardId).replica.getStatus();
    }

    @Override
    public StateMachine onReplicaCreated(Replica replica) {
        DigestStateMachine stateMachine = new DigestStateMachine(replica, cluster.histories.get(replica.getShardId()));
        shards.put(replica.getShardId(), stateMachine);
        return stateMachine;
    }

    @Override
    public void onReplicaDeleted(Replica replica) {
        cluster.scheduler.trace(() -> "deleted the replica of shard " + replica.getShardId());
        shards.remove(replica.getShardId()).onDeleted();
    }

    @Override
    public void onMembershipChanged(Replica replica) {
        cluster.scheduler.trace(() -> describeReplica(replica));
    }

    @Override
    public void onFatalError(IOException cause) {
        if (!(cause instanceof SupersededException) && !cause.getMessage().contains("injected")) {
            throw new UncheckedIOException(cause);
        }
        kill();
        if (cause instanceof SupersededException && cluster.isConverging && hasReplacedDirectory) {
            // An old directory may learn of its successor only when the partitions end. The operator restarts it once.
            hasReplacedDirectory = false;
            cluster.scheduler.scheduleMs(1000, this::start);
        }
    }

    @Override
    public String toString() {
        return "\n" + info.host() + " "
                + shards.values().stream()
                        .map(shard -> "\n  " + describeReplica(shard.replica))
                        .toList();
    }

    private static String describeReplica(Replica replica) {
        return (replica.getMembership() + " " + replica.getStatus()).replaceAll("NodeInfo\\[id=(\\d+)[^]]*]", "$1");
    }
}
