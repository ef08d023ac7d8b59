package io.postrider.routing;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.CodeMapper;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Backoff;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.EventLoop;
import io.postrider.protocol.runtime.Network;
import io.postrider.protocol.topology.Membership;
import io.postrider.protocol.topology.TopologySource;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Calls the leaders of shards. It keeps state only for the shards that it has called. */
public final class ShardCaller {
    private static final int MAX_NAMED_SITE_COUNT = 8;

    private final EventLoop loop;
    private final RpcCaller caller;
    private final TopologySource topology;
    private final CodeUploader uploader =
            new CodeUploader((shardId, request, callback) -> getRoute(shardId).callLeader(request, callback));
    private final Int2ObjectOpenHashMap<ShardRoute> routes = new Int2ObjectOpenHashMap<>();
    private final HandshakeRelays relays;
    private IntConsumer outageListener = _ -> {};

    public ShardCaller(EventLoop loop, Network network, RpcCaller caller, TopologySource topology) {
        this.loop = loop;
        this.caller = caller;
        this.topology = topology;
        relays = new HandshakeRelays(caller, topology, routes.values());
        network.addDisconnectListener(peer -> List.copyOf(routes.values()).forEach(route -> route.onDisconnect(peer)));
    }

    /**
     * Retries until a leader responds or the call is cancelled. A request without code is encoded before this returns. After a
     * partial response, the call ends with {@code Done} where it would otherwise be retried.
     */
    public ShardCall callShard(int shardId, Request request, Consumer<Response> callback) {
        return CodeMapper.mayHaveCode(request)
                ? uploader.callShard(shardId, request, callback)
                : getRoute(shardId).callLeader(request, callback);
    }

    /** Opens the connection to the leader of {@code shardId} ahead of the first call. */
    public void connectToShard(int shardId) {
        getRoute(shardId).connectToLeader();
    }

    boolean isRemoteNode(NodeInfo node) {
        return relays.isRemote(node);
    }

    /** Returns whether the assumed leader of {@code shardId} is in another region. */
    public boolean isRemoteShard(int shardId) {
        return getRoute(shardId).getTracker().hasRemoteLeader();
    }

    /** Returns whether calls no longer wait for the handshake that {@link #connectToShard} starts. */
    public boolean isConnectedToShard(int shardId) {
        return getRoute(shardId).isConnected();
    }

    /** Also retries, with backoff, after each failure for which {@code retryCondition} holds. */
    public Cancellable callWithRetry(
            int shardId, Request request, Predicate<Failure> retryCondition, Consumer<Response> callback) {
        return new RetriedCall(shardId, request, retryCondition, callback);
    }

    public Cancellable callUntilAvailable(int shardId, Request request, Consumer<Response> callback) {
        return callWithRetry(shardId, request, failure -> failure.code() == ErrorCode.UNAVAILABLE, callback);
    }

    /** Reports, at growing intervals, each shard that has open calls and has had no reachable leader for seconds. */
    public void addOutageListener(IntConsumer listener) {
        outageListener = outageListener.andThen(listener);
    }

    /** Returns a clause for the message of a timeout that names the sites which keep open calls waiting, or an empty string. */
    public String describeSilentSites() {
        List<String> sites = routes.values().stream()
                .flatMap(route -> route.getTracker().listSilentSites())
                .distinct()
                .sorted()
                .map(site -> "'" + site + "'")
                .toList();
        int omittedCount = Math.max(0, sites.size() - MAX_NAMED_SITE_COUNT);
        return sites.isEmpty()
                ? ""
                : "; no response from site" + (sites.size() == 1 ? " " : "s ")
                        + String.join(", ", sites.subList(0, sites.size() - omittedCount))
                        + (omittedCount == 0 ? "" : " and " + omittedCount + " more");
    }

    public void learnMembership(Membership membership) {
        getRoute(membership.shardId()).getTracker().learnMembership(membership);
    }

    @Nullable
    public NodeInfo getConfirmedLeader(int shardId, long maxAgeMs) {
        ShardRoute route = routes.get(shardId);
        return route == null ? null : route.getTracker().getConfirmedLeader(maxAgeMs);
    }

    private ShardRoute getRoute(int shardId) {
        ShardRoute route = routes.get(shardId);
        if (route == null) {
            route = new ShardRoute(shardId, loop, caller, topology, relays, id -> outageListener.accept(id));
            routes.put(shardId, route);
        }
        return route;
    }

    private final class RetriedCall implements ShardCall {
        private final int shardId;
        private final Request request;
        private final Predicate<Failure> retryCondition;
        private final Consumer<Response> callback;
        private ShardCall attempt;
        private Cancellable retryTimer = Cancellable.NONE;
        private int retryCount;

        RetriedCall(int shardId, Request request, Predicate<Failure> retryCondition, Consumer<Response> callback) {
            this.shardId = shardId;
            this.request = request;
            this.retryCondition = retryCondition;
            this.callback = callback;
            attempt = callShard(shardId, request, this::onResponse);
        }

        private void onResponse(Response response) {
            if (response instanceof Failure failure && retryCondition.test(failure)) {

                retryTimer = Backoff.DEFAULT.scheduleRetry(
                        loop, retryCount++, () -> attempt = callShard(shardId, request, this::onResponse));
            } else {
                callback.accept(response);
            }
        }

        @Override
        public boolean isRetransmitted() {
            return retryCount > 0 || attempt.isRetransmitted();
        }

        @Override
        public void cancel() {
            retryTimer.cancel();
            attempt.cancel();
        }
    }
}
