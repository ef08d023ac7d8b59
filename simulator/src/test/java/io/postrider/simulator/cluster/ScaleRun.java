package io.postrider.simulator.cluster;

import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.topology.Membership;
import io.postrider.replication.api.ReplicationSettings;
import io.postrider.simulator.environment.Property;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.harness.SimulatedNode;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * Starts all nodes of a cluster at once, and measures its ordinary nodes while it is idle. A site has five machines
 * with two nodes each. An ordinary node is no seed and has never hosted the catalog or the directory.
 */
final class ScaleRun {
    /** Idle traffic repeats every 16 ticks. Over whole periods, its count does not depend on when the measurement starts. */
    private static final int IDLE_MS = 2 * 16 * ReplicationSettings.DEFAULT.heartbeatMs();

    private final ClusterFixture fixture = new ClusterFixture(1, 2, 1);
    private final Map<Long, Traffic> trafficByNode = new HashMap<>();

    /** {@code peers} counts the nodes with which a node has exchanged a frame since it started. */
    record Result(
            long servingMs,
            long settledMs,
            long statusMs,
            long dataMembershipChanges,
            long systemMembershipChanges,
            LongSummaryStatistics replicas,
            LongSummaryStatistics peers,
            LongSummaryStatistics idlePeers,
            LongSummaryStatistics idleFramesPerSecond,
            long busiestJoinFrames,
            long busiestJoinBytes) {}

    private static final class Traffic {
        final LongOpenHashSet peerIds = new LongOpenHashSet();
        long frameCount;
        long byteCount;
    }

    /** Takes node counts, and prints one result for each. The property {@code slowMachines} adds {@link ProcessingDelay}. */
    public static void main(String[] arguments) {
        for (String argument : arguments) {
            int nodeCount = Integer.parseInt(argument);
            long baselineBytes = measureHeapBytes();
            ScaleRun run = new ScaleRun();
            Result result = run.measureCluster(nodeCount);
            long heapBytes = measureHeapBytes() - baselineBytes;
            System.out.println(nodeCount + " nodes: " + result + ", heap KiB per node "
                    + heapBytes / run.fixture.cluster.getNodes().size() / 1024);
        }
    }

    Result measureCluster(int nodeCount) {
        SimulatedCluster cluster = fixture.cluster;
        for (int index = 0; index < nodeCount / 2; index++) {
            cluster.addMachine("region-" + (index / 100), "site-" + (index / 5));
        }
        fixture.setSeeds(cluster.getMachines().subList(0, 3));
        cluster.getNetwork().addFilter((source, destination, _, frame, _) -> {
            recordFrame(source.getNodeId(), destination.getNodeId(), frame);
            recordFrame(destination.getNodeId(), source.getNodeId(), frame);
            return true;
        });
        if (Boolean.getBoolean("slowMachines")) {
            cluster.getNetwork().addFilter(new ProcessingDelay(cluster.getScheduler()));
        }
        List<SimulatedNode> nodes = cluster.getNodes();
        List<SimulatedNode> ordinaryNodes = new ArrayList<>(nodes.subList(6, nodes.size()));
        cluster.startMachines();
        cluster.waitUntilNoProblem(() -> {
            ordinaryNodes.removeIf(ScaleRun::hostsSystemShard);
            return nodes.stream()
                    .filter(node -> !node.getRuntime().isServing())
                    .findAny()
                    .map(node -> Map.entry(
                            Property.LIVENESS, node + ": " + node.getRuntime().getWaitReason()))
                    .orElse(null);
        });
        long servingMs = cluster.getScheduler().getNowMs();
        LongSummaryStatistics peers = summarizeTraffic(ordinaryNodes, traffic -> traffic.peerIds.size());
        long settledMs = servingMs + fixture.measureSimulatedMs(fixture::waitUntilSettled);
        long statusMs = fixture.measureSimulatedMs(() -> fixture.getStatus());
        long busiestFrames =
                summarizeTraffic(nodes, traffic -> traffic.frameCount).getMax();
        long busiestBytes =
                summarizeTraffic(nodes, traffic -> traffic.byteCount).getMax();
        fixture.runFor(10_000);
        trafficByNode.clear();
        fixture.runFor(IDLE_MS);
        ordinaryNodes.removeIf(ScaleRun::hostsSystemShard);
        return new Result(
                servingMs,
                settledMs,
                statusMs,
                countMembershipChanges(true),
                countMembershipChanges(false),
                ordinaryNodes.stream()
                        .mapToLong(node -> node.getReplicas().size())
                        .summaryStatistics(),
                peers,
                summarizeTraffic(ordinaryNodes, traffic -> traffic.peerIds.size()),
                summarizeTraffic(ordinaryNodes, traffic -> traffic.frameCount * 1000 / IDLE_MS),
                busiestFrames,
                busiestBytes);
    }

    private long countMembershipChanges(boolean ofDataShards) {
        return fixture.cluster.groupReplicasByShard().entrySet().stream()
                .filter(shard -> ShardIds.isDataShard(shard.getKey()) == ofDataShards)
                .mapToLong(shard -> shard.getValue().stream()
                        .mapToLong(
                                replica -> replica.getReplica().getMembership().version() - Membership.INITIAL_VERSION)
                        .max()
                        .orElseThrow())
                .sum();
    }

    private static boolean hostsSystemShard(SimulatedNode node) {
        return node.getReplicas().stream().anyMatch(replica -> !ShardIds.isDataShard(replica.getShardId()));
    }

    private void recordFrame(long nodeId, long peerId, Slice frame) {
        Traffic traffic = trafficByNode.computeIfAbsent(nodeId, _ -> new Traffic());
        traffic.peerIds.add(peerId);
        traffic.frameCount++;
        traffic.byteCount += frame.length();
    }

    private LongSummaryStatistics summarizeTraffic(List<SimulatedNode> nodes, ToLongFunction<Traffic> metric) {
        return nodes.stream()
                .map(node -> trafficByNode.get(node.getInfo().id()))
                .mapToLong(metric)
                .summaryStatistics();
    }

    private static long measureHeapBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
