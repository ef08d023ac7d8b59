package io.postrider.core.shard.group;

import io.postrider.core.context.ShardSettings;
import io.postrider.core.log.ShardService;
import io.postrider.core.mailbox.Group;
import io.postrider.core.shard.term.DeferredTask;
import io.postrider.core.shard.term.Leadership;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the runs without effects are committed: at their age limit, or at a checkpoint.
 *
 * <p>The messages of such runs are most of a busy shard's snapshot. At a checkpoint all groups commit, and the replicas then
 * take their snapshots. Small snapshots allow a short log. See journal/design/checkpoints.md.
 */
final class CommitTimer {
    private static final int COHORT_INTERVAL_MS = 10;
    private static final int IDLE_CHECK_INTERVAL_MS = 200;

    /** For this long, due commits wait for the batch of an entry's messages. */
    private static final int MAX_BATCH_WAIT_MS = 50;

    /** Spreads the commits of a checkpoint, so that new messages do not wait behind them. */
    private static final int CHECKPOINT_COHORT_SIZE = 1024;

    private static final int BUSY_RUN_COUNT = 24;

    /** Lets the commits of a checkpoint's last cohort reach the log before its end. */
    private static final int CHECKPOINT_END_DELAY_MS = 20;

    /** A slow disk lowers the rate. If that ended the checkpoints, the log would grow and slow the disk further. */
    private static final int BUSY_PERIOD_COUNT = 30;

    private static final int HANDOVER_AGE_MS = 100;
    private static final int HANDOVER_RAMP_MS = ShardService.HANDOVER_MS - HANDOVER_AGE_MS;

    private final Leadership leadership;
    private final ShardSettings settings;
    private final Consumer<Group> commitRequester;
    private final ArrayDeque<Cohort> cohorts = new ArrayDeque<>();
    private final DeferredTask deadlineCheck;
    private @Nullable Cohort lastCheckpointCohort;
    private long period;
    private long lastCheckpointPeriod = Long.MIN_VALUE;
    private long periodStartBytes;

    /** Groups that commit at about the same time. */
    private record Cohort(long deadlineMs, List<Group> groups) {}

    CommitTimer(Leadership leadership, Consumer<Group> commitRequester) {
        this.leadership = leadership;
        this.commitRequester = commitRequester;
        settings = leadership.context.settings();
        deadlineCheck = new DeferredTask(leadership, IDLE_CHECK_INTERVAL_MS, this::commitDueRuns);
    }

    /** Sets the deadline for the groups that are added next. */
    void startBatch() {
        long deadlineMs = leadership.getMonotonicMs() + settings.commitAgeMs();
        if (cohorts.isEmpty() || deadlineMs - cohorts.getLast().deadlineMs() >= COHORT_INTERVAL_MS) {
            cohorts.add(new Cohort(deadlineMs, new ArrayList<>()));
            deadlineCheck.request();
        }
    }

    void addGroup(Group group) {
        if (!group.awaitsAgeCommit) {
            group.awaitsAgeCommit = true;
            cohorts.getLast().groups().add(group);
        }
    }

    /** Called before the batch of an entry's messages, so that under load these commits need no batch of their own. */
    void commitDueRuns() {
        commitRuns(0);
    }

    /** Called before any other batch, which these commits alone might cause. */
    void commitOverdueRuns() {
        commitRuns(leadership.entries.hasStream() ? MAX_BATCH_WAIT_MS : 0);
    }

    private void commitRuns(long waitMs) {
        long nowMs = leadership.getMonotonicMs();
        if (advancePeriod(nowMs) && period <= lastCheckpointPeriod && lastCheckpointCohort == null) {
            startCheckpoint(nowMs);
        }
        while (!cohorts.isEmpty() && cohorts.getFirst().deadlineMs() + waitMs <= nowMs + getHandoverAdvanceMs(nowMs)) {
            Cohort cohort = cohorts.removeFirst();
            for (Group group : cohort.groups()) {
                group.awaitsAgeCommit = false;
                commitRequester.accept(group);
            }
            if (cohort == lastCheckpointCohort) {
                lastCheckpointCohort = null;
                leadership.schedule(CHECKPOINT_END_DELAY_MS, leadership::proposeCheckpoint);
            }
        }
        if (!cohorts.isEmpty()) {
            deadlineCheck.request();
        }
    }

    /** Gradually lowers the age limit before a planned transfer, because the successor must repeat all uncommitted runs. */
    private long getHandoverAdvanceMs(long nowMs) {
        Long startMs = leadership.handoverStartMs;
        if (startMs == null || nowMs - startMs > ShardService.HANDOVER_TIMEOUT_MS) {
            return 0;
        }
        return Math.max(0, settings.commitAgeMs() - HANDOVER_AGE_MS)
                * Math.min(nowMs - startMs, HANDOVER_RAMP_MS)
                / HANDOVER_RAMP_MS;
    }

    /** Returns whether a new period of {@code commitAgeMs} has started. */
    private boolean advancePeriod(long nowMs) {
        // The golden ratio spreads the phases of any range of shard ids evenly.
        long phaseMs = (long) (0.618 * leadership.context.shardId() * settings.commitAgeMs());
        long currentPeriod = Math.floorDiv(nowMs + phaseMs, settings.commitAgeMs());
        long periodCount = currentPeriod - period;
        if (periodCount == 0) {
            return false;
        }
        long byteCount = leadership.log.getAppendedBytes() - periodStartBytes;
        period = currentPeriod;
        periodStartBytes += byteCount;
        if (byteCount / periodCount >= settings.checkpointBytes()) {
            lastCheckpointPeriod = period + BUSY_PERIOD_COUNT;
        }
        return true;
    }

    /** Reschedules all groups. The busy ones go last, because they would collect the most messages until the end. */
    private void startCheckpoint(long nowMs) {
        List<Group> groups = new ArrayList<>();
        List<Group> busyGroups = new ArrayList<>();
        for (Cohort cohort : cohorts) {
            for (Group group : cohort.groups()) {
                (group.executedOffset - group.proposedOffset < BUSY_RUN_COUNT ? groups : busyGroups).add(group);
            }
        }
        groups.addAll(busyGroups);
        cohorts.clear();
        long durationMs = Math.min(settings.commitAgeMs(), groups.size() / CHECKPOINT_COHORT_SIZE * COHORT_INTERVAL_MS);
        for (int index = 0; index < groups.size(); index += CHECKPOINT_COHORT_SIZE) {
            cohorts.add(new Cohort(
                    nowMs + durationMs * index / groups.size(),
                    new ArrayList<>(groups.subList(index, Math.min(groups.size(), index + CHECKPOINT_COHORT_SIZE)))));
        }
        lastCheckpointCohort = cohorts.peekLast();
    }
}
