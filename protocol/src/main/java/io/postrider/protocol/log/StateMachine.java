package io.postrider.protocol.log;

import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.runtime.Cancellable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The replicated state of one shard. All calls happen on the shard's event loop, never inside a call to the log. */
public interface StateMachine {
    /**
     * Applies a committed entry. The result must depend only on the state, {@code term} and {@code entry}.
     *
     * @param term the term in which the entry was appended
     * @param entry its bytes may be overwritten after the call, so the state must keep no {@code Slice} of it
     * @param attachment what the proposer passed, on the replica that proposed the entry and has led ever since
     */
    void apply(long index, long term, Slice entry, @Nullable Object attachment);

    /** This replica leads, and has applied every entry of earlier terms. */
    void onLeadershipAcquired(long term);

    /** Entries that were proposed and not yet applied may still apply, without their attachments. */
    void onLeadershipLost();

    /** Says whether the replica is far behind its leader, or has not had one yet. It may repeat the last value. */
    default void setCatchingUp(boolean isCatchingUp) {}

    /** Shows the first entry after a snapshot before its first chunk. It may never be committed. Null means that the log has no entry to apply. */
    default void previewEntry(@Nullable Slice entry) {}

    /** Returns whether entries and snapshot chunks should wait: for the disk to take the output of earlier ones, or for heap. */
    default boolean isSaturated() {
        return false;
    }

    /** Reserves the heap to join and apply a fragmented entry of {@code byteCount} bytes. Returns null if the entry must wait. */
    default @Nullable Cancellable tryReserveEntry(long byteCount) {
        return Cancellable.NONE;
    }

    /** Returns the last index at which the state was unusually small, or 0. */
    default long getCheckpointIndex() {
        return 0;
    }

    /** Returns the approximate size of the state, in the heap and outside. */
    default long getStateBytes() {
        return 0;
    }

    /** Returns the approximate heap use of the state. */
    default long getHeapBytes() {
        return 0;
    }

    /** Returns the usage of this replica's node, which a follower reports to its leader. */
    default HeapUsage getHeapUsage() {
        return HeapUsage.UNLIMITED;
    }

    /** Called once per heartbeat period, with the reports of the responsive followers if this replica leads. */
    default void setFollowerHeapUsages(List<HeapUsage> usages) {}

    /** Replaces those reports on a leader between two periods, because one is new or has risen. */
    default void updateFollowerHeapUsages(List<HeapUsage> usages) {}

    /** Captures the state as of the last applied entry. Entries keep applying. At most one snapshot is open. */
    SnapshotSource beginSnapshot();

    /** Discards the state. Never called on a leader or with a snapshot open. No entry applies until the sink finishes. */
    SnapshotSink beginRestore();

    /** Produces a snapshot in chunks of about 256 KiB, each in a short time. */
    interface SnapshotSource {
        /** Returns null after the last chunk. */
        @Nullable
        Slice readChunk();

        /** Must be called once, also to abandon the snapshot. */
        void close();
    }

    /** Consumes the chunks of a snapshot in order and with their boundaries intact. */
    interface SnapshotSink {
        void writeChunk(Slice chunk);

        void finish();

        /** Returns a sink that runs {@code onFinished} after this one has finished. */
        default SnapshotSink andThen(Runnable onFinished) {
            SnapshotSink delegate = this;
            return new SnapshotSink() {
                @Override
                public void writeChunk(Slice chunk) {
                    delegate.writeChunk(chunk);
                }

                @Override
                public void finish() {
                    delegate.finish();
                    onFinished.run();
                }
            };
        }
    }
}
