package io.postrider.protocol.topology;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.runtime.CounterFloors;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * The replicas of one shard.
 *
 * @param version increases with every change, so that caches keep the newest value
 */
public record Membership(int shardId, long version, List<NodeInfo> voters, List<NodeInfo> learners) {
    public static final int REPLICA_COUNT = 3;

    /** The voters of the catalog and of each directory shard in a cluster with enough machines. */
    public static final int MAX_SYSTEM_VOTER_COUNT = 5;

    public static final long INITIAL_VERSION = 1;

    /** The upper half of a version is the number of the latest forced recovery. */
    public static final int EPOCH_SHIFT = 32;

    /** Returns the first version after a forced recovery of a shard that had {@code version}. */
    public static long computeRecoveryVersion(long version, long wallClockMs) {
        return Math.max((version >>> EPOCH_SHIFT) + 1, CounterFloors.computeCoarseFloor(wallClockMs)) << EPOCH_SHIFT;
    }

    /** Returns the voters, then the learners. */
    public List<NodeInfo> listMembers() {
        List<NodeInfo> members = new ArrayList<>(voters);
        members.addAll(learners);
        return members;
    }

    public Membership mapNodes(Function<NodeInfo, NodeInfo> mapper) {
        return new Membership(
                shardId,
                version,
                voters.stream().map(mapper).toList(),
                learners.stream().map(mapper).toList());
    }
}
