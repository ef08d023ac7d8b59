package io.postrider.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.log.StateMachine;
import io.postrider.replication.disk.DiskFile;
import io.postrider.replication.raft.ReplicaContext;
import io.postrider.replication.snapshot.Compactor;
import io.postrider.replication.snapshot.SnapshotReader;
import io.postrider.replication.store.LogPosition;
import io.postrider.replication.store.LogRecord;
import io.postrider.replication.store.RecordType;
import io.postrider.replication.store.ShardLog;
import io.postrider.replication.store.SnapshotInfo;
import io.postrider.simulator.replication.LogModel.Entry;
import io.postrider.simulator.replication.LogModel.Version;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.random.RandomGenerator;

/** Makes each change that Raft can make to both a {@link ShardLog} and its {@link LogModel}, and compares the two. */
final class ModelledShard implements StateMachine {
    private final ReplicaContext context;
    private final ShardLog log;
    private final LogModel model;
    private final Compactor compactor;
    private final RandomGenerator random;
    private final List<Entry> removedTails = new ArrayList<>();
    private int pendingReadCount;

    ModelledShard(ReplicaContext context, LogModel model) {
        this.context = context;
        this.model = model;
        log = context.log();
        compactor = new Compactor(context, this);
        random = context.getLoop().getRandom();
    }

    void appendEntries() {
        if (log.getTerm() == 0) {
            startTerm();
        }
        for (int count = random.nextInt(1, 5); count > 0; count--) {
            appendEntry(getLast().createSuccessor(log.getTerm()));
        }
    }

    void commitEntries() {
        log.setCommitIndex(drawUncommittedAncestor().getIndex());
    }

    void overwriteTail() {
        removedTails.add(getLast());
        startTerm();
        appendEntry(drawUncommittedAncestor().createSuccessor(log.getTerm()));
    }

    /** A later leader may have entries that this replica has overwritten or discarded. */
    void restoreTail() {
        Entry tail = removedTails.isEmpty() ? getLast() : removedTails.removeLast();
        if (tail.getIndex() > log.getCommitIndex()
                && tail.getAncestor(log.getCommitIndex()).position().equals(getCommittedPosition())) {
            startTerm();
            tail.listAfter(log.getCommitIndex()).stream()
                    .dropWhile(entry -> log.getIndex().contains(entry.position()))
                    .toList()
                    .forEach(this::appendEntry);
        }
    }

    /** The compactor would do this only after a long time without a commit. */
    void relocateEntries() {
        log.relocateEntries(getLast().listAfter(log.getSnapshotPosition().index()).stream()
                .map(model::createRecord)
                .toList());
    }

    void takeSnapshot() {
        compactor.replaceDamagedData(0);
        compactor.onApplied(log.getCommitIndex());
    }

    void installSnapshot() throws IOException {
        startTerm();
        Entry last = drawUncommittedAncestor().createSuccessor(log.getTerm());
        long fileId = random.nextLong();
        int blockBytes = context.getSettings().blockBytes();
        List<Slice> parts = new ArrayList<>();
        long position = 0;
        for (Slice bytes : model.createSnapshotChunks(last.position())) {
            LogRecord chunk = new LogRecord(RecordType.SNAPSHOT_CHUNK, model.shardId, 0, 0, bytes);
            chunk.encode(fileId + position, parts);
            parts.add(LogRecord.getPadding(chunk.getByteCount(), blockBytes));
            position += chunk.getByteCount() + parts.getLast().length();
        }
        try (DiskFile file = context.environment().disk().openFile(SnapshotInfo.getFileName(model.shardId, fileId))) {
            file.write(0, parts);
            file.sync();
        }
        context.environment().disk().syncDirectory();
        compactor.cancelWork();
        log.setSnapshot(new SnapshotInfo(fileId, fileId, last.position(), position, blockBytes, 0));
        addVersion(last);
    }

    void discardContent() {
        removedTails.add(getLast());
        startTerm();
        compactor.cancelWork();
        log.discardContent(log.getCommittedMembership(), false);
        addVersion(LogModel.ORIGIN);
    }

    void onTick() {
        log.evictEntries(
                random.nextLong(log.getIndex().getLastIndex() + 1), log.getCommitIndex(), log.getCommitIndex());
        compactor.onTick(
                log.getCommitIndex(), random.nextInt(4) == 0 ? log.getIndex().getBaseIndex() : Long.MAX_VALUE, false);
    }

    /** Reduces the model to the version of the log, which was just opened and has synced what it found. */
    void selectVersion() {
        assertThat(log.getLostIndex())
                .as("lost index of shard %d", model.shardId)
                .isZero();
        Version found = model.versions.stream()
                .filter(version -> version.term() == log.getTerm()
                        && version.last().position().equals(log.getIndex().getLastPosition()))
                .findFirst()
                .orElseGet(() -> fail(
                        "shard %d has term %d and ends at %s, expected one of %s",
                        model.shardId, log.getTerm(), log.getIndex().getLastPosition(), model.versions));
        model.versions.clear();
        model.versions.add(found);
    }

    /** Starts to read and check the entries that are not in the heap. */
    void checkEntries() {
        assertThat(log.getIndex().getBaseIndex())
                .isLessThanOrEqualTo(log.getSnapshotPosition().index());
        for (Entry entry : getLast().listAfter(log.getIndex().getBaseIndex())) {
            long index = entry.getIndex();
            if (log.getCache().getEntries(index, index, 1).isEmpty()) {
                pendingReadCount++;
                log.getCache()
                        .loadEntries(
                                index,
                                index,
                                1,
                                records -> {
                                    pendingReadCount--;
                                    records.forEach(record -> checkBytes(
                                            record.payload(),
                                            model.createRecord(entry).payload()));
                                },
                                (_, _) -> fail("entry %s of shard %d is unreadable", entry, model.shardId));
            }
        }
    }

    /** Starts to read and check the snapshot. */
    void checkSnapshot() {
        SnapshotInfo snapshot = log.getSnapshot();
        if (snapshot != null) {
            assertThat(snapshot.position())
                    .isEqualTo(
                            getLast().getAncestor(snapshot.position().index()).position());
            Iterator<Slice> expected =
                    model.createSnapshotChunks(snapshot.position()).iterator();
            pendingReadCount++;
            var _ = new SnapshotReader(
                    context,
                    snapshot,
                    () -> false,
                    chunk -> checkBytes(chunk, expected.next()),
                    () -> {
                        pendingReadCount--;
                        assertThat(expected).isExhausted();
                    },
                    _ -> fail("%s of shard %d is unreadable", snapshot, model.shardId));
        }
    }

    boolean isReading() {
        return pendingReadCount > 0;
    }

    @Override
    public SnapshotSource beginSnapshot() {
        Iterator<Slice> chunks =
                model.createSnapshotChunks(getCommittedPosition()).iterator();
        return new SnapshotSource() {
            @Override
            public Slice readChunk() {
                return chunks.hasNext() ? chunks.next() : null;
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public SnapshotSink beginRestore() {
        throw new UnsupportedOperationException();
    }

    @Override
    public void apply(long index, long term, Slice entry, Object attachment) {}

    @Override
    public void onLeadershipAcquired(long term) {}

    @Override
    public void onLeadershipLost() {}

    private static void checkBytes(Slice actual, Slice expected) {
        if (!Arrays.equals(actual.copyBytes(), expected.copyBytes())) {
            fail("read %d bytes that differ from the %d written bytes", actual.length(), expected.length());
        }
    }

    private Entry getLast() {
        return model.getLatest().last();
    }

    private LogPosition getCommittedPosition() {
        return getLast().getAncestor(log.getCommitIndex()).position();
    }

    /** The result may also be the last committed entry. */
    private Entry drawUncommittedAncestor() {
        return getLast()
                .getAncestor(random.nextLong(log.getCommitIndex(), getLast().getIndex() + 1));
    }

    private void startTerm() {
        log.setTermAndVote(log.getTerm() + 1, 0);
        addVersion(getLast());
    }

    private void appendEntry(Entry entry) {
        log.appendEntry(model.createRecord(entry));
        addVersion(entry);
    }

    private void addVersion(Entry last) {
        Version version = new Version(log.getTerm(), last);
        model.versions.add(version);
        context.store().runWhenDurable(() -> model.markDurable(version));
    }
}
