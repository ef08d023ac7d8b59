package io.postrider.replication.store;

import io.postrider.protocol.cluster.StateDigest;
import io.postrider.protocol.topology.Membership;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The entries and persistent state of one replica. Changes show at once, and become durable in their order. */
public final class ShardLog {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardLog.class);

    private static final int MIN_TERM_START_COUNT = 16;

    /** Bounds the state record of a shard that keeps electing leaders while a member is away. */
    private static final int MAX_TERM_START_COUNT = 4096;

    private final SegmentStore store;
    private final EntryIndex index;
    private final EntryCache cache;
    private long term;
    private long votedFor;
    private long commitIndex;
    private long lostIndex;
    private boolean isRecovering;
    private boolean hasDiverged;
    private List<StateDigest> divergedDigests;
    private Membership committedMembership;
    private @Nullable LogPosition recoveryTarget;
    private Incarnations incarnations;
    private Incarnations memberIncarnations;
    private @Nullable SnapshotInfo snapshot;
    private long durableIndex;
    private long resetBatchNumber;
    private long recoveredBatchNumber;
    private long incarnationsBatchNumber;
    private long notifiedBatchNumber;
    private long retainedIndex;
    private long replicatedIndex;
    private Runnable durabilityListener = () -> {};

    ShardLog(SegmentStore store, ShardState state, EntryIndex index, boolean isDiskCurrent) {
        this.store = store;
        this.index = index;
        term = state.term();
        votedFor = state.votedFor();
        commitIndex = state.commitIndex();
        lostIndex = state.lostIndex();
        isRecovering = state.isRecovering() || !isDiskCurrent;
        committedMembership = state.membership();
        recoveryTarget = isDiskCurrent ? state.recoveryTarget() : null;
        hasDiverged = state.hasDiverged();
        divergedDigests = state.divergedDigests();
        incarnations = new Incarnations(state.incarnations());
        memberIncarnations = incarnations.selectMembers(committedMembership);
        snapshot = state.snapshot();
        LogPosition start = getSnapshotPosition();
        if (index.getBaseIndex() > start.index() || index.getLastIndex() < Math.max(start.index(), commitIndex)) {
            LOGGER.warn(
                    "shard {}: the log after index {} is damaged and will be copied from a peer",
                    getShardId(),
                    start.index());
            lostIndex = Math.max(lostIndex, commitIndex);
            commitIndex = start.index();
            isRecovering = true;
            recoveryTarget = null;
            index.reset(start);
        } else if (index.getPosition(index.getBaseIndex()).term() == EntryIndex.UNKNOWN_TERM) {
            index.removeThrough(start);
        }
        if (snapshot != null) {
            index.restoreDigests(snapshot);
        }
        durableIndex = index.getLastIndex();
        cache = new EntryCache(index, store.getCacheBudget(), store.getBulkQueue());
    }

    public int getShardId() {
        return committedMembership.shardId();
    }

    public EntryIndex getIndex() {
        return index;
    }

    public EntryCache getCache() {
        return cache;
    }

    public long getTerm() {
        return term;
    }

    public long getVotedFor() {
        return votedFor;
    }

    public void setTermAndVote(long newTerm, long nodeId) {
        term = newTerm;
        votedFor = nodeId;
        saveState();
    }

    public boolean isRecovering() {
        return isRecovering;
    }

    /** Returns the highest committed index that damage has removed from this replica, or 0. */
    public long getLostIndex() {
        return lostIndex;
    }

    /** Returns null unless the peers have answered the recovery in progress. */
    public @Nullable LogPosition getRecoveryTarget() {
        return recoveryTarget;
    }

    /** Saves the result of a recovery's queries in one record. */
    public void saveAnswers(LogPosition target, long newTerm, long votedNodeId) {
        recoveryTarget = target;
        setTermAndVote(newTerm, votedNodeId);
    }

    public void startRecovery() {
        recoveryTarget = null;
        isRecovering = true;
        saveState();
    }

    public void finishRecovery() {
        isRecovering = false;
        recoveryTarget = null;
        lostIndex = 0;
        saveState();
        recoveredBatchNumber = store.getWriter().getLastBatchNumber();
    }

    /** Returns whether a restart of the process would find the recovery finished. */
    public boolean isDurablyRecovered() {
        return !isRecovering && recoveredBatchNumber <= store.getWriter().getDurableBatchCount();
    }

    public boolean hasDiverged() {
        return hasDiverged;
    }

    public List<StateDigest> getDivergedDigests() {
        return divergedDigests;
    }

    public void setDiverged(List<StateDigest> digests) {
        hasDiverged = true;
        divergedDigests = digests;
        saveState();
    }

    public void clearDivergence() {
        hasDiverged = false;
        divergedDigests = List.of();
        saveState();
    }

    public Incarnations getIncarnations() {
        return incarnations;
    }

    /** Returns the incarnations without those of former members. */
    public Incarnations getMemberIncarnations() {
        return memberIncarnations;
    }

    public void setIncarnations(Incarnations newIncarnations) {
        incarnations = newIncarnations;
        saveState();
        incarnationsBatchNumber = store.getWriter().getLastBatchNumber();
    }

    public boolean areIncarnationsDurable() {
        return incarnationsBatchNumber <= store.getWriter().getDurableBatchCount();
    }

    public long getCommitIndex() {
        return commitIndex;
    }

    /** Raises the commit index, which is saved only along with other state. */
    public void setCommitIndex(long newCommitIndex) {
        commitIndex = newCommitIndex;
        Membership membership = index.findMembershipAt(commitIndex);
        if (membership != null && membership.version() > committedMembership.version()) {
            setCommittedMembership(membership);
        }
    }

    public Membership getCommittedMembership() {
        return committedMembership;
    }

    public void setCommittedMembership(Membership membership) {
        committedMembership = membership;
        saveState();
    }

    /** Returns the membership that decides quorums: the newest, whether committed or not. */
    public Membership getEffectiveMembership() {
        Membership last = index.findMembershipAt(Long.MAX_VALUE);
        return last != null && last.version() > committedMembership.version() ? last : committedMembership;
    }

    /** Returns the memberships in the log that are not known to be committed. */
    public List<Membership> listPendingMemberships() {
        return index.listMemberships().stream()
                .filter(membership -> membership.version() > committedMembership.version())
                .toList();
    }

    /** Sets the callback that runs when appended entries have become durable. */
    public void setDurabilityListener(Runnable listener) {
        durabilityListener = listener;
    }

    public long getDurableIndex() {
        long batchCount = store.getWriter().getDurableBatchCount();
        while (durableIndex < index.getLastIndex() && index.getEntry(durableIndex + 1).batchNumber <= batchCount) {
            durableIndex++;
        }
        return resetBatchNumber <= batchCount ? durableIndex : 0;
    }

    /** Appends an entry, in place of any entries at and after its index. */
    public void appendEntry(LogRecord record) {
        if (record.index() <= commitIndex || record.index() > index.getLastIndex() + 1) {
            throw new IllegalArgumentException("entry index " + record.index() + " is not between commitIndex "
                    + commitIndex + " and the end of the log");
        }
        store.reserveSpace(record.getByteCount());
        if (record.index() <= index.getLastIndex()) {
            cache.removeRange(record.index(), index.getLastIndex());
            index.removeAfter(record.index() - 1);
            durableIndex = Math.min(durableIndex, record.index() - 1);
        }
        LogWriter writer = store.getWriter();
        StoredEntry entry = new StoredEntry(record, writer.getSegment(), writer.getPosition());
        writer.appendRecord(record);
        entry.batchNumber = writer.getLastBatchNumber();
        index.addEntry(record, entry);
        cache.addEntry(record, entry);
        if (notifiedBatchNumber != entry.batchNumber) {
            notifiedBatchNumber = entry.batchNumber;
            writer.runWhenDurable(() -> durabilityListener.run());
        }
    }

    /** Copies all entries after the snapshot to the current segment, so that older segments can be recycled. */
    public void relocateEntries(List<LogRecord> records) {
        // A checkpoint among the copies would make the replay discard those before it.
        store.reserveSpace(index.countBytes(getSnapshotPosition().index(), index.getLastIndex()));
        LogWriter writer = store.getWriter();
        for (LogRecord record : records) {
            StoredEntry entry = index.getEntry(record.index());
            entry.segment = writer.getSegment();
            entry.position = writer.getPosition();
            writer.appendRecord(record);
            cache.removeRange(record.index(), record.index());
            cache.addEntry(record, entry);
        }
        // This keeps the entries in the heap until their copies can be read.
        resetBatchNumber = writer.getLastBatchNumber();
        writer.runWhenDurable(() -> durabilityListener.run());
    }

    /** Removes from the heap the entries up to {@code stateIndex} that are on all members, and others if memory is short. */
    public void evictEntries(long newReplicatedIndex, long stateIndex, long appliedIndex) {
        replicatedIndex = newReplicatedIndex;
        cache.evictEntries(Math.min(replicatedIndex, stateIndex), appliedIndex, getDurableIndex());
    }

    public @Nullable SnapshotInfo getSnapshot() {
        return snapshot;
    }

    public LogPosition getSnapshotPosition() {
        return snapshot == null ? LogPosition.ZERO : snapshot.position();
    }

    /** Returns the terms up to {@code lastIndex}, which must not precede the snapshot, from some before the last that all members have. */
    public List<TermStart> listTermStarts(long lastIndex) {
        List<TermStart> starts = new ArrayList<>(snapshot == null ? List.of() : snapshot.termStarts());
        for (long entryIndex = getSnapshotPosition().index() + 1; entryIndex <= lastIndex; entryIndex++) {
            if (index.getEntry(entryIndex).isTermStart) {
                starts.add(new TermStart(index.getPosition(entryIndex), index.getDigest(entryIndex)));
            }
        }
        long unreplicatedCount = starts.stream()
                .filter(start -> start.position().index() > replicatedIndex)
                .count();
        long count = Math.min(unreplicatedCount + MIN_TERM_START_COUNT, MAX_TERM_START_COUNT);
        return List.copyOf(starts.subList((int) Math.max(0, starts.size() - count), starts.size()));
    }

    /** Returns the samples for a snapshot at {@code lastIndex}, which must not precede the current one. */
    public List<DigestSample> selectSamples(long lastIndex) {
        return DigestSamples.selectSamples(getSnapshotSamples(), index, replicatedIndex, lastIndex);
    }

    private List<DigestSample> getSnapshotSamples() {
        return snapshot == null ? List.of() : snapshot.samples();
    }

    /** Returns whether the digests of {@code offered}, which follows the commit index, show that it lacks a committed entry. */
    public boolean divergesFrom(SnapshotInfo offered) {
        return DigestSamples.hasConflict(offered.samples(), getSnapshotSamples(), index, commitIndex)
                || divergesFrom(offered.termStarts());
    }

    /** Compares the last committed term with {@code otherStarts}, the terms of a log that has committed at least as many entries. */
    public boolean divergesFrom(List<TermStart> otherStarts) {
        List<TermStart> ownStarts = listTermStarts(commitIndex);
        if (ownStarts.isEmpty() || otherStarts.isEmpty()) {
            return false;
        }
        TermStart own = ownStarts.getLast();
        List<TermStart> earlierStarts = otherStarts.stream()
                .filter(start -> start.position().index() <= commitIndex)
                .toList();
        return earlierStarts.isEmpty()
                ? otherStarts.getFirst().position().term() <= own.position().term()
                : !earlierStarts.getLast().equals(own);
    }

    /** Adopts a durable snapshot file. Unless the log contains its position, the log restarts there. */
    public void setSnapshot(SnapshotInfo newSnapshot) {
        if (!index.contains(newSnapshot.position())) {
            replaceContent(newSnapshot);
        } else {
            replaceSnapshot(newSnapshot);
        }
    }

    /**
     * Discards the entries and the snapshot, and marks the replica as recovering.
     *
     * @param isHistoryValid false if a forced recovery has replaced the history that the entries belonged to
     */
    public void discardContent(Membership membership, boolean isHistoryValid) {
        committedMembership = membership;
        lostIndex = isHistoryValid ? Math.max(lostIndex, commitIndex) : 0;
        isRecovering = true;
        recoveryTarget = null;
        hasDiverged &= isHistoryValid;
        divergedDigests = List.of();
        replaceContent(null);
    }

    /** Returns the segment space from the entry after {@code entryIndex} to the end of the store's log. */
    public long countPinnedBytes(long entryIndex) {
        if (entryIndex >= index.getLastIndex()) {
            return 0;
        }
        LogWriter writer = store.getWriter();
        return writer.getSegment().startOffset()
                + writer.getPosition()
                - index.getEntry(entryIndex + 1).segment.startOffset();
    }

    /** Keeps the entries after {@code entryIndex} on disk even if the snapshot includes them. */
    public void retainEntriesAfter(long entryIndex) {
        retainedIndex = entryIndex;
    }

    /** Forgets entries that the snapshot includes. */
    public void removeEntriesThrough(long entryIndex) {
        if (entryIndex > index.getBaseIndex()) {
            cache.removeRange(index.getBaseIndex() + 1, entryIndex);
            index.removeThrough(index.getPosition(entryIndex));
            durableIndex = Math.max(durableIndex, entryIndex);
        }
    }

    long getFirstNeededSequence() {
        long afterIndex = Math.max(
                index.getBaseIndex(),
                Math.min(retainedIndex, getSnapshotPosition().index()));
        return afterIndex < index.getLastIndex() ? getSequence(afterIndex + 1) : Long.MAX_VALUE;
    }

    void removeEntriesBeforeSegment(long sequence) {
        long entryIndex = index.getBaseIndex();
        while (entryIndex < index.getLastIndex() && getSequence(entryIndex + 1) < sequence) {
            entryIndex++;
        }
        removeEntriesThrough(entryIndex);
    }

    LogRecord createStateRecord() {
        ShardState state = new ShardState(
                term,
                votedFor,
                commitIndex,
                lostIndex,
                isRecovering,
                committedMembership,
                snapshot,
                incarnations.entries(),
                hasDiverged,
                recoveryTarget,
                divergedDigests);
        LogPosition last = index.getLastPosition();
        return new LogRecord(
                RecordType.SHARD_STATE, getShardId(), last.index(), last.term(), ShardState.CODEC.encode(state));
    }

    public void saveState() {
        memberIncarnations = incarnations.selectMembers(committedMembership);
        LogRecord record = createStateRecord();
        store.reserveSpace(record.getByteCount());
        store.getWriter().appendRecord(record);
    }

    private long getSequence(long entryIndex) {
        return index.getEntry(entryIndex).segment.header().sequence();
    }

    private void replaceContent(@Nullable SnapshotInfo newSnapshot) {
        LogPosition start = newSnapshot == null ? LogPosition.ZERO : newSnapshot.position();
        cache.removeRange(index.getBaseIndex() + 1, index.getLastIndex());
        index.reset(start);
        if (newSnapshot != null) {
            index.restoreDigests(newSnapshot);
        }
        commitIndex = start.index();
        durableIndex = start.index();
        replaceSnapshot(newSnapshot);
        resetBatchNumber = store.getWriter().getLastBatchNumber();
    }

    private void replaceSnapshot(@Nullable SnapshotInfo newSnapshot) {
        SnapshotInfo previous = snapshot;
        snapshot = newSnapshot;
        saveState();
        if (previous != null) {
            store.releaseSnapshot(getShardId(), previous);
        }
    }
}
