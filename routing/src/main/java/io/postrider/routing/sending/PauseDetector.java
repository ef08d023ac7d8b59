package io.postrider.routing.sending;

import io.postrider.protocol.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/** Notices the pauses of a gateway, during which the requests of plain HTTP devices wait unseen. */
final class PauseDetector {
    private static final int CHECK_INTERVAL_MS = 50;
    private static final int MIN_PAUSE_MS = 200;

    /** Bounds the time in which devices catch up with a pause. */
    private static final int MAX_HOLD_MS = 2000;

    /** The checks end after this time without a request. */
    private static final int MAX_IDLE_MS = 600_000;

    private final EventLoop loop;

    private boolean isChecking;
    private long lastCheckMs;
    private long lastRequestMs;
    private long pauseStartMs;
    private long holdEndMs = Long.MIN_VALUE;

    PauseDetector(EventLoop loop) {
        this.loop = loop;
    }

    /** Returns for how long a request that is read now may have waited. */
    long measureWaitMs() {
        long nowMs = loop.getMonotonicMs();
        lastRequestMs = nowMs;
        if (!isChecking) {
            lastCheckMs = nowMs;
            runCheck();
        }
        detectPause(nowMs);
        return nowMs < holdEndMs ? nowMs - pauseStartMs : 0;
    }

    private void runCheck() {
        long nowMs = loop.getMonotonicMs();
        detectPause(nowMs);
        isChecking = nowMs - lastRequestMs < MAX_IDLE_MS;
        if (isChecking) {
            loop.schedule(CHECK_INTERVAL_MS, TimeUnit.MILLISECONDS, this::runCheck);
        }
    }

    private void detectPause(long nowMs) {
        long pauseMs = nowMs - lastCheckMs;
        if (pauseMs >= MIN_PAUSE_MS) {
            pauseStartMs = lastCheckMs;
            holdEndMs = nowMs + Math.min(pauseMs, MAX_HOLD_MS);
        }
        lastCheckMs = nowMs;
    }
}
