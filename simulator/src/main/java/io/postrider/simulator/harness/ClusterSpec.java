package io.postrider.simulator.harness;

import io.postrider.core.context.ShardSettings;
import io.postrider.protocol.model.Limits;
import io.postrider.replication.api.ReplicationSettings;
import io.postrider.server.node.config.HistorySettings;
import io.postrider.server.node.config.NodeSettings;

/** The topology and settings of a simulated cluster. Machine {@code i} is in site {@code i % siteCount}, and site {@code j} in region {@code j % regionCount}. */
public record ClusterSpec(
        int machineCount,
        int nodesPerMachine,
        int loopCount,
        int siteCount,
        Limits limits,
        NodeSettings settings,
        int pageBytes,
        long heapBytes,
        int regionCount) {
    public static final int MAX_SMALL_HEAP_BYTES = 1 << 20;

    public ClusterSpec(
            int machineCount,
            int nodesPerMachine,
            int loopCount,
            int siteCount,
            Limits limits,
            NodeSettings settings,
            int pageBytes) {
        this(machineCount, nodesPerMachine, loopCount, siteCount, limits, settings, pageBytes, 12L << 30);
    }

    public ClusterSpec(
            int machineCount,
            int nodesPerMachine,
            int loopCount,
            int siteCount,
            Limits limits,
            NodeSettings settings,
            int pageBytes,
            long heapBytes) {
        this(machineCount, nodesPerMachine, loopCount, siteCount, limits, settings, pageBytes, heapBytes, 1);
    }

    /** Returns production settings, except that log segments and pages are small. */
    public static ClusterSpec ofMachines(int machineCount) {
        NodeSettings defaults = NodeSettings.DEFAULT;
        NodeSettings settings = new NodeSettings(
                defaults.shard(), ReplicationSettings.TINY, defaults.repairDelayMs(), defaults.warmUpMs());
        return new ClusterSpec(machineCount, 1, 1, machineCount, Limits.DEFAULT, settings, 1024);
    }

    /** Returns whether a channel can reach the idle limit in {@code durationMs}, with a margin for failovers. */
    public boolean canExpireChannelWithin(long durationMs) {
        return durationMs >= (long) settings.shard().sweepPeriodMs() * limits.idleChannelMinutes() / 2;
    }

    /** Returns whether the random workload creates mailboxes with the failure domain {@code site}. No site may then disappear. */
    public boolean hasCrossSiteMailboxes() {
        return siteCount >= 3 && machineCount > 3;
    }

    /** Returns whether the random workload can fill the heap. */
    public boolean hasSmallHeap() {
        return heapBytes <= MAX_SMALL_HEAP_BYTES;
    }

    public ClusterSpec withQueueLimits(long maxBacklogBytes, long maxOutboxBytes, int idleChannelMinutes) {
        Limits newLimits = new Limits(
                limits.maxMessageBytes(),
                limits.maxNestingDepth(),
                limits.maxNameBytes(),
                limits.maxBriefcaseBytes(),
                limits.handlerTimeoutMs(),
                maxBacklogBytes,
                maxOutboxBytes,
                idleChannelMinutes);
        return new ClusterSpec(
                machineCount,
                nodesPerMachine,
                loopCount,
                siteCount,
                newLimits,
                settings,
                pageBytes,
                heapBytes,
                regionCount);
    }

    public ClusterSpec withSites(int newSiteCount, int newRegionCount) {
        return new ClusterSpec(
                machineCount,
                nodesPerMachine,
                loopCount,
                newSiteCount,
                limits,
                settings,
                pageBytes,
                heapBytes,
                newRegionCount);
    }

    public ClusterSpec withHeapBytes(long byteCount) {
        return new ClusterSpec(
                machineCount,
                nodesPerMachine,
                loopCount,
                siteCount,
                limits,
                settings,
                pageBytes,
                byteCount,
                regionCount);
    }

    public ClusterSpec withHistorySettings(HistorySettings history) {
        return new ClusterSpec(
                machineCount,
                nodesPerMachine,
                loopCount,
                siteCount,
                limits,
                settings.withHistory(history),
                pageBytes,
                heapBytes);
    }

    public ClusterSpec withShardSettings(ShardSettings shard) {
        NodeSettings newSettings =
                new NodeSettings(shard, settings.replication(), settings.repairDelayMs(), settings.warmUpMs());
        return new ClusterSpec(
                machineCount,
                nodesPerMachine,
                loopCount,
                siteCount,
                limits,
                newSettings,
                pageBytes,
                heapBytes,
                regionCount);
    }
}
