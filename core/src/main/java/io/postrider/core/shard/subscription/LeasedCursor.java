package io.postrider.core.shard.subscription;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.subscription.state.Lease;
import org.jspecify.annotations.Nullable;

/** What the leader has sent of one exclusive subscription of one mailbox. */
final class LeasedCursor {
    final Mailbox mailbox;
    final String name;
    long leaseId = -1;

    /** Where the next page starts, or the durable cursor if that is higher. */
    long nextOffset;

    /** The holder may have received the messages before it, also from an earlier leader. */
    long exposedOffset;

    boolean isGranting;

    private long proposedLeaseId = -1;
    private long acknowledgedOffset;

    /** The live holder, while there are unacknowledged messages. */
    private @Nullable LeaseReader reader;

    LeasedCursor(Mailbox mailbox, String name) {
        this.mailbox = mailbox;
        this.name = name;
    }

    void adoptLease(Lease lease, long cursor) {
        if (lease.id() != leaseId) {
            leaseId = lease.id();
            nextOffset = cursor;
            exposedOffset = leaseId == proposedLeaseId ? cursor : mailbox.inbox.getNextOffset();
        } else if (reader != null && cursor > acknowledgedOffset) {
            reader.hasAcknowledged = true;
        }
        acknowledgedOffset = cursor;
    }

    void startGrant(LeaseReader successor, long newLeaseId) {
        setReader(successor);
        isGranting = true;
        proposedLeaseId = newLeaseId;
    }

    void setReader(@Nullable LeaseReader newReader) {
        if (newReader == reader) {
            return;
        }
        if (reader != null) {
            reader.removeCursor(this);
        }
        reader = newReader;
        nextOffset = 0;
        if (newReader != null) {
            newReader.addCursor(this);
        }
    }

    boolean hasSentUnacknowledged() {
        return acknowledgedOffset < nextOffset;
    }

    boolean awaitsReader() {
        return reader == null && acknowledgedOffset < mailbox.inbox.getNextOffset();
    }

    /** Returns the offset of the next message to send, or the end of the inbox. */
    long findUnsentMessage() {
        return mailbox.inbox.findMessage(Math.max(nextOffset, acknowledgedOffset));
    }
}
