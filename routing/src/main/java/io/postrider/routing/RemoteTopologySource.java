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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the topology from any node: the last one that answered, then those of the local sites in turn with random others. A busy
 * node redirects to mirrors.
 */
public final class RemoteTopologySource implements TopologySource {
    private static final int HEDGE_DELAY_MS = 300;
    private static final int CALL_TIMEOUT_MS = 5000;
    private static final int MAX_CANDIDATES = 8;
    private static final int MAX_NODES_PER_SITE = 4;
    private static final int MAX_KNOWN_NODE_COUNT = 32;

    private final EventLoop loop;
    private final RpcCaller caller;
    private final List<NodeInfo> seeds;
    private final LocalSites sites = new LocalSites();
    private final long orderKey;
    private List<NodeInfo> knownNodes = List.of();
    private @Nullable Consumer<List<NodeInfo>> knownNodesListener;
    private LongConsumer clockListener = _ -> {};
    private List<NodeInfo> activeNodes = List.of();
    private @Nullable NodeInfo nextNode;
    private int localFetchCount;
    private int failedFetchCount;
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
        orderKey = loop.getRandom().nextLong();
    }

    /** Sets the nodes that the first fetch prefers to the seeds, such as those that an earlier process has reported. */
    public void setKnownNodes(List<NodeInfo> nodes) {
        knownNodes = List.copyOf(nodes);
    }

    /** {@code listener} gets the nodes from which a later process should start, the local ones first, whenever they may have changed. */
    public void setKnownNodesListener(Consumer<List<NodeInfo>> listener) {
        knownNodesListener = listener;
    }

    /** After each fetch, {@code listener} gets the latest time that the responder's wall clock may show. */
    public void setClockListener(LongConsumer listener) {
        clockListener = listener;
    }

    @Override
    public List<String> listLocalSites() {
        return sites.listSites(activeNodes);
    }

    @Override
    public void refreshLocally() {
        List<String> localSites = listLocalSites();
        List<NodeInfo> nodes = activeNodes.stream()
                .filter(node -> localSites.contains(node.site()))
                .toList();
        nextNode = nodes.isEmpty() ? null : nodes.get(Math.floorMod(localFetchCount++, nodes.size()));
        refresh(() -> {});
    }

    @Override
    public void declareSite(String site) {
        if (sites.declareSite(site)) {
            reportKnownNodes();
        }
    }

    @Override
    public void recordShardUse(int shardId) {
        if (sites.recordShardUse(snapshot, shardId)) {
            reportKnownNodes();
        }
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
        if (connected != null && activeNodes.stream().anyMatch(node -> hasSameAddress(node, connected))) {
            return connected;
        }
        lastResponder = Stream.concat(listLocalNodes().stream(), activeNodes.stream())
                .findFirst()
                .orElse(null);
        return lastResponder;
    }

    private static boolean hasSameAddress(NodeInfo first, NodeInfo second) {
        return first.port() == second.port() && first.host().equals(second.host());
    }

    /** A seed's labels are known only from the topology. */
    private boolean isInOtherRegion(NodeInfo node, NodeInfo localNode) {
        return activeNodes.stream()
                .anyMatch(active ->
                        hasSameAddress(active, node) && !active.region().equals(localNode.region()));
    }

    private void startFetch() {
        if (!fetching && !queuedCallbacks.isEmpty()) {
            fetching = true;
            Fetch fetch = new Fetch(queuedCallbacks, listCandidates());
            queuedCallbacks = new ArrayList<>();
            fetch.callNextCandidate();
        }
    }

    /** Alternates between the local and the other nodes, because either group may be unreachable as a whole. */
    private List<NodeInfo> listCandidates() {
        List<NodeInfo> others = new ArrayList<>(seeds);
        for (Topology.NodeEntry node : snapshot.getNodes()) {
            if (node.state() != Topology.NodeState.RETIRED) {
                others.add(node.info());
            }
        }
        for (NodeInfo node : caller.getRecentNodes()) {
            if (node.id() != 0 && snapshot.getNode(node.id()) == null) {
                others.add(node);
            }
        }
        Collections.shuffle(others, loop.getRandom());
        // Secondary nodes are called only if the first candidate fails.
        others.stream()
                .filter(node -> !node.isSecondary())
                .findFirst()
                .ifPresent(primary -> Collections.swap(others, 0, others.indexOf(primary)));
        List<NodeInfo> localNodes = snapshot.getVersion() == 0 ? knownNodes : listLocalNodes();
        Set<NodeInfo> candidates = new LinkedHashSet<>();
        if (nextNode != null) {
            candidates.add(nextNode);
            nextNode = null;
        }
        if (!localNodes.isEmpty() && lastResponder != null && isInOtherRegion(lastResponder, localNodes.getFirst())) {
            // The node asks the catalog, which may be in a third region.
            candidates.add(localNodes.getFirst());
        }
        if (lastResponder != null && (others.contains(lastResponder) || knownNodes.contains(lastResponder))) {
            candidates.add(lastResponder);
        }
        // Each failed fetch continues the list, so that every known node gets its turn.
        int offset = failedFetchCount * MAX_CANDIDATES / 2;
        for (int index = 0; index < MAX_CANDIDATES; index++) {
            if (index < localNodes.size()) {
                candidates.add(localNodes.get((offset + index) % localNodes.size()));
            }
            if (index < others.size()) {
                candidates.add(others.get(index));
            }
        }
        return new ArrayList<>(candidates.stream().limit(MAX_CANDIDATES).toList());
    }

    /** Returns a few nodes of each local site, the first of each site before the second of any. Each client has its own order. */
    private List<NodeInfo> listLocalNodes() {
        List<List<NodeInfo>> nodesBySite = listLocalSites().stream()
                .map(site -> activeNodes.stream()
                        .filter(node -> node.site().equals(site))
                        .toList())
                .toList();
        return IntStream.range(0, MAX_NODES_PER_SITE)
                .boxed()
                .flatMap(index -> nodesBySite.stream()
                        .filter(nodes -> index < nodes.size())
                        .map(nodes -> nodes.get(index)))
                .toList();
    }

    private void reportKnownNodes() {
        if (knownNodesListener != null && snapshot.getVersion() > 0) {
            knownNodesListener.accept(Stream.concat(listLocalNodes().stream(), activeNodes.stream())
                    .distinct()
                    .limit(MAX_KNOWN_NODE_COUNT)
                    .toList());
        }
    }

    private final class Fetch {
        private final List<Runnable> callbacks;
        private final List<NodeInfo> candidates;
        private final List<Cancellable> calls = new ArrayList<>();
        private final long startMs = loop.getMonotonicMs();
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
                if (changes.topology().version() > snapshot.getVersion()) {
                    snapshot = snapshot.merge(changes.topology());
                    activeNodes = snapshot.listActiveNodes(orderKey);
                    activeNodes.stream()
                            .filter(active -> !knownNodes.isEmpty() && hasSameAddress(active, knownNodes.getFirst()))
                            .forEach(active -> sites.setRememberedSite(active.site()));
                }
                if (changes.wallClockMs() > 0) {
                    clockListener.accept(changes.wallClockMs() + loop.getMonotonicMs() - startMs);
                }
                lastResponder = node;
                failedFetchCount = 0;
                sites.setResponderSite(changes.site());
                reportKnownNodes();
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
                failedFetchCount = (failedFetchCount + 1) % MAX_KNOWN_NODE_COUNT;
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
