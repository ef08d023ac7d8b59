package io.postrider.routing.admin;

import io.postrider.protocol.cluster.NodeReport;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongFunction;

/** Finds the nodes that answer but are unfit: by their disk, their delay or their clock. */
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
