package io.postrider.server.http;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.client.CallOptions;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.cluster.ClusterStatus;
import io.postrider.protocol.cluster.MachineStatus;
import io.postrider.protocol.cluster.NodeStatus;
import io.postrider.protocol.cluster.ShardReport;
import io.postrider.protocol.model.SiteTraffic;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Summarizes the cluster for the dashboard. All viewers of a node share one collection of reports. */
final class StatusEndpoint {
    private static final int MAX_LIST_SIZE = 100;

    private final Gateway gateway;
    private @Nullable Overview cached;
    private long collectedAtNanos;
    private final StatusHistory history = new StatusHistory();
    private final HottestHistory hottestHistory = new HottestHistory();

    /** {@code ageMs} is the time since the collection. */
    record AgedOverview(long ageMs, @JsonUnwrapped Overview overview) {}

    record Overview(
            boolean healthy,
            List<String> reasons,
            long backlogBytes,
            long suspendedGroupCount,
            long deadLetterCount,
            long moveCount,
            List<Site> sites,
            List<Hot> hottest,
            List<Move> moves,
            List<ShardReport.Problem> problems,
            long problemCount,
            boolean partial,
            List<MachineStatus> machines,
            List<ShardReport.LaggingMailbox> lagging,
            List<StatusHistory.Sample> history) {}

    record Site(String name, int nodeCount, int upNodeCount, long mailboxCount, double messagesPerSecond) {
        Site add(Site other) {
            return new Site(
                    name,
                    nodeCount + other.nodeCount,
                    upNodeCount + other.upNodeCount,
                    mailboxCount + other.mailboxCount,
                    messagesPerSecond + other.messagesPerSecond);
        }
    }

    /** {@code destinationSite} is empty if the destination shard has not reported. */
    record Move(String mailbox, int destinationShardId, String destinationSite, String phase, long ageMs) {}

    record Hot(String mailbox, double messagesPerSecond, String site, List<SiteTraffic> traffic) {}

    StatusEndpoint(Gateway gateway) {
        this.gateway = gateway;
    }

    synchronized AgedOverview getOverview() {
        // A collection contacts every node, so its interval grows with the cluster.
        if (cached == null
                || TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - collectedAtNanos)
                        > 1000
                                + 5L
                                        * cached.sites().stream()
                                                .mapToInt(Site::nodeCount)
                                                .sum()) {
            // Nodes report at the start of a collection, which then may wait for one that is down.
            long startNanos = System.nanoTime();
            cached = createOverview(
                    startNanos,
                    gateway.withOptions(CallOptions.DEFAULT.withTimeoutMs(15_000))
                            .getStatus()
                            .join());
        }
        return new AgedOverview(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - collectedAtNanos), cached);
    }

    private Overview createOverview(long startNanos, ClusterStatus status) {
        collectedAtNanos = System.nanoTime();
        Map<Long, Double> ratesByNode = history.addStatus(status, System.currentTimeMillis(), startNanos);
        return new Overview(
                status.isHealthy(),
                status.reasons(),
                status.sumReports(ShardReport::backlogBytes),
                status.sumReports(ShardReport::suspendedGroupCount),
                status.sumReports(ShardReport::deadLetterCount),
                status.sumReports(ShardReport::moveCount),
                summarizeSites(status, ratesByNode),
                describeHottest(status),
                describeMoves(status),
                listProblems(status),
                status.sumReports(report -> report.problemCounts().stream()
                        .mapToLong(Integer::longValue)
                        .sum()),
                status.isPartial(),
                status.listMachines(),
                status.listLagging(),
                history.listSamples());
    }

    /** Lists rare kinds first, so that a frequent one does not hide them. */
    private static List<ShardReport.Problem> listProblems(ClusterStatus status) {
        return status.reports().stream()
                .flatMap(report -> report.problems().stream())
                .collect(Collectors.groupingBy(ShardReport.Problem::kind, TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                .sorted(Comparator.comparingInt(List::size))
                .flatMap(List::stream)
                .limit(MAX_LIST_SIZE)
                .toList();
    }

    private static List<Move> describeMoves(ClusterStatus status) {
        Map<Long, String> sitesByNode = new HashMap<>();
        status.nodes()
                .forEach(node -> sitesByNode.put(node.info().id(), node.info().site()));
        Map<Integer, String> sitesByShard = new HashMap<>();
        status.reports()
                .forEach(report -> sitesByShard.put(report.shardId(), sitesByNode.getOrDefault(report.leaderId(), "")));
        return status.reports().stream()
                .flatMap(report -> report.moves().stream())
                .sorted(Comparator.comparingLong(ShardReport.Move::ageMs).reversed())
                .limit(MAX_LIST_SIZE)
                .map(move -> new Move(
                        move.mailbox(),
                        move.destinationShardId(),
                        sitesByShard.getOrDefault(move.destinationShardId(), ""),
                        move.phase(),
                        move.ageMs()))
                .toList();
    }

    /** Rates are averages since the previous collection. */
    private static List<Site> summarizeSites(ClusterStatus status, Map<Long, Double> ratesByNode) {
        Map<String, Site> sites = new TreeMap<>();
        for (NodeStatus node : status.nodes()) {
            if (!node.state().equals("retired")) {
                Site site = new Site(
                        node.info().site(),
                        1,
                        node.isUp() ? 1 : 0,
                        node.mailboxCount(),
                        ratesByNode.getOrDefault(node.info().id(), 0.0));
                sites.merge(site.name(), site, Site::add);
            }
        }
        return List.copyOf(sites.values());
    }

    private List<Hot> describeHottest(ClusterStatus status) {
        ClusterClient client = gateway.withOptions(CallOptions.DEFAULT.withTimeoutMs(1000));
        List<HottestHistory.ShardRates> shards = status.reports().stream()
                .map(report -> new HottestHistory.ShardRates(report.shardId(), report.leaderId(), report.hottest()))
                .toList();
        List<CompletableFuture<Hot>> descriptions = hottestHistory.rankMailboxes(shards, collectedAtNanos).stream()
                // A list has no params, which would need a reservation.
                .map(hot -> client.listMailboxes(Selector.of(hot.mailbox()))
                        .thenApply(infos -> infos.getFirst().description())
                        .thenApply(mailbox -> new Hot(
                                hot.mailbox(),
                                hot.messagesPerSecond(),
                                mailbox.node().site(),
                                mailbox.traffic()))
                        .exceptionally(_ -> new Hot(hot.mailbox(), hot.messagesPerSecond(), "", List.of())))
                .toList();
        return descriptions.stream().map(CompletableFuture::join).toList();
    }
}
