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

/** Turns the totals of consecutive collections into rates and latencies, and retains the latest. */
final class StatusHistory {
    private static final int MAX_SAMPLE_COUNT = 300;

    private final ArrayDeque<Sample> samples = new ArrayDeque<>();
    private Map<Integer, ShardReport> previousReports = Map.of();
    private long previousNanos;

    /** Covers the time since the previous sample. {@code p99Ms} has the stages that had any work. */
    record Sample(
            long timeMs,
            double messagesPerSecond,
            double runsPerSecond,
            Map<String, Float> p99Ms,
            long oldestUnhandledAgeMs) {}

    List<Sample> listSamples() {
        return List.copyOf(samples);
    }

    /** Returns the accepted messages per second, by node id. */
    Map<Long, Double> addStatus(ClusterStatus status, long timeMs, long nowNanos) {
        double elapsedSeconds = (nowNanos - previousNanos) / 1e9;
        Map<Long, Double> ratesByNode = new HashMap<>();
        Map<String, StageLatency> stages = new TreeMap<>();
        Map<Integer, ShardReport> reports = new HashMap<>();
        long runCount = 0;
        for (ShardReport report : status.reports()) {
            reports.put(report.shardId(), report);
            ShardReport previous = previousReports.get(report.shardId());
            if (previous == null || previous.leaderId() != report.leaderId()) {
                continue;
            }
            ShardReport.Totals start = previous.totals();
            ShardReport.Totals end = report.totals();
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
                ratesByNode.merge(
                        report.leaderId(),
                        (end.acceptedMessages() - start.acceptedMessages()) / elapsedSeconds,
                        Double::sum);
                runCount += end.handlerRuns() - start.handlerRuns();
                differences.forEach(stage ->
                        stages.merge(stage.stage().getLabel(), stage, (first, second) -> first.addSamples(second, 1)));
            }
        }
        if (!previousReports.isEmpty() || !samples.isEmpty()) {
            Map<String, Float> p99Ms = new TreeMap<>();
            stages.values().removeIf(stage -> stage.countSamples() == 0);
            stages.forEach((label, stage) -> p99Ms.put(label, (float) stage.interpolateQuantileMs(0.99)));
            // The charts search their times, which a step of the wall clock must not leave unsorted.
            samples.removeIf(sample -> sample.timeMs() >= timeMs);
            samples.add(new Sample(
                    timeMs,
                    ratesByNode.values().stream()
                            .mapToDouble(Double::doubleValue)
                            .sum(),
                    runCount / elapsedSeconds,
                    p99Ms,
                    status.listLagging().stream()
                            .mapToLong(ShardReport.LaggingMailbox::oldestUnhandledAgeMs)
                            .max()
                            .orElse(0)));
        }
        if (samples.size() > MAX_SAMPLE_COUNT) {
            samples.remove();
        }
        previousReports = reports;
        previousNanos = nowNanos;
        return ratesByNode;
    }
}
