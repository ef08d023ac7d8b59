package io.postrider.server.process;

import com.sun.management.OperatingSystemMXBean;
import io.postrider.core.heap.ProcessHeap;
import io.postrider.protocol.cluster.NodeReport;
import io.postrider.protocol.cluster.ShardReport;
import io.postrider.protocol.cluster.StageLatency;
import io.postrider.transport.Transport;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** One scrape of a node. The only label is the shard, so the number of series does not grow with mailboxes. */
final class NodeMetrics {
    private final List<MetricSnapshot> metrics = new ArrayList<>();
    private final NodeReport report;

    NodeMetrics(NodeReport report, Transport.Statistics network, NodePageAllocator pages) {
        this.report = report;
        addShardMetrics();
        addStageHistograms();
        addGauge("replicas", "Shard replicas on this node.", report.replicas().size());
        addGauge("leaders", "Shards that this node leads.", countReplicas(NodeReport.ReplicaReport::isLeader));
        addGauge(
                "recovering_replicas",
                "Replicas that may not vote yet.",
                countReplicas(NodeReport.ReplicaReport::isRecovering));
        addGauge(
                "under_replicated_shards",
                "Led shards with fewer than three responding voters.",
                countReplicas(replica -> replica.isLeader()
                        && replica.voterIds().stream()
                                        .filter(id -> !replica.silentIds().contains(id))
                                        .count()
                                < 3));
        addGauge("page_memory_bytes", "Message pages in memory.", pages.getUsedMemoryBytes());
        addGauge("page_file_bytes", "Message pages in scratch files.", pages.getUsedFileBytes());
        addCounter("network_sent_bytes", "Bytes sent in the wire format.", network.sentBytes());
        addCounter("network_received_bytes", "Bytes received in the wire format.", network.receivedBytes());
        addCounter(
                "dropped_frames",
                "Frames dropped at a full or closed send queue, or for lack of memory.",
                network.droppedFrames());
        addCounter("rejected_connections", "Handshakes that this node refused.", network.rejectedConnections());
        addGauge("connections", "Open connections in the wire format.", network.openConnections());
        MemoryUsage heap = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage();
        addGauge("heap_used_bytes", "Heap in use, including garbage.", heap.getUsed());
        addGauge(
                "heap_accounted_bytes",
                "Long-lived data that counts toward the heap's limits.",
                ProcessHeap.BUDGET.getUsedBytes());
        addGauge("heap_max_bytes", "Maximum heap size.", heap.getMax());
        addGauge(
                "threads",
                "Live platform threads.",
                ManagementFactory.getThreadMXBean().getThreadCount());
        addCounter(
                "gc_seconds",
                "Time in garbage collections.",
                ManagementFactory.getGarbageCollectorMXBeans().stream()
                                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                                .sum()
                        / 1e3);
        addCounter(
                "cpu_seconds",
                "CPU time of the process.",
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime() / 1e9);
    }

    byte[] formatText() {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(output, new MetricSnapshots(metrics));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return output.toByteArray();
    }

    private void addShardMetrics() {
        addGauge("mailboxes", "Mailboxes that this node owns.", sumShards(ShardReport::mailboxCount));
        addGauge("backlog_bytes", "Retained messages of owned mailboxes.", sumShards(ShardReport::backlogBytes));
        addGauge("suspended_groups", "Suspended handler groups.", sumShards(ShardReport::suspendedGroupCount));
        addGauge("dead_letters", "Retained dead letters.", sumShards(ShardReport::deadLetterCount));
        addGauge("moves_in_progress", "Mailboxes that are leaving a shard.", sumShards(ShardReport::moveCount));
        addGauge(
                "oldest_unhandled_age_seconds",
                "Age of the oldest event that a group or a stalled subscription has not handled, or 0 below a second.",
                report.shards().stream()
                                .flatMap(shard -> shard.lagging().stream())
                                .mapToLong(ShardReport.LaggingMailbox::oldestUnhandledAgeMs)
                                .max()
                                .orElse(0)
                        / 1e3);
        addGauge(
                "lagging_groups",
                "Active groups that are over 10 s behind or stuck, and mailboxes whose messages are overdue.",
                sumShards(shard -> shard.problemCounts().get(ShardReport.Problem.Kind.LAGGING_GROUP.ordinal()))
                        + sumShards(
                                shard -> shard.problemCounts().get(ShardReport.Problem.Kind.WAITING_MESSAGES.ordinal()))
                        + sumShards(
                                shard -> shard.problemCounts().get(ShardReport.Problem.Kind.AWAITED_UPLOAD.ordinal()))
                        + sumShards(
                                shard -> shard.problemCounts().get(ShardReport.Problem.Kind.STUCK_HANDLER.ordinal())));
        addShardCounter(
                "handler_seconds", "Time in handlers, estimated from samples.", totals -> totals.handlerTimeMs() / 1e3);
        addShardCounter("accepted_messages", "Messages accepted.", ShardReport.Totals::acceptedMessages);
        addShardCounter("accepted_bytes", "Size of the messages accepted.", ShardReport.Totals::acceptedBytes);
        addShardCounter("handler_runs", "Handler runs.", ShardReport.Totals::handlerRuns);
        addShardCounter("handler_failures", "Handler runs that were rolled back.", ShardReport.Totals::handlerFailures);
        addShardCounter("commits", "Commit records.", ShardReport.Totals::commits);
        addShardCounter("completed_moves", "Completed moves.", ShardReport.Totals::completedMoves);
    }

    private void addStageHistograms() {
        HistogramSnapshot.Builder histogram = HistogramSnapshot.builder()
                .name("postrider_stage_seconds")
                .help("Time of the oldest item of each batch in a stage between sender and subscriber.");
        double[] bounds = IntStream.range(0, StageLatency.BUCKET_COUNT)
                .mapToDouble(index -> StageLatency.getUpperBoundMs(index) / 1e3)
                .toArray();
        for (ShardReport shard : report.shards()) {
            for (StageLatency stage : shard.totals().stages()) {
                long[] counts = IntStream.range(0, bounds.length)
                        .mapToLong(stage::getBucketCount)
                        .toArray();
                histogram.dataPoint(HistogramSnapshot.HistogramDataPointSnapshot.builder()
                        .labels(Labels.of(
                                "shard",
                                Integer.toString(shard.shardId()),
                                "stage",
                                stage.stage().getLabel()))
                        .classicHistogramBuckets(ClassicHistogramBuckets.of(bounds, counts))
                        .sum(stage.totalMicros() / 1e6)
                        .build());
            }
        }
        metrics.add(histogram.build());
    }

    private long sumShards(ToLongFunction<ShardReport> value) {
        return report.shards().stream().mapToLong(value).sum();
    }

    private long countReplicas(Predicate<NodeReport.ReplicaReport> predicate) {
        return report.replicas().stream().filter(predicate).count();
    }

    private void addGauge(String name, String help, Number value) {
        metrics.add(GaugeSnapshot.builder()
                .name("postrider_" + name)
                .help(help)
                .dataPoint(GaugeSnapshot.GaugeDataPointSnapshot.builder()
                        .value(value.doubleValue())
                        .build())
                .build());
    }

    private void addCounter(String name, String help, Number value) {
        addCounter(name, help, Map.of(Labels.EMPTY, value));
    }

    private void addCounter(String name, String help, Map<Labels, Number> values) {
        CounterSnapshot.Builder counter =
                CounterSnapshot.builder().name("postrider_" + name).help(help);
        values.forEach((labels, value) -> counter.dataPoint(CounterSnapshot.CounterDataPointSnapshot.builder()
                .labels(labels)
                .value(value.doubleValue())
                .build()));
        metrics.add(counter.build());
    }

    /** A sum over the led shards would fall when one changes its leader, which Prometheus would take for a reset. */
    private void addShardCounter(String name, String help, Function<ShardReport.Totals, Number> value) {
        Map<Labels, Number> values = new HashMap<>();
        for (ShardReport shard : report.shards()) {
            values.put(Labels.of("shard", Integer.toString(shard.shardId())), value.apply(shard.totals()));
        }
        addCounter(name, help, values);
    }
}
