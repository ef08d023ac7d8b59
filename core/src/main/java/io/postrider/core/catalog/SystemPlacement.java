package io.postrider.core.catalog;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.topology.FailureDomain;
import io.postrider.protocol.topology.Membership;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Spreads the replicas and leaders of the catalog and the directory. A replica moves only if that lowers its cost, so
 * nothing moves once the cluster has a machine for each of them. See journal/design/system-quorums.md.
 */
final class SystemPlacement {
    /** Five voters and a substitute, so that the cluster still repairs itself. */
    private static final int MIN_DOMAINS_FOR_MAX_VOTERS = Membership.MAX_SYSTEM_VOTER_COUNT + 1;

    // In descending priority: no quorum in one site, none of the directory in one region, one replica per machine, few
    // regions, distinct sites, distinct nodes.
    private static final int SITE_QUORUM_COST = 1 << 20;
    private static final int REGION_QUORUM_COST = 1 << 18;
    private static final int SAME_MACHINE_COST = 2048;
    private static final int OTHER_REGION_COST = 384;
    private static final int SAME_SITE_COST = 32;

    private final List<NodeInfo> activeNodes;
    private final FailureDomain failureDomain;
    private final boolean isLegacy;
    private final int voterCount;
    private final int maxVotersPerSite;
    private final int maxDirectoryVotersPerRegion;
    private final Map<String, Integer> countsByMachine = new HashMap<>();
    private final Long2IntOpenHashMap countsByNode = new Long2IntOpenHashMap();

    /** @param isLegacy whether to repeat the placement of format 3, which had three voters in any sites */
    SystemPlacement(List<NodeInfo> activeNodes, FailureDomain failureDomain, boolean isLegacy) {
        this.activeNodes = activeNodes;
        this.failureDomain = failureDomain;
        this.isLegacy = isLegacy;
        boolean spansSites =
                !isLegacy && FailureDomain.SITE.selectIndependent(activeNodes).size() == Membership.REPLICA_COUNT;
        boolean hasEnoughDomains = failureDomain
                        .selectIndependent(activeNodes, MIN_DOMAINS_FOR_MAX_VOTERS)
                        .size()
                == MIN_DOMAINS_FOR_MAX_VOTERS;
        voterCount = !isLegacy && hasEnoughDomains && (!spansSites || canSpreadMaxVoters())
                ? Membership.MAX_SYSTEM_VOTER_COUNT
                : Membership.REPLICA_COUNT;
        // With two sites, a voter at the second lets a forced recovery survive the loss of the first.
        maxVotersPerSite = spansSites ? voterCount / 2 : isLegacy ? voterCount : voterCount - 1;
        maxDirectoryVotersPerRegion = !isLegacy && canSpanRegions() ? voterCount / 2 : voterCount;
    }

    private boolean canSpanRegions() {
        return activeNodes.stream().collect(Collectors.groupingBy(NodeInfo::region)).values().stream()
                        .mapToInt(nodes -> failureDomain
                                .selectIndependent(nodes, voterCount / 2)
                                .size())
                        .sum()
                >= voterCount;
    }

    private boolean canSpreadMaxVoters() {
        List<NodeInfo> voters = new ArrayList<>();
        for (NodeInfo node : activeNodes) {
            if (voters.size() < Membership.MAX_SYSTEM_VOTER_COUNT
                    && node.countInSameSite(voters) < Membership.MAX_SYSTEM_VOTER_COUNT / 2
                    && failureDomain.isIndependent(node, voters)) {
                voters.add(node);
            }
        }
        return voters.size() == Membership.MAX_SYSTEM_VOTER_COUNT;
    }

    /** Completes and improves each list in place, and puts its leader first. The first list changes least. */
    void spreadReplicas(List<List<NodeInfo>> replicaSets) {
        replicaSets.forEach(replicas -> replicas.subList(Math.min(voterCount, replicas.size()), replicas.size())
                .clear());
        replicaSets.forEach(replicas -> replicas.forEach(node -> addCount(node, 1)));
        if (!isLegacy && !replicaSets.getFirst().isEmpty()) {
            // Every node has a connection to the catalog's leader, so that replica is the last to move.
            improveReplicas(replicaSets, true);
        }
        improveReplicas(replicaSets, false);
        chooseLeaders(replicaSets);
    }

    private void improveReplicas(List<List<NodeInfo>> replicaSets, boolean keepsCatalogLeader) {
        boolean hasChanged = true;
        while (hasChanged) {
            hasChanged = false;
            for (List<NodeInfo> replicas : replicaSets.reversed()) {
                boolean isCatalog = replicas == replicaSets.getFirst();
                int firstIndex = keepsCatalogLeader && isCatalog ? 1 : 0;
                // Moves read from the catalog, and continue without it. A first send cannot do without the directory.
                int maxPerRegion = isCatalog ? voterCount : maxDirectoryVotersPerRegion;
                for (int index = firstIndex; index < Math.min(replicas.size() + 1, voterCount); index++) {
                    hasChanged |= improveReplica(replicas, index, maxPerRegion);
                }
            }
        }
    }

    private void chooseLeaders(List<List<NodeInfo>> replicaSets) {
        countsByMachine.clear();
        countsByNode.clear();
        for (List<NodeInfo> replicas : replicaSets) {
            NodeInfo leader = Collections.min(
                    replicas, Comparator.comparingInt(node -> computeCost(node, List.of(), voterCount)));
            Collections.swap(replicas, 0, replicas.indexOf(leader));
            addCount(leader, 1);
        }
    }

    /** Returns whether the replica at {@code index} was added or replaced. */
    private boolean improveReplica(List<NodeInfo> replicas, int index, int maxPerRegion) {
        NodeInfo current = index < replicas.size() ? replicas.remove(index) : null;
        int bestCost = Integer.MAX_VALUE;
        if (current != null) {
            addCount(current, -1);
            bestCost = failureDomain.isIndependent(current, replicas)
                    ? computeCost(current, replicas, maxPerRegion)
                    : bestCost;
        }
        NodeInfo best = current;
        for (NodeInfo candidate : activeNodes) {
            if (bestCost == 0) {
                break;
            }
            int cost = computeCost(candidate, replicas, maxPerRegion);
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

    private int computeCost(NodeInfo node, List<NodeInfo> others, int maxPerRegion) {
        int cost = SAME_MACHINE_COST * countsByMachine.getOrDefault(node.machine(), 0) + countsByNode.get(node.id());
        int sameRegionCount = 0;
        for (NodeInfo other : others) {
            sameRegionCount += other.region().equals(node.region()) ? 1 : 0;
        }
        cost += OTHER_REGION_COST * (others.size() - sameRegionCount);
        cost += sameRegionCount >= maxPerRegion ? REGION_QUORUM_COST : 0;
        int sameSiteCount = node.countInSameSite(others);
        return cost + SAME_SITE_COST * sameSiteCount + (sameSiteCount >= maxVotersPerSite ? SITE_QUORUM_COST : 0);
    }

    private void addCount(NodeInfo node, int delta) {
        countsByMachine.merge(node.machine(), delta, Integer::sum);
        countsByNode.addTo(node.id(), delta);
    }
}
