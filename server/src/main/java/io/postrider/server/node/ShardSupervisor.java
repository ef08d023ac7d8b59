package io.postrider.server.node;

import io.postrider.core.log.ShardService;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.NodeReport;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.cluster.ShardLoad;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.ClusterResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Backoff;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.EventLoop;
import io.postrider.protocol.runtime.Peer;
import io.postrider.protocol.topology.Assignment;
import io.postrider.protocol.topology.ClusterContact;
import io.postrider.protocol.topology.Membership;
import io.postrider.protocol.topology.ShardPlan;
import io.postrider.replication.api.Replica;
import io.postrider.replication.api.ReplicaStatus;
import io.postrider.replication.raft.Memberships;
import io.postrider.server.history.HistoryReplica;
import io.postrider.server.node.agent.NodeAgent;
import io.postrider.server.node.config.MachineLoad;
import io.postrider.server.node.leader.LeaderSelection;
import io.postrider.server.node.leader.ReplicaHealth;
import io.postrider.server.node.placement.FollowerLinkCheck;
import io.postrider.server.node.placement.LoopContext;
import io.postrider.server.node.placement.MembershipReconciler;
import io.postrider.server.node.policy.ControllerQuorum;
import io.postrider.server.node.serving.HeldPings;
import io.postrider.server.node.serving.HeldWatches;
import io.postrider.server.node.serving.HostedShard;
import io.postrider.server.node.support.Stopwatch;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one replica and the catalog informed of each other, and runs the leader's placement work. */
final class ShardSupervisor {
    static final int TICKS_PER_CHECK = 3;

    private static final Logger LOGGER = LoggerFactory.getLogger(ShardSupervisor.class);
    private static final int MIN_CHECK_INTERVAL_MS = 10;
    private static final int TRANSFER_CHECK_INTERVAL_MS = 200;
    private static final int MAX_CHECK_INTERVAL_MS = 1000;
    private static final int MAX_SKIPPED_CHECK_COUNT = 10;
    private static final int MAX_POSTPONED_OFFER_COUNT = 50;
    private static final int PLAN_QUERY_INTERVAL_MS = 5000;
    private static final int RETURN_TIMEOUT_MS = 30_000;
    private static final int MIN_ISOLATION_MS = 50;
    private static final int PEER_TIMEOUT_MS = 2000;
    private static final Backoff REPORT_BACKOFF = new Backoff(100, 8000);

    private final LoopContext loop;
    private final NodeAgent agent;
    private final EventLoop eventLoop;
    private final Replica replica;
    private final ShardService service;
    private final HostedShard shard;
    private final HeldPings heldPings;
    private final HeldWatches leaderWatches = new HeldWatches();
    private final ControllerQuorum controllers;
    private final ReplicaHealth health;
    private final FollowerLinkCheck followerLinkCheck;
    private final Stopwatch planAge;
    private final Stopwatch leaderlessAge;
    private @Nullable ShardPlan plan;
    private @Nullable Stopwatch removalAge;

    /** Non-null exactly while this replica leads. */
    private @Nullable MembershipReconciler reconciler;

    private @Nullable LeaderSelection selection;

    private volatile String waitReason = "starting replicas";
    private volatile boolean isVoter;
    private Cancellable timer = Cancellable.NONE;
    private int checkIntervalMs;
    private long reportedVersion;
    private int reportFailureCount;
    private int skippedCheckCount;
    private int postponedOfferCount;
    private boolean isPlanReached;
    private boolean isReporting;
    private boolean isClosed;

    ShardSupervisor(
            LoopContext loop, NodeAgent agent, Replica replica, ShardService service, ControllerQuorum controllers) {
        this.loop = loop;
        this.replica = replica;
        this.service = service;
        this.controllers = controllers;
        this.agent = agent;
        eventLoop = loop.getRouter().getLoop();
        shard = new HostedShard(replica, service, agent.getAddresses(), this::onLeadershipChanged);
        heldPings = new HeldPings(eventLoop, replica, this::answerPing);
        health = new ReplicaHealth(loop, replica);
        followerLinkCheck = new FollowerLinkCheck(loop, replica);
        planAge = new Stopwatch(eventLoop);
        leaderlessAge = new Stopwatch(eventLoop);
        plan = agent.getRegistration().findPlan(replica.getShardId());
    }

    HostedShard getShard() {
        return shard;
    }

    /** May be called from any thread. */
    String getWaitReason() {
        return waitReason;
    }

    /** May be called from any thread. */
    boolean isVoter() {
        return isVoter;
    }

    boolean hasVerifiedControllers() {
        return controllers.isVerified();
    }

    void close() {
        isClosed = true;
        timer.cancel();
        leaderWatches.releaseWatches(new Response.NotLeader(0, null));
        service.close();
    }

    void onMembershipChanged() {
        removalAge = null;
        scheduleCheck();
    }

    /** Returns whether the leader should soon add this removed replica again, which then needs only what it has missed. */
    boolean isExpectedBack() {
        if (removalAge == null) {
            removalAge = new Stopwatch(eventLoop);
        }
        return plan != null
                && agent.getConfig().node().isIn(plan.desired())
                && removalAge.getElapsedMs() < RETURN_TIMEOUT_MS;
    }

    /** Checks at once, and then at growing intervals, because one event usually leads to the next. */
    void scheduleCheck() {
        timer.cancel();
        checkIntervalMs = MIN_CHECK_INTERVAL_MS;
        if (!isClosed) {
            timer = eventLoop.schedule(0, TimeUnit.MILLISECONDS, this::runScheduledCheck);
        }
    }

    /** Takes over from {@link #scheduleCheck} once its intervals have grown to the maximum. */
    void runPeriodicCheck() {
        health.observeReplica(plan);
        followerLinkCheck.probeLinks();
        if (selection != null) {
            selection.selectLeader();
            service.balanceLoad(describeLoad(), loop.getConfig().load().get().latestPercent());
        }
        if (isPlanReached
                && controllers.isVerified()
                && waitReason.isEmpty()
                && replica.isConnected()
                && ++skippedCheckCount <= MAX_SKIPPED_CHECK_COUNT) {
            leaderlessAge.restart();
        } else if (!isClosed && checkIntervalMs >= MAX_CHECK_INTERVAL_MS) {
            runCheck();
        }
    }

    void watchLeader(long leaderId, Peer caller, Consumer<Response> responder) {
        NodeInfo leader = replica.getLeader();
        if (leader == null || leader.id() == leaderId) {
            leaderWatches.addWatch(caller, responder);
        } else {
            responder.accept(shard.createRedirect());
        }
    }

    void removeWatch(Peer caller) {
        leaderWatches.removeWatch(caller);
    }

    void releaseWatches() {
        leaderWatches.releaseWatches(shard.createRedirect());
    }

    void selectLeader() {
        if (selection != null) {
            selection.selectLeader();
        }
    }

    void updatePlan(ShardPlan received) {
        if (plan == null || plan.version() < received.version()) {
            plan = received;
            // A recovered catalog may have lost the report.
            if (!received.isEstablished() || received.membership().version() < reportedVersion) {
                reportedVersion = 0;
            }
            scheduleCheck();
        }
        loop.getHost().observeMembership(received.membership());
    }

    /** Starts a transfer to any voter that has caught up, and returns whether this replica still leads. */
    boolean resignLeadership() {
        if (reconciler != null) {
            reconciler.resignLeadership(getPlanOrDefault());
        }
        return shard.isLeader();
    }

    NodeReport.ReplicaReport buildReport() {
        ReplicaStatus status = replica.getStatus();
        HistoryReplica history = loop.getHistory().findReplica(replica.getShardId());
        return new NodeReport.ReplicaReport(
                replica.getShardId(),
                shard.isLeader(),
                status.role() == ReplicaStatus.ReplicaRole.RECOVERING,
                status.term(),
                status.lastLogTerm(),
                status.lastLogIndex(),
                NodeInfo.listIds(replica.getMembership().voters()),
                NodeInfo.listIds(
                        shard.isLeader()
                                ? MembershipReconciler.listSilentNodes(status)
                                : followerLinkCheck.listSilentNodes()),
                reconciler == null || plan == null ? List.of() : reconciler.listAwaitedIds(plan),
                status.waitReason(),
                status.isLagging(),
                status.digests(),
                status.followers().stream()
                        .filter(ReplicaStatus.Follower::isColocated)
                        .map(follower -> follower.node().id())
                        .toList(),
                reconciler == null
                        ? List.of()
                        : Stream.concat(service.listProblems().stream(), Stream.ofNullable(reconciler.findProblem()))
                                .toList(),
                history == null ? 0 : history.getCopiedBytes());
    }

    void onRequest(ClusterRequest request, Consumer<Response> responder) {
        switch (request) {
            case ClusterRequest.Ping ping
            when shard.isLeader() -> {
                if (ping.precedesMove()) {
                    controllers.prefetchLease();
                }
                answerPing(responder);
            }
            case ClusterRequest.Ping _ -> {
                // Callers ping followers when the leader does not respond.
                replica.probeLeader();
                heldPings.addPing(responder);
            }
            case ClusterRequest.ReadHints read -> responder.accept(service.readHints(read.names()));
            case ClusterRequest.GetHealth query -> health.answerQuery(query, responder);
            case ClusterRequest.GetCachedPlan _ -> responder.accept(new ClusterResponse.PlanResult(plan, false));
            case ClusterRequest.GetMembership _ ->
                responder.accept(new ClusterResponse.KnownMembership(replica.getMembership()));
            case ClusterRequest.OfferLeadership offer
            when acceptsLeadership(offer) -> {
                health.recordPredecessorDelay(offer.sustainedDelayMs());
                answerOffer(responder);
            }
            case ClusterRequest.RecoverReplica recovery
            when replica.getStatus().waitReason() != null
                    && replica.getStatus().lastLogTerm() == recovery.lastLogTerm() -> {
                LOGGER.warn("Recovering shard {} on the operator's request: {}", replica.getShardId(), recovery.mode());
                switch (recovery.mode()) {
                    case TRUST_DISKS -> replica.trustDisk();
                    case ACCEPT_DATA_LOSS -> replica.acceptDataLoss();
                }
                responder.accept(Response.DONE);
            }
            default -> responder.accept(shard.createRedirect());
        }
    }

    /** A leader that is cut off from its followers must not keep its callers from looking for a successor. */
    private void answerPing(Consumer<Response> responder) {
        if (!shard.isLeader()) {
            responder.accept(shard.createRedirect());
            return;
        }
        Response response = new Response.Leading(describeLoad());
        if (replica.getIsolationMs() >= MIN_ISOLATION_MS) {
            replica.confirmLeadership(() -> responder.accept(response));
        } else {
            responder.accept(response);
        }
    }

    private ShardLoad describeLoad() {
        MachineLoad machine = loop.getConfig().load().get();
        return new ShardLoad(
                replica.getShardId(),
                machine.getReportedPercent(),
                machine.stealPercent(),
                service.getSlowdownPercent(),
                machine.coreCount(),
                loop.getConfig().node().loopCount(),
                loop.getHost().listReplicas().size(),
                service.getMailboxCount(),
                service.isActive(),
                service.isWarm(),
                machine.hasLocalClients());
    }

    /** A loop that replays other shards would answer too slowly to keep the leadership. Moves must not wait for ever, though. */
    private void answerOffer(Consumer<Response> responder) {
        boolean isDataShard = ShardIds.isDataShard(replica.getShardId());
        // No move waits for a system shard, and a backlog is unknown until its entries have arrived.
        boolean isBusy = loop.getHost().hasApplyBacklog()
                || (!isDataShard && loop.getHost().isCatchingUp());
        if (postponedOfferCount < MAX_POSTPONED_OFFER_COUNT && isBusy) {
            postponedOfferCount++;
            responder.accept(shard.createRedirect());
        } else if (!isDataShard) {
            responder.accept(Response.DONE);
        } else {
            loop.warmUpNode(() -> {
                if (!isClosed && !shard.isLeader()) {
                    service.prepareLeadership(() -> responder.accept(Response.DONE));
                }
            });
        }
    }

    private boolean acceptsLeadership(ClusterRequest.OfferLeadership offer) {
        return !loop.isStopping()
                && loop.checkEligibility() == null
                && (plan == null
                        || plan.version() <= offer.planVersion()
                        || plan.getDesiredLeaderId() == agent.getConfig().node().id());
    }

    private void onLeadershipChanged() {
        heldPings.releasePings();
        releaseWatches();
        postponedOfferCount = 0;
        if (reconciler != null) {
            reconciler.stop();
        }
        health.observeReplica(plan);
        if (selection != null) {
            selection.stop();
        }
        selection = shard.isLeader()
                ? new LeaderSelection(loop, replica, shard, service, health, this::getPlanOrDefault)
                : null;
        reconciler = shard.isLeader() ? new MembershipReconciler(loop, replica, service) : null;
        scheduleCheck();
    }

    private void runScheduledCheck() {
        if (checkIntervalMs < MAX_CHECK_INTERVAL_MS) {
            timer = eventLoop.schedule(checkIntervalMs, TimeUnit.MILLISECONDS, this::runScheduledCheck);
            checkIntervalMs = Math.min(
                    checkIntervalMs * 5 / 4, awaitsCatchUp() ? TRANSFER_CHECK_INTERVAL_MS : MAX_CHECK_INTERVAL_MS);
        }
        runCheck();
    }

    private boolean awaitsCatchUp() {
        if (reconciler != null && !replica.getMembership().learners().isEmpty()) {
            return true;
        }
        return selection != null
                && plan != null
                && plan.getDesiredLeaderId() != agent.getConfig().node().id()
                && !plan.desired().isEmpty();
    }

    private void runCheck() {
        health.observeReplica(plan);
        skippedCheckCount = 0;
        isPlanReached = false;
        checkPeers(replica.getStatus());
        controllers.verifyCopy();
        if (agent.getRegistration().findPlan(replica.getShardId()) != null && !mayBeUnlisted()) {
            planAge.restart();
            NodeInfo leader = replica.getLeader();
            isPlanReached = plan != null && leader != null && plan.isReachedBy(replica.getMembership(), leader.id());
        } else {
            if (planAge.getElapsedMs() >= PLAN_QUERY_INTERVAL_MS) {
                planAge.restart();
                queryPlan();
            }
        }
        if (replica.getShardId() == ShardIds.CATALOG) {
            agent.getDiscovery().reportCatalogMembership(replica.getMembership());
        }
        if (reconciler != null) {
            reconciler.reconcileShard(getPlanOrDefault());
            selectLeader();
            reportMembership();
        }
    }

    /** A recovered catalog sends no assignment to a node whose join it has lost, and the shard may have no other replica left. */
    private boolean mayBeUnlisted() {
        ClusterContact contact = agent.getDiscovery().getContact();
        Assignment assignment = agent.getRegistration().getAssignment();
        return contact != null
                && assignment != null
                && Memberships.getEpoch(contact.catalog())
                        > Memberships.getEpoch(assignment.systemShards().getFirst());
    }

    private void checkPeers(ReplicaStatus status) {
        String reason = status.waitReason();
        boolean isIrrelevant = (plan != null && !plan.isEstablished()) || removalAge != null;
        String shownReason = reason == null && status.isLagging() ? "catching up with the leader" : reason;
        waitReason = shownReason == null || isIrrelevant ? "" : "shard " + replica.getShardId() + ": " + shownReason;
        isVoter = removalAge == null
                && agent.getConfig().node().isIn(replica.getMembership().voters());
        if (reason == null) {
            leaderlessAge.restart();
        }
        List<NodeInfo> silentNodes = leaderlessAge.getElapsedMs() >= ReplicaStatus.SILENCE_TIMEOUT_MS
                ? replica.getMembership().listMembers()
                : MembershipReconciler.listSilentNodes(status);
        if (!silentNodes.isEmpty()) {
            agent.getDiscovery().reportSilentNodes(silentNodes);
        }
    }

    /** The default lets a leader that has never seen a plan replace lost replicas or resign, and change nothing else. */
    private ShardPlan getPlanOrDefault() {
        return plan != null
                ? plan
                : new ShardPlan(0, replica.getMembership(), true, 0, List.of(), List.of(), List.of());
    }

    /** A replica that the node's assignment lacks is either stale, or was added while the catalog was unavailable. */
    private void queryPlan() {
        int shardId = replica.getShardId();
        List<NodeInfo> voters = replica.getMembership().voters();
        loop.getCatalog().callCatalog(new ClusterRequest.GetPlan(shardId), response -> {
            if (response instanceof Failure && !voters.isEmpty()) {
                NodeInfo peer = agent.getAddresses()
                        .resolveNode(voters.get(eventLoop.getRandom().nextInt(voters.size())));
                loop.getRouter()
                        .callNode(
                                peer, shardId, new ClusterRequest.GetCachedPlan(), PEER_TIMEOUT_MS, this::onPlanResult);
            }
            onPlanResult(response);
        });
    }

    private void onPlanResult(Response response) {
        if (isClosed || !(response instanceof ClusterResponse.PlanResult result)) {
            return;
        }
        ShardPlan received = result.plan();
        if (received != null) {
            updatePlan(received);
        } else if (result.isAbandoned()) {
            loop.getHost()
                    .observeMembership(new Membership(replica.getShardId(), Long.MAX_VALUE, List.of(), List.of()));
        } else if (ShardIds.isDataShard(replica.getShardId())
                && replica.getStatus().lastLogIndex() > 0) {
            loop.getCatalog()
                    .callCatalog(
                            new ClusterRequest.RestoreShard(
                                    replica.getMembership().mapNodes(agent.getAddresses()::resolveNode),
                                    plan == null ? 0 : plan.ownerId()),
                            _ -> {});
        }
    }

    private void reportMembership() {
        Membership membership = replica.getMembership();
        boolean isEstablished = plan != null && plan.isEstablished();
        long knownVersion = Math.max(
                reportedVersion,
                plan != null && isEstablished ? plan.membership().version() : 0);
        // A learner is promoted or removed soon, and each report makes the mirrors fetch the topology.
        if (isReporting
                || membership.version() <= knownVersion
                || (isEstablished && !membership.learners().isEmpty())) {
            return;
        }
        isReporting = true;
        loop.getCatalog().callCatalog(new ClusterRequest.ReportMembership(membership), response -> {
            if (response instanceof Failure) {
                REPORT_BACKOFF.scheduleRetry(eventLoop, reportFailureCount++, () -> isReporting = false);
            } else {
                isReporting = false;
                reportFailureCount = 0;
                reportedVersion = membership.version();
                scheduleCheck();
            }
        });
    }
}
