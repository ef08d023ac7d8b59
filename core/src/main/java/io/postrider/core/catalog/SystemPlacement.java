package io.postrider.core.catalog;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.topology.FailureDomain;
import io.postrider.protocol.topology.Membership;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Spreads the replicas and leaders of the catalog and the directory. A replica moves only if that lowers its cost, so
 * nothing moves once the cluster has a machine for each of them.
 */
final class SystemPlacement {
    // In descending priority: one replica per machine, a quorum within one region, distinct sites, distinct nodes.
    private static final int SAME_MACHINE_COST = 1024;
    private static final int OTHER_REGION_COST = 384;
    private static final int SAME_SITE_COST = 32;

    private final List<NodeInfo> activeNodes;
    private final FailureDomain failureDomain;
    private final Map<String, Integer> countsByMachine = new HashMap<>();
    private final Long2IntOpenHashMap countsByNode = new Long2IntOpenHashMap();

    SystemPlacement(List<NodeInfo> activeNodes, FailureDomain failureDomain) {
        this.activeNodes = activeNodes;
        this.failureDomain = failureDomain;
    }

    /** Completes and improves each list in place, and puts its leader first. The first list changes least. */
    void spreadReplicas(List<List<NodeInfo>> replicaSets) {
        replicaSets.forEach(replicas -> replicas.forEach(node -> addCount(node, 1)));
        boolean hasChanged = true;
        while (hasChanged) {
            hasChanged = false;
            for (List<NodeInfo> replicas : replicaSets.reversed()) {
                for (int index = 0; index < Math.min(replicas.size() + 1, Membership.REPLICA_COUNT); index++) {
                    hasChanged |= improveReplica(replicas, index);
                }
            }
        }
        countsByMachine.clear();
        countsByNode.clear();
        for (List<NodeInfo> replicas : replicaSets) {
            NodeInfo leader = Collections.min(replicas, Comparator.comparingInt(node -> computeCost(node, List.of())));
            Collections.swap(replicas, 0, replicas.indexOf(leader));
            addCount(leader, 1);
        }
    }

    /** Returns whether the replica at {@code index} was added or replaced. */
    private boolean improveReplica(List<NodeInfo> replicas, int index) {
        NodeInfo current = index < replicas.size() ? replicas.remove(index) : null;
        int bestCost = Integer.MAX_VALUE;
        if (current != null) {
            addCount(current, -1);
            bestCost = failureDomain.isIndependent(current, replicas) ? computeCost(current, replicas) : bestCost;
        }
        NodeInfo best = current;
        for (NodeInfo candidate : activeNodes) {
            if (bestCost == 0) {
                break;
            }
            int cost = computeCost(candidate, replicas);
            if (cost < bestCost && failureDomain.isIndependent(candidate, replicas)) {
                best = candidate;
                bestCost = cost;
            }
        }
        if (best != null) {
            replicas.add(index, best);
            addCount(best, 1);
        }
        return best != current;
    }

    private int computeCost(NodeInfo node, List<NodeInfo> others) {
        int cost = SAME_MACHINE_COST * countsByMachine.getOrDefault(node.machine(), 0) + countsByNode.get(node.id());
        for (NodeInfo other : others) {
            cost += other.region().equals(node.region()) ? 0 : OTHER_REGION_COST;
            cost += other.site().equals(node.site()) ? SAME_SITE_COST : 0;
        }
        return cost;
    }

    private void addCount(NodeInfo node, int delta) {
        countsByMachine.merge(node.machine(), delta, Integer::sum);
        countsByNode.addTo(node.id(), delta);
    }
}
