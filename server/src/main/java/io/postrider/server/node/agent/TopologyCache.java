package io.postrider.server.node.agent;

import io.postrider.core.catalog.CatalogShard;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ProcessInfo;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.codec.Codec;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.ClusterResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.EventLoop;
import io.postrider.protocol.runtime.Role;
import io.postrider.protocol.runtime.WorkBudget;
import io.postrider.protocol.topology.Assignment;
import io.postrider.protocol.topology.ClusterContact;
import io.postrider.protocol.topology.Membership;
import io.postrider.protocol.topology.ShardPlan;
import io.postrider.protocol.topology.Topology;
import io.postrider.protocol.topology.TopologySnapshot;
import io.postrider.routing.access.Router;
import io.postrider.server.node.config.LoopEnvironment;
import io.postrider.server.node.config.NodeConfig;
import io.postrider.server.node.discovery.CatalogClient;
import io.postrider.server.node.discovery.Discovery;
import io.postrider.server.node.support.CacheRefresher;
import io.postrider.server.node.support.StateFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The process's copy of the topology, saved on disk. Mirrors keep it current. Other nodes fetch it from a mirror once they serve.
 * Afterwards they ask the catalog for the changes that they need, and get those of their site from their peers.
 *
 * <p>Only {@link #getSnapshot} and {@link #schedulePrefetch} may be called off loop 0.
 */
public final class TopologyCache {
    private static final Codec<Topology> CODEC = Codec.ofStored(Topology.class);
    private static final int REFRESH_TIMEOUT_MS = 1000;
    private static final int FIRST_FETCH_TIMEOUT_MS = 4000;
    private static final int MIRROR_TIMEOUT_MS = 3000;
    private static final int MAX_PREFETCH_DELAY_MS = 5000;
    private static final int PEER_POLL_PERIOD_MS = 15_000;
    private static final int SAVE_DELAY_MS_PER_NODE = 5;
    private static final int PREFETCH_TIMEOUT_MS = 10_000;
    /** About four times the CPU time in which a small machine encodes and sends one node's entries. */
    private static final long COPY_COST_NS_PER_NODE = 50_000;

    private static final long MAX_COPY_BACKLOG_NS = TimeUnit.SECONDS.toNanos(1);

    private final NodeConfig config;
    private final Router router;
    private final CatalogClient catalog;
    private final Discovery discovery;
    private final Registration registration;
    private final EventLoop loop;
    private final StateFile<Topology> file;
    private final CacheRefresher refresher;
    private final WorkBudget copyBudget;
    private volatile TopologySnapshot snapshot = TopologySnapshot.EMPTY;
    private @Nullable CatalogShard localCatalog;
    private long requiredVersion;
    private volatile boolean isPrefetchScheduled;
    private boolean hasFetched;
    private boolean isPolling;
    private boolean isSaveScheduled;

    TopologyCache(
            NodeConfig config,
            LoopEnvironment environment,
            Router router,
            CatalogClient catalog,
            Discovery discovery,
            Registration registration) {
        this.config = config;
        this.router = router;
        this.catalog = catalog;
        this.discovery = discovery;
        this.registration = registration;
        loop = environment.loop();
        file = new StateFile<>(environment, "topology", CODEC);
        refresher = new CacheRefresher(loop, this::fetchChanges, () -> snapshot.getVersion() < requiredVersion);
        copyBudget = new WorkBudget(MAX_COPY_BACKLOG_NS, loop.getNanoTime());
        Topology saved = file.readValue();
        if (saved != null) {
            mergeChanges(saved);
        }
    }

    public TopologySnapshot getSnapshot() {
        return snapshot;
    }

    public void setLocalCatalog(@Nullable CatalogShard shard) {
        localCatalog = shard;
    }

    public void refresh(Runnable onDone) {
        refresher.awaitFetch(snapshot.getVersion() == 0 ? FIRST_FETCH_TIMEOUT_MS : REFRESH_TIMEOUT_MS, onDone);
    }

    /** A site that is later cut off finds its mailboxes only on the shards that the caches of its nodes list. */
    void requireShards(List<ShardPlan> plans) {
        if (!isPolling && !isMirror() && registration.getWaitReason().isEmpty()) {
            isPolling = true;
            schedulePrefetch();
            schedulePoll();
        }
        if (snapshot.getVersion() > 0
                && plans.stream()
                        .anyMatch(plan -> plan.isEstablished() && snapshot.getShard(plan.getShardId()) == null)) {
            refresher.startFetch();
        }
    }

    private boolean isMirror() {
        Assignment assignment = registration.getAssignment();
        return assignment != null && assignment.mirrorVersion() > 0;
    }

    /** Asks only the nodes with which this one shares a shard, so an idle node opens no further connection. */
    private void schedulePoll() {
        loop.schedule(PEER_POLL_PERIOD_MS, TimeUnit.MILLISECONDS, () -> {
            schedulePoll();
            if (snapshot.getVersion() > 0 && !isMirror()) {
                Objects.requireNonNull(registration.getAssignment()).plans().stream()
                        .flatMap(plan -> plan.membership().voters().stream())
                        .filter(peer -> peer.id() != config.node().id()
                                && peer.site().equals(config.node().site()))
                        .distinct()
                        .forEach(peer -> fetchFromNode(peer, MIRROR_TIMEOUT_MS, () -> {}));
            }
        });
    }

    void requireVersion(long version) {
        requiredVersion = Math.max(requiredVersion, version);
        refresher.catchUp();
    }

    /** Fetches once in the next seconds, so that a later move does not depend on the catalog. */
    public void schedulePrefetch() {
        if (!isPrefetchScheduled) {
            isPrefetchScheduled = true;
            loop.execute(() -> loop.schedule(
                    loop.getRandom().nextInt(MAX_PREFETCH_DELAY_MS), TimeUnit.MILLISECONDS, this::prefetchChanges));
        }
    }

    /** Answers a client. Whole copies are rate-limited, and the excess is redirected to other mirrors. */
    void serveClient(long afterVersion, Role role, Consumer<Response> responder) {
        // Calls to a catalog whose machines are gone fail more slowly than a forced recovery chooses its replicas.
        NodeInfo newerMirror = discovery.takeNewerMirror();
        if (newerMirror != null) {
            fetchFromNode(newerMirror, MIRROR_TIMEOUT_MS, () -> {});
        }
        // The cost of a copy follows the size of the refreshed topology.
        refresh(() -> answerClient(afterVersion, role, responder));
    }

    private void answerClient(long afterVersion, Role role, Consumer<Response> responder) {
        Assignment assignment = registration.getAssignment();
        if (afterVersion == 0
                && assignment != null
                && copyBudget.reserveTime(COPY_COST_NS_PER_NODE * snapshot.getNodeCount(), loop.getNanoTime())
                        == WorkBudget.REFUSED) {
            List<Membership> mirrors = assignment.systemShards();
            responder.accept(
                    new Response.NotLeader(0, mirrors.get(loop.getRandom().nextInt(1, mirrors.size()))));
        } else {
            responder.accept(new ClusterResponse.TopologyChanges(
                    listChanges(afterVersion, role), config.node().site(), loop.getWallClockMs()));
        }
    }

    /** All nodes of a cluster may do this together, so the catalog is asked only if the mirror has no copy. */
    private void prefetchChanges() {
        fetchFromMirror(PREFETCH_TIMEOUT_MS, () -> requireVersion(1));
    }

    /** Hides process ids and paths from devices. */
    Topology listChanges(long afterVersion, Role role) {
        Topology changes = snapshot.listChanges(afterVersion);
        List<Topology.NodeEntry> nodes = new ArrayList<>(changes.nodes());
        if (role == Role.DEVICE) {
            nodes.replaceAll(node -> new Topology.NodeEntry(
                    node.info(),
                    node.state(),
                    new ProcessInfo(0, "", node.process().httpUrl())));
        }
        return new Topology(snapshot.getVersion(), changes.limits(), nodes, changes.shards());
    }

    private void fetchChanges(Consumer<Boolean> callback) {
        Assignment assignment = registration.getAssignment();
        if (!hasFetched && assignment != null && assignment.mirrorVersion() == 0) {
            fetchFromMirror(MIRROR_TIMEOUT_MS, () -> fetchFromCatalog(callback));
        } else {
            fetchFromCatalog(callback);
        }
    }

    private void fetchFromCatalog(Consumer<Boolean> callback) {
        catalog.callCatalog(new ClusterRequest.ReadTopology(snapshot.getVersion()), response -> {
            onResponse(response);
            if (response instanceof Failure) {
                readLocalCatalog();

                fetchFromMirror(MIRROR_TIMEOUT_MS, () -> callback.accept(false));
            } else {
                hasFetched = true;
                callback.accept(true);
            }
        });
    }

    /** Without any topology, an operator could not even recover a catalog that has lost its quorum. */
    private void readLocalCatalog() {
        Topology applied =
                localCatalog == null || snapshot.getVersion() > 0 ? null : localCatalog.readAppliedTopology();
        if (applied != null) {
            onResponse(new ClusterResponse.TopologyChanges(applied));
        }
    }

    private void fetchFromMirror(int timeoutMs, Runnable onDone) {
        Assignment assignment = registration.getAssignment();
        List<NodeInfo> mirrors = assignment == null
                ? listInitialMirrors()
                : assignment.systemShards().stream()
                        .flatMap(shard -> shard.voters().stream())
                        .toList();
        fetchFromNode(mirrors.get(loop.getRandom().nextInt(mirrors.size())), timeoutMs, onDone);
    }

    private void fetchFromNode(NodeInfo mirror, int timeoutMs, Runnable onDone) {
        router.callNode(
                mirror,
                ShardIds.CATALOG,
                new ClusterRequest.GetCachedTopology(snapshot.getVersion()),
                timeoutMs,
                response -> {
                    onResponse(response);
                    onDone.run();
                });
    }

    /** The other seeds may all have left the cluster. */
    private List<NodeInfo> listInitialMirrors() {
        ClusterContact contact = discovery.getContact();
        List<NodeInfo> mirrors = new ArrayList<>(config.seeds());
        if (contact != null) {
            mirrors.addAll(contact.catalog().voters());
        }
        return mirrors;
    }

    private void onResponse(Response response) {
        if (!(response instanceof ClusterResponse.TopologyChanges(Topology changes, String _, long _))
                || changes.version() <= snapshot.getVersion()) {
            return;
        }
        mergeChanges(changes);
        if (!isSaveScheduled) {
            isSaveScheduled = true;
            loop.schedule((long) SAVE_DELAY_MS_PER_NODE * snapshot.getNodeCount(), TimeUnit.MILLISECONDS, () -> {
                isSaveScheduled = false;
                file.writeValue(listChanges(0, Role.NODE));
            });
        }
    }

    private void mergeChanges(Topology changes) {
        // Decoding gives each membership its own copies of its nodes, which would be most of the cache.
        Map<NodeInfo, NodeInfo> sharedNodes = new HashMap<>();
        for (Topology.NodeEntry node : changes.nodes()) {
            sharedNodes.put(node.info(), node.info());
        }
        List<Topology.ShardEntry> shards = new ArrayList<>();
        for (Topology.ShardEntry shard : changes.shards()) {
            Membership membership = shard.membership().mapNodes(node -> sharedNodes.computeIfAbsent(node, _ -> node));
            shards.add(new Topology.ShardEntry(membership, shard.preferredLeaderId()));
        }
        TopologySnapshot merged =
                snapshot.merge(new Topology(changes.version(), changes.limits(), changes.nodes(), shards));
        snapshot = merged;
    }
}
