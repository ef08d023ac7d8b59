package io.postrider.routing;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.ClusterResponse;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.EventLoop;
import io.postrider.protocol.topology.Topology;
import io.postrider.protocol.topology.TopologySnapshot;
import io.postrider.protocol.topology.TopologySource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the topology from any node: the last one that answered, then the seeds and known nodes in random order. A busy
 * node redirects to mirrors.
 */
public final class RemoteTopologySource implements TopologySource {
    private static final int HEDGE_DELAY_MS = 300;
    private static final int CALL_TIMEOUT_MS = 5000;
    private static final int MAX_CANDIDATES = 8;

    private final EventLoop loop;
    private final RpcCaller caller;
    private final List<NodeInfo> seeds;
    /** Senders read its limits on their own threads. */
    private volatile TopologySnapshot snapshot = TopologySnapshot.EMPTY;

    private @Nullable NodeInfo lastResponder;
    private List<Runnable> queuedCallbacks = new ArrayList<>();
    private boolean fetching;

    public RemoteTopologySource(EventLoop loop, RpcCaller caller, List<NodeInfo> seeds) {
        if (seeds.isEmpty()) {
            throw new IllegalArgumentException("seeds is empty");
        }
        this.loop = loop;
        this.caller = caller;
        this.seeds = List.copyOf(seeds);
    }

    @Override
    public TopologySnapshot getSnapshot() {
        return snapshot;
    }

    @Override
    public void refresh(Runnable onDone) {
        // A fetch in progress may have read the catalog before this call, so the caller waits for the next one.
        queuedCallbacks.add(onDone);
        startFetch();
    }

    @Override
    public @Nullable NodeInfo chooseWatchedNode() {
        // A seed has no id.
        NodeInfo connected = lastResponder;
        List<NodeInfo> nodes = snapshot.getNodes().stream()
                .filter(node -> node.state() == Topology.NodeState.ACTIVE)
                .map(Topology.NodeEntry::info)
                .toList();
        if (connected != null
                && nodes.stream()
                        .anyMatch(node ->
                                node.port() == connected.port() && node.host().equals(connected.host()))) {
            return connected;
        }
        lastResponder = nodes.isEmpty() ? null : nodes.get(loop.getRandom().nextInt(nodes.size()));
        return lastResponder;
    }

    private void startFetch() {
        if (!fetching && !queuedCallbacks.isEmpty()) {
            fetching = true;
            Fetch fetch = new Fetch(queuedCallbacks, listCandidates());
            queuedCallbacks = new ArrayList<>();
            fetch.callNextCandidate();
        }
    }

    private List<NodeInfo> listCandidates() {
        List<NodeInfo> candidates = new ArrayList<>(seeds);
        for (Topology.NodeEntry node : snapshot.getNodes()) {
            if (node.state() != Topology.NodeState.RETIRED) {
                candidates.add(node.info());
            }
        }
        for (NodeInfo node : caller.getRecentNodes()) {
            if (node.id() != 0 && snapshot.getNode(node.id()) == null) {
                candidates.add(node);
            }
        }
        Collections.shuffle(candidates, loop.getRandom());
        // Secondary nodes are called only if the first candidate fails.
        candidates.stream()
                .filter(node -> !node.isSecondary())
                .findFirst()
                .ifPresent(primary -> Collections.swap(candidates, 0, candidates.indexOf(primary)));
        if (lastResponder != null && candidates.remove(lastResponder)) {
            candidates.addFirst(lastResponder);
        }
        return candidates.subList(0, Math.min(candidates.size(), MAX_CANDIDATES));
    }

    private final class Fetch {
        private final List<Runnable> callbacks;
        private final List<NodeInfo> candidates;
        private final List<Cancellable> calls = new ArrayList<>();
        private Cancellable hedgeTimer = Cancellable.NONE;
        private int failureCount;

        Fetch(List<Runnable> callbacks, List<NodeInfo> candidates) {
            this.callbacks = callbacks;
            this.candidates = candidates;
        }

        void callNextCandidate() {
            hedgeTimer.cancel();
            if (calls.size() == candidates.size()) {
                return;
            }
            NodeInfo node = candidates.get(calls.size());
            Request request = new ClusterRequest.GetTopology(snapshot.getVersion());
            calls.add(caller.callNode(
                    node, ShardIds.CATALOG, request, CALL_TIMEOUT_MS, response -> onResponse(node, response)));
            hedgeTimer = loop.schedule(
                    (long) HEDGE_DELAY_MS * (calls.size() - failureCount),
                    TimeUnit.MILLISECONDS,
                    this::callNextCandidate);
        }

        private void onResponse(NodeInfo node, Response response) {
            if (response instanceof ClusterResponse.TopologyChanges changes
                    && changes.topology().version() > 0) {
                snapshot = snapshot.merge(changes.topology());
                lastResponder = node;
                finishFetch();
                return;
            }
            if (response instanceof Response.NotLeader redirect
                    && redirect.membership() != null
                    && candidates.size() < 2 * MAX_CANDIDATES) {
                List<NodeInfo> mirrors = redirect.membership().voters();
                candidates.add(calls.size(), mirrors.get(loop.getRandom().nextInt(mirrors.size())));
            }
            if (++failureCount == candidates.size()) {
                finishFetch();
            } else {
                callNextCandidate();
            }
        }

        private void finishFetch() {
            hedgeTimer.cancel();
            calls.forEach(Cancellable::cancel);
            fetching = false;
            callbacks.forEach(Runnable::run);
            startFetch();
        }
    }
}
