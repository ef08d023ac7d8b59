package io.postrider.simulator.harness;

import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.runtime.Role;
import io.postrider.protocol.topology.FailureDomain;
import io.postrider.protocol.topology.Membership;
import io.postrider.replication.api.ReplicaStatus;
import io.postrider.routing.RemoteTopologySource;
import io.postrider.routing.access.Router;
import io.postrider.routing.sending.ClockSettings;
import io.postrider.server.history.HistoryReplica;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.environment.Endpoint;
import io.postrider.simulator.environment.Host;
import io.postrider.simulator.environment.NetworkFaults;
import io.postrider.simulator.environment.Property;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.environment.SimulatedLoop;
import io.postrider.simulator.environment.SimulatedNetwork;
import io.postrider.simulator.environment.SimulatedProcess;
import io.postrider.simulator.environment.Violation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A cluster of production nodes in a simulated environment. Equal seeds and equal calls give equal runs. */
public final class SimulatedCluster {
    /** Long enough for an election, a repair and a client's longest backoff, several times over. */
    public static final long DEFAULT_TIMEOUT_MS = 300_000;

    private static final int SEED_COUNT = 3;

    private static final long POLL_PERIOD_MS = 50;

    final List<ClusterObserver> observers = new ArrayList<>();

    FailureDomain failureDomain = FailureDomain.MACHINE;
    int coresPerMachine = Integer.MAX_VALUE;

    private final Scheduler scheduler;
    private final ClusterSpec spec;
    private boolean areHeapsEnlarged;
    private final SimulatedNetwork network;
    private final HandlerRuntime handlers;
    private final SimulatedWebhooks webhooks = new SimulatedWebhooks();
    private final Coverage coverage = new Coverage();
    private final List<SimulatedMachine> machines = new ArrayList<>();
    private final List<NodeInfo> seeds = new ArrayList<>();
    private int clientCount;

    /** Creates the machines without starting them. */
    public SimulatedCluster(Scheduler scheduler, ClusterSpec spec) {
        this.scheduler = scheduler;
        this.spec = spec;
        network = new SimulatedNetwork(scheduler);
        handlers = new HandlerRuntime(scheduler);
        for (int index = 0; index < spec.machineCount(); index++) {
            NodeInfo info = addMachine().getNodes().getFirst().getInfo();
            if (index < SEED_COUNT) {
                seeds.add(new NodeInfo(0, info.host(), info.port(), 1, "", "", ""));
            }
        }
    }

    /** Returns a cluster whose shards all have a leader and three current replicas. */
    public static SimulatedCluster start(long seed, ClusterSpec spec) {
        SimulatedCluster cluster = new SimulatedCluster(new Scheduler(seed), spec);
        cluster.startMachines();
        cluster.waitUntilReplicated();
        return cluster;
    }

    public Scheduler getScheduler() {
        return scheduler;
    }

    public ClusterSpec getSpec() {
        return spec;
    }

    public SimulatedNetwork getNetwork() {
        return network;
    }

    public HandlerRuntime getHandlers() {
        return handlers;
    }

    public SimulatedWebhooks getWebhooks() {
        return webhooks;
    }

    public Coverage getCoverage() {
        return coverage;
    }

    public List<SimulatedMachine> getMachines() {
        return machines;
    }

    public List<SimulatedMachine> listSiteMachines(String site) {
        return machines.stream()
                .filter(machine -> machine.getSite().equals(site))
                .toList();
    }

    public List<SimulatedNode> getNodes() {
        return machines.stream().flatMap(machine -> machine.getNodes().stream()).toList();
    }

    /** Returns the addresses that nodes and clients get when they start. A caller may change the list. */
    public List<NodeInfo> getSeeds() {
        return seeds;
    }

    public void setFailureDomain(FailureDomain failureDomain) {
        this.failureDomain = failureDomain;
    }

    /** Makes the nodes beyond {@code coreCount} of each machine secondary, from their next start. */
    public void setCoresPerMachine(int coreCount) {
        coresPerMachine = coreCount;
    }

    public void addObserver(ClusterObserver observer) {
        observers.add(observer);
    }

    /** Adds a machine without starting it. */
    public SimulatedMachine addMachine() {
        int siteIndex = machines.size() % spec.siteCount();
        return addMachine("region-" + (siteIndex % spec.regionCount()), "site-" + siteIndex);
    }

    public SimulatedMachine addMachine(String region, String site) {
        SimulatedMachine machine = new SimulatedMachine(this, "machine-" + machines.size(), region, site);
        machines.add(machine);
        return machine;
    }

    public void startMachines() {
        machines.forEach(SimulatedMachine::start);
    }

    public SimulatedClient addClient(Role role) {
        return addClient(role, _ -> {});
    }

    public SimulatedClient addClient(Role role, Consumer<RemoteTopologySource> configuration) {
        return addClient(role, ClockSettings.DEFAULT, configuration);
    }

    /** The clients are in the regions in turn. */
    public SimulatedClient addClient(
            Role role, ClockSettings clockSettings, Consumer<RemoteTopologySource> configuration) {
        Host host = network.addHost("client-" + clientCount);
        host.setRegion("region-" + (clientCount++ % spec.regionCount()));
        SimulatedProcess process = new SimulatedProcess(scheduler, host, host.getName());
        Endpoint endpoint = new Endpoint(network, process, role, 0);
        SimulatedLoop loop = new SimulatedLoop(process);

        Router router = Router.createForClient(loop, endpoint, seeds, clockSettings, configuration);
        return new SimulatedClient(host, process, endpoint, router, new ClusterClient(router));
    }

    /** Ends every fault other than the loss of data, and starts the nodes that are down. */
    public void removeFaults() {
        network.setFaults(NetworkFaults.NONE);
        network.healPartitions();
        machines.forEach(SimulatedMachine::removeFaults);
    }

    /** Ends every shortage as larger heaps would, without a restart. The limits of single items stay. */
    public void enlargeHeaps() {
        areHeapsEnlarged = true;
    }

    public boolean areHeapsEnlarged() {
        return areHeapsEnlarged;
    }

    /** Returns the replicas of the running nodes by shard id. */
    public Map<Integer, List<ObservedReplica>> groupReplicasByShard() {
        Map<Integer, List<ObservedReplica>> replicas = new TreeMap<>();
        for (SimulatedNode node : getNodes()) {
            for (ObservedReplica replica : node.getReplicas()) {
                replicas.computeIfAbsent(replica.getShardId(), _ -> new ArrayList<>())
                        .add(replica);
            }
        }
        return replicas;
    }

    /** Returns the running replica that leads {@code shardId} in the highest term. */
    public @Nullable ObservedReplica findLeader(int shardId) {
        return findLeader(groupReplicasByShard().getOrDefault(shardId, List.of()));
    }

    private static @Nullable ObservedReplica findLeader(List<ObservedReplica> replicas) {
        return replicas.stream()
                .filter(replica -> replica.getLeaderTerm() > 0)
                .max(Comparator.comparingLong(ObservedReplica::getLeaderTerm))
                .orElse(null);
    }

    /** Returns why the cluster is not ready to lose a machine, or null if it is. */
    public @Nullable String findReplicationGap() {
        for (SimulatedNode node : getNodes()) {
            if (!node.isRunning() || !node.getRuntime().isServing()) {
                return node + (node.isRunning() ? " waits: " + node.getRuntime().getWaitReason() : " is down");
            }
            if (node.listArchives().stream().anyMatch(HistoryReplica::isCopying)) {
                return node + " is copying history";
            }
        }
        for (List<ObservedReplica> replicas : groupReplicasByShard().values()) {
            if (!isFullyReplicated(replicas)) {
                return "shard " + replicas.getFirst().getShardId() + " lacks a leader or a current replica";
            }
        }
        return null;
    }

    private static boolean isFullyReplicated(List<ObservedReplica> replicas) {
        ObservedReplica leader = findLeader(replicas);
        if (leader == null) {
            return false;
        }
        // A rebooted voter waits for every member, so a lost learner must be removed too.
        List<NodeInfo> hosts =
                replicas.stream().map(replica -> replica.getNode().getInfo()).toList();
        if (!leader.getReplica().getMembership().learners().stream().allMatch(learner -> learner.isIn(hosts))) {
            return false;
        }
        Set<SimulatedMachine> currentMachines =
                new HashSet<>(List.of(leader.getNode().getMachine()));
        ReplicaStatus leaderStatus = leader.getReplica().getStatus();
        for (ObservedReplica replica : replicas) {
            long nodeId = replica.getNode().getInfo().id();
            ReplicaStatus status = replica.getReplica().getStatus();
            if (status.role() == ReplicaStatus.ReplicaRole.FOLLOWER
                    && status.term() == leaderStatus.term()
                    && leader.getReplica().getMembership().voters().stream().anyMatch(voter -> voter.id() == nodeId)
                    && leaderStatus.followers().stream()
                            .anyMatch(follower -> follower.node().id() == nodeId && follower.isCaughtUp())) {
                currentMachines.add(replica.getNode().getMachine());
            }
        }
        return currentMachines.size()
                >= Math.max(
                        Membership.REPLICA_COUNT,
                        leader.getReplica().getMembership().voters().size());
    }

    public void waitUntilReplicated() {
        waitUntilNoProblem(() -> {
            String gap = findReplicationGap();
            return gap == null ? null : Map.entry(Property.LIVENESS, gap);
        });
    }

    /** Runs until {@code problem}, which is polled, returns null. Otherwise reports its last value as a violation. */
    public void waitUntilNoProblem(Supplier<Map.@Nullable Entry<Property, String>> problem) {
        long deadlineMs = scheduler.getNowMs() + DEFAULT_TIMEOUT_MS;
        for (var current = problem.get(); current != null; current = problem.get()) {
            if (scheduler.getNowMs() > deadlineMs) {
                getNodes()
                        .forEach(node -> node.getReplicas()
                                .forEach(replica -> scheduler.trace(() ->
                                        replica + ": " + replica.getReplica().getStatus() + " "
                                                + replica.getReplica().getMembership())));
                throw new Violation(current.getKey(), current.getValue());
            }
            scheduler.runFor(POLL_PERIOD_MS);
        }
    }

    /** Runs until {@code condition}, which is evaluated after every event, holds. */
    public void waitUntil(String description, BooleanSupplier condition) {
        if (!scheduler.runUntil(condition, DEFAULT_TIMEOUT_MS)) {
            throw new Violation(Property.LIVENESS, "timed out waiting until " + description);
        }
    }

    /** Runs until {@code future} completes, and returns the result of its {@code join}. */
    public <T> T await(CompletableFuture<T> future) {
        waitUntil("a call returns", future::isDone);
        return future.join();
    }
}
