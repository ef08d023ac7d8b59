package io.postrider.replication.raft;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.topology.Membership;
import io.postrider.replication.store.ShardLog;
import io.postrider.replication.wire.Message;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A replica that knows no leader. It repeats a pre-vote, and raises its term only when a quorum would elect it. */
final class CandidateRole {
    private static final int BASE_RETRY_MS = 50;
    private static final int MAX_PRE_VOTE_DOUBLINGS = 3;
    private static final int MAX_VOTE_DOUBLINGS = 6;

    private final ReplicaContext context;
    private final ShardLog log;
    private final Runnable onElected;
    private final int roundTripMs;
    private Ballot preVote;
    private @Nullable Ballot vote;
    private Cancellable timer = Cancellable.NONE;
    private int timerGeneration;
    private int preVoteCount;
    private int voteCount;

    private record Ballot(long nonce, Set<Long> grantedNodeIds) {}

    CandidateRole(ReplicaContext context, long delayMs, int roundTripMs, Runnable onElected) {
        this.context = context;
        this.roundTripMs = roundTripMs;
        this.onElected = onElected;
        log = context.log();
        preVote = createBallot();
        schedulePreVote(delayMs);
    }

    void onResponse(long nodeId, Message.VoteResponse response) {
        Ballot ballot = response.isPreVote() ? preVote : vote;
        if (ballot != null
                && response.isGranted()
                && response.nonce() == ballot.nonce()
                && !ballot.grantedNodeIds().isEmpty()) {
            countVote(ballot, nodeId);
        }
    }

    /** Abandons the pre-vote in progress in favour of a simultaneous one, which avoids a split vote. */
    void cancelPreVote() {
        preVote.grantedNodeIds().clear();
    }

    void repeatPreVote() {
        if (vote == null) {
            startPreVote();
        }
    }

    void startVote() {
        if (!canCampaign()) {
            return;
        }
        log.setTermAndVote(log.getTerm() + 1, context.getNodeId());
        Ballot ballot = createBallot();
        vote = ballot;
        preVote = createBallot();
        voteCount++;
        schedulePreVote(chooseRetryDelayMs(Math.min(voteCount, MAX_VOTE_DOUBLINGS)));
        context.store().runWhenDurable(() -> {
            if (vote == ballot) {
                requestVotes(ballot, log.getTerm());
            }
        });
    }

    void close() {
        vote = null;
        cancelTimer();
    }

    private boolean canCampaign() {
        return !log.isRecovering() && Memberships.isVoter(log.getEffectiveMembership(), context.getNodeId());
    }

    private void startPreVote() {
        schedulePreVote(chooseRetryDelayMs(Math.min(preVoteCount, MAX_PRE_VOTE_DOUBLINGS)));
        preVoteCount++;
        if (canCampaign()) {
            cancelPreVote();
            requestVotes(preVote, log.getTerm() + 1);
        }
    }

    private void requestVotes(Ballot ballot, long term) {
        Message request = new Message.VoteRequest(
                term, ballot.nonce(), ballot == preVote, log.getIndex().getLastPosition());
        for (NodeInfo voter : log.getEffectiveMembership().voters()) {
            if (voter.id() != context.getNodeId()) {
                context.send(context.getPeer(voter), request);
            }
        }
        countVote(ballot, context.getNodeId());
    }

    private void countVote(Ballot ballot, long nodeId) {
        Membership membership = log.getEffectiveMembership();
        if (Memberships.isVoter(membership, nodeId)
                && ballot.grantedNodeIds().add(nodeId)
                && Memberships.isQuorum(membership, context.getFailureDomain(), ballot.grantedNodeIds())) {
            if (ballot == preVote) {
                startVote();
            } else {
                onElected.run();
            }
        }
    }

    /** The delay starts after pending writes, so that a slow disk slows the elections instead of overtaking them. */
    private void schedulePreVote(long delayMs) {
        cancelTimer();
        int generation = timerGeneration;
        context.store().runWhenDurable(() -> {
            if (generation == timerGeneration) {
                timer = context.getLoop().schedule(delayMs, TimeUnit.MILLISECONDS, this::startPreVote);
            }
        });
    }

    private void cancelTimer() {
        timerGeneration++;
        timer.cancel();
    }

    private long chooseRetryDelayMs(int doublingCount) {
        long minDelayMs = ((long) BASE_RETRY_MS << doublingCount) + roundTripMs;
        return minDelayMs + context.getLoop().getRandom().nextLong(minDelayMs);
    }

    private Ballot createBallot() {
        return new Ballot(context.getLoop().getRandom().nextLong(), new HashSet<>());
    }
}
