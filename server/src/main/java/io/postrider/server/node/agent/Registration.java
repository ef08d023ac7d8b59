package io.postrider.server.node.agent;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.codec.Codec;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.ClusterResponse;
import io.postrider.protocol.runtime.Backoff;
import io.postrider.protocol.runtime.EventLoop;
import io.postrider.protocol.topology.Assignment;
import io.postrider.protocol.topology.Membership;
import io.postrider.protocol.topology.ShardPlan;
import io.postrider.protocol.topology.Topology;
import io.postrider.routing.access.Router;
import io.postrider.server.node.config.LoopEnvironment;
import io.postrider.server.node.config.NodeConfig;
import io.postrider.server.node.discovery.CatalogClient;
import io.postrider.server.node.placement.CandidateSearch;
import io.postrider.server.node.policy.ControllerCache;
import io.postrider.server.node.support.StateFile;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Registers the node with the catalog, and keeps its newest assignment, on loop 0. */
public final class Registration {
    private static final Logger LOGGER = LoggerFactory.getLogger(Registration.class);
    private static final Codec<Assignment> CODEC = Codec.ofStored(Assignment.class);
    private static final Backoff JOIN_BACKOFF = new Backoff(100, 10_000);
    private static final int ESTABLISHMENT_TIMEOUT_MS = 5000;

    private final NodeConfig config;
    private final Router router;
    private final CatalogClient catalog;
    private final ControllerCache controllers;
    private final Consumer<Assignment> onAssignmentChanged;
    private final EventLoop loop;
    private final StateFile<Assignment> file;
    private final boolean isFirstStart;

    /** The node's own shards for which {@link #checkEstablishment} is pending. */
    private final Set<Integer> watchedShardIds = new HashSet<>();

    private volatile @Nullable Assignment assignment;
    private boolean isJoining;
    private int joinCount;

    Registration(
            NodeConfig config,
            LoopEnvironment environment,
            Router router,
            CatalogClient catalog,
            ControllerCache controllers,
            Consumer<Assignment> onAssignmentChanged) {
        this.config = config;
        this.router = router;
        this.catalog = catalog;
        this.controllers = controllers;
        this.onAssignmentChanged = onAssignmentChanged;
        loop = environment.loop();
        file = new StateFile<>(environment, "assignment", CODEC);
        assignment = file.readValue();
        isFirstStart = assignment == null;
    }

    /** Returns whether the data directory had no assignment when this process started. */
    public boolean isFirstStart() {
        return isFirstStart;
    }

    /** May be called from any thread. */
    public @Nullable Assignment getAssignment() {
        return assignment;
    }

    /** May be called from any thread. */
    public @Nullable ShardPlan findPlan(int shardId) {
        Assignment current = assignment;
        return current == null
                ? null
                : current.plans().stream()
                        .filter(plan -> plan.getShardId() == shardId)
                        .findAny()
                        .orElse(null);
    }

    /** May be called from any thread. */
    public String getWaitReason() {
        Assignment current = assignment;
        if (current == null) {
            return "waiting for the catalog to register this node";
        }
        long establishedCount = current.plans().stream()
                .filter(plan ->
                        isOwnShard(plan) && plan.isEstablished() && !ShardIds.isCrossSiteShard(plan.getShardId()))
                .count();
        boolean needsShards = current.entry().state() == Topology.NodeState.ACTIVE
                && establishedCount < config.node().loopCount();
        return needsShards ? "waiting for the first election of this node's shards" : "";
    }

    public void start() {
        Assignment saved = assignment;
        if (saved != null) {
            applyAssignment(saved);
            controllers.requireVersion(saved.controllerVersion());
        }
        sendJoin(saved == null ? 0 : saved.entryVersion());
    }

    /** Returns false, and fetches the assignment's controllers, if the node lacks them. The sender must then repeat it. */
    boolean offerAssignment(Assignment received) {
        if (!controllers.requireVersion(received.controllerVersion())) {
            return false;
        }
        Assignment current = assignment;
        if (current != null && current.version() >= received.version()) {
            return true;
        }
        if (current == null || current.entry().state() != received.entry().state()) {
            LOGGER.info(
                    "The catalog lists {} as {}",
                    config.node().getName(),
                    received.entry().state());
        }
        assignment = received;
        file.writeValue(received);
        applyAssignment(received);
        if (!isJoining && !isRegistered(received)) {
            scheduleJoin(received.entryVersion());
        }
        return true;
    }

    private void applyAssignment(Assignment current) {
        onAssignmentChanged.accept(current);
        for (ShardPlan plan : current.plans()) {
            if (isOwnShard(plan) && !plan.isEstablished() && watchedShardIds.add(plan.getShardId())) {
                scheduleEstablishmentCheck(plan.getShardId());
            }
        }
    }

    private void scheduleJoin(long entryVersion) {
        isJoining = true;
        JOIN_BACKOFF.scheduleRetry(loop, joinCount++, () -> sendJoin(entryVersion));
    }

    private void sendJoin(long entryVersion) {
        isJoining = true;
        catalog.sendJoin(new ClusterRequest.Join(config.node(), config.process(), entryVersion), response -> {
            if (!(response instanceof ClusterResponse.Joined(Assignment received)) || !offerAssignment(received)) {
                scheduleJoin(entryVersion);
                return;
            }
            Assignment newest = Objects.requireNonNull(assignment);
            isJoining = false;
            if (!isRegistered(newest)) {
                scheduleJoin(newest.entryVersion());
            }
        });
    }

    private boolean isRegistered(Assignment current) {
        Topology.NodeEntry entry = current.entry();
        return entry.info().equals(config.node())
                && entry.process().equals(config.process())
                && entry.state() != Topology.NodeState.REPLACED;
    }

    private boolean isOwnShard(ShardPlan plan) {
        return plan.ownerId() == config.node().id() && ShardIds.isDataShard(plan.getShardId());
    }

    private void scheduleEstablishmentCheck(int shardId) {
        loop.schedule(ESTABLISHMENT_TIMEOUT_MS, TimeUnit.MILLISECONDS, () -> checkEstablishment(shardId));
    }

    /** A new shard needs all its members once, and the catalog does not know which nodes are down. */
    private void checkEstablishment(int shardId) {
        ShardPlan plan = findPlan(shardId);
        if (plan == null || plan.isEstablished()) {
            watchedShardIds.remove(shardId);
        } else {
            selectFollowers(plan, new ArrayList<>(List.of(config.node())));
        }
    }

    private void selectFollowers(ShardPlan plan, List<NodeInfo> voters) {
        if (voters.size() < Membership.REPLICA_COUNT) {
            List<NodeInfo> preferred = new ArrayList<>(plan.membership().voters());
            preferred.addAll(plan.desired());
            new CandidateSearch(
                            config.node(),
                            router,
                            plan,
                            node -> !plan.leavingIds().contains(node.id())
                                    && config.failureDomain()
                                            .resolveForShard(plan.getShardId())
                                            .isIndependent(node, voters))
                    .findAnyNode(preferred, follower -> {
                        if (follower == null) {
                            scheduleEstablishmentCheck(plan.getShardId());
                        } else {
                            voters.add(follower);
                            selectFollowers(plan, voters);
                        }
                    });
            return;
        }
        if (!voters.stream().allMatch(voter -> voter.isIn(plan.membership().voters()))) {
            catalog.callCatalog(
                    new ClusterRequest.RecreateShard(
                            plan.getShardId(), NodeInfo.listIds(voters.subList(1, voters.size()))),
                    _ -> {});
        }
        scheduleEstablishmentCheck(plan.getShardId());
    }
}
