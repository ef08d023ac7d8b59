package io.postrider.protocol.model;

/** The shard of a mailbox. Mailbox ids are positive and never reused; epochs compare only within one id. */
public record MailboxLocation(long mailboxId, int shardId, long epoch) {
    /** A call that starts at this epoch stays at its shard and does not follow the mailbox. */
    public static final long PINNED_EPOCH = Long.MAX_VALUE;
}
