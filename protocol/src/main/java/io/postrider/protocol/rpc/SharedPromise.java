package io.postrider.protocol.rpc;

import java.util.List;

/**
 * The promise of a client for all its streams, which leaders may therefore pass on to each other.
 *
 * @param promiseMs all messages with an earlier stamp are acknowledged
 * @param laggingShardIds the streams that are exceptions
 * @param delayedMailboxIds the other exceptions
 * @param lastBlockMs as in {@link ClientTime}
 * @param lastDeliveryBlockMs likewise, for all streams
 */
public record SharedPromise(
        long promiseMs,
        List<Integer> laggingShardIds,
        List<Long> delayedMailboxIds,
        long lastBlockMs,
        long lastDeliveryBlockMs) {
    /** A leader ignores a promise with more exceptions. */
    public static final int MAX_EXCEPTION_COUNT = 128;

    /**
     * A promise on its way between two leaders. The client's clock showed its time between {@code minAgeMs} and {@code maxAgeMs} ago.
     *
     * @param device the name of the token that has sent it, or empty for other roles and for answers
     */
    public record Relayed(long clientKey, String device, SharedPromise promise, int minAgeMs, int maxAgeMs) {}

    public int countExceptions() {
        return laggingShardIds.size() + delayedMailboxIds.size();
    }
}
