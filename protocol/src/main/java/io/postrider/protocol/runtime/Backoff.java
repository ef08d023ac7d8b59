package io.postrider.protocol.runtime;

import java.util.concurrent.TimeUnit;

/** Exponential retry delays. Jitter keeps callers that failed together from retrying together. */
public record Backoff(long initialDelayMs, long maxDelayMs) {
    public static final Backoff DEFAULT = new Backoff(20, 1000);

    /** Runs {@code task} after the delay for a caller that has already retried {@code retryCount} times. */
    public Cancellable scheduleRetry(EventLoop loop, int retryCount, Runnable task) {
        return scheduleWithJitter(loop, Math.min(maxDelayMs, initialDelayMs << Math.min(retryCount, 20)), task);
    }

    /** Runs {@code task} after 0.5 to 1.5 times {@code meanDelayMs}. */
    public static Cancellable scheduleWithJitter(EventLoop loop, long meanDelayMs, Runnable task) {
        long delayMicros = meanDelayMs * loop.getRandom().nextInt(500, 1500);
        return loop.schedule(delayMicros, TimeUnit.MICROSECONDS, task);
    }
}
