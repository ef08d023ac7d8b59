package io.postrider.core.shard.subscription;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.inbox.state.Inbox;
import io.postrider.core.shard.term.Leadership;
import io.postrider.protocol.codec.ByteWriter;

/** Encodes the messages of a page. */
final class PageRecords {
    private PageRecords() {}

    /** Writes from the message at {@code firstOffset} until {@code maxBytes} is reached or the heap is short, and returns the next offset. */
    static long writeRecords(
            Leadership leadership,
            Mailbox mailbox,
            long firstOffset,
            long endOffset,
            int maxBytes,
            ByteWriter records) {
        Inbox inbox = mailbox.inbox;
        long offset = firstOffset;
        for (; offset < endOffset && records.getSize() < maxBytes; offset = inbox.findMessage(offset + 1)) {
            long reference = inbox.getReference(offset);
            if (!leadership.growth.budget.hasResponseSpace(
                    (long) records.getSize() + Long.BYTES + leadership.state.store.getLength(reference))) {
                break;
            }
            records.writeLong(mailbox.readerOffsets.toReaderOffset(offset));
            leadership.state.store.copyRecord(reference, records);
        }
        return offset;
    }
}
