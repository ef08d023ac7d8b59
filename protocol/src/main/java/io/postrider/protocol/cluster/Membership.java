package io.postrider.protocol.cluster;

import java.util.List;

/**
 * The replicas of one shard.
 *
 * @param version increases with every change, so that caches keep the newest value
 */
public record Membership(int shardId, long version, List<NodeInfo> voters, List<NodeInfo> learners) {}
