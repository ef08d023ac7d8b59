package io.postrider.core.shard.scheduling;

import io.postrider.core.context.PostponementSettings;
import io.postrider.core.mailbox.Group;
import io.postrider.core.shard.term.Leadership;
import java.util.concurrent.TimeUnit;

/**
 * Decides which commits wait beyond their age limit: those whose runs are cheaper to repeat than to commit.
 *
 * <p>After a failover, a group with any uncommitted run must be loaded, which costs more than a few further runs. See
 * journal/design/postponed-commits.md.
 */
final class PostponementRule {
    private final Leadership leadership;
    private final PostponementSettings settings;
    private long periodStartRunCount;
    private long periodStartHandlerTimeMs;
    private int maxRunCount;

    PostponementRule(Leadership leadership) {
        this.leadership = leadership;
        settings = leadership.context.settings().postponement();
        periodStartRunCount = leadership.counters.handlerRuns;
        periodStartHandlerTimeMs = leadership.counters.handlerTimeMs;
    }

    /** Adapts to the runs since the previous call. {@code groupCount} groups have uncommitted runs. */
    void startPeriod(int groupCount) {
        long runCount = leadership.counters.handlerRuns - periodStartRunCount;
        long handlerTimeMs = leadership.counters.handlerTimeMs - periodStartHandlerTimeMs;
        periodStartRunCount += runCount;
        periodStartHandlerTimeMs += handlerTimeMs;
        long affordableCount = runCount * settings.maxReplayNs() / (1 + TimeUnit.MILLISECONDS.toNanos(handlerTimeMs));
        // One uncommitted message retains its whole page.
        boolean isWorthwhile = groupCount >= settings.minGroupCount()
                && !leadership.context.pages().isMemoryScarce();
        maxRunCount = isWorthwhile ? (int) Math.min(settings.maxRunCount(), affordableCount) : 0;
    }

    /** Returns the largest number of runs whose commit may be postponed after {@code postponementCount} earlier times. */
    int getMaxRunCount(int postponementCount) {
        return postponementCount < settings.maxCount() ? maxRunCount : 0;
    }

    /** A timer that counts from its run would start again with the repetition of that run. */
    static boolean mayPostpone(Group group, int maxRunCount) {
        return group.hasUncommittedRuns()
                && group.executedOffset - group.proposedOffset <= maxRunCount
                && !group.hasUncommittedRunTimer;
    }
}
