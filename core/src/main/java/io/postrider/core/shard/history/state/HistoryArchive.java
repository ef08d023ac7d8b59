package io.postrider.core.shard.history.state;

import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.history.BulkScan;
import io.postrider.protocol.history.Excerpt;
import io.postrider.protocol.history.HistoryScan;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Stores the events that the mailboxes of one replica have released. All calls and callbacks happen on the shard's event loop.
 *
 * <p>A <i>position</i> counts the bytes that the shard has archived. It is part of the replicated state, so replicas can tell each
 * other what they lack, although each has other files.
 */
public interface HistoryArchive {
    /** Discards everything, for a state that serves no reads. */
    HistoryArchive NONE = new HistoryArchive() {
        @Override
        public void scanEvents(HistoryScan scan, Consumer<Excerpt> callback) {
            callback.accept(Excerpt.createEmpty(scan.query(), false));
        }

        @Override
        public void scanInBulk(BulkScan scan, Consumer<BulkScan.Result> callback) {
            callback.accept(new BulkScan.Result(List.of(), false, List.of()));
        }
    };

    /** What an archive needs from the replicated state. */
    interface Owner {
        long getPosition();

        /** Estimates the size of the archived events that are still retained. */
        long measureLiveBytes();

        /** Returns the first retained offset by mailbox id. Nothing is retained of an absent mailbox. */
        Long2LongMap copyFirstOffsets();
    }

    /** Sets the state that the archive follows. It is null during a restore. */
    default void setOwner(@Nullable Owner owner) {}

    /** Copies consecutive event records, which end at the owner's position. */
    default void appendEvents(long mailboxId, long firstOffset, Slice records) {}

    /** Makes all events durable before a snapshot that starts now is, because no entry before that would archive them again. */
    default void flushEvents() {}

    /** Returns whether so many events wait for the disk that no further entry should apply. */
    default boolean isSaturated() {
        return false;
    }

    /** Reads this replica, and if that may lack events also its peers. */
    void scanEvents(HistoryScan scan, Consumer<Excerpt> callback);

    /** Like {@link #scanEvents}, for all kinds of events of many mailboxes. */
    void scanInBulk(BulkScan scan, Consumer<BulkScan.Result> callback);
}
