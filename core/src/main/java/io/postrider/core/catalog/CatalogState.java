package io.postrider.core.catalog;

import io.postrider.core.log.RecordSnapshots;
import io.postrider.core.log.StateSampler;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.codec.Codec;
import io.postrider.protocol.codec.Field;
import io.postrider.protocol.codec.Tag;
import io.postrider.protocol.log.StateMachine;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.model.LimitsRevision;
import io.postrider.protocol.model.RebalancingPolicy;
import io.postrider.protocol.runtime.DeviceToken;
import io.postrider.protocol.topology.ControllerSet;
import io.postrider.protocol.topology.ControllerSet.Controller;
import io.postrider.protocol.topology.FailureDomain;
import io.postrider.protocol.topology.Topology;
import io.postrider.protocol.topology.Topology.NodeEntry;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The replicated tables of the catalog. Each change also raises the versions of the views that it affects. */
final class CatalogState {
    /** Up to this size every node mirrors the topology; above it, only the catalog's and the directory's replicas. */
    static final int MAX_FULLY_MIRRORED_NODES = 64;

    /** Skipped in each new term, so that versions still increase after an operator accepted the loss of entries. */
    private static final long VERSION_GAP = 1 << 16;

    private static final Codec<Part> PART_CODEC = Codec.ofStored(Part.class);

    /** In the order of joining. */
    private final Map<Long, NodeRecord> nodes = new LinkedHashMap<>();

    private final TreeMap<Integer, ShardRecord> shards = new TreeMap<>();
    private final Map<String, Controller> controllers = new TreeMap<>();
    private final Map<Long, Set<Integer>> shardIdsByNode = new HashMap<>();
    private final Set<Integer> abandonedShardIds = new TreeSet<>();
    private final Set<Long> abandonedNodeIds = new TreeSet<>();
    private final TokenTable tokens = new TokenTable();
    private final ReconciliationTable reconciliations = new ReconciliationTable();
    private final LongConsumer assignmentListener;
    private FailureDomain failureDomain = FailureDomain.MACHINE;
    private long term;
    private long version;
    private long topologyVersion;
    private long controllerVersion;
    private RebalancingPart rebalancing = new RebalancingPart(null, 0);
    /** Null until the first leader of format 4. */
    private @Nullable LimitsRevision limits;

    private int nextShardId = ShardIds.FIRST_DATA_SHARD;
    private int recoveryCount;
    private int formatVersion;

    sealed interface Part
            permits Header,
                    LimitsPart,
                    RebalancingPart,
                    ControllerPart,
                    TokenPart,
                    Revocations,
                    NodeRecord,
                    ShardRecord {}

    @Tag(1)
    record Header(
            FailureDomain failureDomain,
            long term,
            long version,
            long topologyVersion,
            int nextShardId,
            List<Integer> abandonedShardIds,
            int recoveryCount,
            List<Integer> unreconciledShardIds,
            List<Integer> reconciledUnlistedShardIds,
            @Field(9) List<Long> abandonedNodeIds,
            @Field(10) int formatVersion)
            implements Part {}

    @Tag(2)
    record ControllerPart(Controller controller) implements Part {}

    @Tag(22)
    record RebalancingPart(@Nullable RebalancingPolicy policy, long version) implements Part {}

    @Tag(210)
    record LimitsPart(LimitsRevision revision) implements Part {}

    @Tag(20)
    record TokenPart(DeviceToken token) implements Part {}

    @Tag(21)
    record Revocations(List<Long> tokenIds, long controllerVersion) implements Part {}

    /** {@code assignmentListener} receives the id of each node whose assignment changes, in the middle of a command. */
    CatalogState(LongConsumer assignmentListener) {
        this.assignmentListener = assignmentListener;
    }

    void beginCommand(long entryTerm) {
        version += term == 0 || term == entryTerm ? 1 : VERSION_GAP;
        term = entryTerm;
    }

    /** After a forced recovery every entry gets a new version, so that it replaces what caches hold of the lost history. */
    void raiseVersion(CatalogCommand.RaiseVersion command) {
        version = Math.max(version, command.minVersion());
        formatVersion = command.formatVersion();
        Limits current = limits == null ? command.initialLimits() : limits.limits();
        if (current != null && (limits == null || command.recoveryCount() > recoveryCount)) {
            publishLimits(current);
        }
        if (command.recoveryCount() <= recoveryCount) {
            return;
        }
        recoveryCount = command.recoveryCount();
        reconciliations.unlistedShardIds.clear();
        nextShardId += command.shardIdGap();
        topologyVersion = nodes.isEmpty() ? 0 : version;
        nodes.replaceAll(
                (_, node) -> new NodeRecord(node.entry(), version, node.assignmentVersion(), node.isDelivered()));
        shards.replaceAll(
                (shardId, shard) -> new ShardRecord(shardId, shard.members(), shard.goal(), version, version));
        invalidateAllAssignments();
    }

    void finishCommand() {
        if (topologyVersion != version) {
            return;
        }
        if (nodes.size() <= MAX_FULLY_MIRRORED_NODES) {
            invalidateAllAssignments();
        } else {
            listSystemShards().forEach(shard -> shard.listAssignedNodes().forEach(this::invalidateAssignment));
        }
    }

    boolean isMirror(long nodeId) {
        return nodes.size() <= MAX_FULLY_MIRRORED_NODES
                || listAssignedShards(nodeId).stream().anyMatch(shard -> !ShardIds.isDataShard(shard.shardId()));
    }

    FailureDomain getFailureDomain() {
        return failureDomain;
    }

    void setFailureDomain(FailureDomain domain) {
        failureDomain = domain;
    }

    /** A replica that replays entries from before format 4 must reach the state of those that applied them then. */
    boolean hasLegacyPlacement() {
        return limits == null;
    }

    /** Returns that of the latest leader, or 0 before format 5. */
    int getFormatVersion() {
        return formatVersion;
    }

    boolean hasAcceptedDataLoss() {
        return recoveryCount > 0;
    }

    long getTopologyVersion() {
        return topologyVersion;
    }

    long getControllerVersion() {
        return controllerVersion;
    }

    Collection<NodeRecord> listNodes() {
        return nodes.values();
    }

    @Nullable
    NodeRecord findNode(long nodeId) {
        return nodes.get(nodeId);
    }

    NodeRecord getNode(long nodeId) {
        return Objects.requireNonNull(nodes.get(nodeId));
    }

    List<NodeInfo> resolveNodes(List<Long> nodeIds) {
        return nodeIds.stream().map(nodeId -> getNode(nodeId).getInfo()).toList();
    }

    void putNode(NodeEntry entry) {
        long nodeId = entry.info().id();
        NodeRecord previous = nodes.put(nodeId, new NodeRecord(entry, version, version, false));
        topologyVersion = version;
        assignmentListener.accept(nodeId);
        // Plans and memberships contain the node's address and state, but not its process.
        if (previous != null
                && previous.getInfo().equals(entry.info())
                && previous.entry().state() == entry.state()) {
            return;
        }
        for (ShardRecord shard : listAssignedShards(nodeId)) {
            replaceShard(new ShardRecord(shard.shardId(), shard.members(), shard.goal(), version, version));
        }
    }

    void confirmDelivery(long nodeId, long assignmentVersion) {
        NodeRecord node = getNode(nodeId);
        if (node.assignmentVersion() == assignmentVersion) {
            nodes.put(nodeId, new NodeRecord(node.entry(), node.entryVersion(), assignmentVersion, true));
        }
    }

    Collection<ShardRecord> listShards() {
        return shards.values();
    }

    List<ShardRecord> listSystemShards() {
        return List.copyOf(shards.headMap(ShardIds.FIRST_DATA_SHARD).values());
    }

    List<ShardRecord> listDataShards() {
        return List.copyOf(shards.tailMap(ShardIds.FIRST_DATA_SHARD).values());
    }

    List<ShardRecord> listAssignedShards(long nodeId) {
        return shardIdsByNode.getOrDefault(nodeId, Set.of()).stream()
                .map(shardId -> Objects.requireNonNull(shards.get(shardId)))
                .toList();
    }

    int countReplicas(long nodeId) {
        return (int) listAssignedShards(nodeId).stream()
                .filter(shard -> shard.members().listIds().contains(nodeId))
                .count();
    }

    @Nullable
    ShardRecord findShard(int shardId) {
        return shards.get(shardId);
    }

    int allocateShardId() {
        return nextShardId++;
    }

    /** Does nothing if the shard already has these values. */
    void putShard(int shardId, ShardRecord.Members members, ShardRecord.Goal goal) {
        ShardRecord previous = shards.get(shardId);
        long entryVersion = version;
        if (previous != null && previous.members().equals(members)) {
            if (previous.goal().equals(goal)) {
                return;
            }
            entryVersion = previous.goal().ownerId() == goal.ownerId() ? previous.entryVersion() : version;
        } else if (shardId == ShardIds.CATALOG
                && members.learnerIds().isEmpty()
                && (hasLegacyPlacement() || needsAnnouncement(previous, members, goal))) {
            // A node must learn of new catalog replicas before all those that it knows are gone.
            invalidateAllAssignments();
        }
        ShardRecord shard = new ShardRecord(shardId, members, goal, version, entryVersion);
        replaceShard(shard);
        if (shard.isInTopology()) {
            topologyVersion = Math.max(topologyVersion, entryVersion);
        }
    }

    private static boolean needsAnnouncement(
            @Nullable ShardRecord previous, ShardRecord.Members members, ShardRecord.Goal goal) {
        return previous == null
                || !members.voterIds().containsAll(previous.members().voterIds())
                || members.voterIds().containsAll(goal.desiredIds());
    }

    void abandonShard(int shardId) {
        removeShard(shardId);
        abandonedShardIds.add(shardId);
    }

    void abandonNode(long nodeId) {
        if (abandonedNodeIds.add(nodeId)) {
            putNode(getNode(nodeId).entry().withState(Topology.NodeState.RETIRED));
            // Nodes confirm this version with their assignment.
            controllerVersion = version;
            invalidateAllAssignments();
        }
    }

    List<Long> listAbandonedNodeIds() {
        return List.copyOf(abandonedNodeIds);
    }

    boolean isAbandoned(int shardId) {
        return abandonedShardIds.contains(shardId);
    }

    private void removeShard(int shardId) {
        ShardRecord shard = shards.remove(shardId);
        if (shard != null) {
            for (long nodeId : shard.listAssignedNodes()) {
                Objects.requireNonNull(shardIdsByNode.get(nodeId)).remove(shardId);
                invalidateAssignment(nodeId);
            }
        }
    }

    private void replaceShard(ShardRecord shard) {
        removeShard(shard.shardId());
        insertShard(shard);
        shard.listAssignedNodes().forEach(this::invalidateAssignment);
    }

    private void insertShard(ShardRecord shard) {
        shards.put(shard.shardId(), shard);
        for (long nodeId : shard.listAssignedNodes()) {
            shardIdsByNode.computeIfAbsent(nodeId, _ -> new TreeSet<>()).add(shard.shardId());
        }
    }

    ControllerSet getControllers() {
        return new ControllerSet(controllerVersion, List.copyOf(controllers.values()), tokens.copyRevokedIds());
    }

    ReconciliationTable getReconciliations() {
        return reconciliations;
    }

    TokenTable getTokens() {
        return tokens;
    }

    void revokeTokens(List<Long> tokenIds) {
        if (tokens.revokeTokens(tokenIds)) {
            controllerVersion = version;
            invalidateAllAssignments();
        }
    }

    void putController(String site, @Nullable String source, long baseVersion, long ticket) {
        Controller current = controllers.get(site);
        if (current == null || isLater(baseVersion, ticket, current.version())) {
            controllers.put(site, new Controller(site, source, getChangeVersion(ticket)));
            controllerVersion = version;
            invalidateAllAssignments();
        }
    }

    @Nullable
    LimitsRevision findLimits() {
        return limits;
    }

    void putLimits(Limits next, long baseVersion) {
        // A second change in one command would get the version of the first.
        if (limits != null
                && limits.version() == baseVersion
                && baseVersion < version
                && !limits.limits().equals(next)) {
            publishLimits(next);
            // Nodes confirm this version with their assignment.
            controllerVersion = version;
        }
    }

    private void publishLimits(Limits next) {
        limits = new LimitsRevision(version, next);
        topologyVersion = nodes.isEmpty() ? 0 : version;
        invalidateAllAssignments();
    }

    RebalancingPart getRebalancing() {
        return rebalancing;
    }

    void putRebalancing(@Nullable RebalancingPolicy policy, long baseVersion, long ticket) {
        if (isLater(baseVersion, ticket, rebalancing.version())) {
            rebalancing = new RebalancingPart(policy, getChangeVersion(ticket));
        }
    }

    long getVersion() {
        return version;
    }

    private static boolean isLater(long baseVersion, long ticket, long currentVersion) {
        return ticket == 0 ? currentVersion <= baseVersion : currentVersion < ticket;
    }

    /** A ticket of a history that a restore has lost must not outrank later ones. */
    private long getChangeVersion(long ticket) {
        return ticket == 0 ? version : Math.min(ticket, version);
    }

    private void invalidateAllAssignments() {
        nodes.keySet().forEach(this::invalidateAssignment);
    }

    private void invalidateAssignment(long nodeId) {
        NodeRecord node = getNode(nodeId);
        // A node that has left needs only the assignment that tells it so.
        if (node.assignmentVersion() != version && !node.hasLeft()) {
            nodes.put(nodeId, new NodeRecord(node.entry(), node.entryVersion(), version, false));
            assignmentListener.accept(nodeId);
        }
    }

    void sampleContent(StateSampler sampler) {
        Consumer<Part> addPart = part -> sampler.addBytes(PART_CODEC.encode(part));
        addPart.accept(createHeader());
        addPart.accept(rebalancing);
        if (limits != null) {
            addPart.accept(new LimitsPart(limits));
        }
        sampler.addItems(controllers.values(), controller -> addPart.accept(new ControllerPart(controller)));
        sampler.addItems(tokens.listTokens(), token -> addPart.accept(new TokenPart(token)));
        sampler.addItems(tokens.copyRevokedIds(), sampler::addNumber);
        sampler.addItems(nodes.values(), addPart::accept);
        sampler.addItems(shards.values(), addPart::accept);
    }

    private Header createHeader() {
        return new Header(
                failureDomain,
                term,
                version,
                topologyVersion,
                nextShardId,
                List.copyOf(abandonedShardIds),
                recoveryCount,
                List.copyOf(reconciliations.pendingShardIds),
                List.copyOf(reconciliations.unlistedShardIds),
                listAbandonedNodeIds(),
                formatVersion);
    }

    StateMachine.SnapshotSource beginSnapshot(int chunkBytes) {
        List<Part> parts = new ArrayList<>();
        parts.add(createHeader());
        controllers.values().forEach(controller -> parts.add(new ControllerPart(controller)));
        tokens.listTokens().forEach(token -> parts.add(new TokenPart(token)));
        parts.add(new Revocations(tokens.copyRevokedIds(), controllerVersion));
        parts.add(rebalancing);
        if (limits != null) {
            parts.add(new LimitsPart(limits));
        }
        parts.addAll(nodes.values());
        parts.addAll(shards.values());
        return RecordSnapshots.createSource(PART_CODEC, parts.iterator(), chunkBytes, () -> {});
    }

    /** Call it on an empty state. */
    StateMachine.SnapshotSink beginRestore() {
        return RecordSnapshots.createSink(PART_CODEC, part -> {
            switch (part) {
                case NodeRecord node -> nodes.put(node.getInfo().id(), node);
                case ShardRecord shard -> insertShard(shard);
                case LimitsPart(LimitsRevision revision) -> limits = revision;
                case RebalancingPart restored -> rebalancing = restored;
                case ControllerPart(Controller controller) -> {
                    controllers.put(controller.site(), controller);
                    controllerVersion = Math.max(controllerVersion, controller.version());
                }
                case TokenPart(DeviceToken token) -> tokens.addToken(token);
                case Revocations revocations -> {
                    tokens.revokeTokens(revocations.tokenIds());
                    controllerVersion = revocations.controllerVersion();
                }
                case Header header -> {
                    failureDomain = header.failureDomain();
                    term = header.term();
                    version = header.version();
                    topologyVersion = header.topologyVersion();
                    nextShardId = header.nextShardId();
                    recoveryCount = header.recoveryCount();
                    formatVersion = header.formatVersion();
                    reconciliations.pendingShardIds.addAll(header.unreconciledShardIds());
                    reconciliations.unlistedShardIds.addAll(header.reconciledUnlistedShardIds());
                    abandonedShardIds.addAll(header.abandonedShardIds());
                    abandonedNodeIds.addAll(header.abandonedNodeIds());
                }
            }
        });
    }
}
