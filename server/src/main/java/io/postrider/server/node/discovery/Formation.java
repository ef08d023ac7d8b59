package io.postrider.server.node.discovery;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.codec.Codec;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.ClusterResponse;
import io.postrider.protocol.rpc.ClusterResponse.FoundingVote;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.topology.ClusterContact;
import io.postrider.protocol.topology.Membership;
import io.postrider.protocol.topology.Topology.NodeEntry;
import io.postrider.routing.access.Router;
import io.postrider.server.node.config.LoopEnvironment;
import io.postrider.server.node.config.NodeConfig;
import io.postrider.server.node.support.StateFile;
import io.postrider.server.node.support.Stopwatch;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses the three founders of a cluster by single-decree Paxos, with the seeds as proposers and acceptors.
 *
 * <p>A seed that lost its disk has forgotten its votes. A proposer therefore waits for every acceptor that answers, any
 * of which may name a living cluster, and unless three or more acceptors all grant its ballot, it first leaves a living
 * cluster time to announce itself.
 */
public final class Formation {
    private static final Logger LOGGER = LoggerFactory.getLogger(Formation.class);
    private static final Codec<FoundingVote> CODEC = Codec.ofStored(FoundingVote.class);
    private static final int MAX_ACCEPTOR_COUNT = 5;
    private static final int MAX_CANDIDATE_COUNT = 1024;
    private static final int ANNOUNCEMENT_TIMEOUT_MS = 3000;
    private static final int MIN_TIMEOUT_MS = 2000;
    private static final int MAX_TIMEOUT_MS = 16_000;

    private final NodeConfig config;
    private final Router router;
    private final Consumer<ClusterContact> onChosen;
    private final List<NodeInfo> acceptors;
    private final StateFile<FoundingVote> file;
    private final Map<Long, Candidate> candidates = new LinkedHashMap<>();
    private final Stopwatch uptime;
    private final Stopwatch promiseAge;
    private FoundingVote vote;
    private long highestBallot;
    private long ownBallot;
    private boolean isProposing;

    /** For calls and candidates. It doubles after a ballot in which calls timed out, because a mass start slows the seeds. */
    private int timeoutMs = MIN_TIMEOUT_MS;

    private record Candidate(NodeEntry entry, Stopwatch age) {}

    Formation(NodeConfig config, LoopEnvironment environment, Router router, Consumer<ClusterContact> onChosen) {
        this.config = config;
        this.router = router;
        this.onChosen = onChosen;
        Set<NodeInfo> addresses = new TreeSet<>(
                Comparator.comparingInt((NodeInfo seed) -> seed.host().length())
                        .thenComparing(NodeInfo::host)
                        .thenComparingInt(NodeInfo::port));
        addresses.addAll(config.seeds());
        acceptors = addresses.stream().limit(MAX_ACCEPTOR_COUNT).toList();
        file = new StateFile<>(environment, "vote", CODEC);
        vote = Objects.requireNonNullElse(file.readValue(), new FoundingVote(true, 0, 0, List.of()));
        uptime = new Stopwatch(environment.loop());
        promiseAge = new Stopwatch(environment.loop());
    }

    List<NodeInfo> getAcceptors() {
        return acceptors;
    }

    /** May be called from any thread. */
    public String getWaitReason() {
        return "waiting for a cluster, which forms once " + Membership.REPLICA_COUNT + " "
                + config.failureDomain().name().toLowerCase(Locale.ROOT) + "s and " + getQuorumSize() + " of the seeds "
                + acceptors.stream()
                        .map(seed -> seed.host() + ":" + seed.port())
                        .toList() + " are up";
    }

    void addCandidate(NodeEntry entry) {
        if (!entry.info().isSecondary()
                && candidates.size() < MAX_CANDIDATE_COUNT
                && candidates.put(entry.info().id(), new Candidate(entry, new Stopwatch(router.getLoop()))) == null) {
            tryPropose();
        }
    }

    public void stop() {
        candidates.clear();
    }

    public void onProposal(ClusterRequest.ProposeFounders proposal, Consumer<Response> responder) {
        boolean isPrepare = proposal.founders().isEmpty();
        // Promising each ballot once makes it belong to one proposer.
        if (isPrepare ? proposal.ballot() <= vote.promisedBallot() : proposal.ballot() < vote.promisedBallot()) {
            responder.accept(new FoundingVote(false, vote.promisedBallot(), 0, List.of()));
            return;
        }
        FoundingVote granted = isPrepare
                ? new FoundingVote(true, proposal.ballot(), vote.acceptedBallot(), vote.founders())
                : new FoundingVote(true, proposal.ballot(), proposal.ballot(), proposal.founders());
        vote = granted;
        promiseAge.restart();
        file.writeValue(granted, () -> responder.accept(granted));
    }

    void tryPropose() {
        candidates.values().removeIf(candidate -> candidate.age().getElapsedMs() > timeoutMs);
        boolean hasRival = vote.promisedBallot() > ownBallot && promiseAge.getElapsedMs() < 2L * timeoutMs;
        if (isProposing || hasRival || selectFounders().size() < Membership.REPLICA_COUNT) {
            return;
        }
        isProposing = true;
        ownBallot = Math.max(highestBallot, vote.promisedBallot())
                + router.getLoop().getRandom().nextInt(1, 1 << 16);
        highestBallot = ownBallot;
        boolean hasWaited = uptime.getElapsedMs() >= ANNOUNCEMENT_TIMEOUT_MS;
        collectVotes(List.of(), acceptors.size(), promises -> onPromises(promises, hasWaited));
    }

    private void onPromises(List<FoundingVote> promises, boolean hasWaited) {
        List<NodeEntry> founders = promises.stream()
                .filter(promise -> promise.acceptedBallot() > 0)
                .max(Comparator.comparingLong(FoundingVote::acceptedBallot))
                .map(FoundingVote::founders)
                .orElseGet(this::selectFounders);
        int requiredCount = hasWaited ? getQuorumSize() : Math.max(acceptors.size(), Membership.REPLICA_COUNT);
        if (promises.size() < requiredCount || founders.size() < Membership.REPLICA_COUNT) {
            isProposing = false;
            return;
        }
        collectVotes(founders, getQuorumSize(), acceptances -> {
            isProposing = false;
            if (acceptances.size() >= getQuorumSize()) {
                LOGGER.info(
                        "Founding a cluster on {}",
                        founders.stream()
                                .map(founder -> founder.info().getName())
                                .toList());
                onChosen.accept(ClusterContact.ofFounders(founders));
            }
        });
    }

    /** Reports the granted votes once there are {@code sufficientCount}, or all calls have ended. */
    private void collectVotes(List<NodeEntry> founders, int sufficientCount, Consumer<List<FoundingVote>> callback) {
        List<FoundingVote> grants = new ArrayList<>();
        Map<NodeInfo, Cancellable> calls = new LinkedHashMap<>();
        Request request = new ClusterRequest.ProposeFounders(ownBallot, founders);
        Stopwatch duration = new Stopwatch(router.getLoop());
        for (NodeInfo acceptor : acceptors) {
            calls.put(acceptor, router.callNode(acceptor, ShardIds.CATALOG, request, timeoutMs, response -> {
                calls.remove(acceptor);
                if (response instanceof ClusterResponse.Discovered discovered) {
                    calls.values().forEach(Cancellable::cancel);
                    onChosen.accept(Objects.requireNonNull(discovered.contact()));
                    return;
                }
                if (response instanceof FoundingVote reply) {
                    highestBallot = Math.max(highestBallot, reply.promisedBallot());
                    if (reply.isGranted()) {
                        grants.add(reply);
                    }
                }
                if (calls.isEmpty() || grants.size() == sufficientCount) {
                    calls.values().forEach(Cancellable::cancel);
                    if (grants.size() < getQuorumSize() && duration.getElapsedMs() >= timeoutMs) {
                        timeoutMs = Math.min(MAX_TIMEOUT_MS, 2 * timeoutMs);
                    }
                    callback.accept(grants);
                }
            }));
        }
    }

    private List<NodeEntry> selectFounders() {
        List<NodeInfo> nodes = candidates.values().stream()
                .map(candidate -> candidate.entry().info())
                .sorted(Comparator.comparing(
                        (NodeInfo node) -> !node.region().equals(config.node().region())))
                .toList();
        return config.failureDomain().selectIndependent(nodes).stream()
                .map(node -> Objects.requireNonNull(candidates.get(node.id())).entry())
                .toList();
    }

    private int getQuorumSize() {
        return acceptors.size() / 2 + 1;
    }
}
