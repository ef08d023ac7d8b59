package io.postrider.protocol.routing;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.cluster.Topology;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Finds the data shards whose leader is alive and matches a target.
 *
 * <p>Shards whose preferred leader also matches come first, because the others leave the target when leadership
 * returns. Only as many shards are probed as the caller can use, least assigned first, so the cost of a call does not
 * include a connection to every node.
 */
public final class TargetResolver {
    /** Enough probes to notice, in a site of ordinary size, that a mailbox is at the target already. */
    public static final int MIN_MOVE_PROBE_COUNT = 32;

    private static final int MAX_TOPOLOGY_AGE_MS = 2000;
    private static final int MAX_LEADER_AGE_MS = 500;
    private static final int PROBE_TIMEOUT_MS = 3000;
    private static final int MAX_LIVENESS_PROBES = 16;
    private static final Backoff RETRY_BACKOFF = new Backoff(20, 400);
    /** How long a matching node may be alive without leading a shard, as it is after a restart. */
    private static final int LEADERSHIP_TIMEOUT_MS = 45_000;

    private final EventLoop loop;
    private final RpcCaller caller;
    private final ShardCaller shards;
    private final TopologySource topology;
    private final Int2LongOpenHashMap assignmentCounts = new Int2LongOpenHashMap();
    private long topologyExpiresAtNs;

    TargetResolver(EventLoop loop, RpcCaller caller, ShardCaller shards, TopologySource topology) {
        this.loop = loop;
        this.caller = caller;
        this.shards = shards;
        this.topology = topology;
        topologyExpiresAtNs = loop.getNanoTime();
    }

    /** Calls one of the callbacks later. {@code probeCount} is the number of shards that the caller can use. */
    public Cancellable resolveTarget(
            Target target, int probeCount, Consumer<Placement> onResolved, Consumer<Failure> onFailed) {
        Resolution resolution = new Resolution(target, probeCount, onResolved, onFailed);
        runWithRecentTopology(resolution::probeShards);
        return resolution;
    }

    /** Runs {@code task} later, after refreshing the topology unless that was tried in the last seconds. */
    public void runWithRecentTopology(Runnable task) {
        if (loop.getNanoTime() - topologyExpiresAtNs < 0) {
            loop.execute(task);
            return;
        }
        topology.refresh(() -> {
            topologyExpiresAtNs = loop.getNanoTime() + TimeUnit.MILLISECONDS.toNanos(MAX_TOPOLOGY_AGE_MS);
            task.run();
        });
    }

    private final class Resolution implements Cancellable {
        private final Target target;
        private final Consumer<Placement> onResolved;
        private final Consumer<Failure> onFailed;
        private final long startedAtNs = loop.getNanoTime();
        private final List<Cancellable> pendingSteps = new ArrayList<>();
        private final List<Integer> preferredShardIds = new ArrayList<>();
        private final List<Integer> otherShardIds = new ArrayList<>();
        /** For each probed shard, whether its leader responded and matches. */
        private final Map<Integer, Boolean> matchesByShard = new HashMap<>();

        private int probeCount;
        private int openProbeCount;
        private int retryCount;
        private boolean refreshed;
        private boolean cancelled;

        Resolution(Target target, int probeCount, Consumer<Placement> onResolved, Consumer<Failure> onFailed) {
            this.target = target;
            this.probeCount = probeCount;
            this.onResolved = onResolved;
            this.onFailed = onFailed;
        }

        private void refreshTopology() {
            refreshed = true;
            topology.refresh(this::probeShards);
        }

        void probeShards() {
            if (cancelled) {
                return;
            }
            List<Integer> candidates = listCandidates();
            matchesByShard.clear();
            openProbeCount = 0;
            for (int shardId : candidates.subList(0, Math.min(probeCount, candidates.size()))) {
                if (!recordLeader(shardId) || retryCount > 0) {
                    openProbeCount++;
                    pendingSteps.add(shards.callShard(shardId, new ClusterRequest.Ping(), _ -> {
                        recordLeader(shardId);
                        if (--openProbeCount == 0) {
                            chooseShards();
                        }
                    }));
                }
            }
            if (openProbeCount == 0) {
                chooseShards();
            } else {
                pendingSteps.add(loop.schedule(PROBE_TIMEOUT_MS, TimeUnit.MILLISECONDS, this::chooseShards));
            }
        }

        private List<Integer> listCandidates() {
            preferredShardIds.clear();
            otherShardIds.clear();
            for (Topology.ShardEntry shard : topology.getSnapshot().getShards()) {
                int shardId = shard.membership().shardId();
                List<Integer> shardIds = null;
                for (NodeInfo voter : shard.membership().voters()) {
                    if (shardIds != preferredShardIds && isEligible(voter)) {
                        shardIds = voter.id() == shard.preferredLeaderId() ? preferredShardIds : otherShardIds;
                    }
                }
                if (shardIds != null && ShardIds.isDataShard(shardId) && isActive(shard.preferredLeaderId())) {
                    shardIds.add(shardId);
                }
            }
            List<Integer> candidates = new ArrayList<>();
            for (List<Integer> shardIds : List.of(preferredShardIds, otherShardIds)) {
                Collections.shuffle(shardIds, loop.getRandom());
                shardIds.sort(Comparator.comparingLong(shardId -> assignmentCounts.get((int) shardId)));
                candidates.addAll(shardIds);
            }
            return candidates;
        }

        private boolean isEligible(NodeInfo node) {
            return target.matchesNode(node) && isActive(node.id());
        }

        private boolean isActive(long nodeId) {
            Topology.NodeEntry entry = topology.getSnapshot().getNode(nodeId);
            return entry == null || entry.state() == Topology.NodeState.ACTIVE;
        }

        /** Returns whether the leader of {@code shardId} is known. */
        private boolean recordLeader(int shardId) {
            NodeInfo leader = shards.getConfirmedLeader(shardId, MAX_LEADER_AGE_MS);
            matchesByShard.put(shardId, leader != null && isEligible(leader));
            return leader != null;
        }

        private void chooseShards() {
            cancelSteps();
            List<Integer> preferred = filterMatches(preferredShardIds);
            List<Integer> destinations = preferred.isEmpty() ? filterMatches(otherShardIds) : preferred;
            if (!destinations.isEmpty()) {
                onResolved.accept(new Placement(
                        destinations, listAcceptableShards(destinations), id -> assignmentCounts.addTo(id, 1)));
            } else if (probeCount < preferredShardIds.size() + otherShardIds.size()) {
                probeCount *= 8;
                probeShards();
            } else if (!refreshed) {
                refreshTopology();
            } else if (target.equals(Target.ANY) || topology.getSnapshot().getVersion() == 0) {
                scheduleRetry();
            } else if (TimeUnit.NANOSECONDS.toMillis(loop.getNanoTime() - startedAtNs) > LEADERSHIP_TIMEOUT_MS) {
                failResolution("no matching node leads a shard");
            } else {
                probeNodes();
            }
        }

        private List<Integer> filterMatches(List<Integer> shardIds) {
            return shardIds.stream()
                    .filter(shardId -> matchesByShard.getOrDefault(shardId, false))
                    .toList();
        }

        /** Adds the shards that were not probed, assuming the preferred leader where no other is known. */
        private List<Integer> listAcceptableShards(List<Integer> destinations) {
            List<Integer> acceptable = new ArrayList<>(destinations);
            for (int shardId : preferredShardIds) {
                NodeInfo leader = shards.getConfirmedLeader(shardId, Long.MAX_VALUE);
                if (!matchesByShard.containsKey(shardId) && (leader == null || isEligible(leader))) {
                    acceptable.add(shardId);
                }
            }
            return acceptable;
        }

        /** Retries if a matching node is alive, since it will lead its shards again. */
        private void probeNodes() {
            List<NodeInfo> nodes = new ArrayList<>();
            topology.getSnapshot().getNodes().forEach(node -> nodes.add(node.info()));
            nodes.removeIf(node -> !isEligible(node));
            Collections.shuffle(nodes, loop.getRandom());
            openProbeCount = Math.min(nodes.size(), MAX_LIVENESS_PROBES);
            if (openProbeCount == 0) {
                failResolution("no active node matches it");
                return;
            }
            Request ping = new ClusterRequest.Ping();
            for (NodeInfo node : nodes.subList(0, openProbeCount)) {
                pendingSteps.add(caller.callNode(node, ShardIds.CATALOG, ping, PROBE_TIMEOUT_MS, response -> {
                    if (!(response instanceof Failure)) {
                        scheduleRetry();
                    } else if (--openProbeCount == 0) {
                        failResolution("no matching node responds");
                    }
                }));
            }
        }

        private void scheduleRetry() {
            cancelSteps();
            pendingSteps.add(RETRY_BACKOFF.scheduleRetry(loop, retryCount++, this::refreshTopology));
        }

        private void failResolution(String reason) {
            cancel();
            onFailed.accept(new Failure(
                    ErrorCode.NO_LIVE_NODE, "target " + target.formatLabels() + " has no live node: " + reason));
        }

        private void cancelSteps() {
            pendingSteps.forEach(Cancellable::cancel);
            pendingSteps.clear();
        }

        @Override
        public void cancel() {
            cancelled = true;
            cancelSteps();
        }
    }
}
