package io.postrider.core.shard.group;

import io.postrider.core.context.ReplaySettings;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.shard.term.ShardCounters;
import io.postrider.protocol.cluster.StageLatency.Stage;
import io.postrider.protocol.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * Limits the time in which replays start and run, so that a part of the machine stays idle and the shard's entries are not delayed (R8).
 * An entry's time includes the waits for the event loops and collectors of a quorum. See journal/design/replay.md.
 */
public final class ReplayPacer {
    private static final long ADJUSTMENT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /** After such a rest, the machine's load is unknown again. */
    private static final long RESTART_INTERVAL_NS = TimeUnit.SECONDS.toNanos(5);

    /** A small replay ends before its first pause. */
    private static final long FREE_TIME_NS = TimeUnit.MILLISECONDS.toNanos(20);

    /** The time of the event loops that the start of one mailbox's replay takes on all replicas. */
    private static final long START_COST_NS = TimeUnit.MICROSECONDS.toNanos(100);

    /** A saturated machine still makes progress. */
    private static final double MIN_DUTY = 0.05;

    /** The measured load lags by half a second, so larger steps oscillate. */
    private static final double MAX_STEP = 0.2;

    private static final double IDLE_STEP_FACTOR = 5;

    /** The time by which an entry may exceed twice the base before replays slow down. */
    private static final double DELAY_MARGIN_MICROS = 10_000;

    /** A delay that persists at the least duty is not caused by replays, so the base moves by this part of it in each interval. */
    private static final double BASE_RISE = 0.02;

    private final Leadership leadership;
    private final EventLoop loop;
    private final ShardCounters counters;
    private final ReplaySettings settings;

    /** The part of the time in which a batch runs. */
    private double duty = MIN_DUTY;

    /** The time of the slowest entry in an interval that replays do not disturb. */
    private double baseMicros = Double.MAX_VALUE;

    private long adjustedAtNs;
    private long acceptedCount;
    private long debtNs = -FREE_TIME_NS;
    private long nextStartNs;

    ReplayPacer(Leadership leadership) {
        this.leadership = leadership;
        loop = leadership.context.loop();
        counters = leadership.counters;
        settings = leadership.context.settings().replay();
        adjustedAtNs = loop.getNanoTime();
        nextStartNs = adjustedAtNs;
    }

    /** Runs {@code task}, which starts the replays of {@code mailboxCount} mailboxes, once the earlier starts have had their time. */
    public void scheduleStarts(int mailboxCount, Runnable task) {
        adjustDuty(0);
        long nowNs = loop.getNanoTime();
        long delayNs = Math.max(0, nextStartNs - nowNs);
        nextStartNs = nowNs + delayNs + (long) (mailboxCount * START_COST_NS / duty);
        long delayMs = TimeUnit.NANOSECONDS.toMillis(delayNs);
        if (delayMs == 0) {
            task.run();
        } else {
            leadership.schedule(delayMs, task);
        }
    }

    /** Returns the pause that must follow a batch of {@code durationNs}. */
    long computePauseMs(long durationNs) {
        adjustDuty(durationNs);
        // The start of a worker, or a pause of the process, is not the work of a batch.
        long workNs = Math.min(durationNs, FREE_TIME_NS);
        debtNs += debtNs < 0 ? workNs : (long) (workNs * (1 / duty - 1));
        long pauseMs = Math.max(0, TimeUnit.NANOSECONDS.toMillis(debtNs));
        debtNs -= TimeUnit.MILLISECONDS.toNanos(pauseMs);
        return pauseMs;
    }

    private void adjustDuty(long busyNs) {
        long nowNs = loop.getNanoTime();
        long elapsedNs = nowNs - adjustedAtNs;
        if (elapsedNs < ADJUSTMENT_INTERVAL_NS) {
            return;
        }
        adjustedAtNs = nowNs;
        long entryMicros = counters.stages.takeMaxMicros(Stage.REPLICATION);
        // Other programs may keep the machine busy. Without live messages, only a real shortage slows the replay.
        boolean isLive = counters.acceptedMessages != acceptedCount;
        acceptedCount = counters.acceptedMessages;
        if (elapsedNs - busyNs >= RESTART_INTERVAL_NS) {
            duty = MIN_DUTY;
            debtNs = -FREE_TIME_NS;
            baseMicros = Double.MAX_VALUE;
            return;
        }
        double surplus = isLive ? Math.min(measureIdleSurplus(), measureDelaySurplus(entryMicros)) : IDLE_STEP_FACTOR;
        duty = Math.clamp(duty * (1 + MAX_STEP * (loop.getPressureDelayNs() > 0 ? -1 : surplus)), MIN_DUTY, 1);
    }

    /** Returns a value from -1 to 1. */
    private double measureIdleSurplus() {
        return Math.min(1, loop.getIdleCpuShare() * 100 / settings.idlePercent() - 1);
    }

    /** Returns a value from -1 to 1. */
    private double measureDelaySurplus(long entryMicros) {
        if (entryMicros > 0 && entryMicros < baseMicros) {
            baseMicros = entryMicros;
        } else if (entryMicros > 0 && duty == MIN_DUTY) {
            baseMicros += BASE_RISE * (entryMicros - baseMicros);
        }
        return Math.max(-1, 1 - entryMicros / (2 * baseMicros + DELAY_MARGIN_MICROS));
    }
}
