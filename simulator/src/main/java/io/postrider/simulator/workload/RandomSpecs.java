package io.postrider.simulator.workload;

import io.postrider.core.context.FairnessSettings;
import io.postrider.core.context.PlacementSettings;
import io.postrider.core.context.PostponementSettings;
import io.postrider.core.context.ReplaySettings;
import io.postrider.core.context.ShardSettings;
import io.postrider.core.context.SubscriptionSettings;
import io.postrider.core.context.TimeSettings;
import io.postrider.protocol.model.Limits;
import io.postrider.replication.api.ReplicationSettings;
import io.postrider.server.node.config.HistorySettings;
import io.postrider.server.node.config.LeaderSettings;
import io.postrider.server.node.config.NodeSettings;
import io.postrider.simulator.engine.EngineFaults;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.harness.ClusterSpec;
import java.util.List;

/** Draws clusters whose limits are small enough for a short run to reach them. */
public final class RandomSpecs {
    /** Low enough that the busier shards of a run take checkpoints. */
    private static final int CHECKPOINT_BYTES = 2048;

    private RandomSpecs() {}

    public static ClusterSpec drawClusterSpec(Scheduler scheduler) {
        int machineCount = scheduler.drawElement(List.of(3, 3, 3, 3, 4, 4, 4, 5, 6, 7));
        NodeSettings settings = new NodeSettings(
                drawShardSettings(scheduler),
                drawReplicationSettings(scheduler),
                scheduler.drawElement(List.of(1500, 4000, 4000, 10_000)),
                scheduler.drawElement(List.of(0, 500, 2000)),
                scheduler.drawChance(0.5)
                        ? LeaderSettings.DEFAULT
                        : new LeaderSettings(
                                (int) scheduler.drawLogUniform(20, 200),
                                (int) scheduler.drawLogUniform(1000, 6000),
                                (int) scheduler.drawLogUniform(100, 4000),
                                (int) scheduler.drawLogUniform(1000, 60_000)),
                drawHistorySettings(scheduler));
        int siteCount = scheduler.getRandom().nextInt(1, 4);
        ClusterSpec spec = new ClusterSpec(
                        machineCount,
                        machineCount <= 4 && scheduler.drawChance(0.1) ? 2 : 1,
                        scheduler.drawChance(0.25) ? 2 : 1,
                        siteCount,
                        Limits.DEFAULT,
                        settings,
                        scheduler.drawElement(List.of(256, 512, 4096)))
                .withSites(
                        siteCount,
                        scheduler.drawChance(0.3) ? scheduler.getRandom().nextInt(1, siteCount + 1) : 1)
                .withQueueLimits(
                        scheduler.drawChance(0.3)
                                ? scheduler.drawLogUniform(300, 8000)
                                : Limits.DEFAULT.maxBacklogBytes(),
                        scheduler.drawChance(0.2)
                                ? scheduler.drawLogUniform(300, 4000)
                                : Limits.DEFAULT.maxOutboxBytes(),
                        scheduler.drawChance(0.2) ? 4 : Limits.DEFAULT.idleChannelMinutes());
        return scheduler.drawChance(0.1)
                ? spec.withHeapBytes(scheduler.drawLogUniform(
                        ClusterSpec.MAX_SMALL_HEAP_BYTES / 4, ClusterSpec.MAX_SMALL_HEAP_BYTES))
                : spec;
    }

    public static EngineFaults drawEngineFaults(Scheduler scheduler) {
        return new EngineFaults(
                scheduler.drawElement(List.of(0.0, 0.3)),
                scheduler.drawElement(List.of(0.0, 0.1)),
                scheduler.drawElement(List.of(0.0, 0.0, 0.02)),
                scheduler.drawLogUniform(100, 30_000));
    }

    private static ShardSettings drawShardSettings(Scheduler scheduler) {
        return new ShardSettings(
                (int) scheduler.drawLogUniform(5, 2000),
                (int) scheduler.drawLogUniform(1, 512),
                scheduler.drawElement(List.of(64, 256, 1024, 1024, 16 << 10)),
                scheduler.drawElement(List.of(1600, 8000, 60_000, 60_000, 60_000)),
                scheduler.drawElement(List.of(0, 20, 10_000)),
                scheduler.drawChance(0.5) ? ShardSettings.DEFAULT.checkpointBytes() : CHECKPOINT_BYTES,
                new PostponementSettings(scheduler.drawElement(List.of(0, 8, 30))),
                scheduler.drawChance(0.5)
                        ? SubscriptionSettings.DEFAULT
                        : new SubscriptionSettings(
                                (int) scheduler.drawLogUniform(1, 1 << 20),
                                (int) scheduler.drawLogUniform(1, 8000),
                                (int) scheduler.drawLogUniform(1, 16),
                                (int) scheduler.drawLogUniform(1, 1000),
                                (int) scheduler.drawLogUniform(1200, 8000)),
                drawPlacementSettings(scheduler),
                drawTimeSettings(scheduler),
                new ReplaySettings(
                        (int) scheduler.drawLogUniform(1, 64 << 10),
                        (int) scheduler.drawLogUniform(1, 1 << 20),
                        scheduler.drawElement(List.of(30, 30, 100)),
                        (int) scheduler.drawLogUniform(50, 2000)),
                new FairnessSettings(
                        scheduler.drawElement(List.of(0, FairnessSettings.DEFAULT.minRunNs())),
                        scheduler.drawElement(List.of(0, FairnessSettings.DEFAULT.minBacklogNs())),
                        scheduler.drawElement(List.of(0, 8, FairnessSettings.DEFAULT.maxLagMessages())),
                        scheduler.drawElement(List.of(1, FairnessSettings.DEFAULT.minWindowCount()))));
    }

    /** The workload has few messages, so only a high cost for each makes a leader shed mailboxes. */
    private static PlacementSettings drawPlacementSettings(Scheduler scheduler) {
        return scheduler.drawChance(0.2)
                ? PlacementSettings.DEFAULT
                : new PlacementSettings(
                        (int) scheduler.drawLogUniform(1_000_000, 100_000_000),
                        scheduler.drawElement(List.of(0, 10_000_000)),
                        scheduler.drawElement(List.of(1, 200)),
                        scheduler.drawElement(List.of(1, 10)),
                        50,
                        scheduler.drawElement(List.of(0, 0, 1000)),
                        (int) scheduler.drawLogUniform(100, 5000),
                        (int) scheduler.drawLogUniform(100, 5000),
                        scheduler.drawElement(List.of(20, 160, 1000)),
                        scheduler.drawElement(List.of(0, 0, 40)),
                        true);
    }

    /** The limit of an input's lag stays above the length of a run, so that each mark has a cause that the checker knows. */
    private static TimeSettings drawTimeSettings(Scheduler scheduler) {
        return new TimeSettings(
                TimeSettings.DEFAULT.maxLagMs(),
                scheduler.drawElement(List.of(2000, 30_000)),
                scheduler.drawElement(List.of(0, 500, 8000)),
                scheduler.drawElement(List.of(1, 10, 100)),
                scheduler.drawElement(List.of(50, 500)),
                scheduler.drawElement(List.of(1, 20)),
                scheduler.drawElement(List.of(2, 16)),
                scheduler.drawElement(List.of(0, 20, 2000)),
                scheduler.drawElement(List.of(0, 250)),
                scheduler.drawElement(List.of(1, 3)));
    }

    private static HistorySettings drawHistorySettings(Scheduler scheduler) {
        return new HistorySettings(
                (int) scheduler.drawLogUniform(200, 64 << 10),
                (int) scheduler.drawLogUniform(50, 8 << 10),
                (int) scheduler.drawLogUniform(1, 32),
                scheduler.drawLogUniform(1 << 10, 1 << 20),
                (int) scheduler.drawLogUniform(500, 64 << 10),
                (int) scheduler.drawLogUniform(300, 10_000),
                (int) scheduler.drawLogUniform(40_000, 80_000),
                (int) scheduler.drawLogUniform(1000, 10_000));
    }

    private static ReplicationSettings drawReplicationSettings(Scheduler scheduler) {
        ReplicationSettings tiny = ReplicationSettings.TINY;
        int frameBytes = scheduler.drawElement(List.of(512, 2048, 16 << 10));
        return new ReplicationSettings(
                scheduler.drawElement(List.of(16, 32, 128)),
                tiny.minSegmentBytes(),
                tiny.maxSegmentBytes(),
                scheduler.drawLogUniform(2 << 10, 128 << 10),
                scheduler.drawLogUniform(256, 64 << 10),
                frameBytes,
                frameBytes * scheduler.drawElement(List.of(1, 8)),
                tiny.reserveBytes(),
                tiny.heartbeatMs(),
                tiny.electionTimeoutMs());
    }
}
