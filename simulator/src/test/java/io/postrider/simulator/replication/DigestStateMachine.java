package io.postrider.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.codec.ByteReader;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.log.StateMachine;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.replication.api.Replica;
import java.util.ArrayDeque;
import java.util.Arrays;

/** Folds the entries into an order-sensitive digest, and checks the calling rules of {@link StateMachine}. */
final class DigestStateMachine implements StateMachine {
    private static final int RETAINED_ENTRY_COUNT = 8;

    final Replica replica;
    boolean hasHeapSpace = true;
    long reservedBytes;
    private final LogHistory history;
    private final ArrayDeque<Slice> retainedEntries = new ArrayDeque<>();
    private long appliedIndex;
    private long digest;
    private boolean isLeader;
    private boolean isSnapshotOpen;
    private boolean isRestoring;
    private boolean isDeleted;
    private int restoreCount;
    private int applyCount;

    DigestStateMachine(Replica replica, LogHistory history) {
        this.replica = replica;
        this.history = history;
    }

    boolean isLeader() {
        return isLeader;
    }

    long getAppliedIndex() {
        return isRestoring ? 0 : appliedIndex;
    }

    int getApplyCount() {
        return applyCount;
    }

    int getRestoreCount() {
        return restoreCount;
    }

    /** Checks that a confirmed leader has applied all that any replica had applied before the call. */
    void checkLinearizableRead() {
        long expectedIndex = history.getHighestIndex();
        replica.confirmLeadership(() -> assertThat(appliedIndex).isGreaterThanOrEqualTo(expectedIndex));
    }

    void onDeleted() {
        assertThat(isLeader || isSnapshotOpen).isFalse();
        assertThat(reservedBytes).isZero();
        isDeleted = true;
    }

    @Override
    public void apply(long index, long term, Slice entry, Object attachment) {
        if (isRestoring || isDeleted || index <= appliedIndex) {
            throw new AssertionError("unexpected entry " + index + " after " + appliedIndex);
        }
        appliedIndex = index;
        applyCount++;
        digest = (digest * 31 + term) * 0x9e3779b97f4a7c15L + Arrays.hashCode(entry.copyBytes());
        history.recordState(index, digest);
        retainedEntries.add(Slice.of(entry.copyBytes()));
        if (retainedEntries.size() > RETAINED_ENTRY_COUNT) {
            retainedEntries.removeFirst();
        }
        if (attachment instanceof Runnable callback) {
            callback.run();
        }
    }

    @Override
    public Cancellable tryReserveEntry(long byteCount) {
        assertThat(reservedBytes).isZero();
        reservedBytes = hasHeapSpace ? byteCount : 0;
        return hasHeapSpace ? () -> reservedBytes -= byteCount : null;
    }

    @Override
    public void onLeadershipAcquired(long term) {
        assertThat(isLeader || isRestoring || isDeleted).isFalse();
        history.recordLeader(term);
        isLeader = true;
    }

    @Override
    public void onLeadershipLost() {
        assertThat(isLeader).isTrue();
        isLeader = false;
    }

    @Override
    public SnapshotSource beginSnapshot() {
        assertThat(isSnapshotOpen || isRestoring || isDeleted).isFalse();
        isSnapshotOpen = true;
        ByteWriter header = new ByteWriter();
        header.writeLong(appliedIndex);
        header.writeLong(digest ^ hashRetainedEntries());
        ArrayDeque<Slice> chunks = new ArrayDeque<>(retainedEntries);
        chunks.addFirst(header.toSlice());
        return new SnapshotSource() {
            @Override
            public Slice readChunk() {
                return chunks.poll();
            }

            @Override
            public void close() {
                assertThat(isSnapshotOpen).isTrue();
                isSnapshotOpen = false;
            }
        };
    }

    @Override
    public SnapshotSink beginRestore() {
        assertThat(isLeader || isSnapshotOpen || isDeleted).isFalse();
        isRestoring = true;
        retainedEntries.clear();
        return new SnapshotSink() {
            @Override
            public void writeChunk(Slice chunk) {
                retainedEntries.add(chunk);
            }

            @Override
            public void finish() {
                ByteReader header = new ByteReader(retainedEntries.removeFirst());
                appliedIndex = header.readLong();
                digest = header.readLong() ^ hashRetainedEntries();
                history.recordState(appliedIndex, digest);
                isRestoring = false;
                restoreCount++;
            }
        };
    }

    private long hashRetainedEntries() {
        return retainedEntries.stream()
                .map(entry -> Arrays.hashCode(entry.copyBytes()))
                .toList()
                .hashCode();
    }
}
