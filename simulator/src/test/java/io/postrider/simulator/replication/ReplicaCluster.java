package io.postrider.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.topology.Membership;
import io.postrider.replication.api.Replica;
import io.postrider.replication.api.ReplicationSettings;
import io.postrider.replication.raft.Memberships;
import io.postrider.simulator.environment.NetworkFaults;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.environment.SimulatedDisk;
import io.postrider.simulator.environment.SimulatedNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Six simulated nodes. Every shard starts on the first three. */
final class ReplicaCluster {
    private static final int NODE_COUNT = 6;
    private static final long TIMEOUT_MS = 120_000;

    final Scheduler scheduler;
    final SimulatedNetwork network;
    final ReplicationSettings settings;
    final List<ReplicaNode> nodes = new ArrayList<>();
    final List<LogHistory> histories = new ArrayList<>();
    boolean isConverging;

    ReplicaCluster(long seed, int shardCount, ReplicationSettings settings) {
        this.settings = settings;
        scheduler = new Scheduler(seed);
        if (Boolean.getBoolean("replication.trace")) {
            scheduler.setTraceOutput(System.out::println);
        }
        network = new SimulatedNetwork(scheduler);
        for (int id = 1; id <= NODE_COUNT; id++) {
            nodes.add(new ReplicaNode(this, id));
            nodes.getLast().start();
        }
        for (int shardId = 0; shardId < shardCount; shardId++) {
            histories.add(new LogHistory());
            nodes.getFirst().host.bootstrapShard(getInitialMembership(shardId), false);
        }
        waitForConvergence();
    }

    Membership getInitialMembership(int shardId) {
        return new Membership(
                shardId, 1, nodes.stream().limit(3).map(node -> node.info).toList(), List.of());
    }

    List<DigestStateMachine> listLeaders(int shardId) {
        return nodes.stream()
                .filter(ReplicaNode::isResponsive)
                .map(node -> node.shards.get(shardId))
                .filter(shard -> shard != null && shard.isLeader())
                .toList();
    }

    Replica waitForLeader(int shardId) {
        waitUntil("one leader", () -> listLeaders(shardId).size() == 1);
        return listLeaders(shardId).getFirst().replica;
    }

    /** Proposes random bytes on every replica that believes it leads and would accept a message. */
    void proposeEntry(int shardId, int byteCount, Runnable onApplied) {
        for (DigestStateMachine leader : listLeaders(shardId)) {
            if (!leader.replica.isDiskFull() && leader.replica.getPendingBytes() < 2L * settings.windowBytes()) {
                byte[] bytes = new byte[byteCount];
                scheduler.getRandom().nextBytes(bytes);
                leader.replica.propose(Slice.of(bytes), onApplied);
            }
        }
    }

    /** Proposes an entry every 10 ms until one is applied, and returns whether that happened in time. */
    boolean tryCommitEntry(int shardId, long timeoutMs) {
        boolean[] isApplied = {false};
        long deadlineMs = scheduler.getNowMs() + timeoutMs;
        while (!isApplied[0] && scheduler.getNowMs() < deadlineMs) {
            proposeEntry(shardId, 300, () -> isApplied[0] = true);
            scheduler.runUntil(() -> isApplied[0], 10);
        }
        return isApplied[0];
    }

    void commitEntries(int shardId, int entryCount) {
        for (int count = 0; count < entryCount; count++) {
            assertThat(tryCommitEntry(shardId, TIMEOUT_MS))
                    .as(() -> "shard " + shardId + " commits: " + nodes)
                    .isTrue();
        }
    }

    void waitUntil(String description, BooleanSupplier condition) {
        long deadlineMs = scheduler.getNowMs() + TIMEOUT_MS;
        while (!condition.getAsBoolean()) {
            assertThat(scheduler.getNowMs())
                    .as(() -> "waiting for " + description + ": " + nodes)
                    .isLessThan(deadlineMs);
            scheduler.runFor(20);
        }
    }

    /** Ends all faults, and waits until exactly the members have replicas and all of them have a new entry. */
    void waitForConvergence() {
        isConverging = true;
        network.healPartitions();
        network.setFaults(NetworkFaults.NONE);
        for (ReplicaNode node : nodes) {
            node.disk.removeFaults();
            node.disk.setObserver(new SimulatedDisk.Observer() {});
            node.maxDiskLatencyNanos = 1_000_000;
            node.start();
        }
        IntStream.range(0, histories.size()).forEach(shardId -> commitEntries(shardId, 1));
        waitUntil("convergence", () -> IntStream.range(0, histories.size()).allMatch(this::hasConverged));
        isConverging = false;
    }

    private boolean hasConverged(int shardId) {
        List<DigestStateMachine> leaders = listLeaders(shardId);
        if (leaders.size() != 1) {
            return false;
        }
        Membership membership = leaders.getFirst().replica.getMembership();
        return nodes.stream().allMatch(node -> {
            DigestStateMachine shard = node.shards.get(shardId);
            return shard == null
                    ? !Memberships.isMember(membership, node.info.id())
                    : shard.replica.getMembership().equals(membership)
                            && shard.replica.getStatus().waitReason() == null
                            && shard.getAppliedIndex() == histories.get(shardId).getHighestIndex();
        });
    }
}
