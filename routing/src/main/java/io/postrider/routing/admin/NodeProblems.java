package io.postrider.routing.admin;

import io.postrider.protocol.cluster.NodeReport;
import io.postrider.protocol.cluster.NodeStatus;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.Collectors;

/** Finds unreachable sites, and the nodes that answer but are unfit: by their disk, their delay or their clock. */
final class NodeProblems {
    private static final int MAX_DELAY_MS = 250;
    private static final int MAX_CLOCK_OFFSET_MS = 1000;

    private NodeProblems() {}

    static List<String> describeSlowNodes(Collection<NodeReport> reports, LongFunction<String> describeNode) {
        return reports.stream()
                .filter(report -> report.isDiskStalled() || report.delayMs() > MAX_DELAY_MS)
                .map(report -> describeNode.apply(report.nodeId())
                        + (report.isDiskStalled()
                                ? " has a stalled disk: a write to its log took more than 1 s"
                                : " is slow: work waits " + report.delayMs() + " ms for its processor or disk"))
                .toList();
    }

    /** The nodes of a site with several machines judge whether its clients are alive, so timers elsewhere wait for it. */
    static List<String> describeUnreachableSites(List<NodeStatus> nodes) {
        Map<String, List<NodeStatus>> nodesBySite = nodes.stream()
                .filter(node -> node.state().equals("up") || node.state().equals("down"))
                .collect(Collectors.groupingBy(node -> node.info().site(), TreeMap::new, Collectors.toList()));
        List<String> reasons = new ArrayList<>();
        nodesBySite.forEach((site, members) -> {
            long machineCount = members.stream()
                    .map(node -> node.info().machine())
                    .distinct()
                    .count();
            if (machineCount > 1
                    && members.stream().allMatch(node -> node.state().equals("down"))) {
                reasons.add("site '" + site + "' is unreachable: none of its " + machineCount
                        + " machines answers. Timers wait for its senders for up to maxLagMs");
            }
        });
        return reasons;
    }

    /** Compares each clock with the median, and reports only differences that the network's delay cannot explain. */
    static List<String> describeClocks(Collection<NodeReport> reports, LongFunction<String> describeNode) {
        List<NodeReport> sorted = reports.stream()
                .sorted(Comparator.comparingLong(report -> report.clockOffset().minMs()))
                .toList();
        List<String> reasons = new ArrayList<>();
        for (NodeReport report : sorted) {
            NodeReport median = sorted.get(sorted.size() / 2);
            long aheadMs = report.clockOffset().minMs() - median.clockOffset().maxMs();
            long behindMs = median.clockOffset().minMs() - report.clockOffset().maxMs();
            if (Math.max(aheadMs, behindMs) > MAX_CLOCK_OFFSET_MS) {
                reasons.add("the clock of " + describeNode.apply(report.nodeId()) + " is "
                        + (aheadMs > 0 ? aheadMs + " ms ahead of" : behindMs + " ms behind") + " that of "
                        + describeNode.apply(median.nodeId()));
            }
        }
        return reasons;
    }
}
