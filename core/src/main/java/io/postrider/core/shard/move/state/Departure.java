package io.postrider.core.shard.move.state;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.protocol.model.MailboxLocation;

/** The frozen copy of a mailbox whose ownership has passed to a reservation on another shard. */
public record Departure(Mailbox mailbox, long reservationId) {
    /** A mailbox can return and leave again before an earlier departure is released. */
    public record Key(long mailboxId, long moveId) {}

    public Key getKey() {
        return new Key(mailbox.id, mailbox.moveId);
    }

    public MailboxLocation getDestination() {
        return new MailboxLocation(mailbox.id, mailbox.moves.getFirst().move().destinationShardId(), mailbox.epoch + 1);
    }
}
