package io.postrider.protocol.cluster;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The state of a cluster, merged from the reports of its reachable nodes.
 *
 * @param reasonGroups why the cluster is unhealthy
 * @param settled whether every node that is up leads all of its own shards, and no replica is being relocated
 * @param degradedShards the shards that lack a leader or a replica
 * @param reports one for each data shard that has a leader, with its moves, suspended groups and dead letters
 */
public record ClusterStatus(
        List<ReasonGroup> reasonGroups,
        boolean settled,
        List<NodeStatus> nodes,
        List<DegradedShard> degradedShards,
        List<ShardReport> reports) {
    public static final int MAX_REASONS_PER_KIND = 10;
    private static final int MAX_RANKED_MAILBOXES = 10;

    public boolean isHealthy() {
        return reasonGroups.isEmpty();
    }

    /** Returns why the cluster is unhealthy. Each kind of reason is summarized after its first ten instances. */
    public List<String> reasons() {
        return listReasons(MAX_REASONS_PER_KIND);
    }

    /** Returns the first reason but a buffered device that is behind, which an operator's procedure must not wait for. */
    public Optional<String> findClusterReason() {
        return reasonGroups.stream()
                .filter(group -> !group.awaitsUpload())
                .flatMap(group -> group.examples().stream())
                .findFirst();
    }

    public List<String> listReasons(int maxCountPerKind) {
        List<String> reasons = new ArrayList<>();
        for (ReasonGroup group : reasonGroups) {
            int listedCount = Math.min(maxCountPerKind, group.examples().size());
            reasons.addAll(group.examples().subList(0, listedCount));
            if (group.count() > listedCount) {
                reasons.add("and " + (group.count() - listedCount) + " more of this kind");
            }
        }
        return reasons;
    }

    /** Returns whether the totals lack the mailboxes of a shard without a leader. */
    public boolean isPartial() {
        return degradedShards.stream().anyMatch(shard -> !shard.hasLeader() && ShardIds.isDataShard(shard.shardId()));
    }

    public long sumReports(ToLongFunction<ShardReport> getCount) {
        return reports.stream().mapToLong(getCount).sum();
    }

    public long countUpNodes() {
        return nodes.stream().filter(NodeStatus::isUp).count();
    }

    /** Returns the machines that are not retired. Those that are not up come first. */
    public List<MachineStatus> listMachines() {
        return nodes.stream()
                .filter(node -> !node.state().equals("retired"))
                .collect(Collectors.groupingBy(node -> node.info().machine(), LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .map(MachineStatus::mergeNodes)
                .sorted(Comparator.comparing(machine -> machine.state().equals("up")))
                .toList();
    }

    /** Returns the ten hottest mailboxes. Two shards may report one that has just moved. */
    public List<ShardReport.HotMailbox> listHottest() {
        return rankHottest(reports.stream().flatMap(report -> report.hottest().stream()));
    }

    /** Returns the ten hottest of {@code candidates}, each with its greatest rate. */
    public static List<ShardReport.HotMailbox> rankHottest(Stream<ShardReport.HotMailbox> candidates) {
        Map<String, ShardReport.HotMailbox> hottest = new LinkedHashMap<>();
        candidates
                .sorted(Comparator.comparingDouble(ShardReport.HotMailbox::messagesPerSecond)
                        .reversed())
                .forEachOrdered(hot -> hottest.putIfAbsent(hot.mailbox(), hot));
        return hottest.values().stream().limit(MAX_RANKED_MAILBOXES).toList();
    }

    /** Returns the ten mailboxes that lag most. */
    public List<ShardReport.LaggingMailbox> listLagging() {
        Map<String, ShardReport.LaggingMailbox> lagging = new LinkedHashMap<>();
        reports.stream()
                .flatMap(report -> report.lagging().stream())
                .sorted(Comparator.comparingLong(ShardReport.LaggingMailbox::oldestUnhandledAgeMs)
                        .reversed())
                .forEachOrdered(lag -> lagging.putIfAbsent(lag.mailbox(), lag));
        return lagging.values().stream().limit(MAX_RANKED_MAILBOXES).toList();
    }

    /** The first ten of {@code count} reasons of one kind. */
    public record ReasonGroup(List<String> examples, long count, boolean awaitsUpload) {
        public ReasonGroup(List<String> examples, long count) {
            this(examples, count, false);
        }
    }

    /** A shard that is under-replicated if it has a leader, and otherwise waiting. */
    public record DegradedShard(int shardId, boolean hasLeader, int liveReplicaCount, String reason) {}
}
