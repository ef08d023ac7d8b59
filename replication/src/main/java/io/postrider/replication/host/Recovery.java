package io.postrider.replication.host;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.topology.Membership;
import io.postrider.replication.raft.Memberships;
import io.postrider.replication.raft.ReplicaContext;
import io.postrider.replication.store.Incarnations;
import io.postrider.replication.store.LogPosition;
import io.postrider.replication.store.ShardLog;
import io.postrider.replication.wire.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The restart rule. A replica whose disk may be older than its promises asks its peers for their term and log position.
 * It takes no part in consensus until they have answered, and does not campaign until its log has reached theirs.
 * A peer saves the replica's new incarnation before it answers, and then ignores every other copy of the directory.
 *
 * <p>Every answer that carries the nonce was given after the restart, so any one answer per peer is enough. Keeping the
 * lowest position ends the wait for an uncommitted tail that has vanished, and does not rise with the log of a busy leader.
 */
final class Recovery {
    private static final int ANSWER_TIMEOUT_MS = 3000;

    /** The step is random, so that two copies of a directory do not take the same number. */
    private static final long MAX_INCARNATION_STEP = 1L << 36;

    private final ReplicaContext context;
    private final ShardLog log;
    private final long nonce;
    private final Map<Long, Message.StateResponse> answers = new TreeMap<>();
    private final Map<Long, Long> lastAnswerNanos = new TreeMap<>();

    /** The required position that an earlier process with the same watermark had learned. */
    private final @Nullable LogPosition savedTarget;

    private long highestTerm;
    private boolean isDiskTrusted;
    private boolean isIncarnationDurable;

    Recovery(ReplicaContext context) {
        this.context = context;
        log = context.log();
        nonce = context.getLoop().getRandom().nextLong() | 1;
        savedTarget = log.getRecoveryTarget();
        isIncarnationDurable = savedTarget != null;
        if (savedTarget == null) {
            startIncarnation();
        }
    }

    private void startIncarnation() {
        long step = context.getLoop().getRandom().nextLong(1, MAX_INCARNATION_STEP);
        Incarnations known = log.getIncarnations();
        log.setIncarnations(known.withNumber(context.getNodeId(), known.getNumber(context.getNodeId()) + step));
        context.store().runWhenDurable(() -> {
            isIncarnationDurable = true;
            sendQueries();
        });
    }

    void sendQueries() {
        if (!isIncarnationDurable) {
            return;
        }
        Map<Long, NodeInfo> peers = new TreeMap<>();
        for (Membership membership : listMemberships()) {
            Memberships.listMembers(membership).forEach(node -> peers.put(node.id(), node));
        }
        peers.remove(context.getNodeId());
        Message query = new Message.StateQuery(nonce, log.getCommittedMembership());
        peers.values().forEach(node -> context.send(context.getPeer(node), query));
    }

    void onResponse(long nodeId, Message.StateResponse response) {
        if (response.nonce() == nonce) {
            highestTerm = Math.max(highestTerm, response.term());
            lastAnswerNanos.put(nodeId, context.getLoop().getNanoTime());
            answers.merge(nodeId, response, (first, second) -> first.last().isAtLeast(second.last()) ? second : first);
        }
    }

    /** Stops waiting for the silent peers, and for the entries that they reported, which no other replica may have. */
    void trustDisk() {
        isDiskTrusted = true;
        long nowNanos = context.getLoop().getNanoTime();
        lastAnswerNanos.forEach((nodeId, answerNanos) -> {
            if (nowNanos - answerNanos > TimeUnit.MILLISECONDS.toNanos(ANSWER_TIMEOUT_MS)) {
                answers.remove(nodeId);
            }
        });
    }

    long getHighestTerm() {
        return highestTerm;
    }

    boolean hasAllAnswers() {
        return isDiskTrusted || savedTarget != null || listMissingNodes().isEmpty();
    }

    /** Returns whether a log that ends at {@code last} has everything that this replica may have acknowledged. */
    boolean isSufficient(LogPosition last) {
        return hasAllAnswers() && last.isAtLeast(getRequiredPosition()) && last.index() >= log.getLostIndex();
    }

    String describeWait() {
        if (!hasAllAnswers()) {
            return "cannot confirm that its disk is current: waiting for an answer from "
                    + String.join(", ", listMissingNodes());
        }
        long requiredIndex = Math.max(getRequiredPosition().index(), log.getLostIndex());
        // A node that was removed from the shard has discarded its log too, but it returns as a learner.
        boolean isDamaged =
                log.getLostIndex() > 0 && Memberships.isVoter(log.getCommittedMembership(), context.getNodeId());
        return (isDamaged ? "its data was damaged or deleted: " : "")
                + "waiting for a leader to send the log up to index " + requiredIndex;
    }

    LogPosition getRequiredPosition() {
        LogPosition reported = getReportedPosition();
        return savedTarget == null || isDiskTrusted || (listMissingNodes().isEmpty() && savedTarget.isAtLeast(reported))
                ? reported
                : savedTarget;
    }

    /** A learner's log is no evidence of a commit, and may have a tail that no electable replica has. */
    private LogPosition getReportedPosition() {
        LogPosition required = LogPosition.ZERO;
        for (Map.Entry<Long, Message.StateResponse> entry : answers.entrySet()) {
            Message.StateResponse answer = entry.getValue();
            List<Membership> pending =
                    answer.pending().stream().filter(this::isPending).toList();
            Membership effective = pending.isEmpty() ? log.getCommittedMembership() : pending.getLast();
            if (Memberships.isVoter(effective, entry.getKey()) && answer.last().isAtLeast(required)) {
                required = answer.last();
            }
        }
        return required;
    }

    /**
     * A voter asks every member, because any of them may have formed a quorum with it alone, if need be in a membership
     * that the others have not seen. A learner cannot have become a voter unnoticed by a quorum of the voters, but a
     * voter in its own failure domain may have been rolled back with it.
     */
    private Set<String> listMissingNodes() {
        Set<String> names = new TreeSet<>();
        for (Membership membership : listMemberships()) {
            boolean isVoter = Memberships.isVoter(membership, context.getNodeId());
            boolean isReplacement = !isVoter && membership.voters().size() >= Membership.REPLICA_COUNT;
            List<String> missing = (isVoter ? Memberships.listMembers(membership) : membership.voters())
                    .stream()
                            .filter(node -> node.id() != context.getNodeId())
                            .filter(node ->
                                    !answers.containsKey(node.id()) || (isReplacement && isInOwnFailureDomain(node)))
                            .map(NodeInfo::getName)
                            .toList();
            if (isVoter || membership.voters().size() - missing.size() < Memberships.getQuorumSize(membership)) {
                names.addAll(missing);
            }
        }
        return names;
    }

    private boolean isInOwnFailureDomain(NodeInfo node) {
        return context.getFailureDomain().isShared(node, context.environment().node());
    }

    /** Returns every membership that may be in effect somewhere. */
    private List<Membership> listMemberships() {
        List<Membership> memberships = new ArrayList<>(log.listPendingMemberships());
        answers.values()
                .forEach(answer ->
                        answer.pending().stream().filter(this::isPending).forEach(memberships::add));
        memberships.add(log.getCommittedMembership());
        return memberships;
    }

    private boolean isPending(Membership membership) {
        return membership.version() > log.getCommittedMembership().version();
    }
}
