package io.postrider.core.shard.group;

import io.postrider.core.shard.term.DeferredTask;
import io.postrider.core.shard.term.Leadership;
import java.util.concurrent.TimeUnit;

/**
 * Decides when the work that timers cause waits for the batch of the next entry. On a busy shard, nearly each entry has a tick or a
 * message that follows a due timer, and each would start a batch of its own. See journal/design/message-cost.md.
 */
final class TimerBatching {
    private static final int SMOOTHING_COUNT = 8;
    private static final long NOT_WAITING = Long.MAX_VALUE;

    private final Leadership leadership;
    private final long maxWaitNs;
    private final DeferredTask timeout;
    private long lastEntryBatchNs;
    private long meanGapNs;
    private long deadlineNs = NOT_WAITING;

    /** {@code onTimeout} must start a batch. */
    TimerBatching(Leadership leadership, Runnable onTimeout) {
        this.leadership = leadership;
        int maxWaitMs = leadership.context.settings().postponement().maxTimerWaitMs();
        maxWaitNs = TimeUnit.MILLISECONDS.toNanos(maxWaitMs);
        meanGapNs = 2 * maxWaitNs;
        lastEntryBatchNs = getNanoTime() - meanGapNs;
        timeout = new DeferredTask(leadership, maxWaitMs, () -> checkDeadline(onTimeout));
    }

    void recordEntryBatch() {
        long nowNs = getNanoTime();
        meanGapNs += (Math.min(nowNs - lastEntryBatchNs, 2 * maxWaitNs) - meanGapNs) / SMOOTHING_COUNT;
        lastEntryBatchNs = nowNs;
    }

    /** Returns whether the next entry's batch is expected within the longest wait. */
    boolean isWaitWorthwhile(long nowNs) {
        return meanGapNs < maxWaitNs && nowNs - lastEntryBatchNs < maxWaitNs;
    }

    void startWait() {
        if (deadlineNs == NOT_WAITING) {
            deadlineNs = getNanoTime() + maxWaitNs;
            timeout.request();
        }
    }

    boolean isOverdue(long nowNs) {
        return deadlineNs != NOT_WAITING && nowNs - deadlineNs >= 0;
    }

    void endWait() {
        deadlineNs = NOT_WAITING;
    }

    private void checkDeadline(Runnable onTimeout) {
        if (isOverdue(getNanoTime())) {
            onTimeout.run();
        } else if (deadlineNs != NOT_WAITING) {
            timeout.request();
        }
    }

    private long getNanoTime() {
        return leadership.context.loop().getNanoTime();
    }
}
