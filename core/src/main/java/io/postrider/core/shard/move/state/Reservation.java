package io.postrider.core.shard.move.state;

import io.postrider.core.mailbox.HeapAccount;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.protocol.codec.Field;

/** The right of one move to deliver a mailbox to this shard, and the copy received so far. */
public record Reservation(Header header, Mailbox mailbox) {
    /** Everything but the copy. {@code heapBytes} is the heap that each replica keeps free for the whole mailbox. */
    public record Header(
            long id,
            long moveId,
            int sourceShardId,
            long streamId,
            int nextChunkIndex,
            @Field(5) long heapBytes) {}

    /** Returns the part of the reserved heap that the copy does not use yet. */
    public long measureUnusedBytes() {
        return Math.max(0, header.heapBytes() - HeapAccount.measureArrival(mailbox));
    }
}
