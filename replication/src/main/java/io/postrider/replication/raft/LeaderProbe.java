package io.postrider.replication.raft;

import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Checks a leader on demand, which finds a silent failure sooner than heartbeats do and costs an idle shard nothing. See
 * journal/design/failover-time.md.
 */
final class LeaderProbe {
    private static final int MIN_TIMEOUT_MS = 200;

    /** Callers may ping for another reason, and a shorter pause must not cause a failover then. */
    private static final int MIN_FAILOVER_SILENCE_MS = 340;

    private static final int ROUND_TRIPS_PER_TIMEOUT = 3;

    /** The timeout passes in steps, so that a pause of this process does not count against the leader. */
    private static final int STEP_COUNT = 4;

    private static final long MIN_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** Taking over can block a leader's loop. Replacing it for that would block its successor in turn. */
    private static final long TAKEOVER_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final EventLoop loop;
    private final Runnable requestSender;
    private final Runnable onTimeout;

    private @Nullable Cancellable timer;
    private long earliestStartNanos;
    private long heardNanos;
    private int timeoutMs = MIN_TIMEOUT_MS;

    LeaderProbe(EventLoop loop, Runnable requestSender, Runnable onTimeout) {
        this.loop = loop;
        this.requestSender = requestSender;
        this.onTimeout = onTimeout;
        heardNanos = loop.getNanoTime();
        earliestStartNanos = heardNanos + TAKEOVER_NANOS;
    }

    /** {@code roundTripMs} is a decaying maximum, which includes the recent pauses of both nodes. */
    void onLeaderHeard(int roundTripMs) {
        stop();
        heardNanos = loop.getNanoTime();
        timeoutMs = Math.max(MIN_TIMEOUT_MS, ROUND_TRIPS_PER_TIMEOUT * roundTripMs);
        earliestStartNanos += Math.max(0, loop.getNanoTime() + MIN_SILENCE_NANOS - earliestStartNanos);
    }

    void start() {
        if (timer == null && loop.getNanoTime() - earliestStartNanos >= 0) {
            long silenceMs = TimeUnit.NANOSECONDS.toMillis(loop.getNanoTime() - heardNanos);
            runStep(STEP_COUNT, Math.max(timeoutMs, MIN_FAILOVER_SILENCE_MS - silenceMs) / STEP_COUNT);
        }
    }

    boolean isRunning() {
        return timer != null;
    }

    void stop() {
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
    }

    private void runStep(int remainingCount, long stepMs) {
        if (remainingCount == 0) {
            onTimeout.run();
        } else {
            requestSender.run();
            timer = loop.schedule(stepMs, TimeUnit.MILLISECONDS, () -> runStep(remainingCount - 1, stepMs));
        }
    }
}
