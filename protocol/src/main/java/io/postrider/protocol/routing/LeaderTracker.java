package io.postrider.protocol.routing;

import io.postrider.protocol.cluster.Membership;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.Topology;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.EventLoop;
import io.postrider.protocol.runtime.Peer;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the leader of one shard.
 *
 * <p>The preferred leader is assumed at first. A search pings the voters in rounds until one says that it leads. A
 * silent leader stays the leader during a search, so a slow one costs only pings.
 */
final class LeaderTracker {
    static final int SILENCE_TIMEOUT_MS = 250;
    private static final int MIN_PING_TIMEOUT_MS = 500;
    private static final int MAX_PING_TIMEOUT_MS = 10_000;
    private static final int PING_TIMEOUT_DIVISOR = 4;
    private static final int MIN_ROUND_INTERVAL_MS = 20;
    private static final int MAX_ROUND_INTERVAL_MS = 1000;
    /** The round interval is this fraction of the outage so far, which bounds both the added delay and the load. */
    private static final int ROUND_INTERVAL_DIVISOR = 40;

    private static final int FIRST_OUTAGE_REPORT_MS = 3000;
    private static final int MAX_OUTAGE_REPORT_INTERVAL_MS = 15_000;

    private final int shardId;
    private final EventLoop loop;
    private final RpcCaller caller;
    private final TopologySource topology;
    private final Listener listener;
    private @Nullable Membership membership;
    private @Nullable NodeInfo leader;
    private @Nullable Search search;
    private boolean confirmed;
    private long confirmedAtNs;
    private long lastSearchAtNs;

    interface Listener {
        void onLeaderFound();

        /** Called at growing intervals while no leader responds. */
        void onOutage();
    }

    LeaderTracker(int shardId, EventLoop loop, RpcCaller caller, TopologySource topology, Listener listener) {
        this.shardId = shardId;
        this.loop = loop;
        this.caller = caller;
        this.topology = topology;
        this.listener = listener;
        lastSearchAtNs = loop.getNanoTime() - TimeUnit.MILLISECONDS.toNanos(MIN_ROUND_INTERVAL_MS);
        Topology.ShardEntry entry = topology.getSnapshot().getShard(shardId);
        if (entry != null) {
            for (NodeInfo voter : entry.membership().voters()) {
                if (voter.id() == entry.preferredLeaderId()) {
                    leader = getCatalogInfo(voter);
                }
            }
        }
    }

    /** Returns the assumed leader. */
    @Nullable
    NodeInfo getLeader() {
        return leader;
    }

    /** Returns the leader if it responded within {@code maxAgeMs} and has not come under suspicion since. */
    @Nullable
    NodeInfo getConfirmedLeader(long maxAgeMs) {
        return confirmed && search == null && getElapsedMs(confirmedAtNs) <= maxAgeMs ? leader : null;
    }

    void learnMembership(@Nullable Membership reported) {
        if (reported != null && (membership == null || reported.version() >= membership.version())) {
            membership = reported;
        }
    }

    /** Records a response that only a leader gives. */
    void recordResponse(long nodeId) {
        if (leader != null && leader.id() == nodeId) {
            confirmed = true;
            confirmedAtNs = loop.getNanoTime();
            stopSearch();
        }
    }

    void recordNotLeader(long nodeId, Response.NotLeader response) {
        learnMembership(response.membership());
        if (leader != null && leader.id() == nodeId) {
            clearLeader();
        }
    }

    void recordDisconnect(Peer peer) {
        if (search != null) {
            search.closePings(peer);
        }
    }

    void clearLeader() {
        leader = null;
        confirmed = false;
        if (search != null && search.leaderOnly) {
            stopSearch();
            startSearch();
        }
    }

    void clearConfirmation() {
        confirmed = false;
    }

    void startSearch() {
        if (search == null) {
            search = new Search();
            // A node that confirms pings but fails calls must not cause a busy loop.
            if (getElapsedMs(lastSearchAtNs) < MIN_ROUND_INTERVAL_MS) {
                search.scheduleRound(MIN_ROUND_INTERVAL_MS);
            } else {
                search.runRound();
            }
        }
    }

    void stopSearch() {
        if (search != null) {
            search.cancel();
            search = null;
        }
    }

    /** Lists a voter twice if its address has changed, since either the catalog or the shard may be out of date. */
    private Set<NodeInfo> getVoters() {
        Topology.ShardEntry entry = topology.getSnapshot().getShard(shardId);
        if (entry != null && (membership == null || entry.membership().version() > membership.version())) {
            membership = entry.membership();
        }
        Set<NodeInfo> voters = new LinkedHashSet<>();
        if (membership != null) {
            membership.voters().forEach(voter -> voters.add(getCatalogInfo(voter)));
            voters.addAll(membership.voters());
        }
        return voters;
    }

    private NodeInfo getCatalogInfo(NodeInfo node) {
        Topology.NodeEntry entry = topology.getSnapshot().getNode(node.id());
        return entry == null ? node : entry.info();
    }

    private long getElapsedMs(long sinceNs) {
        return TimeUnit.NANOSECONDS.toMillis(loop.getNanoTime() - sinceNs);
    }

    private record Ping(RpcCaller.Exchange exchange, Peer peer, long sentAtNs) {}

    private final class Search implements Cancellable {
        private final long startedAtNs = loop.getNanoTime();
        private final Map<NodeInfo, Ping> pings = new LinkedHashMap<>();
        private Cancellable timer = Cancellable.NONE;
        private long nextOutageReportMs = FIRST_OUTAGE_REPORT_MS;
        private int roundCount;
        private boolean leaderOnly;
        private boolean refreshing;

        void runRound() {
            lastSearchAtNs = loop.getNanoTime();
            leaderOnly = roundCount++ == 0 && leader != null;
            if (leaderOnly) {
                pingNode(Objects.requireNonNull(leader));
                scheduleRound(SILENCE_TIMEOUT_MS);
                return;
            }
            Set<NodeInfo> voters = getVoters();
            voters.forEach(this::pingNode);
            long elapsedMs = getElapsedMs(startedAtNs);
            if (voters.isEmpty()) {
                timer = Backoff.DEFAULT.scheduleRetry(loop, roundCount, this::runRound);
                refreshTopology();
            } else {
                scheduleRound(
                        Math.clamp(elapsedMs / ROUND_INTERVAL_DIVISOR, MIN_ROUND_INTERVAL_MS, MAX_ROUND_INTERVAL_MS));
            }
            if (elapsedMs >= nextOutageReportMs) {
                nextOutageReportMs = elapsedMs + Math.min(elapsedMs, MAX_OUTAGE_REPORT_INTERVAL_MS);
                refreshTopology();
                listener.onOutage();
            }
        }

        void scheduleRound(long delayMs) {
            timer = Backoff.scheduleWithJitter(loop, delayMs, this::runRound);
        }

        private void refreshTopology() {
            if (!refreshing) {
                refreshing = true;
                topology.refresh(() -> {
                    refreshing = false;
                    if (search == this) {
                        getVoters().forEach(this::pingNode);
                    }
                });
            }
        }

        private void pingNode(NodeInfo node) {
            Ping previous = pings.get(node);
            // A silent node may be overloaded, and would stay so if thousands of callers kept their ping rate.
            long timeoutMs = Math.clamp(
                    getElapsedMs(startedAtNs) / PING_TIMEOUT_DIVISOR, MIN_PING_TIMEOUT_MS, MAX_PING_TIMEOUT_MS);
            if (previous != null && getElapsedMs(previous.sentAtNs()) < timeoutMs) {
                return;
            }
            RpcCaller.Exchange exchange = previous != null
                    ? previous.exchange()
                    : caller.openExchange(
                            shardId, new ClusterRequest.Ping(), (_, response) -> onResponse(node, response));
            Peer peer = caller.getPeer(node, shardId);
            pings.put(node, new Ping(exchange, peer, loop.getNanoTime()));
            exchange.sendTo(peer);
        }

        private void onResponse(NodeInfo node, Response response) {
            Objects.requireNonNull(pings.remove(node)).exchange().close();
            if (response instanceof Response.NotLeader notLeader) {
                recordNotLeader(node.id(), notLeader);
            } else if (response instanceof Response.Done) {
                leader = node;
                recordResponse(node.id());
                listener.onLeaderFound();
            }
        }

        void closePings(Peer peer) {
            for (Iterator<Ping> iterator = pings.values().iterator(); iterator.hasNext(); ) {
                Ping ping = iterator.next();
                if (ping.peer() == peer) {
                    ping.exchange().close();
                    iterator.remove();
                }
            }
        }

        @Override
        public void cancel() {
            timer.cancel();
            pings.values().forEach(ping -> ping.exchange().close());
        }
    }
}
