package io.postrider.core.catalog;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.Tag;
import io.postrider.protocol.topology.Topology;

/**
 * A node in the catalog.
 *
 * @param entryVersion the catalog version at which {@code entry} last changed
 * @param assignmentVersion the catalog version at which the node's assignment last changed
 * @param isDelivered whether the node has received that assignment
 */
@Tag(11)
record NodeRecord(Topology.NodeEntry entry, long entryVersion, long assignmentVersion, boolean isDelivered)
        implements CatalogState.Part {
    NodeInfo getInfo() {
        return entry.info();
    }

    boolean hasLeft() {
        return !isActive() && entry.state() != Topology.NodeState.DRAINING;
    }

    /** A replaced node becomes active again if it returns, so it too needs a drain. */
    boolean isDrainStarted() {
        return entry.state() == Topology.NodeState.DRAINING || entry.state() == Topology.NodeState.RETIRED;
    }

    boolean isActive() {
        return entry.state() == Topology.NodeState.ACTIVE;
    }
}
