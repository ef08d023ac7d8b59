package io.postrider.server.node.leader;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.topology.ShardPlan;

/** How near a node is to where callers expect a shard's leader, nearest first. */
enum Locality {
    PREFERRED,
    /** A primary node at the site of a data shard's preferred node. */
    HOME_SITE,
    ELSEWHERE;

    static Locality of(NodeInfo node, ShardPlan plan) {
        if (node.id() == plan.getDesiredLeaderId()) {
            return PREFERRED;
        }
        boolean isAtHome = ShardIds.isDataShard(plan.getShardId())
                && !plan.desired().isEmpty()
                && plan.desired().getFirst().site().equals(node.site())
                && !node.isSecondary()
                && !plan.leavingIds().contains(node.id());
        return isAtHome ? HOME_SITE : ELSEWHERE;
    }
}
