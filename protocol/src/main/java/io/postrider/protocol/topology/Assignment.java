package io.postrider.protocol.topology;

import io.postrider.protocol.codec.Field;
import io.postrider.protocol.model.LimitsRevision;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of the catalog that concerns one node. Its size does not depend on the size of the cluster.
 *
 * @param entryVersion the catalog version at which {@code entry} last changed
 * @param plans the shards of which the node is a member or a desired member
 * @param systemShards the catalog, then the directory shards
 * @param mirrorVersion the topology version that the node must cache even without using it, or 0
 * @param abandonedNodeIds the nodes of abandoned sites, whose frames the node must discard
 */
public record Assignment(
        long version,
        Topology.NodeEntry entry,
        long entryVersion,
        List<ShardPlan> plans,
        List<Membership> systemShards,
        long mirrorVersion,
        long controllerVersion,
        @Field(7) @Nullable LimitsRevision limits,
        @Field(8) List<Long> abandonedNodeIds) {}
