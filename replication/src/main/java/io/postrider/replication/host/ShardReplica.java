package io.postrider.replication.host;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.StateDigest;
import io.postrider.protocol.log.HeapUsage;
import io.postrider.protocol.log.StateMachine;
import io.postrider.protocol.runtime.Peer;
import io.postrider.protocol.topology.FailureDomain;
import io.postrider.protocol.topology.Membership;
import io.postrider.replication.api.HostListener;
import io.postrider.replication.api.Replica;
import io.postrider.replication.api.ReplicaStatus;
import io.postrider.replication.api.ReplicaStatus.ReplicaRole;
import io.postrider.replication.raft.ConsensusListener;
import io.postrider.replication.raft.FollowerHealth;
import io.postrider.replication.raft.Memberships;
import io.postrider.replication.raft.RaftCore;
import io.postrider.replication.raft.ReplicaContext;
import io.postrider.replication.snapshot.Compactor;
import io.postrider.replication.snapshot.SnapshotDownload;
import io.postrider.replication.snapshot.SnapshotServer;
import io.postrider.replication.store.Incarnations;
import io.postrider.replication.store.LogPosition;
import io.postrider.replication.store.LogRecord;
import io.postrider.replication.store.ShardLog;
import io.postrider.replication.store.SnapshotInfo;
import io.postrider.replication.wire.Message;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects the parts of one running replica: recovery, consensus, the state machine and snapshots. */
final class ShardReplica implements ConsensusListener {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardReplica.class);
    private static final String DIVERGENCE_REASON =
            "its replicas have different histories, so it has stopped; 'postrider recover --accept-data-loss' keeps the"
                    + " state of a majority, and without one you must first stop the nodes whose state you reject";

    /** A follower's heap that has grown by this part does not wait for the next tick. */
    private static final int USAGE_STEP_DIVISOR = 128;

    private final ReplicaContext context;
    private final ShardLog log;
    private final HostListener listener;
    private final Consumer<ShardReplica> onUnusable;
    private final ReplicaHandle handle;
    private final StateMachine stateMachine;
    private final Applier applier;
    private final Compactor compactor;
    private final SnapshotServer snapshotServer;
    final PlannedStops plannedStops;
    private final LagMonitor lag = new LagMonitor();
    private final DigestHistory digests = new DigestHistory();
    private @Nullable Recovery recovery;
    private @Nullable RaftCore consensus;
    private @Nullable Proposer proposer;
    private @Nullable SnapshotDownload download;
    /** The reports that the state machine has. */
    private List<HeapUsage> followerUsages = List.of();

    private long lastLeaderId;
    private boolean hasReceivedRaftMessage;
    private boolean isClosed;

    /** Outlasts the term, because such a leader steps down. */
    private boolean isInOneFailureDomain;

    /** {@code onUnusable} must discard this replica, whose data is damaged or whose log has removed it. */
    ShardReplica(ReplicaContext context, HostListener listener, Consumer<ShardReplica> onUnusable) {
        this.onUnusable = onUnusable;
        this.context = context;
        this.listener = listener;
        log = context.log();
        plannedStops = new PlannedStops(context.getLoop());
        handle = new ReplicaHandle(context);
        stateMachine = listener.onReplicaCreated(handle);
        compactor = new Compactor(context, stateMachine);
        applier = new Applier(context, stateMachine, this::onApplied, () -> {
            LOGGER.warn("shard {}: stored data is damaged and will be copied from a peer", log.getShardId());
            onUnusable.accept(this);
        });
        snapshotServer = new SnapshotServer(context, () -> onEntriesDamaged(0));
    }

    void start() {
        handle.attachReplica(this);
        stateMachine.setCatchingUp(true);
        log.setDurabilityListener(() -> {
            if (consensus != null) {
                consensus.onEntriesDurable();
            }
            updateLag();
        });
        SnapshotInfo snapshot = log.getSnapshot();
        if (snapshot != null) {
            applier.restoreSnapshot(snapshot);
        } else if (log.getIndex().getLastIndex() == 0) {
            stateMachine.previewEntry(null);
        }
        applier.scheduleBatch();
        joinShard();
    }

    /** Returns whether this process has taken part in consensus as a replica with current data. */
    boolean isActive() {
        return hasReceivedRaftMessage && !log.isRecovering();
    }

    /** Recovers under a number above {@code incarnations}, in which another copy of the directory has superseded this one. */
    void restartRecovery(Incarnations incarnations) {
        stopConsensus();
        log.startRecovery();
        log.setIncarnations(incarnations);
        joinShard();
    }

    private void joinShard() {
        if (log.hasDiverged()) {
            return;
        }
        if (log.isRecovering()) {
            recovery = new Recovery(context);
            advanceRecovery();
        } else {
            restartConsensus();
        }
    }

    Replica getHandle() {
        return handle;
    }

    long getLeaderId() {
        return consensus == null ? 0 : consensus.getLeaderId();
    }

    @Nullable
    Proposer findProposer() {
        return applier.isLeader() ? proposer : null;
    }

    boolean isLagging() {
        return lag.isLagging();
    }

    boolean isConnected() {
        boolean isConnected = recovery == null && getLeaderId() != 0 && !lag.isLagging();
        for (FollowerHealth follower : listFollowers()) {
            isConnected &= follower.isResponsive();
        }
        return isConnected;
    }

    ReplicaStatus getStatus() {
        String waitReason = getLeaderId() == 0 ? "no leader: waiting for a quorum of the voters" : null;
        if (waitReason != null && context.store().isDiskFull()) {
            waitReason += "; this node's disk is full, and a vote needs space";
        }
        List<FollowerHealth> voters = listResponsiveVoters();
        if (isInOneFailureDomain) {
            waitReason =
                    "all reachable voters are in one failure domain: start one of them in another, or bring a missing one back";
        }
        if (log.hasDiverged()) {
            waitReason = DIVERGENCE_REASON;
        }
        LogPosition last = log.getIndex().getLastPosition();
        return new ReplicaStatus(
                getRole(),
                log.getTerm(),
                last.term(),
                last.index(),
                log.getCommitIndex(),
                applier.getAppliedIndex(),
                recovery == null ? waitReason : recovery.describeWait(),
                lag.isLagging(),
                listFollowers().stream()
                        .map(follower -> follower.getStatus(voters))
                        .toList(),
                log.getDivergedDigests());
    }

    void onMessage(Peer sender, Message message, List<LogRecord> entries) {
        plannedStops.onMessage(sender.getNodeId());
        switch (message) {
            case Message.Append append when isFromAnotherHistory(append, entries) -> stopDivergedReplica(sender);
            case Message.Diverged _ -> {
                if (Memberships.isMember(log.getEffectiveMembership(), sender.getNodeId())) {
                    stopDivergedReplica(sender);
                }
            }
            case Message.RaftMessage raftMessage -> {
                if (message instanceof Message.Append append) {
                    lag.onLeaderCommitted(append.term(), append.commitIndex());
                }
                if (consensus != null) {
                    hasReceivedRaftMessage = true;
                    consensus.onMessage(sender, raftMessage, entries);
                    evictEntries();
                    if (sender.getNodeId() != lastLeaderId && sender.getNodeId() == getLeaderId()) {
                        lastLeaderId = sender.getNodeId();
                        listener.onLeaderFound(handle);
                    }
                }
            }
            case Message.StateResponse response -> {
                if (recovery != null) {
                    recovery.onResponse(sender.getNodeId(), response);
                }
            }
            case Message.SnapshotData data -> {
                if (download != null) {
                    download.onData(data);
                }
            }
            case Message.SnapshotOffer offer -> onSnapshotOffer(sender, offer.snapshot());
            case Message.SnapshotRead read -> snapshotServer.onRead(sender, read);
            case Message.SnapshotDamaged damaged -> snapshotServer.onDamaged(damaged.fileId());
            case Message.Stopping _ -> plannedStops.onAnnouncement(sender.getNodeId());
            case Message.StateQuery _ -> {}
        }
        advanceRecovery();
    }

    void onTick(long tickNumber) {
        if (proposer != null) {
            List<FollowerHealth> voters = listResponsiveVoters();
            isInOneFailureDomain = !voters.isEmpty() && voters.stream().allMatch(FollowerHealth::isInLeaderDomain);
        }
        if (consensus != null) {
            consensus.onTick(tickNumber);
        }
        if (proposer != null) {
            proposer.onTick();
        }
        if (download != null) {
            download.onTick();
        }
        followerUsages = applier.isLeader() ? listFollowerUsages() : List.of();
        stateMachine.setFollowerHeapUsages(followerUsages);
        snapshotServer.onTick(proposer == null ? -1 : getReplicatedIndex());
        lag.onTick();
        updateLag();
        evictEntries();

        long neededIndex = getReplicatedIndex();
        if (neededIndex < log.getIndex().getBaseIndex()) {
            neededIndex = snapshotServer.getLowestOfferedIndex();
        }
        compactor.onTick(
                applier.getStateIndex(), neededIndex, listFollowers().stream().anyMatch(FollowerHealth::isPaused));
        spreadMembership();
    }

    void announceStop() {
        for (NodeInfo node : Memberships.listMembers(log.getEffectiveMembership())) {
            if (node.id() != context.getNodeId()) {
                context.send(context.getPeer(node), new Message.Stopping());
            }
        }
    }

    void sampleDelays() {
        listFollowers().forEach(FollowerHealth::sampleDelay);
    }

    void probeLeader() {
        if (consensus != null) {
            consensus.probeLeader();
        }
    }

    boolean mayLeadSoon() {
        return consensus != null
                && recovery == null
                && !applier.isLeader()
                && (proposer != null || getLeaderId() == 0 || consensus.isProbingLeader());
    }

    void compactLog(Runnable onDone) {
        compactor.compactForCopy(applier.getStateIndex(), onDone);
    }

    void onDisconnect(Peer peer) {
        if (consensus != null) {
            consensus.onDisconnect(peer);
        }
    }

    /** Adopts a newer committed membership that includes this node, learned outside the log. */
    void adoptMembership(Membership membership) {
        boolean isInEffect = membership.equals(log.getEffectiveMembership());
        log.setCommittedMembership(membership);
        if (consensus != null && !isInEffect) {
            restartConsensus();
        }
        onMembershipCommitted();
    }

    void queryVoters(Membership membership) {
        Message query = new Message.StateQuery(0, log.getCommittedMembership());
        membership.voters().forEach(node -> context.send(context.getPeer(node), query));
    }

    void trustDisk() {
        if (recovery != null && !isClosed) {
            recovery.trustDisk();
            advanceRecovery();
        }
    }

    void acceptDataLoss() {
        if (!isClosed) {
            LOGGER.warn(
                    "shard {}: forced to continue alone from {}",
                    log.getShardId(),
                    log.getIndex().getLastPosition());
            recovery = null;
            cancelDownload();
            log.setCommittedMembership(Memberships.startEpoch(
                    log.getCommittedMembership(),
                    context.environment().node(),
                    context.getLoop().getWallClockMs()));
            log.clearDivergence();
            digests.clear();
            log.finishRecovery();
            restartConsensus();
            onMembershipCommitted();
        }
    }

    void close() {
        isClosed = true;
        stopConsensus();
        cancelDownload();
        compactor.cancelWork();
        applier.close();
        snapshotServer.close();
        log.setDurabilityListener(() -> {});
    }

    @Override
    public void onElected(long firstIndex) {
        LOGGER.info("shard {}: elected leader of term {}", log.getShardId(), log.getTerm());
        cancelDownload();
        proposer = new Proposer(context, Objects.requireNonNull(consensus), applier);
        lastLeaderId = context.getNodeId();
        applier.onElected(firstIndex);
    }

    @Override
    public void onSteppedDown() {
        proposer = null;
        applier.onSteppedDown();
    }

    @Override
    public void onCommitted(long commitIndex) {
        Membership previous = log.getCommittedMembership();
        log.setCommitIndex(commitIndex);
        isInOneFailureDomain = false;
        lag.onLeaderCommitted(log.getTerm(), commitIndex);
        applier.scheduleBatch();
        if (log.getCommittedMembership() != previous) {
            notifyRemovedMembers(previous);
            onMembershipCommitted();
        }
    }

    @Override
    public void onFollowerProgress() {
        if (proposer != null) {
            proposer.continueTransfer();
        }
        if (!applier.isLeader()) {
            followerUsages = List.of();
        } else if (hasFollowerUsageRisen()) {
            followerUsages = listFollowerUsages();
            stateMachine.updateFollowerHeapUsages(followerUsages);
        }
    }

    private boolean hasFollowerUsageRisen() {
        List<FollowerHealth> followers = listFollowers();
        boolean hasRisen = followers.size() != followerUsages.size();
        for (int index = 0; !hasRisen && index < followers.size(); index++) {
            HeapUsage usage = followers.get(index).getHeapUsage();
            HeapUsage previous = followerUsages.get(index);
            hasRisen = usage.maxBytes() != previous.maxBytes()
                    || usage.usedBytes() - previous.usedBytes() > usage.maxBytes() / USAGE_STEP_DIVISOR;
        }
        return hasRisen;
    }

    private List<HeapUsage> listFollowerUsages() {
        return listFollowers().stream().map(FollowerHealth::getHeapUsage).toList();
    }

    @Override
    public boolean isElectable(LogPosition last) {
        return recovery == null || recovery.isSufficient(last);
    }

    @Override
    public Message.Health getHealth() {
        NodeInfo node = context.environment().node();
        return new Message.Health(
                applier.getAppliedIndex(),
                !log.isDurablyRecovered(),
                context.store().isDiskFull(),
                context.environment().cpuPercent().getAsInt(),
                node.machine(),
                context.getFailureDomain() == FailureDomain.SITE ? node.site() : "",
                context.store().isReserveLow() ? context.store().getSnapshotSpaceBytes() : null,
                stateMachine.getHeapUsage());
    }

    @Override
    public boolean hasApplyBacklog() {
        return applier.hasBacklog();
    }

    @Override
    public void offerSnapshot(Peer follower) {
        snapshotServer.offerSnapshot(follower);
    }

    @Override
    public void onEntriesDamaged(long lastIndex) {
        LOGGER.warn("shard {}: stored data is damaged; a new snapshot will replace it", log.getShardId());
        compactor.replaceDamagedData(lastIndex);
    }

    private ReplicaRole getRole() {
        if (recovery != null) {
            return ReplicaRole.RECOVERING;
        } else if (proposer != null) {
            return ReplicaRole.LEADER;
        } else if (!Memberships.isVoter(log.getEffectiveMembership(), context.getNodeId())) {
            return ReplicaRole.LEARNER;
        }
        return getLeaderId() == 0 ? ReplicaRole.CANDIDATE : ReplicaRole.FOLLOWER;
    }

    private List<FollowerHealth> listFollowers() {
        return consensus == null ? List.of() : consensus.listFollowers();
    }

    private List<FollowerHealth> listResponsiveVoters() {
        return listFollowers().stream()
                .filter(follower -> follower.isVoter() && follower.isResponsive())
                .toList();
    }

    private long getReplicatedIndex() {
        return consensus == null ? 0 : consensus.getReplicatedIndex();
    }

    private void evictEntries() {
        log.evictEntries(getReplicatedIndex(), applier.getStateIndex(), applier.getAppliedIndex());
    }

    private void updateLag() {
        lag.onProgress(Math.min(applier.getAppliedIndex(), log.getDurableIndex()));
        stateMachine.setCatchingUp(!isClosed && !applier.isLeader() && (lag.isLagging() || applier.hasBacklog()));
    }

    private void onApplied() {
        updateLag();
        evictEntries();
        compactor.onApplied(applier.getStateIndex());
        onFollowerProgress();
    }

    /** They would otherwise find out only after suspecting the leader. */
    private void notifyRemovedMembers(Membership previous) {
        Membership committed = log.getCommittedMembership();
        for (NodeInfo node : previous.listMembers()) {
            if (proposer != null && !Memberships.isMember(committed, node.id())) {
                context.send(context.getPeer(node), new Message.StateQuery(0, committed));
            }
        }
    }

    private void onMembershipCommitted() {
        spreadMembership();
        context.store().runWhenDurable(() -> {
            if (!Memberships.isMember(log.getCommittedMembership(), context.getNodeId())) {
                onUnusable.accept(this);
            } else if (!isClosed) {
                listener.onMembershipChanged(handle);
            }
        });
    }

    /** A silent member may have no replica, and a replica without a leader may have been removed. */
    private void spreadMembership() {
        if (recovery != null) {
            recovery.sendQueries();
            return;
        }
        Message query = new Message.StateQuery(0, log.getCommittedMembership());
        for (FollowerHealth follower : listFollowers()) {
            if (!follower.isResponsive()) {
                context.send(context.getPeer(follower.getNode()), query);
            }
        }
        if (getLeaderId() == 0) {
            for (NodeInfo node : Memberships.listMembers(log.getEffectiveMembership())) {
                if (node.id() != context.getNodeId()) {
                    context.send(context.getPeer(node), query);
                    if (log.hasDiverged()) {
                        context.send(context.getPeer(node), new Message.Diverged());
                    }
                }
            }
        }
    }

    /** Until its peers have answered, a recovering replica does not know whether a term is current. */
    private boolean isFromAnotherHistory(Message.Append append, List<LogRecord> entries) {
        return consensus != null
                && append.term() >= log.getTerm()
                && log.getIndex()
                        .divergesFrom(append.previous(), append.previousDigest(), entries, log.getCommitIndex());
    }

    void compareState(int bucket, long hash, @Nullable StateDigest previousDigest) {
        int recoveryCount = handle.getRecoveryCount();
        // A forced recovery has chosen this replica's state, so replaying an earlier mismatch must not stop it again.
        if (previousDigest != null
                && previousDigest.recoveryCount() == recoveryCount
                && !digests.verifyDigest(previousDigest)) {
            context.getLoop().execute(() -> stopDivergedReplica(null));
        }
        digests.addDigest(new StateDigest(applier.getAppliedIndex(), bucket, hash, recoveryCount, false));
    }

    @Nullable
    StateDigest findDigest(int bucket) {
        return digests.findLatest(bucket);
    }

    /** Each history may have acknowledged entries, so all members stop and keep their data for the operator. */
    void stopDivergedReplica(@Nullable Peer sender) {
        if (!log.hasDiverged() && !isClosed) {
            LOGGER.error("shard {}: {}", log.getShardId(), DIVERGENCE_REASON);
            log.setDiverged(digests.listDigests());
            recovery = null;
            stopConsensus();
            cancelDownload();
            if (sender != null) {
                context.send(sender, new Message.Diverged());
            }
            spreadMembership();
        }
    }

    private void advanceRecovery() {
        if (recovery == null || !recovery.hasAllAnswers()) {
            return;
        }
        if (consensus == null) {
            // The replica may have voted in this term and forgotten it.
            log.saveAnswers(
                    recovery.getRequiredPosition(),
                    Math.max(log.getTerm(), recovery.getHighestTerm()),
                    context.getNodeId());
        }
        if (recovery.isSufficient(log.getIndex().getLastPosition())) {
            recovery = null;
            log.finishRecovery();
        }
        if (consensus == null) {
            restartConsensus();
        }
    }

    private void restartConsensus() {
        stopConsensus();
        consensus = new RaftCore(context, this);
    }

    private void stopConsensus() {
        if (consensus != null) {
            consensus.close();
            consensus = null;
        }
    }

    private void onSnapshotOffer(Peer sender, SnapshotInfo snapshot) {
        if (sender.getNodeId() == getLeaderId()
                && isNeeded(snapshot)
                && context.store().hasSpaceForDownload(snapshot.byteCount())
                && (download == null || !download.continueFrom(sender))) {
            if (log.divergesFrom(snapshot)) {
                stopDivergedReplica(sender);
                return;
            }
            LOGGER.info("shard {}: downloading a snapshot of {} bytes", log.getShardId(), snapshot.byteCount());
            cancelDownload();
            download = new SnapshotDownload(context, sender, snapshot, copy -> installSnapshot(sender, copy));
        }
    }

    private boolean isNeeded(SnapshotInfo snapshot) {
        LogPosition position = snapshot.position();
        return position.index() > log.getCommitIndex()
                && position.term() <= log.getTerm()
                && !log.getIndex().contains(position);
    }

    private boolean installSnapshot(Peer leader, SnapshotInfo snapshot) {
        if (!isNeeded(snapshot)) {
            return false;
        }
        compactor.cancelWork();
        log.setSnapshot(snapshot);
        applier.restoreSnapshot(snapshot);
        stateMachine.setCatchingUp(true);
        // The answer to a heartbeat resumes the stream of entries.
        context.send(leader, new Message.HeartbeatRequest(log.getTerm()));
        return true;
    }

    private void cancelDownload() {
        if (download != null) {
            download.cancel();
            download = null;
        }
    }
}
