package io.postrider.protocol.rpc;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ProcessInfo;
import io.postrider.protocol.cluster.RecoveryMode;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.codec.Tag;
import io.postrider.protocol.log.HeapUsage;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.model.RebalancingPolicy;
import io.postrider.protocol.runtime.DeviceToken;
import io.postrider.protocol.runtime.Principal;
import io.postrider.protocol.runtime.Role;
import io.postrider.protocol.topology.Assignment;
import io.postrider.protocol.topology.ClusterContact;
import io.postrider.protocol.topology.Membership;
import io.postrider.protocol.topology.Topology;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Requests to the catalog, and requests that a node answers without being a leader. */
public sealed interface ClusterRequest extends Request {
    /** Returns the least role that may make this request. */
    default Role getRequiredRole() {
        return switch (this) {
            case Ping _, CheckEligibility _, GetTopology _, Relay _, WatchLeader _, WatchNode _ -> Role.DEVICE;
            case ReadHints _, CheckToken _, ReadClock _ -> Role.DEVICE;
            case CallWitness call -> call.request() instanceof DataRequest.QueryClient ? Role.NODE : Role.DEVICE;
            case GetNodeReport _, CollectReports _, RecoverReplica _, RecordReconciliation _ -> Role.OPERATOR;
            case AddTokens _, ListTokens _, RevokeTokens _, AllocateVersion _ -> Role.OPERATOR;
            case GetControllers _, PutController _, GetRebalancing _, PutRebalancing _, DrainNodes _ -> Role.OPERATOR;
            case GetLimits _, PutLimits _, AbandonNodes _, AddCrossSiteShard _ -> Role.OPERATOR;
            default -> Role.NODE;
        };
    }

    /** A request that only the catalog's leader answers. */
    sealed interface CatalogRequest extends ClusterRequest {}

    /** Answered with {@code Locations} by any replica of a directory shard, from state that may be stale. */
    @Tag(143)
    record ReadHints(List<String> names) implements ClusterRequest {}

    /** Answered by any node: with {@code DONE}, or a failure if it knows that the caller's token is revoked. */
    @Tag(355)
    record CheckToken() implements ClusterRequest {}

    /** Answered by any node with its {@code WallClock}. */
    @Tag(356)
    record ReadClock() implements ClusterRequest {}

    /** A {@code PollQueries}, {@code CloseClient} or {@code QueryClient} for this node as a witness of the client. */
    @Tag(250)
    record CallWitness(DataRequest request) implements ClusterRequest {}

    /**
     * Answered at once: {@code Leading} by the leader of the addressed shard, and {@code NotLeader} by any other node.
     *
     * @param precedesMove whether the leader should prepare for a reservation
     */
    @Tag(71)
    record Ping(boolean precedesMove) implements ClusterRequest {
        public Ping() {
            this(false);
        }
    }

    /**
     * Answered with {@code TopologyChanges} by any node: current if the catalog answers that node quickly, and otherwise
     * from the node's cache.
     */
    @Tag(72)
    record GetTopology(long afterVersion) implements ClusterRequest {}

    /** Answered with {@code TopologyChanges} from the node's cache. */
    @Tag(73)
    record GetCachedTopology(long afterVersion) implements ClusterRequest {}

    /** Answered with the node's own {@code NodeReports}, whose lists are empty unless {@code isDetailed}. */
    @Tag(74)
    record GetNodeReport(boolean isDetailed) implements ClusterRequest {}

    /** Answered with the {@code NodeReports} of those {@code nodes} that answer the addressed node in time. */
    @Tag(75)
    record CollectReports(List<NodeInfo> nodes, boolean isDetailed) implements ClusterRequest {}

    /** Revives the node's replica of the addressed shard, if it has no leader and its log still ends in {@code lastLogTerm}. */
    @Tag(76)
    record RecoverReplica(RecoveryMode mode, long lastLogTerm) implements ClusterRequest {}

    /** Answered with {@code Done} once the follower is ready to lead the addressed shard. It carries the delay of the leader's commits. */
    @Tag(77)
    record OfferLeadership(long planVersion, int sustainedDelayMs) implements ClusterRequest {}

    /**
     * Announces the sender's address and cluster, and is answered with {@code Discovered}.
     *
     * @param contact null if the sender knows no cluster
     * @param silentIds nodes for which the sender needs a newer address
     * @param topologyVersion that of the sender's cache
     */
    @Tag(78)
    record Discover(
            Topology.NodeEntry sender, @Nullable ClusterContact contact, List<Long> silentIds, long topologyVersion)
            implements ClusterRequest {}

    /** Paxos phase 1 among the seeds if {@code founders} is empty, else phase 2. Answered with {@code FoundingVote}. */
    @Tag(79)
    record ProposeFounders(long ballot, List<Topology.NodeEntry> founders) implements ClusterRequest {}

    /** From the catalog's leader to a node whose assignment has changed. Refused until the node has saved its controllers. */
    @Tag(80)
    record Assign(Assignment assignment, long leaderId) implements ClusterRequest {}

    /** Answered with the {@code PlanResult} that the node has for the addressed shard. */
    @Tag(81)
    record GetCachedPlan() implements ClusterRequest {}

    /** Answered with the {@code KnownMembership} of the node's replica of the addressed shard. */
    @Tag(190)
    record GetMembership() implements ClusterRequest {}

    /** Answered with a {@code PlanResult}. */
    @Tag(82)
    record GetPlan(int shardId) implements CatalogRequest {}

    /** Answered with {@code TopologyChanges}. */
    @Tag(83)
    record ReadTopology(long afterVersion) implements CatalogRequest {}

    /**
     * Registers a node, and is answered with {@code Joined}.
     *
     * @param entryVersion an existing entry is updated only if it has this version, so a late duplicate changes nothing
     */
    @Tag(84)
    record Join(NodeInfo node, ProcessInfo process, long entryVersion) implements CatalogRequest {}

    /** Makes a seed send {@code join} over its own connection to the catalog, and answer with the result. */
    @Tag(160)
    record ForwardJoin(Join join) implements ClusterRequest {}

    @Tag(85)
    record ReportMembership(Membership membership) implements CatalogRequest {}

    /** Abandons a shard that is not established, and gives its owner a new one with these first followers. */
    @Tag(86)
    record RecreateShard(int shardId, List<Long> followerIds) implements CatalogRequest {}

    /** Answered with {@code ControllerLease}. If it is addressed to another shard, the node answers from its own copy. */
    @Tag(87)
    record GetControllers(long knownVersion) implements CatalogRequest {}

    /**
     * Sets or removes a controller, and is answered once every shard applies the change.
     *
     * @param baseVersion orders the log entries of formats 1 and 2, whose {@code ticket} is 0
     * @param ticket a version from {@link AllocateVersion}. The change with the highest one wins, whenever it arrives.
     */
    @Tag(88)
    record PutController(String site, @Nullable String source, long baseVersion, long ticket)
            implements CatalogRequest {
        public PutController(String site, @Nullable String source, long ticket) {
            this(site, source, 0, ticket);
        }
    }

    /** Answered with an {@code AllocatedVersion} above all earlier answers. */
    @Tag(191)
    record AllocateVersion() implements CatalogRequest {}

    /** Starts to drain the nodes unless it has started, and is answered with {@code DrainProgress}. */
    @Tag(89)
    record DrainNodes(List<Long> nodeIds) implements CatalogRequest {}

    /**
     * Retires and fences the nodes of a lost site, and is answered with {@code Done} once the reachable nodes know that.
     *
     * @param replacements applied to the shards whose members are all abandoned
     * @param wallClockMs numbers the recovery of the replaced shards
     */
    @Tag(161)
    record AbandonNodes(List<Long> nodeIds, List<Replacement> replacements, long wallClockMs)
            implements CatalogRequest {}

    /** Gives a node a shard with voters at three sites, unless it has one. Answered with {@code Done}. */
    @Tag(165)
    record AddCrossSiteShard(long ownerId) implements CatalogRequest {}

    /** The node that starts an empty replica of a lost shard. */
    record Replacement(int shardId, long nodeId) {}

    /** Ends the process of an abandoned node. It has no response. */
    @Tag(162)
    record FenceNode(long nodeId) implements ClusterRequest {}

    /** Answered with {@code Rebalancing}. */
    @Tag(123)
    record GetRebalancing() implements CatalogRequest {}

    /** Sets or removes the policy. Changes are ordered like those of {@link PutController}. */
    @Tag(124)
    record PutRebalancing(@Nullable RebalancingPolicy policy, long baseVersion, long ticket) implements CatalogRequest {
        public PutRebalancing(@Nullable RebalancingPolicy policy, long ticket) {
            this(policy, 0, ticket);
        }
    }

    /** Answered with {@code CurrentLimits}. */
    @Tag(210)
    record GetLimits() implements CatalogRequest {}

    /** Replaces the limits if they have {@code baseVersion}. Answered with {@code CurrentLimits} once the nodes have those. */
    @Tag(211)
    record PutLimits(Limits limits, long baseVersion) implements CatalogRequest {}

    /** Asks a node to pass a request frame to {@code nodeId}. Only that node answers, with {@code Relayed}. */
    @Tag(110)
    record Relay(long nodeId, Slice frame) implements ClusterRequest {}

    /** From a relay to the destination. */
    @Tag(111)
    record RelayedRequest(long callerId, Principal principal, Slice frame) implements ClusterRequest {}

    /** From the destination to the relay. */
    @Tag(112)
    record RelayedResponse(long callerId, Slice frame) implements ClusterRequest {}

    /**
     * From a leader to a voter that might replace it. Answered with {@code Health}, or with a {@code Failure} if it cannot lead.
     *
     * @param isSlow whether the leader would leave because of its delay, for which the voter must also reach the other follower
     */
    @Tag(113)
    record GetHealth(boolean isSlow) implements ClusterRequest {}

    /** Answered by any node with {@code Done}, or with the {@code Failure} that keeps it from leading shards. */
    @Tag(150)
    record CheckEligibility() implements ClusterRequest {}

    /** Nodes only. Answered by any node with {@code Done} once it has reserved {@code heapBytes} for a replica of the shard, or with {@code LIMIT_EXCEEDED}. */
    @Tag(166)
    record ReserveReplica(long heapBytes, HeapUsage leaderUsage) implements ClusterRequest {}

    /** Answered by a follower with {@code NotLeader} once it knows that another node than {@code leaderId} leads. */
    @Tag(118)
    record WatchLeader(long leaderId) implements ClusterRequest {}

    /** Answered with {@code Done} once the node is no longer active. */
    @Tag(119)
    record WatchNode() implements ClusterRequest {}

    /** Lists new device tokens, and is answered with {@code Done}. */
    @Tag(120)
    record AddTokens(List<DeviceToken> tokens) implements CatalogRequest {}

    /** Answered with {@code Tokens}: a page of the valid tokens from {@code fromId}, which is empty after the last. */
    @Tag(121)
    record ListTokens(long fromId) implements CatalogRequest {}

    /** Answered with {@code Revoked}. */
    @Tag(122)
    record RevokeTokens(List<Long> tokenIds) implements CatalogRequest {}

    /** A node's revocations that a forced recovery of the catalog has lost, perhaps together with their tokens. */
    @Tag(129)
    record RestoreRevocations(List<Long> tokenIds) implements CatalogRequest {}

    /** Lists a shard and its nodes again if a forced recovery of the catalog has lost them. Answered with {@code Done}. */
    @Tag(135)
    record RestoreShard(Membership membership, long ownerId) implements CatalogRequest {}

    /** Reports that the mailboxes of {@code shardIds} have been compared with the directory, except for {@code leaderlessIds}. Answered with {@code Done}. */
    @Tag(137)
    record RecordReconciliation(List<Integer> shardIds, List<Integer> leaderlessIds) implements CatalogRequest {}
}
