package io.postrider.protocol.cluster;

/**
 * What a shard's leader reports to those who choose a destination for a mailbox.
 *
 * @param cpuPercent the recent load of the leader's machine, from all programs
 * @param stealPercent the part of {@code cpuPercent} in which the host of a virtual machine ran others
 * @param slowdownPercent the duration of work on that machine, which is 100 on a typical one
 * @param coreCount the cores over which {@code cpuPercent} is measured
 * @param loopCount the event loops of the leader's node, which share those cores
 * @param replicaCount the replicas of all shards on the leader's event loop
 * @param isActive whether the shard has traffic, and so already causes its fixed cost
 * @param isWarm whether this replica has led enough traffic for its code to be compiled
 * @param hasLocalClients whether a client on the leader's machine is connected to its node
 */
public record ShardLoad(
        int shardId,
        int cpuPercent,
        int stealPercent,
        int slowdownPercent,
        int coreCount,
        int loopCount,
        int replicaCount,
        int mailboxCount,
        boolean isActive,
        boolean isWarm,
        boolean hasLocalClients) {
    /** Stands for a shard whose leader has not reported. */
    public static ShardLoad createUnknown(int shardId) {
        return new ShardLoad(shardId, 0, 0, 100, 0, 1, 0, 0, false, false, false);
    }

    /** Only on one core is the fixed cost of an active shard a large part of the machine. */
    public boolean isPacked() {
        return coreCount == 1;
    }

    /** Converts percent of one typical core to percent of the cores that this shard may use. */
    public double scaleCost(double corePercent) {
        return corePercent * slowdownPercent / 100 * loopCount / Math.max(coreCount, loopCount);
    }
}
