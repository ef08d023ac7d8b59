package io.postrider.core.context;

/**
 * The leader's bounds on one stream of pages. They limit what a reader that is gone still receives.
 *
 * @param maxCreditBytes the size of the records after which a stream ends; its last message may exceed it
 * @param maxDurationMs the time after which the next page ends a stream
 */
public record SubscriptionSettings(int maxCreditBytes, int maxDurationMs) {
    public static final SubscriptionSettings DEFAULT = new SubscriptionSettings(1 << 20, 8000);
}
