package io.postrider.replication.raft;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.runtime.Peer;
import io.postrider.replication.store.EntryCache;
import io.postrider.replication.store.EntryIndex;
import io.postrider.replication.store.LogRecord;
import io.postrider.replication.store.ShardLog;
import io.postrider.replication.store.SnapshotInfo;
import io.postrider.replication.wire.Message;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Streams a leader's log to one member, with up to a window of bytes unacknowledged. A lost frame shows as a rejection
 * of the next append or heartbeat; the stream then pauses until a probe has found the end of the member's log.
 */
final class Replicator {
    private final ReplicaContext context;
    private final ConsensusListener listener;
    private final LeaderRole leader;
    private final FollowerHealth health;
    private final EntryIndex index;
    private final Peer peer;
    private final SendWindow window;
    private @Nullable CatchUp catchUp;
    private long sentIndex;
    private long windowStartIndex;
    private long unlimitedIndex;
    private long minResponseSequence = 1;
    private long confirmedSequence;
    private long lastDeferrableSequence;
    private boolean isProbing;
    private boolean isLoading;
    private boolean isClosed;

    Replicator(ReplicaContext context, ConsensusListener listener, LeaderRole leader, NodeInfo node) {
        this.context = context;
        this.listener = listener;
        this.leader = leader;
        health = new FollowerHealth(context, node, leader.getBaseRoundTrips());
        index = context.log().getIndex();
        peer = context.getPeer(node);
        window = new SendWindow(context.getSettings());
        sentIndex = index.getLastIndex();
        windowStartIndex = sentIndex;
    }

    FollowerHealth getHealth() {
        return health;
    }

    /** Returns the highest sequence at whose arrival the member was still in this leader's term. */
    long getConfirmedSequence() {
        return confirmedSequence;
    }

    /** Returns whether the member lacks less than half a frame of entries. */
    boolean canDeferEntries() {
        return health.getMatchIndex() >= index.getBaseIndex()
                && index.countBytes(health.getMatchIndex(), index.getLastIndex())
                        < context.getSettings().frameBytes() / 2;
    }

    long getWindowBytes() {
        return window.getByteLimit(Math.min(getConfirmedAgeMs(), health.getUnacknowledgedAgeMs()));
    }

    private long getConfirmedAgeMs() {
        return (leader.getElapsedMicros() - confirmedSequence) / 1000 - health.getBaseRoundTripMs();
    }

    void onTick() {
        health.onTick();
        boolean isStreaming = !isProbing && windowStartIndex >= index.getBaseIndex();
        window.onTick(getConfirmedAgeMs(), isStreaming ? index.countBytes(windowStartIndex, sentIndex) : 0);
    }

    /** A paused member gets only snapshots. One that follows the draining of a backlog frees its disk. */
    void setPaused(boolean isPaused) {
        boolean wasPaused = health.isPaused();
        health.setPaused(isPaused);
        if (isPaused && context.log().getSnapshotPosition().index() > sentIndex) {
            offerSnapshot();
        } else if (wasPaused) {
            sendNewEntries();
        }
    }

    /** Returns whether the entries that the member lacks are still in the log, and would not exhaust its disk together with their message pages. */
    boolean canCatchUp() {
        long byteCount = index.countBytes(sentIndex, index.getLastIndex());
        return sentIndex >= index.getBaseIndex()
                && (byteCount <= context.getSettings().windowBytes()
                        || health.hasSpaceFor(byteCount * (1 + LogRecord.MAX_COMPRESSION_RATIO)));
    }

    boolean hasUnsentEntries() {
        return sentIndex < index.getLastIndex();
    }

    void sendHeartbeat(boolean isDeferrable) {
        // A heartbeat can overtake a very large entry that is still queued, and must not report that entry as lost.
        long previousIndex = isProbing || peer.isWritable() ? sentIndex : windowStartIndex;
        sendAppend(Math.max(previousIndex, getMinSentIndex()), List.of(), isDeferrable);
    }

    /** Ignores the window, so that a {@code TimeoutNow} arrives after the last entry. */
    void sendRemainingEntries() {
        unlimitedIndex = index.getLastIndex();
        sendNewEntries();
    }

    void sendNewEntries() {
        EntryCache cache = context.log().getCache();
        while (canSendEntries()) {
            int frameBytes = getFrameBytes();
            if (frameBytes == 0) {
                return;
            }
            List<LogRecord> entries = cache.getEntries(sentIndex + 1, index.getLastIndex(), frameBytes);
            if (entries.isEmpty()) {
                isLoading = true;
                cache.loadEntries(
                        sentIndex + 1,
                        index.getLastIndex(),
                        frameBytes,
                        this::onLoaded,
                        (_, lastIndex) -> onDamage(lastIndex));
            } else {
                sendEntries(entries);
            }
        }
    }

    void onResponse(Message.AppendResponse response, long roundTripMs) {
        // A late duplicate does not show that the member is alive.
        if (response.sequence() > confirmedSequence) {
            confirmedSequence = response.sequence();
            health.onResponse();
            window.onResponse();
            if (confirmedSequence > lastDeferrableSequence) {
                health.addRoundTripSample(roundTripMs);
            }
        }
        if (response.sequence() == confirmedSequence) {
            health.setReported(response.health());
        }
        if (response.sequence() < minResponseSequence || response.index() > index.getLastIndex()) {
            return;
        }
        isProbing = !response.isAccepted();
        if (response.isAccepted()) {
            minResponseSequence = response.sequence();
            health.setMatchIndex(Math.max(health.getMatchIndex(), response.index()));
            windowStartIndex = health.getMatchIndex();
            sentIndex = Math.max(sentIndex, windowStartIndex);
            if (catchUp != null) {
                catchUp.onEntriesSaved(windowStartIndex);
            }
            return;
        }
        // The match index falls if the member's disk was rolled back.
        health.setMatchIndex(Math.min(health.getMatchIndex(), response.index()));
        sentIndex = response.index();
        minResponseSequence = leader.allocateSequence();
        health.onEntriesRejected();
        catchUp = null;
        if (sentIndex < getMinSentIndex()) {
            offerSnapshot();
        } else {
            sendHeartbeat(false);
        }
    }

    void close() {
        isClosed = true;
    }

    private void offerSnapshot() {
        SnapshotInfo snapshot = context.log().getSnapshot();
        // The restored backlog needs as much space again.
        if (snapshot != null && (!health.isPaused() || health.hasSpaceFor(2 * snapshot.byteCount()))) {
            listener.offerSnapshot(peer);
        }
    }

    /**
     * A learner gets no entry of a term before a quorum has one. Otherwise its log could be the only newest one, and it
     * would refuse the vote that a candidate with its uncommitted promotion needs.
     */
    private boolean canSendEntries() {
        return !isProbing
                && !health.isPaused()
                && (leader.hasCommittedInTerm() || health.isVoter())
                && !isLoading
                && !isClosed
                && sentIndex >= getMinSentIndex()
                && sentIndex < index.getLastIndex()
                && (sentIndex < unlimitedIndex || index.countBytes(windowStartIndex, sentIndex) < getWindowBytes());
    }

    /** Returns the size for the next frame, or 0 if it must wait. Entries that a quorum has without this member are background work. */
    private int getFrameBytes() {
        int frameBytes = (int) Math.min(context.getSettings().frameBytes(), getWindowBytes());
        long commitIndex = context.log().getCommitIndex();
        if (sentIndex >= commitIndex) {
            catchUp = null;
        } else if (catchUp == null
                && index.countBytes(sentIndex, commitIndex)
                        > context.getSettings().frameBytes()) {
            catchUp = new CatchUp(context);
        }
        return catchUp == null || sentIndex < unlimitedIndex || !leader.hasQuorumWithout(this)
                ? frameBytes
                : Math.min(frameBytes, catchUp.getFrameBytes());
    }

    private long getMinSentIndex() {
        return sentIndex == 0 || isSnapshotCheaper()
                ? context.log().getSnapshotPosition().index()
                : index.getBaseIndex();
    }

    /** The margin pays for the restore, and keeps a member that only lags on the log. */
    private boolean isSnapshotCheaper() {
        SnapshotInfo snapshot = context.log().getSnapshot();
        return snapshot != null
                && sentIndex >= index.getBaseIndex()
                && sentIndex < snapshot.position().index()
                && index.countBytes(sentIndex, snapshot.position().index())
                        > snapshot.byteCount() + context.getSettings().windowBytes()
                && !health.isDiskFull();
    }

    private void onLoaded(List<LogRecord> entries) {
        isLoading = false;
        if (canSendEntries() && !entries.isEmpty() && entries.getFirst().index() == sentIndex + 1) {
            sendEntries(entries);
        }
        sendNewEntries();
    }

    private void onDamage(long lastIndex) {
        isLoading = false;
        if (!isClosed) {
            listener.onEntriesDamaged(lastIndex);
        }
    }

    private void sendEntries(List<LogRecord> entries) {
        sendAppend(sentIndex, entries, false);
        if (catchUp != null) {
            catchUp.onEntriesSent(sentIndex + entries.size(), index.countBytes(sentIndex, sentIndex + entries.size()));
        }
        sentIndex += entries.size();
        health.onEntriesSent(sentIndex);
    }

    private void sendAppend(long previousIndex, List<LogRecord> entries, boolean isDeferrable) {
        ShardLog log = context.log();
        long sequence = leader.allocateSequence();
        if (isDeferrable) {
            lastDeferrableSequence = sequence;
        } else {
            health.onResponseRequested();
        }
        Message append = new Message.Append(
                log.getTerm(),
                sequence,
                index.getPosition(previousIndex),
                log.getCommitIndex(),
                leader.getReplicatedIndex(),
                health.getRoundTripMs(),
                isDeferrable,
                health.getBaseRoundTripMs(),
                leader.getIdleDelayMs(),
                index.getDigest(previousIndex));
        context.send(peer, append, entries);
    }
}
