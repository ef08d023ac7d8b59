package io.postrider.client;

import io.postrider.protocol.calls.Call;
import io.postrider.protocol.calls.CallRunner;
import io.postrider.protocol.client.CallOptions;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.ClusterResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.topology.Topology;
import io.postrider.routing.access.Router;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** Lets a gateway supply times on the cluster's wall clock, whatever that of its own machine shows. */
public final class ClusterClock {
    private static final int MAX_NODE_COUNT = 5;
    private static final long NODE_TIMEOUT_MS = 5000;

    /** How long a measurement waits for the other nodes after the first answer. */
    private static final long COLLECTION_TIMEOUT_MS = 500;

    private final Router router;
    private final CallRunner runner;
    private final HandoffQueue queue;

    /**
     * The result of {@link #measureError}.
     *
     * @param errorMs by how much the source is certainly behind the median of the nodes' clocks; negative if it is ahead
     * @param hasMajority whether most of the asked nodes have answered, so that one wrong clock cannot determine the result
     */
    public record Measurement(long errorMs, boolean hasMajority) {}

    ClusterClock(Router router, CallRunner runner, HandoffQueue queue) {
        this.router = router;
        this.runner = runner;
        this.queue = queue;
    }

    /** Makes the client check supplied times against {@code source}, which any thread may call, instead of the wall clock. */
    public void setSource(LongSupplier source) {
        queue.wallClock = source;
    }

    /** Compares the source with the clocks of a few machines. It needs one node, and no quorum. */
    public CompletableFuture<Measurement> measureError() {
        return runner.runCall("measureError", CallOptions.DEFAULT, call -> new Poll(call).askNodes());
    }

    /** The watched node is reachable from a site that is cut off. */
    private List<NodeInfo> chooseNodes() {
        List<NodeInfo> active = router.getTopology().getSnapshot().getNodes().stream()
                .filter(node -> node.state() == Topology.NodeState.ACTIVE)
                .map(Topology.NodeEntry::info)
                .toList();
        NodeInfo watched = router.getTopology().chooseWatchedNode();
        Stream<NodeInfo> first = active.stream()
                .filter(node -> watched != null
                        && node.port() == watched.port()
                        && node.host().equals(watched.host()));
        Set<String> machines = new HashSet<>();
        return Stream.concat(first, active.stream())
                .filter(node -> machines.add(node.machine()))
                .limit(MAX_NODE_COUNT)
                .toList();
    }

    private final class Poll {
        private final Call<Measurement> call;
        private final List<NodeInfo> nodes = chooseNodes();
        private final List<Long> errorsMs = new ArrayList<>();
        private final List<Cancellable> steps = new ArrayList<>();
        private final long startMs = queue.wallClock.getAsLong();
        private int responseCount;

        Poll(Call<Measurement> call) {
            this.call = call;
        }

        void askNodes() {
            call.setStep(() -> steps.forEach(Cancellable::cancel));
            for (NodeInfo node : nodes) {
                steps.add(router.callNode(
                        node, ShardIds.CATALOG, new ClusterRequest.ReadClock(), NODE_TIMEOUT_MS, this::addResponse));
            }
            if (nodes.isEmpty()) {
                finishCall();
            }
        }

        private void addResponse(Response response) {
            if (response instanceof ClusterResponse.WallClock(long timeMs)) {
                // The node has read its clock at some time between the request and the response.
                errorsMs.add(timeMs - Math.max(startMs, Math.min(timeMs, queue.wallClock.getAsLong())));
                if (errorsMs.size() == 1) {
                    steps.add(
                            router.getLoop().schedule(COLLECTION_TIMEOUT_MS, TimeUnit.MILLISECONDS, this::finishCall));
                }
            }
            if (++responseCount == nodes.size()) {
                finishCall();
            }
        }

        private void finishCall() {
            steps.forEach(Cancellable::cancel);
            if (errorsMs.isEmpty()) {
                call.finish(new Failure(ErrorCode.UNAVAILABLE, "no node has reported its clock"));
                return;
            }
            errorsMs.sort(null);
            int count = errorsMs.size();
            // Of two middle values, the one nearer to the source counts.
            long errorMs = Math.clamp(0, errorsMs.get((count - 1) / 2), errorsMs.get(count / 2));
            call.complete(new Measurement(errorMs, 2 * count > nodes.size()));
        }
    }
}
