package io.postrider.server.node.discovery;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.Codec;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.ClusterResponse;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Backoff;
import io.postrider.protocol.runtime.EventLoop;
import io.postrider.protocol.topology.ClusterContact;
import io.postrider.protocol.topology.Membership;
import io.postrider.protocol.topology.Topology;
import io.postrider.protocol.topology.TopologySource;
import io.postrider.routing.access.Router;
import io.postrider.server.node.config.LoopEnvironment;
import io.postrider.server.node.config.NodeConfig;
import io.postrider.server.node.support.StateFile;
import io.postrider.server.node.support.Stopwatch;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the cluster and the addresses of silent nodes through the seeds, on loop 0.
 *
 * <p>A node that lacks nothing sends nothing, except that catalog replicas keep announcing the cluster to the seeds.
 * That is how a seed that lost its disk learns that it must not found another.
 */
public final class Discovery {
    private static final Logger LOGGER = LoggerFactory.getLogger(Discovery.class);
    private static final Codec<ClusterContact> CODEC = Codec.ofStored(ClusterContact.class);
    private static final Backoff ROUND_BACKOFF = new Backoff(50, 700);
    private static final int MIN_LOOKUP_INTERVAL_MS = 3000;
    private static final int MAX_LOOKUP_INTERVAL_MS = 30_000;

    /** Until a cluster exists, a seed with many callers tells each to pause for this time per caller. */
    private static final int PAUSE_MS_PER_CALLER = 3;

    private static final int MIN_PAUSED_CALLER_COUNT = 32;
    private static final int MAX_CLAIM_COUNT = 8192;
    /** Seeds that are all silent for this long may be overloaded, so a node then calls them ever more rarely. */
    private static final int SEED_SILENCE_TIMEOUT_MS = 2000;

    private static final int MAX_PROBE_INTERVAL_MS = 10_000;

    /** An empty seed calls the other acceptors itself before it can found a cluster, so they rarely need to announce. */
    private static final int ROUNDS_PER_ACCEPTOR_ANNOUNCEMENT = 16;

    private static final int ROUNDS_PER_LEADERLESS_ANNOUNCEMENT = 8;

    private final List<NodeInfo> seeds;
    private final AddressBook addresses;
    private final TopologySource topology;
    private final Consumer<ClusterContact> onClusterFound;
    private final EventLoop loop;
    private final Topology.NodeEntry self;
    private final StateFile<ClusterContact> file;
    private final Formation formation;
    private final AdaptiveCaller caller;
    private final Stopwatch uptime;
    private final Stopwatch lookupAge;
    private final Stopwatch seedSilence;

    /** The addresses of the nodes that called this one, oldest first. Only seeds and catalog replicas have many. */
    private final Long2ObjectLinkedOpenHashMap<NodeInfo> claims = new Long2ObjectLinkedOpenHashMap<>();

    private final Map<Long, NodeInfo> silentNodes = new LinkedHashMap<>();
    private final Set<NodeInfo> calledNodes = new HashSet<>();
    private volatile @Nullable ClusterContact contact;
    private volatile long catalogLeaderId;
    private @Nullable NodeInfo newestMirror;
    private @Nullable NodeInfo introducingSeed;
    private long newestTopologyVersion;
    private boolean hasLeaderlessReplica;
    private boolean hostsCatalog;
    private boolean isAcceptor;
    private boolean hasReportedConflict;
    private boolean isSeedBusy;
    private long roundCount;
    private long lookupIntervalMs = MIN_LOOKUP_INTERVAL_MS;
    private long nextProbeMs;
    private long probeCount;

    public Discovery(
            NodeConfig config,
            LoopEnvironment environment,
            Router router,
            AddressBook addresses,
            Consumer<ClusterContact> onClusterFound) {
        this.addresses = addresses;
        this.onClusterFound = onClusterFound;
        seeds = config.seeds();
        topology = router.getTopology();
        loop = environment.loop();
        self = new Topology.NodeEntry(config.node(), Topology.NodeState.ACTIVE, config.process());
        file = new StateFile<>(environment, "contact", CODEC);
        formation = new Formation(config, environment, router, this::onFounded);
        caller = new AdaptiveCaller(router);
        uptime = new Stopwatch(loop);
        lookupAge = new Stopwatch(loop);
        seedSilence = new Stopwatch(loop);
        contact = file.readValue();
    }

    /** May be called from any thread. */
    public @Nullable ClusterContact getContact() {
        return contact;
    }

    /** Returns the node that last acted as the catalog's leader, or 0. May be called from any thread. */
    public long getCatalogLeaderId() {
        return catalogLeaderId;
    }

    /** May be called from any thread. */
    public void setCatalogLeaderId(long nodeId) {
        catalogLeaderId = nodeId;
    }

    public Formation getFormation() {
        return formation;
    }

    public void start() {
        ClusterContact saved = contact;
        if (saved != null) {
            onClusterFound.accept(saved);
        }
        runRound();
    }

    /** Returns the seed that last answered this process before it knew a cluster, if any did. */
    public @Nullable NodeInfo getIntroducingSeed() {
        return introducingSeed;
    }

    /** Returns a caller whose topology is newer than that of this node, once for each of its calls. */
    public @Nullable NodeInfo takeNewerMirror() {
        boolean isNewer = newestTopologyVersion > topology.getSnapshot().getVersion();
        newestTopologyVersion = 0;
        return isNewer ? newestMirror : null;
    }

    public void setHostsCatalog(boolean isHosted) {
        hostsCatalog = isHosted;
    }

    /** Starts a search for newer addresses of {@code nodes}. May be called from any thread. */
    public void reportSilentNodes(List<NodeInfo> nodes) {
        loop.execute(() -> {
            nodes.forEach(node -> silentNodes.put(node.id(), node));
            // A replica without a leader reports all members.
            hasLeaderlessReplica |= silentNodes.remove(self.info().id()) != null;
        });
    }

    /** May be called from any thread. */
    public void reportCatalogMembership(Membership membership) {
        loop.execute(() -> learnCatalog(membership));
    }

    public void learnCatalog(Membership membership) {
        ClusterContact current = contact;
        if (current != null) {
            learnContact(new ClusterContact(current.founders(), membership));
        }
    }

    public Response onDiscover(ClusterRequest.Discover request) {
        NodeInfo sender = request.sender().info();
        claims.putAndMoveToLast(sender.id(), sender);
        if (claims.size() > MAX_CLAIM_COUNT) {
            claims.removeFirst();
        }
        addresses.offerAddress(sender);
        if (request.topologyVersion() >= newestTopologyVersion) {
            newestTopologyVersion = request.topologyVersion();
            newestMirror = sender;
        }
        learnContact(request.contact());
        if (contact == null) {
            formation.addCandidate(request.sender());
        }
        boolean isBusy = contact == null && claims.size() > MIN_PAUSED_CALLER_COUNT;
        return new ClusterResponse.Discovered(
                contact, listAddresses(request.silentIds()), isBusy ? PAUSE_MS_PER_CALLER * claims.size() : 0);
    }

    private List<NodeInfo> listAddresses(List<Long> nodeIds) {
        List<NodeInfo> known = new ArrayList<>(List.of(self.info()));
        for (long nodeId : nodeIds) {
            NodeInfo claim = claims.get(nodeId);
            if (claim != null) {
                known.add(claim);
            }
            Topology.NodeEntry entry = topology.getSnapshot().getNode(nodeId);
            if (entry != null && !entry.info().equals(claim)) {
                known.add(entry.info());
            }
        }
        return known;
    }

    private void runRound() {
        ClusterContact current = contact;
        Set<NodeInfo> targets = new LinkedHashSet<>();
        List<Long> silentIds = List.copyOf(silentNodes.keySet());
        // Only a seed is called before a cluster exists.
        boolean isFounding = current == null && !claims.isEmpty();
        if (isFounding || (hostsCatalog && (!isAcceptor || roundCount % ROUNDS_PER_ACCEPTOR_ANNOUNCEMENT == 0))) {
            targets.addAll(formation.getAcceptors());
        }
        if (current == null) {
            callNextSeed();
        }
        // A forced recovery must find this node, even through a seed that was down when it joined.
        if (hasLeaderlessReplica && roundCount % ROUNDS_PER_LEADERLESS_ANNOUNCEMENT == 0) {
            hasLeaderlessReplica = false;
            targets.addAll(formation.getAcceptors());
        }
        if (current == null) {
            formation.tryPropose();
        } else if (!silentIds.isEmpty() && lookupAge.getElapsedMs() >= lookupIntervalMs) {
            boolean isNewOutage = lookupAge.getElapsedMs() > 2 * MAX_LOOKUP_INTERVAL_MS;
            lookupIntervalMs =
                    isNewOutage ? MIN_LOOKUP_INTERVAL_MS : Math.min(MAX_LOOKUP_INTERVAL_MS, lookupIntervalMs * 3 / 2);
            lookupAge.restart();
            targets.add(chooseRandom(formation.getAcceptors()));
            targets.add(addresses.resolveNode(chooseRandom(current.catalog().voters())));
            silentNodes.values().forEach(node -> targets.add(addresses.resolveNode(node)));
            silentNodes.clear();
            listAddresses(silentIds).forEach(addresses::offerAddress);
        }
        targets.forEach(target -> callNode(target, silentIds));
        int retryCount = (int) Math.min(++roundCount, 100);
        ROUND_BACKOFF.scheduleRetry(loop, current == null ? retryCount / 4 : retryCount + 4, this::runRound);
    }

    /** Keeps one call open, and stays with a seed that is busy, because each new connection costs the seed a TLS handshake. */
    private void callNextSeed() {
        if (!calledNodes.isEmpty() || uptime.getElapsedMs() < nextProbeMs) {
            return;
        }
        if (seedSilence.getElapsedMs() > SEED_SILENCE_TIMEOUT_MS) {
            long intervalMs = Math.min(MAX_PROBE_INTERVAL_MS, seedSilence.getElapsedMs() / 2);
            nextProbeMs =
                    uptime.getElapsedMs() + intervalMs / 2 + loop.getRandom().nextLong(intervalMs);
        }
        probeCount += isSeedBusy ? 0 : 1;
        callNode(seeds.get(Math.floorMod(self.info().id() + probeCount, seeds.size())), List.of());
    }

    private void callNode(NodeInfo node, List<Long> silentIds) {
        if (calledNodes.add(node)) {
            sendDiscover(node, silentIds, () -> calledNodes.remove(node));
        }
    }

    private void sendDiscover(NodeInfo node, List<Long> silentIds, Runnable onDone) {
        caller.callNode(
                node,
                new ClusterRequest.Discover(
                        self, contact, silentIds, topology.getSnapshot().getVersion()),
                response -> {
                    isSeedBusy = response instanceof ClusterResponse.Discovered answer && answer.delayMs() > 0;
                    if (response instanceof ClusterResponse.Discovered discovered) {
                        seedSilence.restart();
                        isAcceptor |= discovered.addresses().getFirst().id()
                                        == self.info().id()
                                && formation.getAcceptors().contains(node);
                        if (contact == null) {
                            introducingSeed = node;
                            nextProbeMs = uptime.getElapsedMs() + discovered.delayMs();
                        }
                        learnContact(discovered.contact());
                        discovered.addresses().forEach(addresses::offerAddress);
                    }
                    onDone.run();
                });
    }

    private void onFounded(ClusterContact founded) {
        learnContact(founded);
        founded.founders().forEach(founder -> sendDiscover(founder.info(), List.of(), () -> {}));
    }

    private void learnContact(@Nullable ClusterContact reported) {
        ClusterContact current = contact;
        if (reported == null) {
            return;
        }
        if (current != null && !current.founders().equals(reported.founders())) {
            if (!hasReportedConflict) {
                hasReportedConflict = true;
                LOGGER.error(
                        "Another cluster has the same credentials and seeds; its catalog is on {}",
                        reported.catalog().voters());
            }
        } else if (current == null
                || current.catalog().version() < reported.catalog().version()) {
            contact = reported;
            file.writeValue(reported);
            if (current == null) {
                formation.stop();
                onClusterFound.accept(reported);
            }
        }
    }

    private NodeInfo chooseRandom(List<NodeInfo> nodes) {
        return nodes.get(loop.getRandom().nextInt(nodes.size()));
    }
}
