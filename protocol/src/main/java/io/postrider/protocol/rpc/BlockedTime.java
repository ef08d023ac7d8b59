package io.postrider.protocol.rpc;

/**
 * The time for which the cluster has blocked a client's channel since its last message.
 *
 * @param sequence that message
 * @param endMs when the block ended at the latest, on the client's clock, or 0 if that is unknown
 */
public record BlockedTime(long sequence, long blockedMs, long endMs) {}
