package io.postrider.replication.raft;

import io.postrider.protocol.runtime.Peer;
import io.postrider.replication.store.EntryIndex;
import io.postrider.replication.store.LogPosition;
import io.postrider.replication.store.LogRecord;
import io.postrider.replication.store.ShardLog;
import io.postrider.replication.wire.Message;
import java.util.List;

/** Follows one leader in one term: stores its entries and acknowledges them when they are durable. */
final class FollowerRole {
    private static final int MIN_WARM_TICKS = 33;

    private final ReplicaContext context;
    private final ConsensusListener listener;
    private final ShardLog log;
    private final LeaderProbe probe;
    private Peer leader;
    private long matchIndex;
    private long acknowledgedIndex;
    private long acceptedSequence;
    private long tickCount;
    private int silentTickCount;
    private int heartbeatTicks;
    private boolean isAcknowledgementDue;

    FollowerRole(ReplicaContext context, ConsensusListener listener, Peer leader, Runnable onLeaderSilent) {
        this.context = context;
        this.listener = listener;
        this.leader = leader;
        log = context.log();
        probe = new LeaderProbe(
                context.getLoop(),
                () -> context.send(this.leader, new Message.HeartbeatRequest(log.getTerm())),
                onLeaderSilent);
    }

    LeaderProbe getProbe() {
        return probe;
    }

    long getLeaderId() {
        return leader.getNodeId();
    }

    boolean isLeaderPeer(Peer peer) {
        return leader.equals(peer);
    }

    int getSilentTickCount() {
        return silentTickCount;
    }

    /** Cold and secondary nodes often pause for that long, so only the election timeout applies to them. */
    boolean isHeartbeatOverdue() {
        return silentTickCount > heartbeatTicks
                && tickCount > MIN_WARM_TICKS
                && log.getEffectiveMembership().voters().stream()
                        .anyMatch(voter -> voter.id() == getLeaderId() && !voter.isSecondary());
    }

    void onTick(long tickNumber) {
        tickCount++;
        silentTickCount++;
        if (isAcknowledgementDue && tickNumber % 2 == 0) {
            sendAcknowledgement();
        }
    }

    void onAppend(Peer sender, Message.Append append, List<LogRecord> entries) {
        leader = sender;
        probe.onLeaderHeard(append.roundTripMs());
        silentTickCount = 0;
        heartbeatTicks = 1 + append.idleDelayMs() / context.getSettings().heartbeatMs();
        matchIndex = Math.max(matchIndex, log.getCommitIndex());
        EntryIndex index = log.getIndex();
        long previousIndex = append.previous().index();
        if (previousIndex > matchIndex && !index.contains(append.previous())) {
            sendResponse(
                    append.sequence(), false, previousIndex > index.getLastIndex() ? index.getLastIndex() : matchIndex);
            return;
        }
        for (LogRecord entry : entries) {
            if (entry.index() > matchIndex && !index.contains(new LogPosition(entry.term(), entry.index()))) {
                log.appendEntry(entry);
            }
        }
        matchIndex = Math.max(matchIndex, previousIndex + entries.size());
        acceptedSequence = Math.max(acceptedSequence, append.sequence());
        long commitIndex = Math.min(append.commitIndex(), matchIndex);
        if (commitIndex > log.getCommitIndex()) {
            listener.onCommitted(commitIndex);
        }
        if (entries.isEmpty() && append.isDeferrable()) {
            isAcknowledgementDue = true;
        } else if (entries.isEmpty() || log.getDurableIndex() >= matchIndex) {
            sendAcknowledgement();
        }
    }

    void onEntriesDurable() {
        if (Math.min(matchIndex, log.getDurableIndex()) > acknowledgedIndex) {
            sendAcknowledgement();
        }
    }

    private void sendAcknowledgement() {
        isAcknowledgementDue = false;
        acknowledgedIndex = Math.min(matchIndex, log.getDurableIndex());
        sendResponse(acceptedSequence, true, acknowledgedIndex);
    }

    private void sendResponse(long sequence, boolean isAccepted, long index) {
        context.send(
                leader, new Message.AppendResponse(log.getTerm(), sequence, isAccepted, index, listener.getHealth()));
    }
}
