package io.postrider.replication.host;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.StateDigest;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.topology.Membership;
import io.postrider.replication.api.Replica;
import io.postrider.replication.api.ReplicaStatus;
import io.postrider.replication.raft.FollowerHealth;
import io.postrider.replication.raft.Memberships;
import io.postrider.replication.raft.ReplicaContext;
import io.postrider.replication.store.LogPosition;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The face of a replica toward its owner and its state machine. It exists before the state machine does. */
final class ReplicaHandle implements Replica {
    private final ReplicaContext context;
    private final long startIndex;
    private @Nullable ShardReplica replica;

    ReplicaHandle(ReplicaContext context) {
        this.context = context;
        startIndex = context.log().getIndex().getLastIndex();
    }

    void attachReplica(ShardReplica startedReplica) {
        replica = startedReplica;
    }

    @Override
    public int getShardId() {
        return context.log().getShardId();
    }

    @Override
    public Membership getMembership() {
        return context.log().getCommittedMembership();
    }

    @Override
    public @Nullable NodeInfo getLeader() {
        return replica == null
                ? null
                : Memberships.findNode(context.log().getEffectiveMembership().voters(), replica.getLeaderId());
    }

    @Override
    public boolean isConnected() {
        return replica != null && replica.isConnected();
    }

    @Override
    public void probeLeader() {
        if (replica != null) {
            replica.probeLeader();
        }
    }

    @Override
    public boolean mayLeadSoon() {
        return replica != null && replica.mayLeadSoon();
    }

    @Override
    public void compactLog(Runnable onDone) {
        Objects.requireNonNull(replica).compactLog(onDone);
    }

    @Override
    public boolean isRecovering() {
        return context.log().isRecovering();
    }

    @Override
    public ReplicaStatus getStatus() {
        return replica == null
                ? new ReplicaStatus(
                        ReplicaStatus.ReplicaRole.RECOVERING, 0, 0, 0, 0, 0, "starting", true, List.of(), List.of())
                : replica.getStatus();
    }

    @Override
    public void propose(Slice entry, @Nullable Object attachment) {
        requireProposer().propose(entry, attachment);
    }

    @Override
    public long getAppendedBytes() {
        return requireProposer().getAppendedBytes();
    }

    @Override
    public void confirmLeadership(Runnable callback) {
        requireProposer().confirmLeadership(callback);
    }

    @Override
    public long getPendingBytes() {
        Proposer proposer = findProposer();
        return proposer == null ? 0 : proposer.getPendingBytes();
    }

    @Override
    public long getCongestionLimitBytes() {
        Proposer proposer = findProposer();
        return proposer == null ? Long.MAX_VALUE : proposer.getCongestionLimitBytes();
    }

    @Override
    public long getFollowerLagBytes() {
        Proposer proposer = findProposer();
        return proposer == null ? 0 : proposer.getFollowerLagBytes();
    }

    @Override
    public int getRecoveryCount() {
        return Memberships.getEpoch(getMembership());
    }

    @Override
    public long getCopyTimeMs() {
        return context.store().getCopyTimeMs();
    }

    @Override
    public boolean isNewCopy() {
        return context.store().isNewCopy();
    }

    @Override
    public boolean isFirstTermSinceStart() {
        return context.log().getIndex().contains(new LogPosition(context.log().getTerm(), startIndex + 1));
    }

    @Override
    public long getStopAgeMs(long nodeId) {
        return replica == null ? Long.MAX_VALUE : replica.plannedStops.getAgeMs(nodeId);
    }

    @Override
    public long getIsolationMs() {
        Proposer proposer = findProposer();
        return proposer == null ? 0 : proposer.getIsolationMs();
    }

    @Override
    public boolean isDiskFull() {
        return context.store().isDiskFull()
                || testProposer(proposer -> proposer.isQuorumAffected(FollowerHealth::isDiskFull));
    }

    @Override
    public boolean isReserveLow() {
        return context.store().isReserveLow()
                || testProposer(proposer -> proposer.isQuorumAffected(FollowerHealth::isReserveLow));
    }

    @Override
    public boolean addLearner(NodeInfo node) {
        return testProposer(proposer -> proposer.addLearner(node));
    }

    @Override
    public boolean promoteLearner(long nodeId) {
        return testProposer(proposer -> proposer.promoteLearner(nodeId));
    }

    @Override
    public boolean removeMember(long nodeId) {
        return testProposer(proposer -> proposer.removeMember(nodeId));
    }

    @Override
    public boolean transferLeadership(long nodeId) {
        return testProposer(proposer -> proposer.transferLeadership(nodeId));
    }

    @Override
    public void compareState(int bucket, long hash, @Nullable StateDigest previousDigest) {
        Objects.requireNonNull(replica).compareState(bucket, hash, previousDigest);
    }

    @Override
    public @Nullable StateDigest findDigest(int bucket) {
        return Objects.requireNonNull(replica).findDigest(bucket);
    }

    @Override
    public void trustDisk() {
        context.getLoop().execute(() -> Objects.requireNonNull(replica).trustDisk());
    }

    @Override
    public void acceptDataLoss() {
        context.getLoop().execute(() -> Objects.requireNonNull(replica).acceptDataLoss());
    }

    private @Nullable Proposer findProposer() {
        return replica == null ? null : replica.findProposer();
    }

    private boolean testProposer(Predicate<Proposer> operation) {
        Proposer proposer = findProposer();
        return proposer != null && operation.test(proposer);
    }

    private Proposer requireProposer() {
        Proposer proposer = findProposer();
        if (proposer == null) {
            throw new IllegalStateException("this replica of shard " + getShardId() + " is not the leader");
        }
        return proposer;
    }
}
