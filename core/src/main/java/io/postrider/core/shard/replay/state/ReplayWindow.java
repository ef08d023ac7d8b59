package io.postrider.core.shard.replay.state;

import io.postrider.core.shard.inbox.state.Inbox;
import io.postrider.core.shard.inbox.state.MessageStore;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.history.BulkScan;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Consecutive events from a mailbox's history. The scheduler reads them as it reads an inbox. */
public final class ReplayWindow extends Inbox {
    /** By first offset, the nodes that handled the events. */
    private final NavigableMap<Long, NodeInfo> locations = new TreeMap<>();

    public ReplayWindow(MessageStore store, long firstOffset) {
        super(store);
        releaseBefore(firstOffset);
    }

    public void appendRun(BulkScan.Run run) {
        NodeInfo location = Objects.requireNonNull(run.location());
        if (!location.equals(findLocation(getNextOffset()))) {
            locations
                    .headMap(Objects.requireNonNullElse(locations.floorKey(getFirstOffset()), 0L))
                    .clear();
            locations.put(getNextOffset(), location);
        }
        addRecords(run.records());
    }

    public @Nullable NodeInfo findLocation(long offset) {
        Map.Entry<Long, NodeInfo> entry = locations.floorEntry(offset);
        return entry == null ? null : entry.getValue();
    }

    /** Returns the first offset after {@code offset} with another location, or {@code Long.MAX_VALUE}. */
    public long findLocationEnd(long offset) {
        return Objects.requireNonNullElse(locations.higherKey(offset), Long.MAX_VALUE);
    }
}
