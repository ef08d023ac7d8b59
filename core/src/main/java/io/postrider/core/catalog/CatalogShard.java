package io.postrider.core.catalog;

import io.postrider.core.context.ShardContext;
import io.postrider.core.handler.ControllerEvaluator;
import io.postrider.core.handler.HandlerEngine;
import io.postrider.core.log.DigestTimer;
import io.postrider.core.log.ShardService;
import io.postrider.core.log.StateSampler;
import io.postrider.core.state.LogEntry;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.log.ReplicatedLog;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.LimitsRevision;
import io.postrider.protocol.model.RebalancingPolicy;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.ClusterRequest.CatalogRequest;
import io.postrider.protocol.rpc.ClusterResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Refusals;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.CounterFloors;
import io.postrider.protocol.runtime.Principal;
import io.postrider.protocol.topology.ControllerSet;
import io.postrider.protocol.topology.Topology;
import io.postrider.routing.access.Router;
import io.postrider.routing.admin.ReportCollector;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One replica of the catalog: nodes, shards and their placement, and the cluster and site controllers. */
public final class CatalogShard implements ShardService {
    private static final int MAX_QUEUED_UPDATES = 65_536;
    private static final long MAX_CONTROLLER_CHARACTERS = 16 << 20;
    private static final int MAX_SHARD_ID_GAP = 1 << 20;
    private static final int MIN_LEASE_MS = 1000;

    /** Lengthens leases in a large cluster, so that the catalog renews at most 400 a second. */
    private static final int LEASE_MS_PER_NODE = 5;

    /** Placement takes time in proportion to the node count, and so does the interval between batches. */
    private static final int BATCH_INTERVAL_MICROS_PER_NODE = 100;

    private final ShardContext context;
    private final Router router;
    private final ControllerEvaluator evaluator;
    private final Supplier<CatalogCommand.@Nullable Initialize> initialization;
    private final ReturningShards returningShards;
    private final JoinBatch joinBatch;
    private CatalogState state = new CatalogState(this::onAssignmentChanged);
    private boolean isRestoring;
    private @Nullable ReplicatedLog log;

    /** Non-null exactly while this replica leads. */
    private @Nullable AssignmentPublisher publisher;

    /** Non-null while this replica leads and a policy is set. */
    private @Nullable Rebalancer rebalancer;

    private List<Update> queuedUpdates = new ArrayList<>();
    private boolean isBatchPending;
    private Cancellable batchTimer = Cancellable.NONE;
    private Cancellable digestTimer = Cancellable.NONE;

    private record Update(CatalogRequest request, Runnable onApplied) {}

    /** {@code initialization} supplies the first command of the catalog, or null while the founders are unknown. */
    public CatalogShard(
            ShardContext context,
            Router router,
            ControllerEvaluator evaluator,
            Supplier<CatalogCommand.@Nullable Initialize> initialization) {
        this.context = context;
        this.router = router;
        returningShards = new ReturningShards(router);
        joinBatch = new JoinBatch(context.loop(), this::placeJoinedNodes);
        this.evaluator = evaluator;
        this.initialization = initialization;
    }

    @Override
    public void start(ReplicatedLog replicatedLog) {
        log = replicatedLog;
    }

    @Override
    public void onRequest(Request request, Principal principal, Consumer<Response> responder) {
        if (!(request instanceof CatalogRequest catalogRequest)) {
            responder.accept(Refusals.createWrongShardFailure(request, ShardIds.CATALOG));
            return;
        }
        Failure refusal = Refusals.checkRole(request, principal.role(), catalogRequest.getRequiredRole());
        if (refusal == null && queuedUpdates.size() >= MAX_QUEUED_UPDATES) {
            refusal = new Failure(ErrorCode.UNAVAILABLE, "the catalog has " + MAX_QUEUED_UPDATES + " queued updates");
        }
        if (refusal != null) {
            responder.accept(refusal);
            return;
        }
        switch (catalogRequest) {
            case ClusterRequest.ReadTopology read ->
                responder.accept(new ClusterResponse.TopologyChanges(
                        CatalogViews.listChanges(state, read.afterVersion(), context.getLimits())));
            case ClusterRequest.GetPlan get -> responder.accept(readPlan(get.shardId()));
            case ClusterRequest.GetControllers get ->
                getLog().confirmLeadership(() -> responder.accept(grantLease(get.knownVersion())));
            case ClusterRequest.Join join ->
                enqueueUpdate(
                        join, () -> responder.accept(completeJoin(join.node().id())));
            case ClusterRequest.AllocateVersion allocation ->
                enqueueUpdate(
                        allocation, () -> responder.accept(new ClusterResponse.AllocatedVersion(state.getVersion())));
            case ClusterRequest.PutController put -> putController(put, responder);
            case ClusterRequest.AddTokens add -> addTokens(add, responder);
            case ClusterRequest.ListTokens list ->
                getLog().confirmLeadership(() -> responder.accept(
                        new ClusterResponse.Tokens(state.getTokens().readPage(list.fromId()))));
            case ClusterRequest.RevokeTokens revoke -> revokeTokens(revoke, responder);
            case ClusterRequest.GetRebalancing _ ->
                getLog().confirmLeadership(() -> responder.accept(
                        rebalancer != null
                                ? rebalancer.getStatus()
                                : new ClusterResponse.Rebalancing(
                                        null, state.getRebalancing().version(), 0, 0, null)));
            // The log orders this after the leader's first command, which gives the catalog its limits.
            case ClusterRequest.GetLimits get ->
                enqueueUpdate(
                        get,
                        () -> responder.accept(new ClusterResponse.CurrentLimits(
                                Objects.requireNonNull(state.findLimits()), List.of())));
            case ClusterRequest.PutLimits put -> putLimits(put, responder);
            case ClusterRequest.PutRebalancing put -> putRebalancing(put, responder);
            case ClusterRequest.DrainNodes drain -> drainNodes(drain, responder);
            case ClusterRequest.AddCrossSiteShard addition ->
                enqueueUpdate(
                        addition,
                        () -> responder.accept(
                                Objects.requireNonNullElse(CatalogUpdater.checkSiteCount(state), Response.DONE)));
            case ClusterRequest.AbandonNodes abandonment -> abandonNodes(abandonment, responder);
            case ClusterRequest.ReportMembership report
            when report.membership().voters().isEmpty() ->
                responder.accept(new Failure(
                        ErrorCode.INVALID_ARGUMENT,
                        "the membership of shard " + report.membership().shardId() + " has no voter"));
            case ClusterRequest.RestoreShard restore ->
                enqueueUpdate(restore, () -> {
                    returningShards.awaitShards(state);
                    responder.accept(Response.DONE);
                });
            case ClusterRequest.RecordReconciliation reconciliation ->
                enqueueUpdate(reconciliation, () -> {
                    returningShards.cancelCalls();
                    returningShards.awaitShards(state);
                    responder.accept(Response.DONE);
                });
            case ClusterRequest.ReportMembership report -> reportMembership(report, responder);
            case ClusterRequest.RecreateShard _, ClusterRequest.RestoreRevocations _ ->
                enqueueUpdate(catalogRequest, () -> responder.accept(Response.DONE));
        }
    }

    private void reportMembership(ClusterRequest.ReportMembership report, Consumer<Response> responder) {
        AssignmentPublisher termPublisher = publisher;
        MembershipCheck.confirmMembership(router, state, report.membership(), refusal -> {
            if (refusal != null) {
                responder.accept(refusal);
            } else if (publisher == termPublisher) {
                enqueueUpdate(report, () -> responder.accept(Response.DONE));
            }
        });
    }

    private Response readPlan(int shardId) {
        ShardRecord shard = state.findShard(shardId);
        return new ClusterResponse.PlanResult(
                shard == null ? null : CatalogViews.buildPlan(state, shard), state.isAbandoned(shardId));
    }

    private Response completeJoin(long nodeId) {
        Objects.requireNonNull(publisher).resetBackoff(nodeId);
        return new ClusterResponse.Joined(CatalogViews.buildAssignment(state, nodeId));
    }

    private Response grantLease(long knownVersion) {
        return new ClusterResponse.ControllerLease(
                knownVersion == state.getControllerVersion() ? null : state.getControllers(), getLeaseMs(), true);
    }

    /** Never decreases, because nodes are never removed. */
    private int getLeaseMs() {
        return Math.max(MIN_LEASE_MS, LEASE_MS_PER_NODE * state.listNodes().size());
    }

    private void putController(ClusterRequest.PutController request, Consumer<Response> responder) {
        Failure refusal = validateController(request);
        if (refusal != null) {
            responder.accept(refusal);
            return;
        }
        AssignmentPublisher termPublisher = Objects.requireNonNull(publisher);
        Runnable startRollout =
                () -> new ControllerRollout(context.loop(), state, termPublisher, responder).start(getLeaseMs());
        String source = request.source();
        if (source == null) {
            enqueueUpdate(request, startRollout);
            return;
        }
        // A controller that does not compile would refuse everything. Calling an absent hook only compiles it.
        evaluator.evaluate(List.of(new ControllerEvaluator.Call(source, "compileOnly", Map.of())), reasons -> {
            Failure failure = reasons.getFirst();
            if (HandlerEngine.WORKER_UNAVAILABLE.equals(failure)) {
                responder.accept(failure);
            } else if (failure != null) {
                responder.accept(new Failure(ErrorCode.INVALID_ARGUMENT, failure.message()));
            } else if (publisher == termPublisher) {
                enqueueUpdate(request, startRollout);
            }
        });
    }

    private @Nullable Failure validateController(ClusterRequest.PutController request) {
        Failure failure = request.site().equals(ControllerSet.CLUSTER_SCOPE)
                ? null
                : context.validator().validateName("site", request.site());
        if (failure != null) {
            return failure;
        }
        long characterCount = Objects.toString(request.source(), "").length();
        for (ControllerSet.Controller other : state.getControllers().controllers()) {
            characterCount += other.site().equals(request.site())
                    ? 0
                    : Objects.toString(other.source(), "").length();
        }
        if (request.source() != null && characterCount > MAX_CONTROLLER_CHARACTERS) {
            return new Failure(
                    ErrorCode.LIMIT_EXCEEDED,
                    "cluster and site controllers would have " + characterCount + " characters; the limit is "
                            + MAX_CONTROLLER_CHARACTERS);
        }
        return context.validator().validateController(request.source());
    }

    private void addTokens(ClusterRequest.AddTokens request, Consumer<Response> responder) {
        Failure refusal = state.getTokens().checkAddition(request.tokens());
        refusal = refusal != null ? refusal : context.pages().getHeapBudget().checkSpace();
        if (refusal != null) {
            responder.accept(refusal);
        } else {
            enqueueUpdate(request, () -> responder.accept(Response.DONE));
        }
    }

    /** Accepts unlisted ids too, because a token stays valid when a restore or a forced recovery loses its entry. */
    private void revokeTokens(ClusterRequest.RevokeTokens request, Consumer<Response> responder) {
        AssignmentPublisher termPublisher = Objects.requireNonNull(publisher);
        enqueueUpdate(
                request,
                () -> new NodeRollout(
                                context.loop(),
                                state,
                                termPublisher,
                                unconfirmed -> responder.accept(new ClusterResponse.Revoked(unconfirmed)))
                        .start());
    }

    private void putLimits(ClusterRequest.PutLimits request, Consumer<Response> responder) {
        LimitsRevision base = state.findLimits();
        if (base == null || base.version() < request.baseVersion()) {
            responder.accept(
                    new Failure(ErrorCode.UNAVAILABLE, "the catalog's leader has not applied its first command"));
            return;
        }
        try {
            if (base.version() == request.baseVersion()) {
                base.limits().checkChange(request.limits());
            }
        } catch (IllegalArgumentException exception) {
            responder.accept(new Failure(ErrorCode.INVALID_ARGUMENT, String.valueOf(exception.getMessage())));
            return;
        }
        AssignmentPublisher termPublisher = Objects.requireNonNull(publisher);
        enqueueUpdate(request, () -> {
            LimitsRevision revision = Objects.requireNonNull(state.findLimits());
            new NodeRollout(
                            context.loop(),
                            state,
                            termPublisher,
                            unconfirmed -> responder.accept(new ClusterResponse.CurrentLimits(revision, unconfirmed)))
                    .start();
        });
    }

    private void putRebalancing(ClusterRequest.PutRebalancing request, Consumer<Response> responder) {
        RebalancingPolicy policy = request.policy();
        Failure refusal = policy == null ? null : Rebalancer.validatePolicy(policy, context.validator());
        if (refusal != null) {
            responder.accept(refusal);
            return;
        }
        enqueueUpdate(request, () -> {
            applyRebalancing(state.getRebalancing().policy());
            responder.accept(Response.DONE);
        });
    }

    private void applyRebalancing(@Nullable RebalancingPolicy policy) {
        if (rebalancer != null && !Objects.equals(policy, rebalancer.getStatus().policy())) {
            rebalancer.cancelSteps();
            rebalancer = null;
        }
        if (rebalancer == null && policy != null) {
            rebalancer = new Rebalancer(router, state, policy);
        }
    }

    private void drainNodes(ClusterRequest.DrainNodes request, Consumer<Response> responder) {
        List<Long> nodeIds = request.nodeIds();
        Failure refusal = CatalogUpdater.checkDrain(state, nodeIds);
        boolean hasBegun =
                nodeIds.stream().map(state::findNode).allMatch(node -> node != null && node.isDrainStarted());
        if (refusal != null && !hasBegun) {
            responder.accept(refusal);
        } else if (!hasBegun) {
            enqueueUpdate(request, () -> drainNodes(request, responder));
        } else {
            responder.accept(new ClusterResponse.DrainProgress(
                    nodeIds.stream().mapToInt(state::countReplicas).sum()));
        }
    }

    private void abandonNodes(ClusterRequest.AbandonNodes request, Consumer<Response> responder) {
        AssignmentPublisher termPublisher = Objects.requireNonNull(publisher);
        Runnable onApplied = () -> {
            Failure refusal = CatalogUpdater.checkRemoval(state, request.nodeIds(), state.getFailureDomain());
            if (refusal != null) {
                responder.accept(refusal);
            } else {
                new NodeRollout(context.loop(), state, termPublisher, _ -> responder.accept(Response.DONE)).start();
            }
        };
        // The operator's client may be the only one that cannot reach the site.
        List<NodeInfo> nodes = state.resolveNodes(request.nodeIds().stream()
                .filter(nodeId -> state.findNode(nodeId) != null)
                .distinct()
                .toList());
        if (nodes.isEmpty()) {
            responder.accept(new Failure(ErrorCode.NO_MATCH, "the catalog has none of the nodes to abandon"));
            return;
        }
        var _ = ReportCollector.collectDirectly(router, nodes, false, reports -> {
            if (!reports.isEmpty()) {
                responder.accept(Refusals.describeLiveSite(
                        state.getNode(reports.getFirst().nodeId()).getInfo()));
            } else if (publisher == termPublisher) {
                enqueueUpdate(request, onApplied);
            }
        });
    }

    private void enqueueUpdate(CatalogRequest request, Runnable onApplied) {
        queuedUpdates.add(new Update(request, onApplied));
        if (!isBatchPending) {
            scheduleBatch(0);
        }
    }

    private void scheduleBatch(long delayMicros) {
        isBatchPending = true;
        batchTimer = context.loop().schedule(delayMicros, TimeUnit.MICROSECONDS, this::proposeBatch);
    }

    private void proposeBatch() {
        if (state.listNodes().isEmpty()) {
            CatalogCommand command = initialization.get();
            if (command == null) {
                scheduleBatch(TimeUnit.MILLISECONDS.toMicros(50));
            } else {
                proposeCommand(command, this::proposeBatch);
            }
            return;
        }
        if (queuedUpdates.isEmpty()) {
            isBatchPending = false;
            return;
        }
        List<Update> batch = queuedUpdates;
        queuedUpdates = new ArrayList<>();
        for (Update update : batch) {
            // The log orders the placement after this entry.
            if (update.request() instanceof ClusterRequest.Join join
                    && state.findNode(join.node().id()) == null) {
                joinBatch.addNode(join.node());
            }
        }
        long startNs = context.loop().getNanoTime();
        proposeCommand(
                new CatalogCommand.ApplyRequests(
                        batch.stream().map(Update::request).toList()),
                () -> {
                    scheduleBatch((long) BATCH_INTERVAL_MICROS_PER_NODE
                            * state.listNodes().size());
                    Objects.requireNonNull(publisher)
                            .recordCommitDelay(
                                    TimeUnit.NANOSECONDS.toMillis(context.loop().getNanoTime() - startNs));
                    batch.forEach(update -> update.onApplied().run());
                });
    }

    private void proposeCommand(CatalogCommand command, @Nullable Runnable onApplied) {
        getLog().propose(CatalogCommand.CODEC.encode(command), onApplied);
    }

    private void placeJoinedNodes(List<Long> nodeIds) {
        proposeCommand(new CatalogCommand.PlaceShards(), () -> {
            joinBatch.removeNodes(nodeIds);
            Objects.requireNonNull(publisher).enqueueNewNodes(nodeIds);
        });
    }

    private void onAssignmentChanged(long nodeId) {
        // Until its placement, a new node has all that it needs from the response to its join.
        if (publisher != null && !joinBatch.containsNode(nodeId)) {
            publisher.enqueueNode(nodeId);
        }
    }

    private ReplicatedLog getLog() {
        return Objects.requireNonNull(log);
    }

    @Override
    public void apply(long index, long term, Slice entry, @Nullable Object attachment) {
        CatalogCommand command = CatalogCommand.CODEC.decode(entry);
        CatalogUpdater.applyCommand(state, term, command);
        if (command instanceof CatalogCommand.CompareState comparison) {
            StateSampler sampler = new StateSampler(index);
            state.sampleContent(sampler);
            getLog().compareState(DigestTimer.BUCKET, sampler.getHash(), comparison.previousDigest());
        }
        if (attachment instanceof Runnable onApplied) {
            onApplied.run();
        }
        if (publisher != null) {
            publisher.sendQueued();
        }
    }

    @Override
    public void onLeadershipAcquired(long term) {
        proposeCommand(
                new CatalogCommand.RaiseVersion(
                        CounterFloors.computeFloor(context.loop().getWallClockMs()),
                        getLog().getRecoveryCount(),
                        getLog().hasAcceptedDataLoss()
                                ? context.loop().getRandom().nextInt(MAX_SHARD_ID_GAP / 8, MAX_SHARD_ID_GAP)
                                : 0,
                        context.getLimits(),
                        LogEntry.FORMAT_VERSION),
                null);
        publisher = new AssignmentPublisher(
                context.node().id(), context.loop(), router, state, command -> proposeCommand(command, null));
        publisher.start();
        returningShards.awaitShards(state);
        applyRebalancing(state.getRebalancing().policy());
        scheduleBatch(0);
        digestTimer = new DigestTimer(
                context.loop(),
                getLog(),
                context.settings().sweepPeriodMs(),
                digest -> proposeCommand(new CatalogCommand.CompareState(digest), null));
    }

    @Override
    public void onLeadershipLost() {
        Objects.requireNonNull(publisher).stop();
        publisher = null;
        returningShards.cancelCalls();
        applyRebalancing(null);
        batchTimer.cancel();
        joinBatch.clear();
        digestTimer.cancel();
        queuedUpdates = new ArrayList<>();
    }

    @Override
    public List<String> listProblems() {
        return state.getReconciliations().pendingShardIds.stream()
                .map(
                        shardId -> "shard " + shardId
                                + " missed the reconciliation of a forced recovery: repeat 'postrider recover --accept-data-loss' once it has a leader")
                .toList();
    }

    @Override
    public SnapshotSource beginSnapshot() {
        return state.beginSnapshot(context.settings().chunkBytes());
    }

    @Override
    public SnapshotSink beginRestore() {
        state = new CatalogState(this::onAssignmentChanged);
        isRestoring = true;
        return state.beginRestore().andThen(() -> isRestoring = false);
    }

    /** Returns the topology that this replica has applied, which may be stale, or null during a restore. */
    public @Nullable Topology readAppliedTopology() {
        return isRestoring ? null : CatalogViews.listChanges(state, 0, context.getLimits());
    }

    @Override
    public void close() {}
}
