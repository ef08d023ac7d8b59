package io.postrider.server.node;

import io.postrider.core.catalog.CatalogCommand;
import io.postrider.core.catalog.CatalogShard;
import io.postrider.core.context.ShardContext;
import io.postrider.core.directory.DirectoryShard;
import io.postrider.core.log.ShardService;
import io.postrider.core.shard.history.state.HistoryArchive;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.NodeReport;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.cluster.ShardReport;
import io.postrider.protocol.log.StateMachine;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.topology.Assignment;
import io.postrider.protocol.topology.ClusterContact;
import io.postrider.protocol.topology.FailureDomain;
import io.postrider.protocol.topology.Membership;
import io.postrider.protocol.topology.ShardPlan;
import io.postrider.replication.api.HostEnvironment;
import io.postrider.replication.api.HostListener;
import io.postrider.replication.api.Replica;
import io.postrider.replication.host.ReplicaHost;
import io.postrider.routing.access.Router;
import io.postrider.server.history.HistoryReplica;
import io.postrider.server.history.HistoryVolume;
import io.postrider.server.node.agent.NodeAgent;
import io.postrider.server.node.config.LoopEnvironment;
import io.postrider.server.node.config.NodeConfig;
import io.postrider.server.node.config.ServiceFactory;
import io.postrider.server.node.discovery.AddressBook;
import io.postrider.server.node.discovery.CatalogClient;
import io.postrider.server.node.placement.LoopContext;
import io.postrider.server.node.placement.ReplicaReservations;
import io.postrider.server.node.policy.ControllerPolicy;
import io.postrider.server.node.policy.ControllerQuorum;
import io.postrider.server.node.support.Stopwatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The replicas of one event loop. Only {@link #getWaitReason} may be called from other threads. */
final class NodeLoop implements HostListener, LoopContext {
    private static final int HANDOVER_POLL_INTERVAL_MS = 10;
    private static final int HANDOVER_TIMEOUT_MS = 3000;

    /** Lets the last frames of a transfer leave, and this node's vote reach the new leader. */
    private static final int HANDOVER_LINGER_MS = 100;

    private final NodeAgent agent;
    private final NodeConfig config;
    private final int loopIndex;
    private final LoopEnvironment environment;
    private final ServiceFactory factory;
    private final Consumer<IOException> onFatalError;
    private final Router router;
    private final CatalogClient catalog;
    private final RequestDispatcher dispatcher;
    private final Stopwatch uptime;
    private final HistoryVolume history;
    private final ReplicaReservations reservations;
    private final Map<Integer, ShardSupervisor> supervisors = new ConcurrentSkipListMap<>();
    private @Nullable ReplicaHost host;
    private boolean isStopping;
    private volatile boolean hasJoinedShards;

    private NodeLoop(
            NodeAgent agent,
            int loopIndex,
            LoopEnvironment environment,
            ServiceFactory factory,
            Consumer<IOException> onFatalError)
            throws IOException {
        this.agent = agent;
        this.loopIndex = loopIndex;
        this.environment = environment;
        this.factory = factory;
        this.onFatalError = onFatalError;
        config = agent.getConfig();
        uptime = new Stopwatch(environment.loop());
        history = new HistoryVolume(environment, config.settings(), onFatalError);
        router = loopIndex == 0 ? agent.getRouter() : agent.createRouter(environment);
        catalog = loopIndex == 0
                ? agent.getCatalog()
                : new CatalogClient(agent.getDiscovery(), agent.getAddresses(), router);
        reservations = new ReplicaReservations(this, environment.pages().getHeapBudget(), shardId -> {
            ShardSupervisor supervisor = supervisors.get(shardId);
            return supervisor == null ? 0 : supervisor.getShard().getHeapBytes();
        });
        dispatcher = new RequestDispatcher(agent, router, environment.network(), supervisors, this);
    }

    static NodeLoop open(
            NodeAgent agent,
            int loopIndex,
            LoopEnvironment environment,
            ServiceFactory factory,
            Consumer<IOException> onFatalError)
            throws IOException {
        NodeLoop loop = new NodeLoop(agent, loopIndex, environment, factory, onFatalError);
        HostEnvironment hostEnvironment = new HostEnvironment(
                loop.config.node(),
                loop.config.failureDomain(),
                environment.loop(),
                agent.getAddresses().wrapNetwork(environment.network()),
                environment.disk(),
                environment.logExecutor(),
                environment.bulkExecutor(),
                loop.config.settings().replication(),
                () -> loop.config.load().get().getReportedPercent());
        loop.host = ReplicaHost.open(hostEnvironment, loop);
        loop.history.deleteOrphans();
        environment.network().setReceiver(FrameType.REQUEST, loop.dispatcher);
        return loop;
    }

    @Override
    public NodeConfig getConfig() {
        return config;
    }

    @Override
    public AddressBook getAddresses() {
        return agent.getAddresses();
    }

    @Override
    public Router getRouter() {
        return router;
    }

    @Override
    public CatalogClient getCatalog() {
        return catalog;
    }

    @Override
    public ReplicaHost getHost() {
        return Objects.requireNonNull(host);
    }

    @Override
    public HistoryVolume getHistory() {
        return history;
    }

    @Override
    public ReplicaReservations getReservations() {
        return reservations;
    }

    @Override
    public long getUptimeMs() {
        return uptime.getElapsedMs();
    }

    @Override
    public @Nullable Failure checkEligibility() {
        String workerFailure = environment.engine().checkWorkerStart();
        if (workerFailure == null && !getHost().isDiskFull()) {
            return null;
        }
        String name = config.node().getName() + " on " + config.node().machine();
        return workerFailure == null
                ? new Failure(ErrorCode.DISK_FULL, "the disk of " + name + " is full")
                : new Failure(ErrorCode.NO_LIVE_NODE, name + " cannot start handler workers: " + workerFailure);
    }

    @Override
    public void warmUpNode(Runnable onDone) {
        environment.warmUp().accept(onDone);
    }

    @Override
    public boolean isStopping() {
        return isStopping;
    }

    String getWaitReason() {
        return supervisors.values().stream()
                .map(ShardSupervisor::getWaitReason)
                .filter(reason -> !reason.isEmpty())
                .findFirst()
                .orElseGet(this::describeMissingReplica);
    }

    /** A starting node has no replica of a shard until the leader adds it. Later changes of the plans do not affect readiness. */
    private String describeMissingReplica() {
        Assignment assignment = agent.getRegistration().getAssignment();
        if (hasJoinedShards || assignment == null) {
            return "";
        }
        for (ShardPlan plan : assignment.plans()) {
            ShardSupervisor supervisor = supervisors.get(plan.getShardId());
            // A restarted node has a substitute, which stays for as long as another voter is down.
            boolean isCopyRequired =
                    agent.getRegistration().isFirstStart() || !plan.leavingIds().isEmpty();
            if (isCopyRequired
                    && plan.isEstablished()
                    && config.node().getLoopIndex(plan.getShardId()) == loopIndex
                    && config.node().isIn(plan.desired())
                    && (supervisor == null || !supervisor.isVoter())) {
                return "shard " + plan.getShardId() + ": waiting for a copy from the leader";
            }
        }
        hasJoinedShards = true;
        return "";
    }

    /** Does nothing unless this loop is a member. */
    void bootstrapShard(Membership initialMembership) {
        NodeInfo node = config.node();
        if (node.getLoopIndex(initialMembership.shardId()) == loopIndex && node.isIn(initialMembership.voters())) {
            getHost().bootstrapShard(initialMembership, false);
        }
    }

    void applyAssignment(Assignment assignment) {
        dispatcher.checkNodeState();
        assignment.systemShards().forEach(router::learnMembership);
        for (ShardPlan plan : assignment.plans()) {
            if (!plan.isEstablished()) {
                bootstrapShard(plan.membership());
            }
            ShardSupervisor supervisor = supervisors.get(plan.getShardId());
            if (supervisor != null) {
                supervisor.updatePlan(plan);
            }
        }
    }

    void collectReport(boolean probesDisk, Consumer<NodeReport> callback) {
        if (probesDisk) {
            getHost().getDelayMonitor().probeDisk(isDurable -> callback.accept(buildReport(!isDurable)));
        } else {
            callback.accept(buildReport(false));
        }
    }

    private NodeReport buildReport(boolean isDiskStalled) {
        List<NodeReport.ReplicaReport> replicas = new ArrayList<>();
        List<ShardReport> reports = new ArrayList<>();
        for (ShardSupervisor supervisor : supervisors.values()) {
            replicas.add(supervisor.buildReport());
            ShardReport report = supervisor.getShard().readShardReport();
            if (report != null) {
                reports.add(report);
            }
        }
        return new NodeReport(
                config.node().id(),
                config.process(),
                config.failureDomain() == FailureDomain.SITE,
                replicas,
                reports,
                isDiskStalled,
                getHost().getDelayMonitor().getDelay().sustainedMs(),
                NodeReport.ClockOffset.ZERO,
                Stream.concat(
                                Stream.ofNullable(checkEligibility()).map(Failure::message),
                                history
                                        .listProblems(config.node().getName() + " on "
                                                + config.node().machine())
                                        .stream())
                        .toList());
    }

    void handOver(Runnable onDone) {
        isStopping = true;
        getHost().announceStop();
        pollHandover(new Stopwatch(environment.loop()), onDone);
    }

    private void pollHandover(Stopwatch stopwatch, Runnable onDone) {
        boolean isLeading = false;
        for (ShardSupervisor supervisor : supervisors.values()) {
            isLeading |= supervisor.resignLeadership();
        }
        if (isLeading && stopwatch.getElapsedMs() < HANDOVER_TIMEOUT_MS) {
            environment
                    .loop()
                    .schedule(HANDOVER_POLL_INTERVAL_MS, TimeUnit.MILLISECONDS, () -> pollHandover(stopwatch, onDone));
        } else {
            environment.loop().schedule(HANDOVER_LINGER_MS, TimeUnit.MILLISECONDS, onDone);
        }
    }

    @Override
    public StateMachine onReplicaCreated(Replica replica) {
        int shardId = replica.getShardId();
        ControllerQuorum controllers =
                new ControllerQuorum(config.node().id(), agent.getControllers(), agent.getAddresses(), router, replica);
        ShardService service = factory.decorateService(shardId, createService(replica, controllers));
        service.start(replica);
        ShardSupervisor supervisor = new ShardSupervisor(this, agent, replica, service, controllers);
        supervisors.put(shardId, supervisor);
        supervisor.scheduleCheck();
        if (shardId == ShardIds.CATALOG) {
            agent.getDiscovery().setHostsCatalog(true);
        }
        return supervisor.getShard();
    }

    private ShardService createService(Replica replica, ControllerQuorum controllers) {
        int shardId = replica.getShardId();
        ShardContext context = new ShardContext(
                shardId,
                config.node(),
                environment.loop(),
                router,
                environment.engine(),
                new ControllerPolicy(agent.getControllers(), controllers, environment.loop(), environment.evaluator()),
                environment.pages(),
                config.validator(),
                config.settings().shard(),
                ShardIds.isDataShard(shardId)
                        ? history.openReplica(replica, router, agent.getAddresses(), config.node())
                        : HistoryArchive.NONE,
                environment.webhooks());
        if (shardId != ShardIds.CATALOG) {
            return ShardIds.isDataShard(shardId)
                    ? factory.createDataShard(context)
                    : new DirectoryShard(context, router.getTopology());
        }
        CatalogShard catalog = new CatalogShard(context, router, environment.evaluator(), () -> {
            ClusterContact contact = agent.getDiscovery().getContact();
            return contact == null
                    ? null
                    : new CatalogCommand.Initialize(
                            contact.founders(),
                            config.failureDomain(),
                            config.node().id());
        });
        agent.getTopology().setLocalCatalog(catalog);
        return catalog;
    }

    @Override
    public void onReplicaDeleted(Replica replica) {
        Objects.requireNonNull(supervisors.remove(replica.getShardId())).close();
        history.deleteReplica(replica.getShardId());
        if (replica.getShardId() == ShardIds.CATALOG) {
            agent.getDiscovery().setHostsCatalog(false);
            agent.getTopology().setLocalCatalog(null);
        }
    }

    @Override
    public void onTick(long tickNumber) {
        history.onTick();
        reservations.onTick();
        if (getHost().getDelayMonitor().isActive()) {
            supervisors.values().forEach(ShardSupervisor::selectLeader);
        }
        if (tickNumber % ShardSupervisor.TICKS_PER_CHECK == 0) {
            List.copyOf(supervisors.values()).forEach(ShardSupervisor::runPeriodicCheck);
        }
    }

    @Override
    public void onMembershipChanged(Replica replica) {
        Objects.requireNonNull(supervisors.get(replica.getShardId())).onMembershipChanged();
        HistoryReplica archive = history.findReplica(replica.getShardId());
        if (archive != null) {
            archive.withdrawOffer();
        }
    }

    @Override
    public boolean isRemovedReplicaNeeded(Membership membership) {
        HistoryReplica archive = history.findReplica(membership.shardId());
        boolean keepsHistory = archive != null
                && archive.offerHistory(membership, () -> getHost().observeMembership(membership));
        return Objects.requireNonNull(supervisors.get(membership.shardId())).isExpectedBack() || keepsHistory;
    }

    @Override
    public void onLeaderFound(Replica replica) {
        Objects.requireNonNull(supervisors.get(replica.getShardId())).releaseWatches();
    }

    @Override
    public void onFatalError(IOException cause) {
        onFatalError.accept(cause);
    }
}
