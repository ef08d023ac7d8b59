package io.postrider.core.mailbox;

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
