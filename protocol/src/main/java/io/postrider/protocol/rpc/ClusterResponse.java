package io.postrider.protocol.rpc;

import io.postrider.protocol.cluster.Topology;

/** Answers to {@link ClusterRequest}. */
public sealed interface ClusterResponse extends Response {
    record TopologyChanges(Topology topology) implements ClusterResponse {}
}
