package io.postrider.server.node.placement;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.topology.ShardPlan;
import io.postrider.protocol.topology.Topology;
import io.postrider.routing.access.Router;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds a reachable node with space for a replica, by asking candidates one at a time in the order of preference. */
public final class CandidateSearch {
    private static final int PROBE_TIMEOUT_MS = 2000;
    private static final int NEAREST_CANDIDATE_COUNT = 6;
    private static final int RANDOM_CANDIDATE_COUNT = 3;

    private final NodeInfo self;
    private final Router router;
    private final ShardPlan plan;
    private final ClusterRequest probe;
    private final Predicate<NodeInfo> isUseful;
    /** Includes the addresses, because a plan may have an older one than the topology. */
    private final Set<NodeInfo> probedNodes = new HashSet<>();

    private @Nullable String firstRefusal;

    /** For a shard without state. */
    public CandidateSearch(NodeInfo self, Router router, ShardPlan plan, Predicate<NodeInfo> isUseful) {
        this(self, router, plan, new ClusterRequest.Ping(), isUseful);
    }

    CandidateSearch(NodeInfo self, Router router, ShardPlan plan, ClusterRequest probe, Predicate<NodeInfo> isUseful) {
        this.probe = probe;
        this.self = self;
        this.router = router;
        this.plan = plan;
        this.isUseful = isUseful;
    }

    /** Reports, possibly inside the call, the first of {@code candidates} that answers, or null. */
    public void findNode(List<NodeInfo> candidates, Consumer<@Nullable NodeInfo> callback) {
        probeNext(candidates.iterator(), callback, () -> callback.accept(null));
    }

    /** Continues with the plan's spares, and then with a sample of the topology. */
    public void findAnyNode(List<NodeInfo> preferred, Consumer<@Nullable NodeInfo> callback) {
        List<NodeInfo> candidates = new ArrayList<>(preferred);
        // The shards of a lost machine have nearly the same spares, and one alone would saturate.
        List<NodeInfo> spares = new ArrayList<>(plan.spares());
        Collections.rotate(spares, plan.getShardId());
        spares.sort(createPreferenceOrder());
        candidates.addAll(spares);
        probeNext(
                candidates.iterator(),
                callback,
                () -> router.getTopology().refresh(() -> findNode(sampleTopology(), callback)));
    }

    /** Returns the most preferred candidate that had too little heap, with its reason, or null. */
    @Nullable
    String findRefusal() {
        return firstRefusal;
    }

    private void probeNext(Iterator<NodeInfo> candidates, Consumer<@Nullable NodeInfo> onFound, Runnable onExhausted) {
        while (candidates.hasNext()) {
            NodeInfo node = candidates.next();
            if (isUseful.test(node) && probedNodes.add(node)) {
                router.callNode(node, plan.getShardId(), probe, PROBE_TIMEOUT_MS, response -> {
                    if (firstRefusal == null
                            && response instanceof Failure failure
                            && failure.code() == ErrorCode.LIMIT_EXCEEDED) {
                        firstRefusal = node.getName() + " on " + node.machine() + ", " + failure.message();
                    }
                    if (response instanceof Failure || !isUseful.test(node)) {
                        probeNext(candidates, onFound, onExhausted);
                    } else {
                        onFound.accept(node);
                    }
                });
                return;
            }
        }
        onExhausted.run();
    }

    private Comparator<NodeInfo> createPreferenceOrder() {
        return Comparator.comparing(NodeInfo::isSecondary)
                .thenComparing(node -> !node.region().equals(self.region()))
                .thenComparing(node -> !node.site().equals(self.site()));
    }

    private List<NodeInfo> sampleTopology() {
        List<NodeInfo> nodes = new ArrayList<>();
        for (Topology.NodeEntry entry : router.getTopology().getSnapshot().getNodes()) {
            if (entry.state() == Topology.NodeState.ACTIVE && !probedNodes.contains(entry.info())) {
                nodes.add(entry.info());
            }
        }
        Collections.shuffle(nodes, router.getLoop().getRandom());
        List<NodeInfo> sample = new ArrayList<>(nodes.stream()
                .sorted(createPreferenceOrder())
                .filter(isUseful)
                .limit(NEAREST_CANDIDATE_COUNT)
                .toList());
        // The nearest nodes may all be down.
        nodes.stream()
                .filter(node -> !sample.contains(node) && isUseful.test(node))
                .limit(RANDOM_CANDIDATE_COUNT)
                .toList()
                .forEach(sample::add);
        return sample;
    }
}
