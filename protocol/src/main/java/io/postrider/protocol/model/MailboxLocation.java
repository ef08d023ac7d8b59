package io.postrider.protocol.model;

/** The shard of a mailbox. Mailbox ids are positive and never reused; epochs compare only within one id. */
public record MailboxLocation(long mailboxId, int shardId, long epoch) {}
