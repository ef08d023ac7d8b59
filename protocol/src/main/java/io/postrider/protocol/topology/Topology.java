package io.postrider.protocol.topology;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ProcessInfo;
import io.postrider.protocol.model.Limits;
import java.util.List;

/**
 * The nodes and shards that changed after some catalog version, up to {@code version}.
 *
 * @param shards includes the catalog and the directory shards
 */
public record Topology(long version, Limits limits, List<NodeEntry> nodes, List<ShardEntry> shards) {
    /** The administrative state of a node. The catalog does not know whether a node is up. */
    public enum NodeState {
        ACTIVE,
        DRAINING,
        RETIRED,
        /** A node with an empty disk took its address. It becomes active again if it returns. */
        REPLACED
    }

    public record NodeEntry(NodeInfo info, NodeState state, ProcessInfo process) {
        public NodeEntry withState(NodeState newState) {
            return new NodeEntry(info, newState, process);
        }
    }

    /** A shard, whose leadership returns to {@code preferredLeaderId} whenever that node is a current voter. */
    public record ShardEntry(Membership membership, long preferredLeaderId) {}
}
