package io.postrider.routing;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Backoff;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.EventLoop;
import io.postrider.protocol.runtime.Peer;
import io.postrider.protocol.topology.Membership;
import io.postrider.protocol.topology.Topology;
import io.postrider.protocol.topology.TopologySource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the leader of one shard.
 *
 * <p>The preferred leader is assumed at first. A search pings the voters in rounds until one says that it leads. A
 * silent leader stays the leader during a search, so a slow one costs only pings.
 *
 * <p>A leader that other nodes reach, but this caller does not, is called through one of them. See journal/design/lost-links.md.
 */
final class LeaderTracker {
    private static final int MIN_LEADER_PING_TIMEOUT_MS = 40;
    private static final int MAX_LEADER_PING_TIMEOUT_MS = 250;
    private static final int MIN_RELAY_DELAY_MS = 250;
    private static final int MAX_RELAY_DELAY_MS = 8000;
    private static final int RELAY_DELAY_RESET_MS = 30_000;
    private static final int REMOTE_RELAY_DELAY_MS = 1000;
    private static final int REMOTE_RELAY_COUNT = 2;
    private static final int MIN_PING_TIMEOUT_MS = 500;
    private static final int MAX_PING_TIMEOUT_MS = 10_000;

    /** With the longest round interval, this stays below the time after which a new leader takes a client for dead. */
    private static final int MAX_POLLING_PING_TIMEOUT_MS = 1500;

    private static final int PING_TIMEOUT_DIVISOR = 4;
    private static final int MIN_ROUND_INTERVAL_MS = 20;
    private static final int MAX_ROUND_INTERVAL_MS = 1000;
    /** The round interval is this fraction of the outage so far, which bounds both the added delay and the load. */
    private static final int ROUND_INTERVAL_DIVISOR = 40;

    private static final int FIRST_OUTAGE_REPORT_MS = 3000;
    private static final int MAX_OUTAGE_REPORT_INTERVAL_MS = 15_000;
    private static final int CONNECTION_INTERVAL_MS = 1000;
    private static final int WATCH_TIMEOUT_MS = 120_000;

    /** For this long after an announcement, a search begins at the announced successor. */
    private static final int SUCCESSOR_EXPIRY_MS = 3000;

    private final int shardId;
    private final EventLoop loop;
    private final RpcCaller caller;
    private final TopologySource topology;
    private final HandshakeRelays relays;
    private final Listener listener;
    private @Nullable Membership membership;
    private @Nullable NodeInfo leader;
    private @Nullable NodeInfo relay;
    private @Nullable Search search;
    private @Nullable NodeInfo successor;
    private long announcedAtNs;
    private Cancellable watch = Cancellable.NONE;
    private long watchedLeaderId;
    /** Whether {@link #relay} is used only until the connection to the leader is established. */
    private boolean isRelayingHandshake;

    private boolean confirmed;
    private long confirmedAtNs;
    private long lastSearchAtNs;
    private long relayChosenAtNs;
    private long directPingAtNs;
    private long nextConnectionAtNs;
    /** The preferred leader, if it has answered as a follower on its current connection. */
    private long connectedPreferredId;

    private long relayDelayMs = MIN_RELAY_DELAY_MS;
    private long leaderPingTimeoutMs = MIN_LEADER_PING_TIMEOUT_MS;

    interface Listener {
        void onLeaderFound();

        void onLeaderReplaced();

        /** Called at growing intervals while no leader responds. */
        void onOutage();

        /** Returns how long a slow link may take for the largest open request, behind which a direct ping waits. */
        long estimateTransmissionMs();

        /** Returns whether a client's poll for timer queries awaits the leader. */
        boolean hasOpenPoll();
    }

    LeaderTracker(
            int shardId,
            EventLoop loop,
            RpcCaller caller,
            TopologySource topology,
            HandshakeRelays relays,
            Listener listener) {
        this.shardId = shardId;
        this.loop = loop;
        this.caller = caller;
        this.topology = topology;
        this.relays = relays;
        this.listener = listener;
        lastSearchAtNs = loop.getNanoTime() - TimeUnit.MILLISECONDS.toNanos(MIN_ROUND_INTERVAL_MS);
        relayChosenAtNs = lastSearchAtNs;
        directPingAtNs = lastSearchAtNs;
        nextConnectionAtNs = lastSearchAtNs;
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
    Peer getLeaderPeer() {
        return leader == null ? null : getPeer(new Path(leader, relay));
    }

    boolean hasLeader() {
        return leader != null;
    }

    boolean hasRemoteLeader() {
        return leader != null && relays.isRemote(leader);
    }

    /** The confirmation of such a leader is not worth a round trip of waiting. */
    boolean hasPathToRemoteLeader() {
        return leader != null && (isRelayingHandshake || (caller.isConnected(leader, shardId) && hasRemoteLeader()));
    }

    /** Starts the connection to the assumed leader, if a relay can pass on the calls meanwhile. */
    void relayDuringHandshake() {
        if (leader == null || relay != null || search != null) {
            return;
        }
        relay = relays.findRelay(leader, shardId);
        if (relay != null) {
            isRelayingHandshake = true;
            pingDirectly(leader);
            listener.onLeaderFound();
        }
    }

    /** Leaves that relay one round trip before the answer to the ping would. */
    void checkHandshake() {
        if (isRelayingHandshake && leader != null && caller.isConnected(leader, shardId)) {
            isRelayingHandshake = false;
            relay = null;
            listener.onLeaderFound();
        }
    }

    /** Returns the time since the leader's last response, or the maximum if it has given none. */
    long getSilenceMs() {
        return confirmed ? getElapsedMs(confirmedAtNs) : Long.MAX_VALUE;
    }

    /** Returns the leader if it responded within {@code maxAgeMs} and has not come under suspicion since. */
    @Nullable
    NodeInfo getConfirmedLeader(long maxAgeMs) {
        return confirmed && search == null && getElapsedMs(confirmedAtNs) <= maxAgeMs ? leader : null;
    }

    /** Returns the sites of the voters that have answered no ping of the current search. */
    Stream<String> listSilentSites() {
        Search current = search;
        return current == null || current.roundCount < 2
                ? Stream.empty()
                : getVoters().stream().map(NodeInfo::site).filter(site -> !current.respondingSites.contains(site));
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
            if (relay != null && getElapsedMs(directPingAtNs) >= MAX_ROUND_INTERVAL_MS) {
                pingDirectly(leader);
            }
            if (nodeId == connectedPreferredId) {
                connectedPreferredId = 0;
            } else if (confirmedAtNs - nextConnectionAtNs >= 0) {
                connectToPreferredLeader(nodeId);
            }
        }
    }

    /** The handshakes of all callers would otherwise delay the first messages of a returning leader. */
    private void connectToPreferredLeader(long leaderId) {
        nextConnectionAtNs = confirmedAtNs + TimeUnit.MILLISECONDS.toNanos(CONNECTION_INTERVAL_MS);
        NodeInfo preferred = topology.getSnapshot().findPreferredLeader(shardId);
        if (preferred != null && preferred.id() != leaderId && preferred.id() != connectedPreferredId) {
            caller.callNode(preferred, shardId, new ClusterRequest.Ping(), CONNECTION_INTERVAL_MS, response -> {
                if (response instanceof Response.NotLeader) {
                    connectedPreferredId = preferred.id();
                }
            });
        }
    }

    /** Connects to the voter {@code nodeId}, to which the leader is about to transfer. A ping would make it suspect the leader. */
    void expectSuccessor(long nodeId) {
        NodeInfo expected = findSuccessor();
        if (expected == null || expected.id() != nodeId) {
            successor = getVoters().stream()
                    .filter(voter -> voter.id() == nodeId)
                    .findFirst()
                    .orElse(null);
            if (successor != null) {
                caller.callNode(
                        successor, shardId, new ClusterRequest.CheckEligibility(), CONNECTION_INTERVAL_MS, _ -> {});
            }
        }
        announcedAtNs = loop.getNanoTime();
    }

    private @Nullable NodeInfo findSuccessor() {
        return getElapsedMs(announcedAtNs) < SUCCESSOR_EXPIRY_MS ? successor : null;
    }

    private void pingDirectly(NodeInfo node) {
        directPingAtNs = loop.getNanoTime();
        caller.callNode(node, shardId, new ClusterRequest.Ping(), MAX_ROUND_INTERVAL_MS, response -> {
            if (response instanceof Response.Leading && relay != null && node.equals(leader)) {
                adoptPath(new Path(node, null));
            } else if (isRelayingHandshake && node.equals(leader)) {
                // The node may have stopped, which a relay does not report. Otherwise the search confirms the relay.
                isRelayingHandshake = false;
                listener.onLeaderReplaced();
            }
        });
    }

    private void adoptPath(Path path) {
        if (path.relay() != null && !path.relay().equals(relay)) {
            // Each change of path sends the open calls again, which must stay rare on a link that is only slow.
            relayDelayMs = Math.min(MAX_RELAY_DELAY_MS, 2 * getRelayDelayMs());
            relayChosenAtNs = loop.getNanoTime();
        }
        successor = path.node().equals(successor) ? null : successor;
        leader = path.node();
        isRelayingHandshake &= relay != null && relay.equals(path.relay());
        relay = path.relay();
        recordResponse(path.node().id());
        listener.onLeaderFound();
    }

    private long getRelayDelayMs() {
        return getElapsedMs(relayChosenAtNs) > RELAY_DELAY_RESET_MS ? MIN_RELAY_DELAY_MS : relayDelayMs;
    }

    private Peer getPeer(Path path) {
        return path.relay() == null
                ? caller.getPeer(path.node(), shardId)
                : new RelayPeer(
                        caller.getPeer(path.relay(), shardId), path.node().id(), shardId);
    }

    /** A fast response shows that the last ping met a pause, and not a long link. */
    void recordResponseTime(long responseTimeMs) {
        leaderPingTimeoutMs = Math.clamp(2 * responseTimeMs, MIN_LEADER_PING_TIMEOUT_MS, leaderPingTimeoutMs);
    }

    void recordNotLeader(long nodeId, Response.NotLeader response) {
        learnMembership(response.membership());
        NodeInfo preferred = topology.getSnapshot().findPreferredLeader(shardId);
        if (preferred != null && preferred.id() == nodeId) {
            connectedPreferredId = nodeId;
        }
        if (leader != null && leader.id() == nodeId) {
            clearLeader();
        }
    }

    void recordDisconnect(Peer peer) {
        connectedPreferredId = peer.getNodeId() == connectedPreferredId ? 0 : connectedPreferredId;
        if (search != null) {
            search.closePings(peer);
        }
    }

    /** Asks a follower to report the next election, of which a frozen leader would not tell the long polls that it holds. */
    void watchLeader() {
        if (leader == null || leader.id() == watchedLeaderId) {
            return;
        }
        long leaderId = leader.id();
        List<NodeInfo> followers =
                getVoters().stream().filter(voter -> voter.id() != leaderId).toList();
        if (followers.isEmpty()) {
            return;
        }
        watch.cancel();
        watchedLeaderId = leaderId;
        NodeInfo follower = followers.get(loop.getRandom().nextInt(followers.size()));
        watch = caller.callNode(
                follower, shardId, new ClusterRequest.WatchLeader(leaderId), WATCH_TIMEOUT_MS, response -> {
                    watchedLeaderId = 0;
                    if (response instanceof Response.NotLeader notLeader
                            && notLeader.leaderId() != 0
                            && notLeader.leaderId() != leaderId) {
                        recordNotLeader(leaderId, notLeader);
                        listener.onLeaderReplaced();
                    }
                });
    }

    void clearLeader() {
        leader = null;
        isRelayingHandshake = false;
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

    private record Path(NodeInfo node, @Nullable NodeInfo relay) {}

    private record Ping(RpcCaller.Exchange exchange, Peer peer, long sentAtNs) {}

    private final class Search implements Cancellable {
        private final long startedAtNs = loop.getNanoTime();
        private final Map<Path, Ping> pings = new LinkedHashMap<>();
        private final Set<String> respondingSites = new HashSet<>();
        private Cancellable timer = Cancellable.NONE;
        private long nextOutageReportMs = FIRST_OUTAGE_REPORT_MS;
        private long nextRemoteRelayMs = REMOTE_RELAY_DELAY_MS;
        private int roundCount;
        private boolean leaderOnly;
        private boolean refreshing;
        private boolean hasVoterResponded;

        void runRound() {
            lastSearchAtNs = loop.getNanoTime();
            NodeInfo expected = leader != null ? leader : findSuccessor();
            leaderOnly = roundCount++ == 0 && expected != null;
            if (leaderOnly) {
                pingPath(new Path(Objects.requireNonNull(expected), leader != null ? relay : null));
                timer = loop.schedule(leaderPingTimeoutMs, TimeUnit.MILLISECONDS, this::runRound);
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
            if (elapsedMs >= nextRemoteRelayMs && isRelayDue()) {
                nextRemoteRelayMs = elapsedMs + Math.min(elapsedMs, MAX_OUTAGE_REPORT_INTERVAL_MS);
                pingThroughOtherSites(voters);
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

        private boolean isRelayDue() {
            Peer leaderPeer = getLeaderPeer();
            return getElapsedMs(startedAtNs) >= getRelayDelayMs() + listener.estimateTransmissionMs()
                    && (leaderPeer == null || !leaderPeer.hasSlowTransfer());
        }

        /** If no voter responds, the link to their site may be lost. */
        private void pingThroughOtherSites(Set<NodeInfo> voters) {
            if (hasVoterResponded) {
                hasVoterResponded = false;
                return;
            }
            List<Topology.NodeEntry> nodes =
                    new ArrayList<>(topology.getSnapshot().getNodes());
            Collections.shuffle(nodes, loop.getRandom());
            Set<String> sites = new HashSet<>();
            voters.forEach(voter -> sites.add(voter.site()));
            nodes.stream()
                    .filter(node -> node.state() == Topology.NodeState.ACTIVE
                            && !node.info().isSecondary()
                            && sites.add(node.info().site()))
                    .limit(REMOTE_RELAY_COUNT)
                    .forEach(node -> voters.forEach(voter -> pingPath(new Path(voter, node.info()))));
        }

        private void pingNode(NodeInfo node) {
            pingPath(new Path(node, null));
        }

        private void pingPath(Path path) {
            Ping previous = pings.get(path);
            // A silent node may be overloaded, and would stay so if thousands of callers kept their ping rate.
            long timeoutMs = Math.clamp(
                    getElapsedMs(startedAtNs) / PING_TIMEOUT_DIVISOR, MIN_PING_TIMEOUT_MS, MAX_PING_TIMEOUT_MS);
            if (timeoutMs > MAX_POLLING_PING_TIMEOUT_MS && listener.hasOpenPoll()) {
                timeoutMs = MAX_POLLING_PING_TIMEOUT_MS;
            }
            if (previous != null && getElapsedMs(previous.sentAtNs()) < timeoutMs) {
                return;
            }
            RpcCaller.Exchange exchange = previous != null
                    ? previous.exchange()
                    : caller.openExchange(
                            shardId, new ClusterRequest.Ping(), (response, _) -> onResponse(path, response));
            Peer peer = getPeer(path);
            pings.put(path, new Ping(exchange, peer, loop.getNanoTime()));
            exchange.sendTo(peer);
        }

        private void onResponse(Path path, Response response) {
            Ping ping = Objects.requireNonNull(pings.remove(path));
            ping.exchange().close();
            if (response instanceof Response.NotLeader notLeader) {
                respondingSites.add(path.node().site());
                hasVoterResponded |= path.relay() == null;
                recordNotLeader(path.node().id(), notLeader);
                if (search == this
                        && path.relay() == null
                        && notLeader.leaderId() != path.node().id()
                        && isRelayDue()) {
                    getVoters().stream()
                            .filter(voter -> voter.id() == notLeader.leaderId())
                            .forEach(voter -> pingPath(new Path(voter, path.node())));
                }
            } else if (response instanceof Response.Leading) {
                leaderPingTimeoutMs = Math.clamp(
                        2 * getElapsedMs(ping.sentAtNs()), MIN_LEADER_PING_TIMEOUT_MS, MAX_LEADER_PING_TIMEOUT_MS);
                adoptPath(path);
            }
        }

        void closePings(Peer peer) {
            for (Iterator<Ping> iterator = pings.values().iterator(); iterator.hasNext(); ) {
                Ping ping = iterator.next();
                if (RelayPeer.getFirstHop(ping.peer()) == peer) {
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
