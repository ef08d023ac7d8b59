package io.postrider.core.shard.outbox.state;

/**
 * A control effect that a leader may have started.
 *
 * @param sequence determines its request id
 * @param targetId the id of the mailbox on which it acts, or 0 until that is committed
 */
public record RunningControl(OutboxEntry entry, long sequence, long targetId) {}
