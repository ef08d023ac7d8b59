package io.postrider.routing.placement;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Backoff;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.EventLoop;
import io.postrider.protocol.topology.TopologySnapshot;
import io.postrider.protocol.topology.TopologySource;
import io.postrider.routing.RpcCaller;
import io.postrider.routing.ShardCaller;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;

/**
 * Finds the data shards whose leader is alive and matches a target.
 *
 * <p>Shards whose preferred leader also matches come first, because the others leave the target when leadership
 * returns. Only as many packs are probed as the caller can use, least assigned first, so the cost of a call does not
 * include a connection to every node. Secondary nodes are used only if the target names one or has no live primary node.
 */
public final class TargetResolver {
    /** Enough probes to find a machine with headroom. */
    private static final int MIN_MOVE_PROBE_COUNT = 4;

    private static final int MAX_TOPOLOGY_AGE_MS = 2000;
    private static final int MAX_LEADER_AGE_MS = 500;
    private static final int PROBE_TIMEOUT_MS = 3000;
    private static final int MAX_LIVENESS_PROBES = 16;
    private static final int MAX_CACHED_TARGETS = 4096;
    private static final Backoff RETRY_BACKOFF = new Backoff(20, 400);
    /** How long a matching node may be alive without leading a shard, as it is after a restart. */
    private static final int LEADERSHIP_TIMEOUT_MS = 45_000;

    /** A new shard replaces a silent member after 5 s, if there is another site for it. */
    private static final int NEW_SHARD_TIMEOUT_MS = 12_000;

    private final EventLoop loop;
    private final RpcCaller caller;
    private final ShardCaller shards;
    private final TopologySource topology;
    private final Map<Integer, ShardSample> samplesByShard = new HashMap<>();
    private final Map<TargetShards.Scope, TargetShards> cachedShards = new HashMap<>();
    private long cachedTopologyVersion;
    private long topologyExpiresAtNs;

    public TargetResolver(EventLoop loop, RpcCaller caller, ShardCaller shards, TopologySource topology) {
        this.loop = loop;
        this.caller = caller;
        this.shards = shards;
        this.topology = topology;
        topologyExpiresAtNs = loop.getNanoTime();
    }

    /** Calls one of the callbacks later. {@code probeCount} is the number of shards that the caller can use. */
    public Cancellable resolveTarget(
            Target target, int probeCount, Consumer<Placement> onResolved, Consumer<Failure> onFailed) {
        return new Resolution(target, probeCount, ShardIds.CATALOG, onResolved, onFailed).start();
    }

    /** Like {@link #resolveTarget}, and the probed leaders prepare for the moves. */
    public Cancellable resolveMoveTarget(
            Target target, int moveCount, Consumer<Placement> onResolved, Consumer<Failure> onFailed) {
        int probeCount = Math.max(MIN_MOVE_PROBE_COUNT, moveCount);
        Resolution resolution = new Resolution(target, probeCount, ShardIds.CATALOG, onResolved, onFailed);
        resolution.precedesMove = true;
        return resolution.start();
    }

    /** Resolves {@code site}, starting with the pack of {@code shardId}. A failure is not reported. */
    public Cancellable probeSite(String site, int shardId, Consumer<Placement> onResolved) {
        Target target = Target.ofSite(site).withSurvivesSite(ShardIds.isCrossSiteShard(shardId));
        return new Resolution(target, MIN_MOVE_PROBE_COUNT, shardId, onResolved, _ -> {}).start();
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

    private TargetShards findShards(TargetShards.Scope scope) {
        TopologySnapshot snapshot = topology.getSnapshot();
        if (snapshot.getVersion() != cachedTopologyVersion || cachedShards.size() >= MAX_CACHED_TARGETS) {
            cachedTopologyVersion = snapshot.getVersion();
            cachedShards.clear();
        }
        return cachedShards.computeIfAbsent(scope, _ -> new TargetShards(snapshot, scope));
    }

    private ShardSample getSample(int shardId) {
        return samplesByShard.computeIfAbsent(shardId, _ -> new ShardSample(shardId, loop.getNanoTime()));
    }

    private List<ShardUsage> listUsages(List<Integer> shardIds) {
        return shardIds.stream().map(shardId -> getSample(shardId).usage).toList();
    }

    /** Breaks ties randomly, so that different callers start at different shards. */
    private <T> List<T> sortByAssignments(List<T> items, ToDoubleFunction<T> countAssignments) {
        List<T> sorted = new ArrayList<>(items);
        Collections.shuffle(sorted, loop.getRandom());
        sorted.sort(Comparator.comparingDouble(countAssignments));
        return sorted;
    }

    private double averageAssignments(List<Integer> shardIds) {
        double count = 0;
        for (int shardId : shardIds) {
            count += getSample(shardId).usage.getAssignmentCount();
        }
        return count / shardIds.size();
    }

    private final class Resolution implements Cancellable {
        private final Target target;
        private final int firstShardId;
        private final Consumer<Placement> onResolved;
        private final Consumer<Failure> onFailed;
        private final long startedAtNs = loop.getNanoTime();
        private final List<Cancellable> pendingSteps = new ArrayList<>();

        /** The probed shards whose leader responded and is eligible. */
        private final Set<Integer> liveShardIds = new HashSet<>();

        private TargetShards.Scope scope;
        private int probeCount;
        private int openProbeCount;
        private int retryCount;
        private boolean probesOtherShards;
        private boolean hasRequestedShard;
        private boolean precedesMove;
        private boolean awaitsTopology;
        private boolean areProbesDone;
        private boolean refreshed;
        private boolean cancelled;

        Resolution(
                Target target,
                int probeCount,
                int firstShardId,
                Consumer<Placement> onResolved,
                Consumer<Failure> onFailed) {
            this.firstShardId = firstShardId;
            this.target = target;
            scope = new TargetShards.Scope(target, target.node() != null);
            this.probeCount = probeCount;
            this.onResolved = onResolved;
            this.onFailed = onFailed;
        }

        /** The topology rarely changes, so the probes overlap its refresh, and are repeated if it has. */
        Resolution start() {
            long version = topology.getSnapshot().getVersion();
            awaitsTopology = true;
            runWithRecentTopology(() -> {
                awaitsTopology = false;
                if (version == 0 || version != topology.getSnapshot().getVersion()) {
                    cancelSteps();
                    probeShards();
                } else if (areProbesDone && !cancelled) {
                    chooseShards();
                }
            });
            if (version != 0) {
                probeShards();
            }
            return this;
        }

        private void refreshTopology() {
            refreshed = true;
            topology.refresh(this::probeShards);
        }

        void probeShards() {
            if (cancelled) {
                return;
            }
            TargetShards matches = findShards(scope);
            List<Integer> probedIds = selectProbedShards(matches);
            liveShardIds.clear();
            openProbeCount = 0;
            for (int shardId : probedIds) {
                ShardSample sample = getSample(shardId);
                boolean needsLoad = probedIds.size() > 1 && sample.isExpired(loop.getNanoTime());
                if (!recordLeader(shardId) || needsLoad || retryCount > 0) {
                    openProbeCount++;
                    pendingSteps.add(shards.callShard(shardId, new ClusterRequest.Ping(precedesMove), response -> {
                        recordLeader(shardId);
                        if (response instanceof Response.Leading leading) {
                            sample.offerLoad(leading.load(), loop.getNanoTime());
                        }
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

        private List<Integer> selectProbedShards(TargetShards matches) {
            List<List<Integer>> packs = sortByAssignments(
                    matches.packs, pack -> pack.contains(firstShardId) ? -1 : averageAssignments(pack));
            if (probesOtherShards) {
                packs.addAll(sortByAssignments(
                        matches.otherIds.stream().map(List::of).toList(), TargetResolver.this::averageAssignments));
            }
            List<Integer> shardIds = new ArrayList<>();
            for (int index = 0; index < packs.size() && shardIds.size() < probeCount; index++) {
                shardIds.addAll(packs.get(index));
            }
            return shardIds;
        }

        /** Returns whether the leader of {@code shardId} is known. */
        private boolean recordLeader(int shardId) {
            NodeInfo leader = shards.getConfirmedLeader(shardId, MAX_LEADER_AGE_MS);
            if (leader != null && findShards(scope).isEligible(leader)) {
                liveShardIds.add(shardId);
            } else {
                liveShardIds.remove(shardId);
            }
            return leader != null;
        }

        private void chooseShards() {
            cancelSteps();
            areProbesDone = true;
            if (awaitsTopology) {
                return;
            }
            TargetShards matches = findShards(scope);
            List<Integer> preferred = filterLiveShards(matches.preferredIds);
            List<Integer> destinations =
                    preferred.isEmpty() && !needsOwnCrossSiteShard() ? filterLiveShards(matches.otherIds) : preferred;
            if (!destinations.isEmpty()) {
                List<Integer> acceptable = new ArrayList<>(matches.acceptableIds);
                if (preferred.isEmpty()) {
                    acceptable.addAll(destinations);
                }
                List<List<ShardUsage>> packs = matches.packs.stream()
                        .filter(pack -> pack.stream().anyMatch(liveShardIds::contains))
                        .map(pack -> listUsages(filterLiveShards(pack)))
                        .toList();
                onResolved.accept(new Placement(
                        target,
                        sortByAssignments(listUsages(destinations), ShardUsage::getAssignmentCount),
                        packs,
                        acceptable));
            } else if (!probesOtherShards || probeCount < matches.countCandidates()) {
                probesOtherShards = true;
                probeCount = Math.clamp(8L * probeCount, 1, Integer.MAX_VALUE);
                probeShards();
            } else if (!refreshed) {
                refreshTopology();
            } else if (target.equals(Target.ANY) || topology.getSnapshot().getVersion() == 0) {
                scheduleRetry();
            } else if (TimeUnit.NANOSECONDS.toMillis(loop.getNanoTime() - startedAtNs) > LEADERSHIP_TIMEOUT_MS) {
                widenScopeOrFail("no matching node leads a shard");
            } else if (hasRequestedShard
                    && matches.preferredIds.isEmpty()
                    && matches.measureShardWaitMs(loop.getNanoTime()) > NEW_SHARD_TIMEOUT_MS) {
                widenScopeOrFail(
                        "its first shard with the failureDomain 'site' needs a responding node in three sites");
            } else {
                probeNodes();
            }
        }

        /** Most nodes own no such shard, and one that a node leads as a substitute would leave the target again. */
        private boolean needsOwnCrossSiteShard() {
            return target.survivesSite()
                    && firstShardId == ShardIds.CATALOG
                    && !target.equals(Target.ANY.withSurvivesSite(true));
        }

        private List<Integer> filterLiveShards(List<Integer> shardIds) {
            return shardIds.stream().filter(liveShardIds::contains).toList();
        }

        private List<NodeInfo> listEligibleNodes(TargetShards.Scope nodeScope) {
            TargetShards matches = findShards(nodeScope);
            List<NodeInfo> nodes = new ArrayList<>();
            topology.getSnapshot().getNodes().forEach(node -> nodes.add(node.info()));
            nodes.removeIf(node -> !matches.isEligible(node));
            return nodes;
        }

        /** Retries if a matching node is alive and eligible, since it will lead its shards again. */
        private void probeNodes() {
            List<NodeInfo> nodes = listEligibleNodes(scope);
            Collections.shuffle(nodes, loop.getRandom());
            openProbeCount = Math.min(nodes.size(), MAX_LIVENESS_PROBES);
            if (openProbeCount == 0) {
                widenScopeOrFail("no active node matches it");
                return;
            }
            Request request = new ClusterRequest.CheckEligibility();
            List<Failure> refusals = new ArrayList<>();
            for (NodeInfo node : nodes.subList(0, openProbeCount)) {
                pendingSteps.add(caller.callNode(node, ShardIds.CATALOG, request, PROBE_TIMEOUT_MS, response -> {
                    if (!(response instanceof Failure failure)) {
                        onNodeEligible(node);
                        return;
                    }
                    if (failure.code() != ErrorCode.UNAVAILABLE) {
                        refusals.add(failure);
                    }
                    if (--openProbeCount == 0) {
                        onProbesFailed(refusals);
                    }
                }));
            }
        }

        /** A cluster gets its cross-site shards on demand, from creations and moves. One call adds at most one. */
        private void onNodeEligible(NodeInfo node) {
            if (!target.survivesSite() || hasRequestedShard || firstShardId != ShardIds.CATALOG) {
                scheduleRetry();
                return;
            }
            cancelSteps();
            hasRequestedShard = true;
            pendingSteps.add(shards.callUntilAvailable(
                    ShardIds.CATALOG, new ClusterRequest.AddCrossSiteShard(node.id()), response -> {
                        if (response instanceof Failure failure) {
                            cancel();
                            onFailed.accept(failure);
                        } else {
                            scheduleRetry();
                        }
                    }));
        }

        private void onProbesFailed(List<Failure> refusals) {
            if (refusals.isEmpty()) {
                widenScopeOrFail("no matching node responds");
            } else if (TimeUnit.NANOSECONDS.toMillis(loop.getNanoTime() - startedAtNs) < PROBE_TIMEOUT_MS) {
                // A node polls its free space and its workers, so the cause may have ended already.
                scheduleRetry();
            } else {
                widenScopeOrFail(refusals.getFirst().code(), refusals.getFirst().message());
            }
        }

        private void scheduleRetry() {
            cancelSteps();
            pendingSteps.add(RETRY_BACKOFF.scheduleRetry(loop, retryCount++, this::refreshTopology));
        }

        private void widenScopeOrFail(String reason) {
            widenScopeOrFail(ErrorCode.NO_LIVE_NODE, reason);
        }

        private void widenScopeOrFail(ErrorCode code, String reason) {
            TargetShards.Scope widerScope = new TargetShards.Scope(target, true);
            if (!scope.includesSecondaries()
                    && listEligibleNodes(widerScope).stream().anyMatch(NodeInfo::isSecondary)) {
                cancelSteps();
                scope = widerScope;
                probeShards();
                return;
            }
            cancel();
            onFailed.accept(new Failure(code, "target " + target.formatLabels() + " has no live node: " + reason));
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
