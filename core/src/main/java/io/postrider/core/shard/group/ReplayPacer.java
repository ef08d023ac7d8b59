package io.postrider.core.shard.group;

import io.postrider.core.shard.term.Leadership;
import io.postrider.core.shard.term.ShardCounters;
import io.postrider.protocol.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/** Limits the time for which the lane of replays runs, so that a part of the machine stays idle (R8). See journal/design/replay.md. */
final class ReplayPacer {
    private static final long ADJUSTMENT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /** After such a rest, the machine's load is unknown again. */
    private static final long RESTART_INTERVAL_NS = TimeUnit.SECONDS.toNanos(5);

    /** A small replay ends before its first pause. */
    private static final long FREE_TIME_NS = TimeUnit.MILLISECONDS.toNanos(20);

    /** A saturated machine still makes progress. */
    private static final double MIN_DUTY = 0.05;

    /** The measured load lags by half a second, so larger steps oscillate. */
    private static final double MAX_STEP = 0.2;

    private static final double IDLE_STEP_FACTOR = 5;

    private final EventLoop loop;
    private final ShardCounters counters;
    private final double targetIdleShare;

    /** The part of the time in which a batch runs. */
    private double duty = MIN_DUTY;

    private long adjustedAtNs;
    private long acceptedCount;
    private long debtNs = -FREE_TIME_NS;

    ReplayPacer(Leadership leadership) {
        loop = leadership.context.loop();
        counters = leadership.counters;
        targetIdleShare = leadership.context.settings().replay().idlePercent() / 100.0;
        adjustedAtNs = loop.getNanoTime();
    }

    /** Returns the pause that must follow a batch of {@code durationNs}. */
    long computePauseMs(long durationNs) {
        long nowNs = loop.getNanoTime();
        long elapsedNs = nowNs - adjustedAtNs;
        if (elapsedNs - durationNs >= RESTART_INTERVAL_NS) {
            duty = MIN_DUTY;
            debtNs = -FREE_TIME_NS;
            adjustedAtNs = nowNs;
        } else if (elapsedNs >= ADJUSTMENT_INTERVAL_NS) {
            // Other programs may keep the machine busy. Without live messages, only a real shortage slows the replay.
            boolean isLive = counters.acceptedMessages != acceptedCount;
            acceptedCount = counters.acceptedMessages;
            double surplus = loop.getPressureDelayNs() > 0
                    ? -1
                    : isLive ? loop.getIdleCpuShare() / targetIdleShare - 1 : IDLE_STEP_FACTOR;
            duty = Math.clamp(duty * (1 + MAX_STEP * Math.min(isLive ? 1 : IDLE_STEP_FACTOR, surplus)), MIN_DUTY, 1);
            adjustedAtNs = nowNs;
        }
        // The start of a worker, or a pause of the process, is not the work of a batch.
        long workNs = Math.min(durationNs, FREE_TIME_NS);
        debtNs += debtNs < 0 ? workNs : (long) (workNs * (1 / duty - 1));
        long pauseMs = Math.max(0, TimeUnit.NANOSECONDS.toMillis(debtNs));
        debtNs -= TimeUnit.MILLISECONDS.toNanos(pauseMs);
        return pauseMs;
    }
}
