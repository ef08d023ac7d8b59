package io.postrider.core.shard.history.state;

import io.postrider.protocol.cluster.NodeInfo;

/** Events that {@code location} had handled, but that moved with the inbox, so that another shard archives them. The offsets are the inbox's. */
public record CarriedRange(long fromOffset, long endOffset, NodeInfo location) {}
