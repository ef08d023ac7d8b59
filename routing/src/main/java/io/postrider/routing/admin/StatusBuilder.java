package io.postrider.routing.admin;

import io.postrider.protocol.cluster.ClusterStatus;
import io.postrider.protocol.cluster.ClusterStatus.DegradedShard;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.NodeReport;
import io.postrider.protocol.cluster.NodeReport.ReplicaReport;
import io.postrider.protocol.cluster.NodeStatus;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.cluster.ShardReport;
import io.postrider.protocol.topology.FailureDomain;
import io.postrider.protocol.topology.Membership;
import io.postrider.protocol.topology.Topology;
import io.postrider.protocol.topology.Topology.NodeState;
import io.postrider.protocol.topology.TopologySnapshot;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Merges the topology with the reports of the reachable nodes. */
final class StatusBuilder {

    private final TopologySnapshot topology;
    private final Map<Long, NodeReport> reportsByNode = new LinkedHashMap<>();
    private final Map<Integer, List<LocatedReplica>> replicasByShard = new HashMap<>();

    record LocatedReplica(long nodeId, ReplicaReport report) {}

    StatusBuilder(TopologySnapshot topology, List<NodeReport> reports) {
        this.topology = topology;
        for (NodeReport node : reports) {
            reportsByNode.put(node.nodeId(), node);
            for (ReplicaReport replica : node.replicas()) {
                replicasByShard
                        .computeIfAbsent(replica.shardId(), _ -> new ArrayList<>())
                        .add(new LocatedReplica(node.nodeId(), replica));
            }
        }
    }

    /** Returns the node whose report arrived first, which therefore needed no relay. */
    @Nullable
    NodeInfo findFirstResponder() {
        return reportsByNode.keySet().stream()
                .findFirst()
                .map(topology::getNode)
                .map(Topology.NodeEntry::info)
                .orElse(null);
    }

    boolean hasReport(long nodeId) {
        return reportsByNode.containsKey(nodeId);
    }

    /** Returns the cluster's failure domain, which every node's report has. */
    FailureDomain getFailureDomain() {
        return reportsByNode.values().stream().anyMatch(NodeReport::separatesSites)
                ? FailureDomain.SITE
                : FailureDomain.MACHINE;
    }

    List<NodeStatus> listNodes() {
        Long2IntOpenHashMap mailboxCounts = new Long2IntOpenHashMap();
        listShardReports().forEach(report -> mailboxCounts.addTo(report.leaderId(), report.mailboxCount()));
        List<NodeStatus> nodes = new ArrayList<>();
        for (Topology.NodeEntry entry : topology.getNodes()) {
            NodeReport report = reportsByNode.get(entry.info().id());
            String state = switch (entry.state()) {
                case ACTIVE -> report == null ? "down" : "up";
                case DRAINING -> "draining";
                case RETIRED -> "retired";
                case REPLACED -> null;
            };
            if (state != null) {
                nodes.add(new NodeStatus(
                        entry.info(),
                        state,
                        report == null ? entry.process() : report.process(),
                        mailboxCounts.get(entry.info().id())));
            }
        }
        // Shorter names first puts machine-2 before machine-10.
        nodes.sort(Comparator.comparingInt(
                        (NodeStatus node) -> node.info().machine().length())
                .thenComparing(node -> node.info().machine())
                .thenComparing(node -> node.process().dataDirectory()));
        return nodes;
    }

    ClusterStatus buildStatus() {
        List<DegradedShard> degradedShards = new ArrayList<>();
        for (int shardId : listShardIds()) {
            LocatedReplica leader = findLeader(shardId);
            DegradedShard degraded = leader == null ? describeLeaderless(shardId) : checkReplicas(leader.report());
            if (degraded != null) {
                degradedShards.add(degraded);
            }
        }
        List<ClusterStatus.ReasonGroup> reasons = new ArrayList<>();
        addReasons(reasons, describeRecoveringNodes(degradedShards));
        for (boolean hasLeader : new boolean[] {false, true}) {
            addReasons(
                    reasons,
                    degradedShards.stream()
                            .filter(shard -> shard.hasLeader() == hasLeader)
                            .map(DegradedShard::reason)
                            .toList());
        }
        addReasons(
                reasons,
                listShardIds().stream()
                        .map(this::findLeader)
                        .filter(Objects::nonNull)
                        .flatMap(leader -> leader.report().problems().stream())
                        .toList());
        addReasons(reasons, NodeProblems.describeSlowNodes(reportsByNode.values(), this::describeNode));
        addReasons(
                reasons,
                reportsByNode.values().stream()
                        .flatMap(node -> node.problems().stream())
                        .toList());
        addReasons(reasons, describeUnstartedShards());
        addReasons(reasons, NodeProblems.describeClocks(reportsByNode.values(), this::describeNode));
        List<ShardReport> reports = listShardReports();
        addReasons(
                reasons,
                reports.stream()
                        .filter(ShardReport::isDiskFull)
                        .map(report -> describeNode(report.leaderId())
                                + " refuses sends: its disk, or that of each follower, is full")
                        .distinct()
                        .toList());
        List<ShardReport.Problem> problems =
                reports.stream().flatMap(report -> report.problems().stream()).toList();

        addReasons(reasons, WaitCycles.describeCycles(problems));
        for (ShardReport.Problem.Kind kind : ShardReport.Problem.Kind.values()) {
            List<String> instances = problems.stream()
                    .filter(problem -> problem.kind() == kind)
                    .map(StatusBuilder::describeProblem)
                    .distinct()
                    .toList();
            // Each shard of a node reports the same shortage.
            long count = kind == ShardReport.Problem.Kind.HEAP_SHORTAGE
                    ? instances.size()
                    : reports.stream()
                            .mapToLong(report -> report.problemCounts().get(kind.ordinal()))
                            .sum();
            addReasons(reasons, instances, count, kind == ShardReport.Problem.Kind.AWAITED_UPLOAD);
        }
        // Such a site matters only while a shard needs it or a timer is overdue, and each of those is a reason by
        // itself.
        List<ClusterStatus.ReasonGroup> siteReasons = new ArrayList<>();
        List<String> sites = reasons.isEmpty() ? List.of() : NodeProblems.describeUnreachableSites(listNodes());
        addReasons(
                siteReasons, sites, sites.size(), reasons.stream().allMatch(ClusterStatus.ReasonGroup::awaitsUpload));
        reasons.addAll(0, siteReasons);
        return new ClusterStatus(reasons, isSettled(), listNodes(), degradedShards, reports);
    }

    List<Integer> listShardIds() {
        return topology.getShards().stream()
                .map(shard -> shard.membership().shardId())
                .sorted()
                .toList();
    }

    List<LocatedReplica> listReplicas(int shardId) {
        return replicasByShard.getOrDefault(shardId, List.of());
    }

    @Nullable
    LocatedReplica findLeader(int shardId) {
        return listReplicas(shardId).stream()
                .filter(replica -> replica.report().isLeader())
                .max(Comparator.comparingLong(replica -> replica.report().term()))
                .orElse(null);
    }

    /** Returns the shards without a leader of which enough voters have reported to elect one. */
    Set<Integer> listElectingShardIds() {
        return listShardIds().stream()
                .filter(shardId -> findLeader(shardId) == null && canElectLeader(shardId))
                .collect(Collectors.toSet());
    }

    List<NodeInfo> listReplicaNodes(Set<Integer> shardIds) {
        Set<Long> nodeIds = shardIds.stream()
                .flatMap(shardId -> listReplicas(shardId).stream())
                .map(LocatedReplica::nodeId)
                .collect(Collectors.toSet());
        return topology.getNodes().stream()
                .map(Topology.NodeEntry::info)
                .filter(node -> nodeIds.contains(node.id()))
                .toList();
    }

    /** Takes only {@code shardIds} from {@code laterReports}, in which another shard may be changing its leader. */
    StatusBuilder replaceShards(Set<Integer> shardIds, List<NodeReport> laterReports) {
        Map<Long, NodeReport> merged = new LinkedHashMap<>(reportsByNode);
        laterReports.forEach(later ->
                merged.computeIfPresent(later.nodeId(), (_, earlier) -> earlier.replaceShards(shardIds, later)));
        return new StatusBuilder(topology, List.copyOf(merged.values()));
    }

    private boolean canElectLeader(int shardId) {
        List<LocatedReplica> active = listReplicas(shardId).stream()
                .filter(replica -> !replica.report().isRecovering()
                        && replica.report().digests().isEmpty())
                .toList();
        return active.stream()
                .map(replica -> replica.report().voterIds())
                .anyMatch(voterIds -> active.stream()
                                .filter(replica -> voterIds.contains(replica.nodeId()))
                                .count()
                        > voterIds.size() / 2);
    }

    private List<ShardReport> listShardReports() {
        List<ShardReport> reports = new ArrayList<>();
        for (int shardId : listShardIds()) {
            LocatedReplica leader = findLeader(shardId);
            if (leader != null) {
                Objects.requireNonNull(reportsByNode.get(leader.nodeId())).shards().stream()
                        .filter(report -> report.shardId() == shardId)
                        .forEach(reports::add);
            }
        }
        return TransitMerger.addMailboxesInTransit(reports);
    }

    private boolean isSettled() {
        Long2IntOpenHashMap ledShardCounts = new Long2IntOpenHashMap();
        for (Topology.ShardEntry shard : topology.getShards()) {
            LocatedReplica leader = findLeader(shard.membership().shardId());
            if (leader == null || leader.report().awaitedIds().stream().anyMatch(reportsByNode::containsKey)) {
                return false;
            }
            if (leader.nodeId() == shard.preferredLeaderId()
                    && ShardIds.isDataShard(shard.membership().shardId())) {
                ledShardCounts.addTo(shard.preferredLeaderId(), 1);
            }
        }
        return topology.getNodes().stream()
                .filter(node -> node.state() == NodeState.ACTIVE
                        && reportsByNode.containsKey(node.info().id()))
                .allMatch(node ->
                        ledShardCounts.get(node.info().id()) >= node.info().loopCount());
    }

    private @Nullable DegradedShard checkReplicas(ReplicaReport leader) {
        List<String> causes = new ArrayList<>();
        for (long voterId : leader.voterIds()) {
            if (!reportsByNode.containsKey(voterId)) {
                causes.add(describeNode(voterId) + " is down");
            } else if (leader.silentIds().contains(voterId)) {
                causes.add(describeNode(voterId) + " does not answer the leader");
            } else if (listReplicas(leader.shardId()).stream()
                    .noneMatch(replica ->
                            replica.nodeId() == voterId && !replica.report().isRecovering())) {
                causes.add(describeNode(voterId) + " is recovering");
            } else if (listReplicas(leader.shardId()).stream()
                    .anyMatch(replica ->
                            replica.nodeId() == voterId && replica.report().isLagging())) {
                causes.add(describeNode(voterId) + " has not caught up");
            } else if (leader.colocatedIds().contains(voterId)) {
                causes.add(describeNode(voterId) + " shares its failure domain with another replica");
            } else {
                listSilentFollowers(leader, voterId).stream()
                        .findFirst()
                        .ifPresent(
                                peerId -> causes.add(describeNode(voterId) + " cannot reach " + describeNode(peerId)));
            }
        }
        int liveCount = leader.voterIds().size() - causes.size();
        leader.silentIds().stream()
                .filter(nodeId -> !leader.voterIds().contains(nodeId))
                .forEach(nodeId -> causes.add("the learner " + describeNode(nodeId) + " does not answer the leader"));
        int requiredCount = leader.voterIds().size() >= Membership.MAX_SYSTEM_VOTER_COUNT
                ? Membership.MAX_SYSTEM_VOTER_COUNT
                : Membership.REPLICA_COUNT;
        if (liveCount >= requiredCount) {
            // A voter that reboots waits for every member, so the repair is unfinished while one is silent.
            return leader.silentIds().isEmpty()
                    ? null
                    : new DegradedShard(
                            leader.shardId(),
                            true,
                            liveCount,
                            describeShard(leader.shardId()) + " has not yet removed a member: "
                                    + String.join("; ", causes));
        }
        if (leader.voterIds().size() < Membership.REPLICA_COUNT) {
            causes.add("a removed replica is not yet replaced");
        }
        String reason = describeShard(leader.shardId()) + " has " + liveCount + " of " + requiredCount + " replicas: "
                + String.join("; ", causes);
        return new DegradedShard(leader.shardId(), true, liveCount, reason);
    }

    /** Returns the voters that answer the leader but not {@code voterId}, which could therefore not elect a successor. */
    private List<Long> listSilentFollowers(ReplicaReport leader, long voterId) {
        return listReplicas(leader.shardId()).stream()
                .filter(replica -> replica.nodeId() == voterId)
                .flatMap(replica -> replica.report().silentIds().stream())
                .filter(peerId -> reportsByNode.containsKey(peerId)
                        && leader.voterIds().contains(peerId)
                        && !leader.silentIds().contains(peerId))
                .toList();
    }

    /** A shard enters the topology after its first election, which needs all its voters. */
    private List<String> describeUnstartedShards() {
        List<String> reasons = new ArrayList<>();
        for (int shardId : new TreeSet<>(replicasByShard.keySet())) {
            for (long voterId : listReplicas(shardId).getFirst().report().voterIds()) {
                Topology.NodeEntry voter = topology.getNode(voterId);
                if (topology.getShard(shardId) == null
                        && voter != null
                        && voter.state() == NodeState.ACTIVE
                        && !reportsByNode.containsKey(voterId)) {
                    reasons.add(describeShard(shardId) + " has not started: " + describeNode(voterId)
                            + " is down; start or drain it");
                }
            }
        }
        return reasons;
    }

    /** In a cut-off site, the many shards of other sites would hide that its own wait after a reboot. */
    private List<String> describeRecoveringNodes(List<DegradedShard> degradedShards) {
        Map<Long, String> reasonsByNode = new LinkedHashMap<>();
        degradedShards.stream()
                .filter(shard -> !shard.hasLeader() && ShardIds.isDataShard(shard.shardId()))
                .flatMap(shard -> listReplicas(shard.shardId()).stream())
                .filter(replica ->
                        replica.report().isRecovering() && replica.report().waitReason() != null)
                .forEach(replica -> reasonsByNode.putIfAbsent(
                        replica.nodeId(),
                        describeNode(replica.nodeId()) + " cannot serve shard "
                                + replica.report().shardId() + ": "
                                + replica.report().waitReason()));
        return List.copyOf(reasonsByNode.values());
    }

    private DegradedShard describeLeaderless(int shardId) {
        List<LocatedReplica> replicas = listReplicas(shardId);
        List<String> causes = new ArrayList<>();
        for (NodeInfo voter :
                Objects.requireNonNull(topology.getShard(shardId)).membership().voters()) {
            if (!reportsByNode.containsKey(voter.id())) {
                causes.add(describeNode(voter.id()) + " is down");
            }
        }
        for (LocatedReplica replica : replicas) {
            causes.add(describeNode(replica.nodeId()) + ": "
                    + Objects.requireNonNullElse(replica.report().waitReason(), "its leader is unreachable"));
        }
        return new DegradedShard(
                shardId,
                false,
                replicas.size(),
                describeShard(shardId) + " has no leader: " + String.join("; ", causes));
    }

    private String describeNode(long nodeId) {
        Topology.NodeEntry entry = topology.getNode(nodeId);
        return entry == null
                ? "an unknown node"
                : entry.info().getName() + " on " + entry.info().machine();
    }

    private static String describeShard(int shardId) {
        if (shardId == ShardIds.CATALOG) {
            return "the catalog";
        }
        return (ShardIds.isDataShard(shardId) ? "shard " : "directory shard ") + shardId;
    }

    private static String describeProblem(ShardReport.Problem problem) {
        String summary = switch (problem.kind()) {
            case SUSPENDED_GROUP -> "has the suspended group '" + problem.group() + "'";
            case FAILING_GROUP -> "has the failing group '" + problem.group() + "'";
            case DEAD_LETTERS -> "has dead letters";
            case LAGGING_GROUP -> "has the lagging group '" + problem.group() + "'";
            case STUCK_HANDLER -> "has the stuck group '" + problem.group() + "'";
            case LAGGING_OUTBOX -> "has a lagging outbox";
            case STALLED_SUBSCRIPTION -> "has a stalled subscription";
            case WAITING_MESSAGES -> "has waiting messages";
            case AWAITED_UPLOAD ->
                problem.group().isEmpty() ? "has waiting messages" : "has the lagging group '" + problem.group() + "'";
            case HEAP_SHORTAGE -> null;
            case HEAP_PAUSE -> "waits for heap space";
            case STALLED_MOVE -> "has a stalled move";
            case BACKLOG_NEAR_LIMIT -> "has a backlog near its limit";
        };
        return summary == null
                ? problem.detail()
                : "mailbox '" + problem.mailbox() + "' " + summary + ": " + problem.detail();
    }

    private static void addReasons(List<ClusterStatus.ReasonGroup> reasons, List<String> instances) {
        addReasons(reasons, instances, instances.size(), false);
    }

    private static void addReasons(
            List<ClusterStatus.ReasonGroup> reasons, List<String> instances, long count, boolean awaitsUpload) {
        if (!instances.isEmpty()) {
            reasons.add(new ClusterStatus.ReasonGroup(
                    instances.stream().limit(ClusterStatus.MAX_REASONS_PER_KIND).toList(), count, awaitsUpload));
        }
    }
}
