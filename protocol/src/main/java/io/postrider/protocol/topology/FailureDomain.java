package io.postrider.protocol.topology;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ShardIds;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The unit of which the replicas of a shard occupy three. */
public enum FailureDomain {
    MACHINE,
    SITE;

    /** Returns whether {@code value}, of the option {@code failureDomain}, is {@code site}. */
    public static boolean isSiteOption(@Nullable String value) {
        if (value != null && !value.equals("site") && !value.equals("machine")) {
            throw new IllegalArgumentException("failureDomain is '" + value + "'; expected 'machine' or 'site'");
        }
        return "site".equals(value);
    }

    /** Returns the failure domain of {@code shardId} in a cluster that has this one. */
    public FailureDomain resolveForShard(int shardId) {
        return ShardIds.isCrossSiteShard(shardId) ? SITE : this;
    }

    /** Returns whether one failure can stop both nodes. */
    public boolean isShared(NodeInfo first, NodeInfo second) {
        return isShared(first.machine(), first.site(), second.machine(), second.site());
    }

    public boolean isShared(String firstMachine, String firstSite, String secondMachine, String secondSite) {
        return firstMachine.equals(secondMachine) || (this == SITE && firstSite.equals(secondSite));
    }

    public boolean isIndependent(NodeInfo node, List<NodeInfo> others) {
        for (NodeInfo other : others) {
            if (isShared(node, other)) {
                return false;
            }
        }
        return true;
    }

    /** Returns the first nodes of {@code candidates} in distinct failure domains, at most one per replica of a shard. */
    public List<NodeInfo> selectIndependent(List<NodeInfo> candidates) {
        return selectIndependent(candidates, Membership.REPLICA_COUNT);
    }

    public List<NodeInfo> selectIndependent(List<NodeInfo> candidates, int maxCount) {
        List<NodeInfo> selected = new ArrayList<>();
        for (NodeInfo candidate : candidates) {
            if (selected.size() < maxCount && isIndependent(candidate, selected)) {
                selected.add(candidate);
            }
        }
        return selected;
    }
}
