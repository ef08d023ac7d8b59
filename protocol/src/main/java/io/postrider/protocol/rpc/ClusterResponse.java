package io.postrider.protocol.rpc;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.NodeReport;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.codec.Tag;
import io.postrider.protocol.model.LimitsRevision;
import io.postrider.protocol.model.RebalancingPolicy;
import io.postrider.protocol.runtime.DeviceToken;
import io.postrider.protocol.topology.Assignment;
import io.postrider.protocol.topology.ClusterContact;
import io.postrider.protocol.topology.ControllerSet;
import io.postrider.protocol.topology.Membership;
import io.postrider.protocol.topology.ShardPlan;
import io.postrider.protocol.topology.Topology;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers to {@link ClusterRequest}. */
public sealed interface ClusterResponse extends Response {
    /** {@code site} and {@code wallClockMs} are those of the node that answers a client, and otherwise empty and 0. */
    @Tag(71)
    record TopologyChanges(Topology topology, String site, long wallClockMs) implements ClusterResponse {
        public TopologyChanges(Topology topology) {
            this(topology, "", 0);
        }
    }

    @Tag(72)
    record NodeReports(List<NodeReport> reports, long wallClockMs) implements ClusterResponse {}

    @Tag(356)
    record WallClock(long timeMs) implements ClusterResponse {}

    /**
     * What a node knows of the cluster.
     *
     * @param addresses claims that the receiver must verify
     * @param delayMs how long a caller without a cluster pauses before its next call
     */
    @Tag(73)
    record Discovered(@Nullable ClusterContact contact, List<NodeInfo> addresses, int delayMs)
            implements ClusterResponse {}

    /** The durable state of a Paxos acceptor after a proposal. */
    @Tag(74)
    record FoundingVote(boolean isGranted, long promisedBallot, long acceptedBallot, List<Topology.NodeEntry> founders)
            implements ClusterResponse {}

    @Tag(75)
    record Joined(Assignment assignment) implements ClusterResponse {}

    /** {@code isAbandoned} says that the shard was never established and that its replicas must be deleted. */
    @Tag(76)
    record PlanResult(@Nullable ShardPlan plan, boolean isAbandoned) implements ClusterResponse {}

    @Tag(190)
    record KnownMembership(Membership membership) implements ClusterResponse {}

    /**
     * {@code controllers} is null if the caller's version is current. The lease starts when the request was sent.
     *
     * @param isVerified false for a node's copy that may lack a change which that node had confirmed
     */
    @Tag(77)
    record ControllerLease(@Nullable ControllerSet controllers, int leaseMs, boolean isVerified)
            implements ClusterResponse {}

    @Tag(191)
    record AllocatedVersion(long version) implements ClusterResponse {}

    @Tag(78)
    record DrainProgress(int remainingReplicaCount) implements ClusterResponse {}

    /** The rebalancing policy. The counts start again when it changes and when the catalog's leader does. */
    @Tag(122)
    record Rebalancing(
            @Nullable RebalancingPolicy policy,
            long version,
            long moveCount,
            long failureCount,
            @Nullable String lastFailure)
            implements ClusterResponse {}

    @Tag(210)
    record CurrentLimits(LimitsRevision revision, List<String> unconfirmedNodes) implements ClusterResponse {}

    /** A response frame of {@code nodeId}, from the relay to the caller. */
    @Tag(110)
    record Relayed(long nodeId, Slice frame) implements ClusterResponse {}

    /** From a relay to its callers: its connection to {@code nodeId} was closed or refused. It belongs to no call. */
    @Tag(150)
    record RelayFailed(long nodeId) implements ClusterResponse {}

    /** The delays of a voter's own loop and log. */
    @Tag(111)
    record Health(int sustainedDelayMs, int highDelayMs, long peerRoundTripMs) implements ClusterResponse {}

    @Tag(120)
    record Tokens(List<DeviceToken> tokens) implements ClusterResponse {}

    /** The other nodes refuse the tokens. These do so once they reach the catalog. */
    @Tag(121)
    record Revoked(List<String> unconfirmedNodes) implements ClusterResponse {}
}
