package io.postrider.core.shard.move.state;

import io.postrider.core.mailbox.Mailbox;

/** The right of one move to deliver a mailbox to this shard, and the copy received so far. */
public record Reservation(Header header, Mailbox mailbox) {
    /** Everything but the copy. */
    public record Header(long id, long moveId, int sourceShardId, long streamId, int nextChunkIndex) {}
}
