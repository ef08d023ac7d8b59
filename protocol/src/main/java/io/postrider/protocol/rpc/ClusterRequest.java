package io.postrider.protocol.rpc;

/** Requests to the catalog, and requests that a node answers without being a leader. */
public sealed interface ClusterRequest extends Request {
    /** Answered at once: {@code Done} by the leader of the addressed shard, and {@code NotLeader} by any other node. */
    record Ping() implements ClusterRequest {}

    /**
     * Answered with {@code TopologyChanges} by any node: current if the catalog answers that node quickly, and otherwise
     * from the node's cache.
     */
    record GetTopology(long afterVersion) implements ClusterRequest {}
}
