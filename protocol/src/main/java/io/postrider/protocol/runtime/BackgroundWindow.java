package io.postrider.protocol.runtime;

import java.util.concurrent.TimeUnit;

/**
 * Limits the unanswered bytes of background work, so that it adds only a short queue to the link, disk or event loop that limits
 * it. The limit follows the excess of the response time over the lowest one, as in LEDBAT (RFC 6817). Live traffic also causes
 * that excess, and so takes precedence. One event loop uses it. See journal/design/background-work.md.
 */
public final class BackgroundWindow {
    private static final long TARGET_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(50);

    /** Even near the target the limit grows, so that it halves regularly. The queue then drains, and later flows find the true base. */
    private static final double MIN_GROWTH = 0.125;

    private static final double MAX_GROWTH = 3;

    /** A delay that persists at the least limit is not caused by this work. The base rises by a hundredth of that time. */
    private static final int BASE_RISE_DIVISOR = 100;

    private static final long IDLE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);
    private static final int REQUESTS_PER_WINDOW = 4;
    private static final int MIN_LIMIT_DIVISOR = 16;

    private final EventLoop loop;
    private final int maxRequestBytes;
    private long limitBytes;
    private long usedBytes;
    private long baseNs;
    private long lastDecreaseNs;
    private long lastResponseNs;

    /** The part of the window that one request occupies. Cancelling it takes no sample of the response time. */
    public final class Permit implements Cancellable {
        private final long startNs = loop.getNanoTime();
        private final long byteCount;
        private boolean isReleased;

        private Permit(long byteCount) {
            this.byteCount = byteCount;
        }

        /** Records the successful response. */
        public void complete() {
            if (!isReleased) {
                adjustLimit(startNs, byteCount);
                cancel();
            }
        }

        @Override
        public void cancel() {
            usedBytes -= isReleased ? 0 : byteCount;
            isReleased = true;
        }
    }

    /** The limit stays between a 16th of {@code maxRequestBytes} and eight times that size. */
    public BackgroundWindow(EventLoop loop, int maxRequestBytes) {
        this.loop = loop;
        this.maxRequestBytes = maxRequestBytes;
        restartMeasurement();
    }

    /** Returns a window for requests that count as one each. */
    public static BackgroundWindow withMinLimit(EventLoop loop, int minLimit) {
        return new BackgroundWindow(loop, MIN_LIMIT_DIVISOR * minLimit);
    }

    public boolean hasSpace() {
        if (usedBytes == 0 && loop.getNanoTime() - lastResponseNs > IDLE_TIMEOUT_NS) {
            restartMeasurement();
        }
        return usedBytes < limitBytes;
    }

    public boolean isEmpty() {
        return usedBytes == 0;
    }

    /** Returns the size for the next request, which occupies the link only briefly. Two fit the least limit, one on each hop. */
    public int getRequestBytes() {
        return Math.clamp(limitBytes / REQUESTS_PER_WINDOW, Math.ceilDiv(getMinBytes(), 2), maxRequestBytes);
    }

    /** Returns the size for the next request of a flow that awaits each response. */
    public int getOnlyRequestBytes() {
        return (int) Math.min(limitBytes, maxRequestBytes);
    }

    /** Succeeds also without space, for a request that cannot wait. The others then yield to it. */
    public Permit acquirePermit(long byteCount) {
        usedBytes += byteCount;
        return new Permit(byteCount);
    }

    private void restartMeasurement() {
        limitBytes = Math.ceilDiv(maxRequestBytes, 4);
        baseNs = Long.MAX_VALUE;
        lastDecreaseNs = loop.getNanoTime();
        lastResponseNs = lastDecreaseNs;
    }

    private int getMinBytes() {
        return Math.ceilDiv(maxRequestBytes, MIN_LIMIT_DIVISOR);
    }

    private void adjustLimit(long startNs, long byteCount) {
        long nowNs = loop.getNanoTime();
        long riseNs = limitBytes == getMinBytes() ? (nowNs - lastResponseNs) / BASE_RISE_DIVISOR : 0;
        baseNs = Math.min(baseNs, nowNs - startNs - riseNs) + riseNs;
        lastResponseNs = nowNs;
        long delayNs = nowNs - startNs - baseNs;
        // Half of the limit must still fill a long link.
        long targetNs = Math.max(TARGET_DELAY_NS, baseNs / 2);
        if (startNs - lastDecreaseNs < 0) {
            // The request has seen the queue of the previous limit.
            return;
        }
        if (delayNs > targetNs) {
            limitBytes = Math.max(getMinBytes(), limitBytes / 2);
            lastDecreaseNs = nowNs;
        } else if (2 * usedBytes >= limitBytes) {
            double growth = Math.clamp((double) targetNs / (2 * delayNs + 1) - 1, MIN_GROWTH, MAX_GROWTH);
            limitBytes = Math.min(8L * maxRequestBytes, limitBytes + (long) Math.ceil(byteCount * growth));
        }
    }
}
