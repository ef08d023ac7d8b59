package io.postrider.core.shard.outbox.state;

/** A channel that an outbox no longer uses. The shard keeps this record until the destination has closed it. */
public record ChannelClosure(String mailbox, long mailboxId, int channelId) {}
