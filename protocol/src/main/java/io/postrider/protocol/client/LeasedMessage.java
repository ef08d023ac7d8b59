package io.postrider.protocol.client;

/** A message of an {@link ExclusiveSubscription}. It can be acknowledged while {@code leaseId} is the lease of {@code mailbox}. */
public record LeasedMessage(String mailbox, long leaseId, Message message) {}
