package io.postrider.routing;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Backoff;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.EventLoop;
import io.postrider.protocol.topology.Topology;
import io.postrider.protocol.topology.TopologySnapshot;
import io.postrider.protocol.topology.TopologySource;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Calls the directory. In a large cluster, lookups and location updates go through the {@link DirectoryRelay} at the leader
 * of a data shard, so that most nodes and clients never connect to the directory. See journal/design/directory-relays.md.
 */
public final class DirectoryCaller {
    private static final int MAX_DIRECT_NODE_COUNT = 64;
    private static final int SHARDS_PER_RELAY = 32;
    private static final int NO_RELAY = -1;
    /** With jitter, it spreads the direct calls of all nodes over 20 s if the directory itself is unavailable. */
    private static final long NODE_RELAY_TIMEOUT_MS = 20_000;

    /** The loss of a relay's site must not delay a client's lookups by much more than a failover. */
    private static final long CLIENT_RELAY_TIMEOUT_MS = 1000;

    private static final long BYPASS_DURATION_NS = TimeUnit.MINUTES.toNanos(1);

    private final EventLoop loop;
    private final ShardCaller shards;
    private final TopologySource topology;
    private final @Nullable NodeInfo self;
    private final Set<RelayedCall> relayedCalls = new LinkedHashSet<>();
    private long topologyVersion;
    private int relayShardId = NO_RELAY;
    private long bypassEndNs;

    /** {@code self} is null in a client. */
    public DirectoryCaller(EventLoop loop, ShardCaller shards, TopologySource topology, @Nullable NodeInfo self) {
        this.loop = loop;
        this.shards = shards;
        this.topology = topology;
        this.self = self;
        bypassEndNs = loop.getNanoTime();
        shards.addOutageListener(shardId -> List.copyOf(relayedCalls).stream()
                .filter(call -> call.relayShardId == shardId)
                .forEach(RelayedCall::bypassRelay));
    }

    /** Retries until {@code directoryShardId} has answered with anything but {@code UNAVAILABLE}. */
    public Cancellable callDirectory(int directoryShardId, Request request, Consumer<Response> callback) {
        TopologySnapshot snapshot = topology.getSnapshot();
        if (snapshot.getVersion() != topologyVersion) {
            topologyVersion = snapshot.getVersion();
            relayShardId = chooseRelay(snapshot);
        }
        return relayShardId == NO_RELAY
                        || loop.getNanoTime() - bypassEndNs < 0
                        || DirectoryRelay.listNames(request).isEmpty()
                ? shards.callUntilAvailable(directoryShardId, request, callback)
                : new RelayedCall(relayShardId, directoryShardId, request, callback);
    }

    /** In each range of shard ids, the first shard of a primary node is a relay. Prefers those of the caller's region. */
    private int chooseRelay(TopologySnapshot snapshot) {
        if (snapshot.getNodes().stream()
                        .filter(node -> node.state() == Topology.NodeState.ACTIVE)
                        .count()
                <= MAX_DIRECT_NODE_COUNT) {
            return NO_RELAY;
        }
        String region = self == null ? findClientRegion(snapshot) : self.region();
        IntArrayList localIds = new IntArrayList();
        IntArrayList remoteIds = new IntArrayList();
        int maxShardId = snapshot.getShards().stream()
                .mapToInt(shard -> shard.membership().shardId())
                .filter(shardId -> !ShardIds.isCrossSiteShard(shardId))
                .max()
                .orElse(0);
        int relayRange = 0;
        for (int shardId = SHARDS_PER_RELAY; shardId <= maxShardId; shardId++) {
            Topology.ShardEntry shard = shardId / SHARDS_PER_RELAY > relayRange ? snapshot.getShard(shardId) : null;
            Topology.NodeEntry owner = shard == null ? null : snapshot.getNode(shard.preferredLeaderId());
            if (owner != null
                    && owner.state() == Topology.NodeState.ACTIVE
                    && !owner.info().isSecondary()) {
                relayRange = shardId / SHARDS_PER_RELAY;
                (owner.info().region().equals(region) ? localIds : remoteIds).add(shardId);
            }
        }
        IntArrayList candidates = localIds.isEmpty() ? remoteIds : localIds;
        long key = self == null ? loop.getRandom().nextLong() : self.id();
        return candidates.isEmpty() ? NO_RELAY : candidates.getInt(Math.floorMod(key, candidates.size()));
    }

    private String findClientRegion(TopologySnapshot snapshot) {
        String site = topology.listLocalSites().stream().findFirst().orElse("");
        return snapshot.getNodes().stream()
                .map(Topology.NodeEntry::info)
                .filter(node -> node.site().equals(site))
                .map(NodeInfo::region)
                .findFirst()
                .orElse("");
    }

    private final class RelayedCall implements Cancellable {
        private final int relayShardId;
        private final int directoryShardId;
        private final Request request;
        private final Consumer<Response> callback;
        private final Cancellable timer;
        private Cancellable step;

        RelayedCall(int relayShardId, int directoryShardId, Request request, Consumer<Response> callback) {
            this.relayShardId = relayShardId;
            this.directoryShardId = directoryShardId;
            this.request = request;
            this.callback = callback;
            relayedCalls.add(this);
            timer = Backoff.scheduleWithJitter(
                    loop, self == null ? CLIENT_RELAY_TIMEOUT_MS : NODE_RELAY_TIMEOUT_MS, this::bypassRelay);
            step = shards.callUntilAvailable(relayShardId, request, this::onResponse);
        }

        private void onResponse(Response response) {
            cancel();
            callback.accept(response);
        }

        void bypassRelay() {
            cancel();
            bypassEndNs = loop.getNanoTime() + BYPASS_DURATION_NS;
            step = shards.callUntilAvailable(directoryShardId, request, callback);
        }

        @Override
        public void cancel() {
            relayedCalls.remove(this);
            timer.cancel();
            step.cancel();
        }
    }
}
