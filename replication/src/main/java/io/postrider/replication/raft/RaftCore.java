package io.postrider.replication.raft;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.runtime.Peer;
import io.postrider.replication.store.LogPosition;
import io.postrider.replication.store.LogRecord;
import io.postrider.replication.store.RecordType;
import io.postrider.replication.store.ShardLog;
import io.postrider.replication.wire.Message;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Pipelined Raft with pre-vote and check-quorum. It handles terms and votes, and is in exactly one of three roles. */
public final class RaftCore {
    private static final Logger LOGGER = LoggerFactory.getLogger(RaftCore.class);

    /** Lets the other follower notice the same disconnect before it is asked for its pre-vote. */
    private static final int DISCONNECT_DELAY_MS = 2;

    private final ReplicaContext context;
    private final ConsensusListener listener;
    private final ShardLog log;
    private final BaseRoundTrips baseRoundTrips;
    private @Nullable LeaderRole leader;
    private @Nullable FollowerRole follower;
    private @Nullable CandidateRole candidate;
    private long replicatedIndex;
    private int roundTripMs;
    private int timeoutTicks;
    private long lastLeaderId;
    private long lastAppendNanos;
    /** Whether this replica may refuse one pre-vote in order to succeed the last leader itself. */
    private boolean isSuccessor;

    public RaftCore(ReplicaContext context, ConsensusListener listener) {
        this.context = context;
        this.listener = listener;
        log = context.log();
        baseRoundTrips = new BaseRoundTrips(context.getLoop());
        boolean isFirstVoter = log.getEffectiveMembership().voters().getFirst().id() == context.getNodeId();
        becomeCandidate(isFirstVoter ? 0 : context.getSettings().heartbeatMs());
    }

    public void onMessage(Peer sender, Message.RaftMessage message, List<LogRecord> entries) {
        boolean isPreVote = message instanceof Message.VoteRequest request && request.isPreVote();
        if (message.term() > log.getTerm() && !isPreVote) {
            log.setTermAndVote(message.term(), 0);
            becomeCandidate(context.getSettings().heartbeatMs() + roundTripMs);
        }
        boolean isCurrent = message.term() == log.getTerm();
        switch (message) {
            case Message.Append append when isCurrent -> onAppend(sender, append, entries);
            case Message.Append _ ->
                context.send(sender, new Message.AppendResponse(log.getTerm(), 0, false, 0, listener.getHealth()));
            case Message.VoteRequest request when isPreVote -> onPreVoteRequest(sender, request);
            case Message.VoteRequest request -> onVoteRequest(sender, request);
            case Message.VoteResponse response -> {
                if (candidate != null) {
                    candidate.onResponse(sender.getNodeId(), response);
                }
            }
            case Message.AppendResponse response -> {
                if (isCurrent && leader != null) {
                    leader.onResponse(sender.getNodeId(), response);
                }
            }
            case Message.HeartbeatRequest _ -> {
                if (leader != null) {
                    leader.sendHeartbeat(sender.getNodeId());
                }
            }
            case Message.TimeoutNow timeout -> {
                if (isCurrent && timeout.last().equals(log.getIndex().getLastPosition())) {
                    becomeCandidate(context.getSettings().heartbeatMs()).startVote();
                }
            }
        }
    }

    /** Called once per heartbeat period. All replicas of a loop get the same {@code tickNumber}. */
    public void onTick(long tickNumber) {
        if (leader != null) {
            leader.onTick(tickNumber);
            if (!leader.canCommit()) {
                LOGGER.warn(
                        "shard {}: stepping down, because no quorum responds or the disk has stalled",
                        log.getShardId());
                becomeCandidate(context.getSettings().heartbeatMs());
            }
        } else if (follower != null) {
            follower.onTick(tickNumber);
            if (follower.getSilentTickCount() > timeoutTicks) {
                onLeaderSilent();
            } else if (follower.isHeartbeatOverdue()) {
                probeLeader();
            }
        }
    }

    public void probeLeader() {
        if (follower != null) {
            follower.getProbe().start();
        }
    }

    public boolean isProbingLeader() {
        return follower != null && follower.getProbe().isRunning();
    }

    /** Connections to the leader's node as a seed, or to its other loops, also end when they are idle. */
    public void onDisconnect(Peer peer) {
        if (follower != null && follower.isLeaderPeer(peer)) {
            becomeCandidate(DISCONNECT_DELAY_MS);
        }
    }

    public void onEntriesDurable() {
        if (leader != null) {
            leader.advanceCommitIndex();
        } else if (follower != null) {
            follower.onEntriesDurable();
        }
    }

    /** Returns the presumed leader's node id, or 0. */
    public long getLeaderId() {
        if (leader != null) {
            return context.getNodeId();
        }
        return follower == null ? 0 : follower.getLeaderId();
    }

    /** Returns the last index that all members are known to have. */
    public long getReplicatedIndex() {
        return leader == null ? replicatedIndex : leader.getReplicatedIndex();
    }

    /** Appends an entry to the log before it returns. Requires leadership. */
    public void appendEntry(RecordType type, Slice payload) {
        Objects.requireNonNull(leader).appendEntry(type, payload);
    }

    /** Runs {@code callback} once a quorum has confirmed the leadership, which it requires. */
    public void confirmLeadership(Runnable callback) {
        Objects.requireNonNull(leader).confirmLeadership(callback);
    }

    /** Requires leadership. */
    public void sendRemainingEntries(long targetId) {
        Objects.requireNonNull(leader).sendRemainingEntries(targetId);
    }

    /** Returns the unacknowledged bytes that the links to a quorum currently allow. Requires leadership. */
    public long getQuorumWindowBytes() {
        return Objects.requireNonNull(leader).getQuorumWindowBytes();
    }

    /** Returns the other members, or none if this replica does not lead. */
    public List<FollowerHealth> listFollowers() {
        return leader == null ? List.of() : leader.listFollowers();
    }

    public void close() {
        leaveRole();
    }

    private void onLeaderSilent() {
        LOGGER.info("shard {}: the leader of term {} is silent", log.getShardId(), log.getTerm());
        becomeCandidate(0);
    }

    private void onAppend(Peer sender, Message.Append append, List<LogRecord> entries) {
        if (follower == null) {
            leaveRole();
            follower = new FollowerRole(context, listener, sender, this::onLeaderSilent);
            isSuccessor = isSuccessorOf(sender.getNodeId());
        }
        replicatedIndex = append.replicatedIndex();
        lastLeaderId = sender.getNodeId();
        lastAppendNanos = context.getLoop().getNanoTime();
        roundTripMs = append.roundTripMs();
        timeoutTicks = context.getTimeoutTicks(roundTripMs + append.idleDelayMs() / 2);
        baseRoundTrips.addSample(sender.getNodeId(), append.baseRoundTripMs());
        follower.onAppend(sender, append, entries);
    }

    private void onPreVoteRequest(Peer sender, Message.VoteRequest request) {
        // The ticks of two followers are out of phase, so the one that is asked may have counted one less.
        boolean hasLiveLeader = leader != null
                || (follower != null
                        && follower.getLeaderId() != sender.getNodeId()
                        && follower.getSilentTickCount() < timeoutTicks);
        boolean isGranted = !hasLiveLeader && request.term() > log.getTerm() && isUpToDate(request.last());
        if (isGranted
                && isSuccessor
                && !log.isRecovering()
                && !listener.hasApplyBacklog()
                && request.last().equals(log.getIndex().getLastPosition())) {
            isSuccessor = false;
            isGranted = false;
            becomeCandidate(0);
        }
        boolean isPreferred = sender.getNodeId() < context.getNodeId()
                || !request.last().equals(log.getIndex().getLastPosition());
        if (isGranted && isPreferred && candidate != null) {
            candidate.cancelPreVote();
        } else if (candidate != null
                && !request.last().isAtLeast(log.getIndex().getLastPosition())
                && !listener.hasApplyBacklog()) {
            // The sender may have refused this replica's last pre-vote just before it lost the leader too.
            candidate.repeatPreVote();
        }
        probeLeader();
        context.send(sender, new Message.VoteResponse(log.getTerm(), request.nonce(), true, isGranted));
    }

    private void onVoteRequest(Peer sender, Message.VoteRequest request) {
        boolean isGranted = request.term() == log.getTerm()
                && (log.getVotedFor() == 0 || log.getVotedFor() == sender.getNodeId())
                && isUpToDate(request.last());
        if (isGranted) {
            log.setTermAndVote(request.term(), sender.getNodeId());
        }
        Message response = new Message.VoteResponse(log.getTerm(), request.nonce(), false, isGranted);
        context.store().runWhenDurable(() -> context.send(sender, response));
    }

    /** The successor depends on the shard, which spreads the shards of a failed node over their followers. */
    private boolean isSuccessorOf(long leaderId) {
        List<NodeInfo> others = log.getEffectiveMembership().voters().stream()
                .filter(voter -> voter.id() != leaderId)
                .toList();
        return !others.isEmpty() && others.get(log.getShardId() % others.size()).id() == context.getNodeId();
    }

    private boolean isUpToDate(LogPosition last) {
        return last.isAtLeast(log.getIndex().getLastPosition()) && listener.isElectable(last);
    }

    /** The first pre-vote starts after a random delay of one to two times {@code minDelayMs}. */
    private CandidateRole becomeCandidate(int minDelayMs) {
        leaveRole();
        int delayMs = minDelayMs + context.getLoop().getRandom().nextInt(minDelayMs + 1);
        if (listener.hasApplyBacklog()) {
            delayMs += context.getSettings().heartbeatMs();
        }
        candidate = new CandidateRole(context, delayMs, roundTripMs, this::becomeLeader);
        return candidate;
    }

    private void becomeLeader() {
        isSuccessor = false;
        leaveRole();
        leader = new LeaderRole(context, listener, baseRoundTrips);
        for (FollowerHealth member : leader.listFollowers()) {
            if (member.getNode().id() == lastLeaderId) {
                member.setSilenceStart(lastAppendNanos);
            }
        }
        lastLeaderId = 0;
        listener.onElected(log.getIndex().getLastIndex());
    }

    private void leaveRole() {
        if (follower != null) {
            follower.getProbe().stop();
            follower = null;
        }
        if (candidate != null) {
            candidate.close();
            candidate = null;
        }
        if (leader != null) {
            leader.close();
            leader = null;
            listener.onSteppedDown();
        }
    }
}
