package io.postrider.simulator.replication;

import io.postrider.protocol.codec.Slice;
import io.postrider.replication.store.LogPosition;
import io.postrider.replication.store.LogRecord;
import io.postrider.replication.store.RecordType;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** The versions of one shard's log that a restart may find: the last durable one and all later ones. */
final class LogModel {
    static final Entry ORIGIN = new Entry(null, LogPosition.ZERO);

    final int shardId;
    final List<Version> versions = new ArrayList<>(List.of(new Version(0, ORIGIN)));

    /** An entry with all its predecessors, including those that a snapshot has replaced. */
    record Entry(Entry previous, LogPosition position) {
        long getIndex() {
            return position.index();
        }

        Entry createSuccessor(long term) {
            return new Entry(this, new LogPosition(term, getIndex() + 1));
        }

        Entry getAncestor(long index) {
            Entry entry = this;
            while (entry.getIndex() > index) {
                entry = entry.previous;
            }
            return entry;
        }

        /** Returns the entries after {@code index} in ascending order. */
        List<Entry> listAfter(long index) {
            List<Entry> entries = new ArrayList<>();
            for (Entry entry = this; entry.getIndex() > index; entry = entry.previous) {
                entries.add(entry);
            }
            return entries.reversed();
        }

        @Override
        public String toString() {
            return position.toString();
        }
    }

    record Version(long term, Entry last) {}

    LogModel(int shardId) {
        this.shardId = shardId;
    }

    LogModel copy() {
        LogModel copy = new LogModel(shardId);
        copy.versions.clear();
        copy.versions.addAll(versions);
        return copy;
    }

    Version getLatest() {
        return versions.getLast();
    }

    void markDurable(Version version) {
        for (int index = 0; index < versions.size(); index++) {
            if (versions.get(index) == version) {
                versions.subList(0, index).clear();
            }
        }
    }

    /** As in Raft, a position determines its content. */
    LogRecord createRecord(Entry entry) {
        LogPosition position = entry.position();
        SplittableRandom random = createRandom(position);
        byte[] payload = new byte[random.nextInt(random.nextInt(8) == 0 ? 3000 : 100)];
        random.nextBytes(payload);
        return new LogRecord(RecordType.DATA, shardId, position.index(), position.term(), Slice.of(payload));
    }

    /** The sizes lie on both sides of the least one whose file is reused. */
    List<Slice> createSnapshotChunks(LogPosition position) {
        SplittableRandom random = createRandom(position);
        List<Slice> chunks = new ArrayList<>();
        for (int count = random.nextInt(6); count > 0; count--) {
            byte[] chunk = new byte[random.nextInt(1000, 2000)];
            random.nextBytes(chunk);
            chunks.add(Slice.of(chunk));
        }
        return chunks;
    }

    private SplittableRandom createRandom(LogPosition position) {
        return new SplittableRandom((long) shardId << 48 ^ position.term() << 24 ^ position.index());
    }
}
