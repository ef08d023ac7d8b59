package io.postrider.core.shard.replay.state;

import io.postrider.core.shard.inbox.state.Inbox;
import io.postrider.core.shard.inbox.state.MessageStore;
import io.postrider.protocol.codec.Slice;
import java.util.List;

/** Consecutive events from a mailbox's history. The scheduler reads them as it reads an inbox. */
public final class ReplayWindow extends Inbox {
    public ReplayWindow(MessageStore store, long firstOffset) {
        super(store);
        releaseBefore(firstOffset);
    }

    public void appendRecords(List<Slice> records) {
        records.forEach(this::addRecords);
    }
}
