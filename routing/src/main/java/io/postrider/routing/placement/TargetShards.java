package io.postrider.routing.placement;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.topology.Topology;
import io.postrider.protocol.topology.TopologySnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The data shards that can serve a target in one version of the topology. */
final class TargetShards {
    /** The shards whose preferred leader is eligible. */
    final List<Integer> preferredIds = new ArrayList<>();

    /** Divides {@link #preferredIds} into the groups that share their mailboxes; see {@link PlacementRule}. */
    final List<List<Integer>> packs = new ArrayList<>();

    /** The shards with only eligible followers, which leave the target when leadership returns. */
    final List<Integer> otherIds = new ArrayList<>();

    /** The shards whose mailboxes are at the target already, including those of secondary nodes. */
    final List<Integer> acceptableIds = new ArrayList<>();

    private final TopologySnapshot topology;
    private final Scope scope;
    private @Nullable Long shardWaitStartNs;

    record Scope(Target target, boolean includesSecondaries) {}

    TargetShards(TopologySnapshot topology, Scope scope) {
        this.topology = topology;
        this.scope = scope;
        Map<Integer, NodeInfo> ownersByShard = new TreeMap<>();
        for (Topology.ShardEntry shard : topology.getShards()) {
            int shardId = shard.membership().shardId();
            if (!ShardIds.isDataShard(shardId)
                    || ShardIds.isCrossSiteShard(shardId) != scope.target().survivesSite()
                    || !isActive(shard.preferredLeaderId())) {
                continue;
            }
            List<Integer> shardIds = null;
            for (NodeInfo voter : shard.membership().voters()) {
                boolean isPreferred = voter.id() == shard.preferredLeaderId();
                if (isPreferred && scope.target().matchesNode(voter)) {
                    acceptableIds.add(shardId);
                }
                if (shardIds != preferredIds && isEligible(voter)) {
                    shardIds = isPreferred ? preferredIds : otherIds;
                    if (isPreferred) {
                        ownersByShard.put(shardId, getCurrentInfo(voter));
                    }
                }
            }
            if (shardIds != null) {
                shardIds.add(shardId);
            }
        }
        Map<String, List<Integer>> shardIdsBySite = new TreeMap<>();
        ownersByShard.forEach((shardId, owner) -> shardIdsBySite
                .computeIfAbsent(owner.site(), _ -> new ArrayList<>())
                .add(shardId));
        shardIdsBySite.values().forEach(this::addPacks);
    }

    /** Consecutive shards go to different packs, because they often belong to one node. */
    private void addPacks(List<Integer> shardIds) {
        int packCount = Math.ceilDiv(shardIds.size(), PlacementRule.MAX_PACK_SIZE);
        for (int packIndex = 0; packIndex < packCount; packIndex++) {
            packs.add(IntStream.iterate(packIndex, index -> index < shardIds.size(), index -> index + packCount)
                    .mapToObj(shardIds::get)
                    .toList());
        }
    }

    /** Returns the time since the first call. All resolutions share it, until a new shard changes the topology. */
    long measureShardWaitMs(long nowNs) {
        shardWaitStartNs = Objects.requireNonNullElse(shardWaitStartNs, nowNs);
        return TimeUnit.NANOSECONDS.toMillis(nowNs - shardWaitStartNs);
    }

    int countCandidates() {
        return preferredIds.size() + otherIds.size();
    }

    boolean isEligible(NodeInfo node) {
        if (!scope.target().matchesNode(node) || !isActive(node.id())) {
            return false;
        }
        return scope.includesSecondaries() || !getCurrentInfo(node).isSecondary();
    }

    /** A membership may still describe an earlier process of the node. */
    private NodeInfo getCurrentInfo(NodeInfo node) {
        Topology.NodeEntry entry = topology.getNode(node.id());
        return entry == null ? node : entry.info();
    }

    private boolean isActive(long nodeId) {
        Topology.NodeEntry entry = topology.getNode(nodeId);
        return entry == null || entry.state() == Topology.NodeState.ACTIVE;
    }
}
