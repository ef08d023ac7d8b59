package io.postrider.server.http;

import io.postrider.protocol.cluster.ClusterStatus;
import io.postrider.protocol.cluster.ShardReport;
import io.postrider.protocol.cluster.StageLatency;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns the totals of consecutive collections into rates and latencies, and retains the latest. */
final class StatusHistory {
    private static final int MAX_SAMPLE_COUNT = 300;

    /** Several refreshes of a viewer. An average over a longer absence says nothing about the present. */
    private static final long MAX_INTERVAL_MS = 10_000;

    private static final long MAX_INTERVAL_MS_PER_NODE = 10;

    private final ArrayDeque<Sample> samples = new ArrayDeque<>();
    private Map<Integer, ShardReport> previousReports = Map.of();
    private long previousNanos;

    /** Each replica counts only its own work, so a shard keeps its last rates for an interval in which its leader changes. */
    private Map<Integer, Rates> ratesByShard = new HashMap<>();

    private record Rates(double messagesPerSecond, double runsPerSecond) {}

    /**
     * Covers the time since the previous sample. The rates are null if those of a shard with a leader are unknown.
     *
     * @param p99Ms has the stages that had any work
     * @param partial whether the figures lack a shard without a leader
     */
    record Sample(
            long timeMs,
            @Nullable Double messagesPerSecond,
            @Nullable Double runsPerSecond,
            Map<String, Float> p99Ms,
            long oldestUnhandledAgeMs,
            boolean partial) {}

    List<Sample> listSamples() {
        return List.copyOf(samples);
    }

    /** Returns the accepted messages per second, by node id. */
    Map<Long, Double> addStatus(ClusterStatus status, long timeMs, long nowNanos) {
        double elapsedSeconds = (nowNanos - previousNanos) / 1e9;
        Map<Long, Double> ratesByNode = new HashMap<>();
        Map<String, StageLatency> stages = new TreeMap<>();
        Map<Integer, ShardReport> reports = new HashMap<>();
        double runsPerSecond = 0;
        boolean isRecent = 1000 * elapsedSeconds
                <= MAX_INTERVAL_MS + MAX_INTERVAL_MS_PER_NODE * status.nodes().size();
        boolean hasAllRates = isRecent;
        Map<Integer, Rates> previousRates = isRecent ? ratesByShard : Map.of();
        ratesByShard = new HashMap<>();
        for (ShardReport report : status.reports()) {
            reports.put(report.shardId(), report);
            ShardReport previous = previousReports.get(report.shardId());
            if (isRecent && previous != null && previous.leaderId() == report.leaderId()) {
                measureShard(report.shardId(), previous.totals(), report.totals(), elapsedSeconds, stages);
            }
            Rates rates = ratesByShard.getOrDefault(report.shardId(), previousRates.get(report.shardId()));
            if (rates == null) {
                hasAllRates = false;
                continue;
            }
            ratesByNode.merge(report.leaderId(), rates.messagesPerSecond(), Double::sum);
            runsPerSecond += rates.runsPerSecond();
        }
        if (!previousReports.isEmpty() || !samples.isEmpty()) {
            Map<String, Float> p99Ms = new TreeMap<>();
            stages.values().removeIf(stage -> stage.countSamples() == 0);
            stages.forEach((label, stage) -> p99Ms.put(label, (float) stage.interpolateQuantileMs(0.99)));
            // The charts search their times, which a step of the wall clock must not leave unsorted.
            samples.removeIf(sample -> sample.timeMs() >= timeMs);
            samples.add(new Sample(
                    timeMs,
                    hasAllRates
                            ? ratesByNode.values().stream()
                                    .mapToDouble(Double::doubleValue)
                                    .sum()
                            : null,
                    hasAllRates ? runsPerSecond : null,
                    p99Ms,
                    status.listLagging().stream()
                            .mapToLong(ShardReport.LaggingMailbox::oldestUnhandledAgeMs)
                            .max()
                            .orElse(0),
                    status.isPartial()));
        }
        if (samples.size() > MAX_SAMPLE_COUNT) {
            samples.remove();
        }
        previousReports = reports;
        previousNanos = nowNanos;
        return ratesByNode;
    }

    /** Updates the shard's rates and adds its samples to {@code stages}, unless its leader has restarted. */
    private void measureShard(
            int shardId,
            ShardReport.Totals start,
            ShardReport.Totals end,
            double elapsedSeconds,
            Map<String, StageLatency> stages) {
        List<StageLatency> differences = IntStream.range(0, end.stages().size())
                .mapToObj(index ->
                        end.stages().get(index).addSamples(start.stages().get(index), -1))
                .toList();
        boolean hasRestarted = end.acceptedMessages() < start.acceptedMessages()
                || end.handlerRuns() < start.handlerRuns()
                || differences.stream()
                        .flatMap(stage -> stage.bucketCounts().stream())
                        .anyMatch(count -> count < 0);
        if (!hasRestarted) {
            ratesByShard.put(
                    shardId,
                    new Rates(
                            (end.acceptedMessages() - start.acceptedMessages()) / elapsedSeconds,
                            (end.handlerRuns() - start.handlerRuns()) / elapsedSeconds));
            differences.forEach(stage ->
                    stages.merge(stage.stage().getLabel(), stage, (first, second) -> first.addSamples(second, 1)));
        }
    }
}
