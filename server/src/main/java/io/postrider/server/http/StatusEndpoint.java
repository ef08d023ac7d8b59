package io.postrider.server.http;

import io.postrider.protocol.client.CallOptions;
import io.postrider.protocol.client.ClusterClient;
import io.postrider.protocol.cluster.ClusterStatus;
import io.postrider.protocol.cluster.NodeStatus;
import io.postrider.protocol.model.ShardReport;
import io.postrider.protocol.model.SiteTraffic;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Summarizes the cluster for the dashboard. All viewers of a node share one collection of reports. */
final class StatusEndpoint {
    private static final int MAX_LIST_SIZE = 100;
    private static final int HOTTEST_COUNT = 10;

    private final Gateway gateway;
    private @Nullable Overview cached;
    private long collectedAtNanos;
    private Map<Integer, ShardReport> previousReports = Map.of();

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
            List<ShardReport.Problem> problems) {}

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

    synchronized Overview getOverview() {
        // A collection contacts every node, so its interval grows with the cluster.
        if (cached == null
                || TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - collectedAtNanos)
                        > 1000
                                + 5L
                                        * cached.sites().stream()
                                                .mapToInt(Site::nodeCount)
                                                .sum()) {
            cached = createOverview(gateway.withOptions(CallOptions.DEFAULT.withTimeoutMs(15_000))
                    .getStatus()
                    .join());
        }
        return cached;
    }

    private Overview createOverview(ClusterStatus status) {
        List<ShardReport> reports = status.reports();
        return new Overview(
                status.isHealthy(),
                status.reasons(),
                reports.stream().mapToLong(ShardReport::backlogBytes).sum(),
                reports.stream().mapToLong(ShardReport::suspendedGroupCount).sum(),
                reports.stream().mapToLong(ShardReport::deadLetterCount).sum(),
                reports.stream().mapToLong(ShardReport::moveCount).sum(),
                summarizeSites(status),
                describeHottest(reports),
                describeMoves(status),
                reports.stream()
                        .flatMap(report -> report.problems().stream())
                        .limit(MAX_LIST_SIZE)
                        .toList());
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
    private List<Site> summarizeSites(ClusterStatus status) {
        long nowNanos = System.nanoTime();
        Map<Long, Double> ratesByNode = new HashMap<>();
        Map<Integer, ShardReport> reports = new HashMap<>();
        for (ShardReport report : status.reports()) {
            reports.put(report.shardId(), report);
            ShardReport previous = previousReports.get(report.shardId());
            if (previous != null && previous.leaderId() == report.leaderId()) {
                long messageCount = Math.max(
                        0,
                        report.totals().acceptedMessages() - previous.totals().acceptedMessages());
                ratesByNode.merge(report.leaderId(), messageCount * 1e9 / (nowNanos - collectedAtNanos), Double::sum);
            }
        }
        previousReports = reports;
        collectedAtNanos = nowNanos;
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

    private List<Hot> describeHottest(List<ShardReport> reports) {
        ClusterClient client = gateway.withOptions(CallOptions.DEFAULT.withTimeoutMs(1000));
        List<CompletableFuture<Hot>> descriptions = reports.stream()
                .flatMap(report -> report.hottest().stream())
                .sorted(Comparator.comparingDouble(ShardReport.HotMailbox::messagesPerSecond)
                        .reversed())
                .limit(HOTTEST_COUNT)
                .map(hot -> client.describeMailbox(hot.mailbox())
                        .thenApply(info -> info.orElseThrow().description())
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
