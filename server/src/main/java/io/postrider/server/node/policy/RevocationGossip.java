package io.postrider.server.node.policy;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.ClusterResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.runtime.EventLoop;
import io.postrider.protocol.runtime.Principal;
import io.postrider.protocol.topology.Assignment;
import io.postrider.protocol.topology.ControllerSet;
import io.postrider.protocol.topology.ShardPlan;
import io.postrider.routing.access.Router;
import io.postrider.server.node.discovery.AddressBook;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Spreads revocations between the replicas of each shard, for nodes that miss the catalog's rollout. Any thread may call it. */
public final class RevocationGossip {
    private static final int CALL_TIMEOUT_MS = 3000;

    /** Lets the catalog's rollout reach most peers first, so that few fetch a copy. */
    private static final int ANNOUNCEMENT_DELAY_MS = 1000;

    private static final long CHECK_INTERVAL_NS = TimeUnit.SECONDS.toNanos(5);

    private final long ownNodeId;
    private final ControllerCache cache;
    private final AddressBook addresses;
    private final Router router;
    private final EventLoop loop;
    private final Supplier<@Nullable Assignment> assignment;
    private volatile long nextCheckAtNs;
    private long observedVersion;
    private int checkCount;

    private record Peer(NodeInfo node, int shardId) {}

    public RevocationGossip(
            long ownNodeId,
            ControllerCache cache,
            AddressBook addresses,
            Router router,
            Supplier<@Nullable Assignment> assignment) {
        this.ownNodeId = ownNodeId;
        this.cache = cache;
        this.addresses = addresses;
        this.router = router;
        this.assignment = assignment;
        loop = router.getLoop();
        nextCheckAtNs = loop.getNanoTime();
        cache.setRevocationListener(
                () -> loop.schedule(ANNOUNCEMENT_DELAY_MS, TimeUnit.MILLISECONDS, this::exchangeVersions));
    }

    /** Like {@link ControllerCache#checkRevocation}. While tokens are in use, it also looks for missed revocations. */
    public @Nullable Failure checkToken(Principal principal) {
        if (principal.token() != null && loop.getNanoTime() - nextCheckAtNs >= 0) {
            nextCheckAtNs = loop.getNanoTime() + CHECK_INTERVAL_NS;
            loop.execute(this::callNextPeer);
        }
        return cache.checkRevocation(principal);
    }

    /** Fetches the copy of a peer that has {@code version}, if that is newer. */
    public void observeVersion(long version) {
        if (version > cache.getVersion()) {
            loop.execute(() -> {
                if (version != observedVersion) {
                    observedVersion = version;
                    exchangeVersions();
                }
            });
        }
    }

    private void exchangeVersions() {
        listPeers().forEach(this::callPeer);
    }

    /** The catalog repeats its own rollout, and needs no call. */
    private void callNextPeer() {
        List<Peer> peers = listPeers();
        if (!peers.isEmpty()) {
            callPeer(peers.get(Math.floorMod(checkCount++, peers.size())));
        }
    }

    private List<Peer> listPeers() {
        Assignment current = assignment.get();
        List<Peer> peers = new ArrayList<>();
        Set<Long> listedIds = new HashSet<>(Set.of(ownNodeId));
        for (ShardPlan plan : current == null ? List.<ShardPlan>of() : current.plans()) {
            for (NodeInfo voter : plan.membership().voters()) {
                if (plan.getShardId() != ShardIds.CATALOG && listedIds.add(voter.id())) {
                    peers.add(new Peer(voter, plan.getShardId()));
                }
            }
        }
        return peers;
    }

    private void callPeer(Peer peer) {
        ClusterRequest request = new ClusterRequest.GetControllers(cache.getVersion());
        router.callNode(addresses.resolveNode(peer.node()), peer.shardId(), request, CALL_TIMEOUT_MS, response -> {
            ControllerSet newer = response instanceof ClusterResponse.ControllerLease copy ? copy.controllers() : null;
            if (newer != null) {
                cache.offerCopy(newer, loop, () -> {});
            }
        });
    }
}
