package io.postrider.replication.raft;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.Slice;
import io.postrider.replication.store.LogRecord;
import io.postrider.replication.store.RecordType;
import io.postrider.replication.store.ShardLog;
import io.postrider.replication.wire.Message;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** One term of leadership: appends and commits entries, and confirms reads. */
final class LeaderRole {
    private static final int QUORUM_TIMEOUT_COUNT = 2;
    private static final int DISK_TIMEOUT_COUNT = 4;
    private static final int IDLE_TICKS = 10;

    // A deferred response gives no round-trip time, which the timeouts of slow links and machines depend on.
    private static final int MAX_DEFERRING_ROUND_TRIP_MS = 50;
    private static final int TICKS_PER_ROUND_TRIP_SAMPLE = 16;

    private final ReplicaContext context;
    private final ConsensusListener listener;
    private final ShardLog log;
    private final BaseRoundTrips baseRoundTrips;
    private final long startNanos;
    private final long firstIndex;
    private final EntryDeferral deferral;
    private final List<Replicator> replicators = new ArrayList<>();
    private final ArrayDeque<Confirmation> confirmations = new ArrayDeque<>();
    private final long[] voterValues = new long[Memberships.MAX_VOTER_COUNT];
    private List<FollowerHealth> followers = List.of();
    /** The voter that forms a quorum with this leader alone in a joint membership. */
    private @Nullable Replicator jointPeer;

    private long lastSequence;
    private long highestMatchIndex;

    private final PromptFollower promptFollower = new PromptFollower();

    private boolean isFlushScheduled;
    private boolean isHeartbeatDue;

    private long durableIndexAtTick;
    private int stalledTickCount;
    private int idleTickCount;

    private record Confirmation(long sequence, Runnable callback) {}

    LeaderRole(ReplicaContext context, ConsensusListener listener, BaseRoundTrips baseRoundTrips) {
        this.baseRoundTrips = baseRoundTrips;
        this.context = context;
        this.listener = listener;
        log = context.log();
        startNanos = context.getLoop().getNanoTime();
        deferral = new EntryDeferral(context.getLoop(), this::sendDeferredEntries);
        firstIndex = log.getIndex().getLastIndex() + 1;
        updateReplicators();
        byte[] nonce = new byte[Long.BYTES];
        context.getLoop().getRandom().nextBytes(nonce);
        appendEntry(RecordType.TERM_START, Slice.of(nonce));
    }

    List<FollowerHealth> listFollowers() {
        return followers;
    }

    BaseRoundTrips getBaseRoundTrips() {
        return baseRoundTrips;
    }

    long getReplicatedIndex() {
        long index = log.getCommitIndex();
        for (FollowerHealth follower : followers) {
            index = Math.min(index, follower.getMatchIndex());
        }
        return index;
    }

    long getQuorumWindowBytes() {
        return findQuorumValue(Replicator::getWindowBytes);
    }

    /** Returns whether the other voters respond and have the committed entries. */
    boolean hasQuorumWithout(Replicator excluded) {
        return findQuorumValue(replicator ->
                        replicator != excluded && replicator.getHealth().isResponsive()
                                ? replicator.getHealth().getMatchIndex()
                                : 0)
                >= Math.max(firstIndex, log.getCommitIndex());
    }

    boolean hasCommittedInTerm() {
        return log.getCommitIndex() >= firstIndex;
    }

    long allocateSequence() {
        lastSequence = Math.max(lastSequence + 1, getElapsedMicros());
        return lastSequence;
    }

    void appendEntry(RecordType type, Slice payload) {
        log.appendEntry(
                new LogRecord(type, log.getShardId(), log.getIndex().getLastIndex() + 1, log.getTerm(), payload));
        idleTickCount = 0;
        if (type == RecordType.MEMBERSHIP) {
            updateReplicators();
        }
        scheduleFlush();
    }

    void confirmLeadership(Runnable callback) {
        confirmations.add(new Confirmation(lastSequence + 1, callback));
        isHeartbeatDue = true;
        scheduleFlush();
    }

    /** Prepares a transfer of leadership to {@code targetId}. */
    void sendRemainingEntries(long targetId) {
        Objects.requireNonNull(findReplicator(targetId)).sendRemainingEntries();
        sendDeferredEntries();
    }

    private void sendDeferredEntries() {
        replicators.forEach(Replicator::sendNewEntries);
    }

    void sendHeartbeat(long nodeId) {
        Replicator replicator = findReplicator(nodeId);
        if (replicator != null) {
            replicator.sendHeartbeat(false);
        }
    }

    void onResponse(long nodeId, Message.AppendResponse response) {
        Replicator replicator = findReplicator(nodeId);
        if (replicator != null) {
            replicator.onResponse(response, (getElapsedMicros() - response.sequence()) / 1000);
            FollowerHealth health = replicator.getHealth();
            if (health.isVoter() && health.getMatchIndex() > highestMatchIndex) {
                highestMatchIndex = health.getMatchIndex();
                promptFollower.onFirstResponse(nodeId, health.getCpuPercent(), getElapsedMicros());
                deferral.onEntriesSaved(highestMatchIndex);
            } else if (health.isVoter() && health.getMatchIndex() == highestMatchIndex) {
                promptFollower.onLaterResponse(nodeId, health.getCpuPercent(), getElapsedMicros());
            }
            advanceCommitIndex();
            sendOrDeferEntries(replicator);
            completeConfirmations();
            listener.onFollowerProgress();
            yieldIfBehind(health, response.health());
        }
    }

    /** A restarted replica can win with the longest log. Once that is replicated, a voter that has applied it takes over. */
    private void yieldIfBehind(FollowerHealth follower, Message.Health reported) {
        if (log.getIndex().getLastIndex() == firstIndex
                && reported.appliedIndex() == firstIndex
                && !reported.isRecovering()
                && !reported.isDiskFull()
                && follower.isVoter()
                && listener.hasApplyBacklog()) {
            context.send(
                    context.getPeer(follower.getNode()),
                    new Message.TimeoutNow(log.getTerm(), log.getIndex().getLastPosition()));
        }
    }

    /**
     * Commits what a quorum has. Two conditions go beyond Raft so that a replica with a rolled-back disk finds every
     * committed entry on a voter: the quorum includes the leader, and it has the last membership entry.
     */
    void advanceCommitIndex() {
        long durableIndex = log.getDurableIndex();
        long index = Math.min(
                durableIndex,
                findQuorumValue(replicator -> replicator.getHealth().getMatchIndex()));
        if (index > log.getCommitIndex()
                && index >= Math.max(firstIndex, log.getIndex().getLastMembershipIndex())) {
            listener.onCommitted(index);
        }
    }

    /** Returns by how much followers must extend their timeout, because an idle leader skips every other heartbeat. */
    int getIdleDelayMs() {
        return idleTickCount < IDLE_TICKS ? 0 : context.getSettings().heartbeatMs();
    }

    void onTick(long tickNumber) {
        boolean isSkipped = getIdleDelayMs() > 0 && tickNumber % 2 == 1;
        boolean isIdle = getReplicatedIndex() == log.getIndex().getLastIndex();
        idleTickCount = isIdle ? Math.min(idleTickCount + 1, IDLE_TICKS) : 0;
        long durableIndex = log.getDurableIndex();
        Set<Long> aheadNodeIds = new HashSet<>();
        for (Replicator replicator : replicators) {
            FollowerHealth health = replicator.getHealth();
            replicator.onTick();
            if (!isSkipped) {
                replicator.sendHeartbeat(getIdleDelayMs() > 0
                        && health.getRoundTripMs() < MAX_DEFERRING_ROUND_TRIP_MS
                        && tickNumber % TICKS_PER_ROUND_TRIP_SAMPLE != 0);
            }
            if (health.getMatchIndex() > durableIndex) {
                aheadNodeIds.add(health.getNode().id());
            }
        }
        // A stalled disk cannot vote either. Without a successor, the leader stays to report it.
        boolean isReplaceable = !aheadNodeIds.isEmpty()
                && Memberships.isQuorum(log.getEffectiveMembership(), context.getFailureDomain(), aheadNodeIds);
        stalledTickCount = isReplaceable && durableIndex == durableIndexAtTick ? stalledTickCount + 1 : 0;
        durableIndexAtTick = durableIndex;
        pauseFullVoters();
    }

    /** Only a leader refuses sends, so a follower would otherwise store them until its disk has no free byte. */
    private void pauseFullVoters() {
        Set<Long> storingNodeIds = new HashSet<>(List.of(context.getNodeId()));
        followers.stream()
                .filter(FollowerHealth::canStoreEntries)
                .forEach(follower -> storingNodeIds.add(follower.getNode().id()));
        for (Replicator replicator : replicators) {
            FollowerHealth health = replicator.getHealth();
            replicator.setPaused(health.isVoter()
                    && health.isReserveLow()
                    && (!replicator.canCatchUp()
                            || Memberships.isQuorum(
                                    log.getEffectiveMembership(), context.getFailureDomain(), storingNodeIds)));
        }
    }

    /** Returns false if no quorum responds, or if the local disk has stalled while those of a quorum have not. */
    boolean canCommit() {
        return findQuorumValue(replicator -> replicator.getHealth().isSilentFor(QUORUM_TIMEOUT_COUNT) ? 0 : 1) > 0
                && stalledTickCount <= DISK_TIMEOUT_COUNT * context.getTimeoutTicks(0);
    }

    void close() {
        replicators.forEach(Replicator::close);
        replicators.clear();
        confirmations.clear();
    }

    long getElapsedMicros() {
        return TimeUnit.NANOSECONDS.toMicros(context.getLoop().getNanoTime() - startNanos);
    }

    private void scheduleFlush() {
        if (!isFlushScheduled) {
            isFlushScheduled = true;
            context.getLoop().execute(this::flushAppends);
        }
    }

    private void flushAppends() {
        isFlushScheduled = false;
        for (Replicator replicator : replicators) {
            sendOrDeferEntries(replicator);
            if (isHeartbeatDue) {
                replicator.sendHeartbeat(false);
            }
        }
        isHeartbeatDue = false;
        completeConfirmations();
    }

    /** Only one of two followers gets each entry at once. */
    private void sendOrDeferEntries(Replicator replicator) {
        boolean isNeededForQuorum = replicators.size() != 2
                || followers.getFirst().isInLeaderDomain()
                || followers.getLast().isInLeaderDomain()
                || followers.getFirst().isPaused()
                || followers.getLast().isPaused()
                || promptFollower.includesNode(replicator.getHealth().getNode().id());
        if (isNeededForQuorum || !replicator.canDeferEntries()) {
            replicator.sendNewEntries();
        } else if (replicator.hasUnsentEntries()) {
            deferral.deferEntries(highestMatchIndex, log.getIndex().getLastIndex());
        }
    }

    private void completeConfirmations() {
        while (!confirmations.isEmpty()
                && confirmations.getFirst().sequence() <= findQuorumValue(Replicator::getConfirmedSequence)) {
            confirmations.removeFirst().callback().run();
        }
    }

    /** Returns the highest value that enough other voters have reached to form a quorum with this leader, in two failure domains. */
    private long findQuorumValue(ToLongFunction<Replicator> getValue) {
        long otherDomainValue = 0;
        int voterCount = 0;
        voterValues[voterCount++] = Long.MAX_VALUE;
        for (Replicator replicator : replicators) {
            if (replicator.getHealth().isVoter()) {
                long voterValue = getValue.applyAsLong(replicator);
                voterValues[voterCount++] = voterValue;
                if (!replicator.getHealth().isInLeaderDomain()) {
                    otherDomainValue = Math.max(otherDomainValue, voterValue);
                }
            }
        }
        Arrays.sort(voterValues, 0, voterCount);
        long value = voterValues[voterCount - Memberships.getQuorumSize(log.getEffectiveMembership())];
        value = jointPeer == null ? value : Math.max(value, getValue.applyAsLong(jointPeer));
        // Only a forced recovery leaves a single voter.
        return voterCount == 1 ? value : Math.min(value, otherDomainValue);
    }

    private @Nullable Replicator findReplicator(long nodeId) {
        for (Replicator replicator : replicators) {
            if (replicator.getHealth().getNode().id() == nodeId) {
                return replicator;
            }
        }
        return null;
    }

    /** A removed member never gets the entry that removes it, so it can still be elected if that entry is lost. */
    private void updateReplicators() {
        List<Replicator> updated = new ArrayList<>();
        for (NodeInfo node : Memberships.listMembers(log.getEffectiveMembership())) {
            if (node.id() != context.getNodeId()) {
                Replicator existing = findReplicator(node.id());
                updated.add(existing == null ? new Replicator(context, listener, this, node) : existing);
            }
        }
        replicators.removeAll(updated);
        replicators.forEach(Replicator::close);
        replicators.clear();
        replicators.addAll(updated);
        followers = updated.stream().map(Replicator::getHealth).toList();
        List<NodeInfo> jointQuorum =
                Memberships.listJointQuorum(log.getEffectiveMembership(), context.getFailureDomain());
        List<Replicator> jointPeers = updated.stream()
                .filter(replicator -> replicator.getHealth().getNode().isIn(jointQuorum))
                .toList();
        jointPeer = jointPeers.size() == 1 ? jointPeers.getFirst() : null;
    }
}
