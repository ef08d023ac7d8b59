package io.postrider.core.context;

/**
 * The leader's bounds on streams of pages, which limit what a reader that is gone still receives, and on sinks.
 *
 * @param maxCreditBytes the size of the records after which a stream ends; its last message may exceed it
 * @param maxDurationMs the time after which the next page ends a stream
 * @param maxPostCount the unanswered posts of one shard to one origin
 * @param sinkAcknowledgeDelayMs how long a sink's progress waits to share a log entry; a move or failover repeats those messages
 * @param leaseTimeoutMs the silence after which the reader of an exclusive subscription loses its leases to others
 */
public record SubscriptionSettings(
        int maxCreditBytes, int maxDurationMs, int maxPostCount, int sinkAcknowledgeDelayMs, int leaseTimeoutMs) {
    public static final SubscriptionSettings DEFAULT = new SubscriptionSettings(1 << 20, 8000, 16, 20, 4000);
}
