package io.postrider.bench.cluster;

import io.postrider.bench.load.Progress;
import io.postrider.bench.load.Report;
import io.postrider.client.PostriderClient;
import io.postrider.protocol.cluster.ClusterStatus;
import io.postrider.protocol.cluster.NodeStatus;
import io.postrider.protocol.cluster.ShardReport;
import io.postrider.protocol.cluster.StageLatency;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * The stage latencies that the shards' leaders record during a load. Each status request reaches every node, so none is made
 * meanwhile, and the samples of a node that no longer leads a shard at the end are missing.
 */
public final class StageMeter {
    private final Supplier<List<ShardStage>> readStages;
    private final Map<Key, StageLatency> initialLatencies = new HashMap<>();

    record ShardStage(int shardId, String machine, long leaderPid, StageLatency latency) {
        private Key getKey() {
            return new Key(shardId, machine, leaderPid, latency.stage());
        }
    }

    /** Histograms count from the start of the leader's process. */
    private record Key(int shardId, String machine, long leaderPid, StageLatency.Stage stage) {}

    public StageMeter(PostriderClient client) {
        // A failed request must not discard the run's other figures.
        this(() -> client.getStatus()
                .thenApply(StageMeter::listStages)
                .exceptionally(failure -> {
                    Progress.printLine("the stage latencies could not be read: %s", failure);
                    return List.of();
                })
                .join());
    }

    StageMeter(Supplier<List<ShardStage>> readStages) {
        this.readStages = readStages;
    }

    public void startMeasurement() {
        readStages.get().forEach(stage -> initialLatencies.put(stage.getKey(), stage.latency()));
    }

    /** Adds the figures since {@link #startMeasurement} to {@code report}, and returns them as one line. */
    public String finishMeasurement(Report report) {
        List<ShardStage> stages = readStages.get().stream()
                .map(this::subtractInitial)
                .filter(stage -> stage.latency().countSamples() > 0)
                .toList();
        Map<StageLatency.Stage, StageLatency> totals = new EnumMap<>(StageLatency.Stage.class);
        stages.forEach(stage ->
                totals.merge(stage.latency().stage(), stage.latency(), (sum, next) -> sum.addSamples(next, 1)));
        Report section = report.addSection("stages");
        totals.forEach((stage, latency) -> addFigures(section.addSection(stage.getLabel()), latency));
        Optional<ShardStage> worst = stages.stream()
                .max(Comparator.comparing(
                        ShardStage::latency,
                        Comparator.<StageLatency>comparingDouble(latency -> latency.getQuantileMs(0.99))
                                .thenComparingDouble(StageMeter::computeMeanMs)));
        worst.ifPresent(stage -> addFigures(
                report.addSection("worstStage")
                        .addFigure("stage", stage.latency().stage().getLabel())
                        .addFigure("shard", stage.shardId())
                        .addFigure("machine", stage.machine()),
                stage.latency()));
        return totals.values().stream()
                        .map(StageMeter::formatStage)
                        .collect(Collectors.joining(", ", "stages, mean/p50/p99 ms: ", ""))
                + worst.map(stage -> "; worst: shard %d on %s, %s"
                                .formatted(stage.shardId(), stage.machine(), formatStage(stage.latency())))
                        .orElse("");
    }

    private ShardStage subtractInitial(ShardStage stage) {
        StageLatency initial = initialLatencies.get(stage.getKey());
        return initial == null
                ? stage
                : new ShardStage(
                        stage.shardId(),
                        stage.machine(),
                        stage.leaderPid(),
                        stage.latency().addSamples(initial, -1));
    }

    private static List<ShardStage> listStages(ClusterStatus status) {
        Map<Long, List<ShardReport>> shardsByLeader =
                status.reports().stream().collect(Collectors.groupingBy(ShardReport::leaderId));
        List<ShardStage> stages = new ArrayList<>();
        for (NodeStatus node : status.nodes()) {
            for (ShardReport shard : shardsByLeader.getOrDefault(node.info().id(), List.of())) {
                shard.totals()
                        .stages()
                        .forEach(latency -> stages.add(new ShardStage(
                                shard.shardId(),
                                node.info().machine(),
                                node.process().pid(),
                                latency)));
            }
        }
        return stages;
    }

    private static void addFigures(Report report, StageLatency latency) {
        report.addFigure("meanMs", computeMeanMs(latency))
                .addFigure("p50Ms", latency.getQuantileMs(0.5))
                .addFigure("p99Ms", latency.getQuantileMs(0.99))
                .addFigure("sampleCount", latency.countSamples());
    }

    private static String formatStage(StageLatency latency) {
        return String.format(
                Locale.ROOT,
                "%s %.1f/%.1f/%.0f",
                latency.stage().getLabel(),
                computeMeanMs(latency),
                latency.getQuantileMs(0.5),
                latency.getQuantileMs(0.99));
    }

    private static double computeMeanMs(StageLatency latency) {
        return latency.totalMicros() / 1e3 / latency.countSamples();
    }
}
