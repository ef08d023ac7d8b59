package io.postrider.core.catalog;

import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.codec.Tag;
import io.postrider.protocol.topology.Membership;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * A shard in the catalog.
 *
 * @param planVersion the catalog version of the last change
 * @param entryVersion the catalog version of the last change that the topology shows
 */
@Tag(12)
record ShardRecord(int shardId, Members members, Goal goal, long planVersion, long entryVersion)
        implements CatalogState.Part {
    /** The initial membership, or once {@code isEstablished} the newest that a leader reported. */
    record Members(long version, List<Long> voterIds, List<Long> learnerIds, boolean isEstablished) {
        static Members createInitial(List<Long> voterIds) {
            return new Members(Membership.INITIAL_VERSION, voterIds, List.of(), false);
        }

        List<Long> listIds() {
            List<Long> nodeIds = new ArrayList<>(voterIds);
            nodeIds.addAll(learnerIds);
            return nodeIds;
        }
    }

    /** The result of placement; {@code ShardPlan} describes the components. */
    record Goal(long ownerId, List<Long> desiredIds, List<Long> spareIds) {}

    /** Returns the nodes whose assignments include this shard. */
    Set<Long> listAssignedNodes() {
        Set<Long> nodeIds = new LinkedHashSet<>(members.listIds());
        nodeIds.addAll(goal.desiredIds());
        return nodeIds;
    }

    boolean isInTopology() {
        return members.isEstablished() || !ShardIds.isDataShard(shardId) || isBeingReplaced();
    }

    /** Returns whether the shard was lost with its site, and its empty replacement has yet to report. */
    boolean isBeingReplaced() {
        return !members.isEstablished() && members.version() > Membership.INITIAL_VERSION;
    }
}
