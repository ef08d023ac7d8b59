package io.postrider.protocol.cluster;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node's own view of its replicas.
 *
 * @param separatesSites whether the cluster's failure domain is the site
 * @param shards the data shards that the node leads
 * @param isDiskStalled whether a write for this report took more than a second
 * @param delayMs the sustained wait for an event loop and its log
 * @param problems what keeps the node from leading shards
 */
public record NodeReport(
        long nodeId,
        ProcessInfo process,
        boolean separatesSites,
        List<ReplicaReport> replicas,
        List<ShardReport> shards,
        boolean isDiskStalled,
        int delayMs,
        ClockOffset clockOffset,
        List<String> problems) {
    /** The bounds of how far the node's wall clock is ahead of that of the process which holds the report. */
    public record ClockOffset(long minMs, long maxMs) {
        public static final ClockOffset ZERO = new ClockOffset(0, 0);
    }

    public NodeReport addClockOffset(ClockOffset added) {
        return new NodeReport(
                nodeId,
                process,
                separatesSites,
                replicas,
                shards,
                isDiskStalled,
                delayMs,
                new ClockOffset(clockOffset.minMs + added.minMs, clockOffset.maxMs + added.maxMs),
                problems);
    }

    /** Returns this report with the replicas and reports of {@code shardIds} from {@code later}. */
    public NodeReport replaceShards(Set<Integer> shardIds, NodeReport later) {
        return new NodeReport(
                nodeId,
                process,
                separatesSites,
                replaceItems(replicas, later.replicas, replica -> shardIds.contains(replica.shardId())),
                replaceItems(shards, later.shards, shard -> shardIds.contains(shard.shardId())),
                isDiskStalled,
                delayMs,
                clockOffset,
                problems);
    }

    private static <T> List<T> replaceItems(List<T> earlier, List<T> later, Predicate<T> isReplaced) {
        return Stream.concat(
                        earlier.stream().filter(isReplaced.negate()),
                        later.stream().filter(isReplaced))
                .toList();
    }

    /**
     * One replica.
     *
     * @param silentIds on the leader, the members that have stopped responding; on a follower, other such followers
     * @param awaitedIds on the leader, the nodes that are due to join, leave or lead the shard if they are up
     * @param waitReason why the replica is recovering or has no leader
     * @param digests if the shard has diverged, the replica's last digests before it stopped
     * @param colocatedIds on the leader, the members whose failure domain has another voter
     * @param problems on the leader, what a forced recovery has left to the operator
     * @param copiedHistoryBytes what it has fetched from its peers since it started
     */
    public record ReplicaReport(
            int shardId,
            boolean isLeader,
            boolean isRecovering,
            long term,
            long lastLogTerm,
            long lastLogIndex,
            List<Long> voterIds,
            List<Long> silentIds,
            List<Long> awaitedIds,
            @Nullable String waitReason,
            boolean isLagging,
            List<StateDigest> digests,
            List<Long> colocatedIds,
            List<String> problems,
            long copiedHistoryBytes) {}
}
