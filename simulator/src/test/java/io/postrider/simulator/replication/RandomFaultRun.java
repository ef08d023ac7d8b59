package io.postrider.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.replication.api.Replica;
import io.postrider.replication.api.ReplicationSettings;
import io.postrider.simulator.environment.NetworkFaults;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.environment.SimulatedDisk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Rounds of random faults, load and membership changes. In each round one node's disk may lose synced data. */
final class RandomFaultRun {
    private static final int SHARD_COUNT = 2;

    private final ReplicaCluster cluster;
    private final Scheduler scheduler;
    private final SplittableRandom random;
    private final Map<ReplicaNode, List<SimulatedDisk>> backups = new HashMap<>();

    /** The directories that nodes have left for a copy, each with its valid watermark. */
    private final Map<ReplicaNode, SimulatedDisk> oldDirectories = new HashMap<>();

    private ReplicaNode unreliableNode;

    RandomFaultRun(long seed) {
        cluster = new ReplicaCluster(seed, SHARD_COUNT, ReplicationSettings.TINY);
        scheduler = cluster.scheduler;
        random = scheduler.getRandom();
        cluster.nodes.forEach(node -> backups.put(node, new ArrayList<>(List.of(new SimulatedDisk(scheduler)))));
    }

    /** Returns a digest of all events. */
    long runRounds() {
        cluster.network.setLatencyNanos(scheduler.drawLogUniform(50_000, 30_000_000));
        for (int round = 0; round < 3; round++) {
            unreliableNode = scheduler.drawElement(cluster.nodes);
            double changeProbability = scheduler.drawElement(List.of(0.0, 0.05, 0.5));
            for (int step = random.nextInt(40); step >= 0; step--) {
                injectFault(scheduler.drawElement(cluster.nodes));
                runLoad(changeProbability);
            }
            // Restarts find damage before the next round picks another disk, and follow fsync failures.
            unreliableNode.kill();
            cluster.nodes.forEach(node -> node.disk.removeFaults());
            cluster.nodes.forEach(ReplicaNode::start);
            scheduler.runFor(30_000);
            cluster.waitForConvergence();
        }
        scheduler.runFor(15_000);
        for (ReplicaNode node : cluster.nodes) {
            List<String> names = node.disk.listFiles();
            long snapshotCount =
                    names.stream().filter(name -> name.startsWith("snapshot-")).count();
            assertThat(snapshotCount).as("snapshots in %s", names).isLessThanOrEqualTo(node.shards.size());
            assertThat((long) node.disk.getOpenFileCount()).as("open files").isEqualTo(names.size() - snapshotCount);
        }
        return scheduler.getDigest();
    }

    private void runLoad(double changeProbability) {
        long maxGapMs = scheduler.drawLogUniform(1, 200);
        for (long count = scheduler.drawLogUniform(1, 100); count > 0; count--) {
            int shardId = random.nextInt(4) == 0 ? 1 : 0;
            cluster.proposeEntry(
                    shardId, (int) scheduler.drawLogUniform(1, random.nextInt(10) == 0 ? 20_000 : 1000), null);
            for (DigestStateMachine leader : cluster.listLeaders(shardId)) {
                if (scheduler.drawChance(0.1)) {
                    leader.checkLinearizableRead();
                }
                if (scheduler.drawChance(changeProbability)) {
                    changeMembership(leader.replica, scheduler.drawElement(cluster.nodes).info);
                }
            }
            scheduler.runFor(random.nextLong(maxGapMs + 1));
        }
    }

    private void changeMembership(Replica leader, NodeInfo node) {
        List<NodeInfo> voters = leader.getMembership().voters();
        switch (random.nextInt(5)) {
            case 0 -> leader.addLearner(node);
            case 1, 2 -> leader.promoteLearner(node.id());
            case 3 -> leader.transferLeadership(node.id());
            default -> {
                if (voters.size() > 2 || !voters.contains(node)) {
                    leader.removeMember(node.id());
                }
            }
        }
    }

    private void injectFault(ReplicaNode node) {
        int kind = random.nextInt(24);
        scheduler.trace(() -> "fault " + kind + " on node " + node.info.id() + ", unreliable disk on node "
                + unreliableNode.info.id());
        backups.get(node).add(node.disk.copyAfterPowerLoss());
        switch (kind) {
            case 0 -> node.kill();
            case 1 -> node.cutPower();
            case 2 -> node.process.pause();
            case 3 -> cluster.network.isolateHost(node.machine);
            case 4 -> node.machine.blockFramesTo(scheduler.drawElement(cluster.nodes).machine);
            case 5, 6 -> cluster.network.healPartitions();
            case 7 -> {
                cluster.nodes.forEach(ReplicaNode::cutPower);
                cluster.nodes.forEach(ReplicaNode::start);
            }
            case 8 -> {
                double rate = scheduler.drawElement(List.of(0.0, 0.02, 0.2));
                cluster.network.setFaults(new NetworkFaults(rate, rate, rate, rate, rate, rate / 10));
            }
            case 9 -> node.maxDiskLatencyNanos = scheduler.drawLogUniform(100_000, 300_000_000);
            case 10 -> node.disk.limitFreeBytes(scheduler.drawLogUniform(1, 1 << 19) - 1);
            case 11 -> cluster.nodes.forEach(other -> other.disk.removeFaults());
            case 12 -> injectDiskCrash(node);
            case 13, 14 -> rollBackDisk();
            case 15 -> unreliableNode.disk.corruptFile();
            case 22, 23 -> switchDirectory();
            default -> cluster.nodes.forEach(ReplicaNode::start);
        }
    }

    private void rollBackDisk() {
        List<SimulatedDisk> copies = backups.get(unreliableNode);
        SimulatedDisk backup = random.nextBoolean() ? copies.getLast() : scheduler.drawElement(copies);
        copies.add(unreliableNode.disk.copyAfterPowerLoss());
        unreliableNode.rollBackDisk(backup);
        unreliableNode.start();
        if (random.nextBoolean()) {
            unreliableNode.host.bootstrapShard(cluster.getInitialMembership(0), false);
        }
    }

    /** Continues on a new copy of the directory, or on the one that the node used before. */
    private void switchDirectory() {
        unreliableNode.kill();
        SimulatedDisk previous = oldDirectories.put(unreliableNode, unreliableNode.disk.copyAfterProcessCrash());
        unreliableNode.disk =
                previous == null || random.nextInt(3) == 0 ? unreliableNode.disk.copyAfterPowerLoss() : previous;
        unreliableNode.hasReplacedDirectory = true;
        unreliableNode.start();
    }

    private void injectDiskCrash(ReplicaNode node) {
        if (!node.isRunning()) {
            return;
        }
        if (random.nextInt(3) == 0) {
            node.disk.failNextSync();
            return;
        }
        node.disk.setObserver(new SimulatedDisk.Observer() {
            private int remainingCount = random.nextInt(200);

            @Override
            public void onCrashPoint() {
                if (remainingCount-- == 0) {
                    node.kill();
                    if (random.nextBoolean()) {
                        node.cutPower();
                    }
                }
            }
        });
    }
}
