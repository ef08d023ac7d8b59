package io.postrider.routing.admin;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.NodeReport;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.ClusterResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.routing.access.Router;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects the reports of the nodes that answer in time. A long list is split among delegates, so that no process
 * connects to many more nodes than the square root of their number.
 */
public final class ReportCollector implements Cancellable {
    private static final int MAX_DIRECT_NODES = 64;
    private static final int REPORT_TIMEOUT_MS = 2000;
    private static final int MAX_DELEGATE_CANDIDATES = 4;
    private static final int HEDGE_DELAY_MS = 300;

    private final Router router;
    private final boolean isDetailed;
    private final Consumer<List<NodeReport>> callback;
    private final Consumer<Failure> refusalListener;
    private final List<NodeReport> reports = new ArrayList<>();
    private final List<Cancellable> steps = new ArrayList<>();
    private @Nullable NodeInfo firstResponder;
    private int openCount = 1;

    private ReportCollector(
            Router router, boolean isDetailed, Consumer<Failure> refusalListener, Consumer<List<NodeReport>> callback) {
        this.refusalListener = refusalListener;
        this.router = router;
        this.isDetailed = isDetailed;
        this.callback = callback;
        steps.add(router.getLoop().schedule(0, TimeUnit.MILLISECONDS, this::finishStep));
    }

    public static Cancellable collectDirectly(
            Router router, List<NodeInfo> nodes, boolean isDetailed, Consumer<List<NodeReport>> callback) {
        ReportCollector collector = new ReportCollector(router, isDetailed, _ -> {}, callback);
        nodes.forEach(collector::queryNode);
        return collector;
    }

    static Cancellable collectReports(
            Router router,
            List<NodeInfo> nodes,
            boolean isDetailed,
            Consumer<Failure> refusalListener,
            Consumer<List<NodeReport>> callback) {
        ReportCollector collector = new ReportCollector(router, isDetailed, refusalListener, callback);
        if (nodes.size() <= MAX_DIRECT_NODES) {
            nodes.forEach(collector::queryNode);
            return collector;
        }
        int groupSize = (int) Math.ceil(Math.sqrt(nodes.size()));
        for (int start = 0; start < nodes.size(); start += groupSize) {
            collector.new Group(nodes.subList(start, Math.min(start + groupSize, nodes.size()))).findDelegate();
        }
        return collector;
    }

    @Override
    public void cancel() {
        steps.forEach(Cancellable::cancel);
    }

    private void queryNode(NodeInfo node) {
        openCount++;
        requestReports(node, new ClusterRequest.GetNodeReport(isDetailed), REPORT_TIMEOUT_MS, _ -> finishStep());
    }

    /** Tells {@code onDone} whether the node returned any report. */
    private void requestReports(NodeInfo node, ClusterRequest request, long timeoutMs, Consumer<Boolean> onDone) {
        long sentAtMs = router.getLoop().getWallClockMs();
        steps.add(router.callNodeOrRelay(node, ShardIds.CATALOG, () -> firstResponder, request, timeoutMs, response -> {
            int previousCount = reports.size();
            if (response instanceof ClusterResponse.NodeReports result) {
                firstResponder = Objects.requireNonNullElse(firstResponder, node);
                NodeReport.ClockOffset offset = new NodeReport.ClockOffset(
                        result.wallClockMs() - router.getLoop().getWallClockMs(), result.wallClockMs() - sentAtMs);
                result.reports().forEach(report -> reports.add(report.addClockOffset(offset)));
            } else if (response instanceof Failure failure && failure.code() == ErrorCode.UNAUTHORIZED) {
                refusalListener.accept(failure);
            }
            onDone.accept(reports.size() > previousCount);
        }));
    }

    private void finishStep() {
        if (--openCount == 0) {
            callback.accept(reports);
        }
    }

    /** Nodes whose reports the first of them that answers a ping collects. */
    private final class Group {
        private final List<NodeInfo> nodes;
        private final List<Cancellable> probes = new ArrayList<>();
        private int failureCount;

        Group(List<NodeInfo> nodes) {
            this.nodes = nodes;
        }

        void findDelegate() {
            openCount++;
            steps.add(this::cancelProbes);
            int candidateCount = Math.min(nodes.size(), MAX_DELEGATE_CANDIDATES);
            for (int index = 0; index < candidateCount; index++) {
                NodeInfo node = nodes.get(index * nodes.size() / candidateCount);
                probes.add(router.getLoop()
                        .schedule(
                                (long) index * HEDGE_DELAY_MS,
                                TimeUnit.MILLISECONDS,
                                () -> probeNode(node, candidateCount)));
            }
        }

        private void probeNode(NodeInfo node, int candidateCount) {
            probes.add(router.callNode(
                    node, ShardIds.CATALOG, new ClusterRequest.Ping(), REPORT_TIMEOUT_MS, response -> {
                        if (!(response instanceof Failure)) {
                            cancelProbes();
                            requestReports(
                                    node,
                                    new ClusterRequest.CollectReports(nodes, isDetailed),
                                    2L * REPORT_TIMEOUT_MS,
                                    this::finishGroup);
                        } else if (++failureCount == candidateCount) {
                            finishGroup(false);
                        }
                    }));
        }

        private void finishGroup(boolean hasReports) {
            if (!hasReports) {
                nodes.forEach(ReportCollector.this::queryNode);
            }
            finishStep();
        }

        private void cancelProbes() {
            probes.forEach(Cancellable::cancel);
        }
    }
}
