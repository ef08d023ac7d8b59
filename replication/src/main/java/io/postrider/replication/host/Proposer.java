package io.postrider.replication.host;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.topology.Membership;
import io.postrider.replication.raft.FollowerHealth;
import io.postrider.replication.raft.Memberships;
import io.postrider.replication.raft.RaftCore;
import io.postrider.replication.raft.ReplicaContext;
import io.postrider.replication.store.EntryIndex;
import io.postrider.replication.store.LogPosition;
import io.postrider.replication.store.RecordType;
import io.postrider.replication.store.ShardLog;
import io.postrider.replication.wire.Message;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What a leader's callers may ask of it during one term: proposals, membership changes and a leadership transfer. */
final class Proposer {
    private final ReplicaContext context;
    private final ShardLog log;
    private final RaftCore consensus;
    private final Applier applier;
    private final EntryCompressor compressor;
    private final List<Runnable> deferredProposals = new ArrayList<>();
    private long deferredBytes;

    private long appendedBytes;
    private @Nullable FollowerHealth transferTarget;
    private int transferTickCount;
    private boolean isTimeoutNowSent;

    Proposer(ReplicaContext context, RaftCore consensus, Applier applier) {
        this.context = context;
        this.consensus = consensus;
        this.applier = applier;
        log = context.log();
        // Compressing less than a block would not shorten a write.
        compressor = new EntryCompressor(context.getSettings().blockBytes());
    }

    /** A large proposal becomes several entries, so that it delays no heartbeat and needs no large frame or record. */
    void propose(Slice entry, @Nullable Object attachment) {
        if (transferTarget != null) {
            deferredProposals.add(() -> propose(entry, attachment));
            deferredBytes += entry.length();
            return;
        }
        int frameBytes = context.getSettings().frameBytes();
        Slice rest = entry;
        while (rest.length() > 3 * frameBytes) {
            consensus.appendEntry(RecordType.FRAGMENT, new Slice(rest.array(), rest.offset(), frameBytes));
            rest = new Slice(rest.array(), rest.offset() + frameBytes, rest.length() - frameBytes);
        }
        Slice compressed = rest.length() == entry.length()
                ? compressor.compressEntry(entry, context.store().isDiskSaturated())
                : null;
        if (compressed == null) {
            consensus.appendEntry(RecordType.DATA, rest);
        } else {
            consensus.appendEntry(RecordType.COMPRESSED_DATA, compressed);
        }
        applier.addProposal(log.getIndex().getLastIndex(), entry, attachment);
        appendedBytes += compressed == null ? entry.length() : compressed.length();
    }

    long getAppendedBytes() {
        return appendedBytes;
    }

    void confirmLeadership(Runnable callback) {

        consensus.confirmLeadership(() -> applier.runWhenApplied(log.getCommitIndex(), callback));
    }

    /** Runs for each request, so it uses no stream. */
    long getIsolationMs() {
        List<FollowerHealth> followers = consensus.listFollowers();
        long[] overdueMs = new long[followers.size()];
        Arrays.setAll(overdueMs, index -> followers.get(index).getOverdueMs());
        Arrays.sort(overdueMs);
        int requiredCount = Memberships.countRequiredFollowers(log.getEffectiveMembership());
        return requiredCount <= overdueMs.length ? overdueMs[requiredCount - 1] : 0;
    }

    long getPendingBytes() {
        return deferredBytes + applier.getProposedBytes();
    }

    long getCongestionLimitBytes() {
        long byteCount = consensus.getQuorumWindowBytes();
        return byteCount < context.getSettings().windowBytes() ? byteCount : Long.MAX_VALUE;
    }

    long getFollowerLagBytes() {
        long appliedIndex = log.getCommitIndex();
        for (FollowerHealth follower : consensus.listFollowers()) {
            if (follower.isVoter()
                    && follower.isResponsive()
                    && !follower.isDiskFull()
                    && follower.getAppliedIndex() >= log.getIndex().getBaseIndex()) {
                appliedIndex = Math.min(appliedIndex, follower.getAppliedIndex());
            }
        }
        return log.getIndex().countBytes(appliedIndex, log.getCommitIndex());
    }

    /** Returns whether another voter has {@code fault} and no responsive voter can take its place in the quorum. */
    boolean isQuorumAffected(Predicate<FollowerHealth> fault) {
        boolean isAnyAffected = false;
        int missingCount = Memberships.countRequiredFollowers(log.getEffectiveMembership());
        for (FollowerHealth follower : consensus.listFollowers()) {
            if (follower.isVoter() && fault.test(follower)) {
                isAnyAffected = true;
            } else if (follower.isVoter() && follower.isResponsive() && --missingCount == 0) {
                return false;
            }
        }
        return isAnyAffected;
    }

    boolean addLearner(NodeInfo node) {
        Membership membership = log.getCommittedMembership();
        return !Memberships.isMember(membership, node.id())
                && changeMembership(Memberships.addLearner(membership, node));
    }

    boolean promoteLearner(long nodeId) {
        Membership membership = log.getCommittedMembership();
        FollowerHealth learner = findFollower(nodeId);
        return learner != null
                && !learner.isVoter()
                && learner.isCaughtUp()
                && membership.voters().size() < Memberships.MAX_VOTER_COUNT
                && changeMembership(Memberships.promoteLearner(membership, learner.getNode()));
    }

    boolean removeMember(long nodeId) {
        Membership remaining = Memberships.removeMember(log.getCommittedMembership(), nodeId);
        Set<Long> responsiveIds = new HashSet<>(List.of(context.getNodeId()));
        for (FollowerHealth follower : consensus.listFollowers()) {
            if (follower.isResponsive()) {
                responsiveIds.add(follower.getNode().id());
            }
        }
        return findFollower(nodeId) != null
                && Memberships.isQuorum(remaining, context.getFailureDomain(), responsiveIds)
                && changeMembership(remaining);
    }

    /** Defers new proposals, so that those in the log are answered and the target's log becomes complete. */
    boolean transferLeadership(long nodeId) {
        FollowerHealth target = findFollower(nodeId);
        if (target == null
                || !target.isVoter()
                || !(target.isCaughtUp() || target.hasAllCommittedEntries())
                || isChangeInProgress()) {
            return false;
        }
        consensus.sendRemainingEntries(nodeId);
        transferTarget = target;
        transferTickCount = 0;
        isTimeoutNowSent = false;
        continueTransfer();
        return true;
    }

    void continueTransfer() {
        if (transferTarget != null && !isTimeoutNowSent) {
            LogPosition last = log.getIndex().getLastPosition();
            // A slow leader would apply its proposals too late. Their callers repeat them at the successor.
            isTimeoutNowSent = transferTickCount > 1
                    || Math.min(transferTarget.getMatchIndex(), applier.getAppliedIndex()) == last.index();
            if (isTimeoutNowSent) {
                context.send(context.getPeer(transferTarget.getNode()), new Message.TimeoutNow(log.getTerm(), last));
            }
        }
    }

    void onTick() {
        if (transferTarget == null) {
            return;
        }
        transferTickCount++;
        isTimeoutNowSent = false;
        if (transferTickCount < context.getTimeoutTicks(0)) {
            continueTransfer();
        } else {
            transferTarget = null;
            deferredProposals.forEach(Runnable::run);
            deferredProposals.clear();
            deferredBytes = 0;
        }
    }

    private boolean isChangeInProgress() {
        return transferTarget != null || log.getIndex().getLastMembershipIndex() > log.getCommitIndex();
    }

    private boolean changeMembership(Membership membership) {
        if (isChangeInProgress()
                || !spansFailureDomains(membership)
                || !Memberships.isSafeChange(log.getCommittedMembership(), membership, context.getFailureDomain())) {
            return false;
        }
        consensus.appendEntry(RecordType.MEMBERSHIP, EntryIndex.MEMBERSHIP_CODEC.encode(membership));
        return true;
    }

    /** Several voters in one failure domain could not even commit their own membership. */
    private boolean spansFailureDomains(Membership membership) {
        return membership.voters().size() == 1
                || consensus.listFollowers().stream()
                        .anyMatch(follower ->
                                follower.getNode().isIn(membership.voters()) && !follower.isInLeaderDomain());
    }

    private @Nullable FollowerHealth findFollower(long nodeId) {
        return consensus.listFollowers().stream()
                .filter(follower -> follower.getNode().id() == nodeId)
                .findFirst()
                .orElse(null);
    }
}
