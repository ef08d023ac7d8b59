package io.postrider.core.shard.timer;

import io.postrider.core.handler.Effect;
import io.postrider.core.handler.WorkBatch;
import io.postrider.core.mailbox.Expirations;
import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.SenderMask;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.model.EventRecord;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.TimerOrigin;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Applies the timer effects of a task whose events have event times. */
public final class EventTimeEffects {
    private final TimerDriver driver;
    private final Group group;
    private final WorkBatch batch;
    private final WorkBatch.Task task;
    private @Nullable Expirations expirations;

    // The record that was read last. Effects are in the order of their runs.
    private int recordIndex;
    private int recordPosition;

    /** The timers that the run of {@link #deadlineRunIndex} has started, which are not pending for that same run. */
    private Set<String> deadlineNames = Set.of();

    private int deadlineRunIndex = -1;

    public EventTimeEffects(TimerDriver driver, Group group, WorkBatch batch, WorkBatch.Task task) {
        this.driver = driver;
        this.group = group;
        this.batch = batch;
        this.task = task;
        recordPosition = task.recordPosition;
    }

    /** Returns the other effects of the first {@code runCount} runs, which ended at {@code nowMs} on the shard's clock. */
    public List<Effect> applyEffects(int runCount, List<Effect> effects, long nowMs) {
        if (task.handler == Handler.TIMER) {
            expirations = group.getLiveTimers().completeLogicalExpirations(runCount, batch.runTimeMs);
            driver.scheduleTimers(group);
        }
        int senderMask = expirations == null && TimerDriver.hasTimerEffect(effects)
                ? SenderMask.hashRecords(batch.records.getArray(), task.recordPosition, 1)
                : SenderMask.EMPTY;
        return driver.applyEffects(group, effects, senderMask, timer -> setTimer(timer, nowMs, senderMask));
    }

    /** Returns whether the task has run the last expiration of a tick. */
    public boolean hasCompletedTick() {
        return expirations != null && expirations.isTick && !group.hasTimerBefore(expirations.limitMs);
    }

    /** Returns the due time on the shard's clock. */
    private long setTimer(Effect.SetTimer timer, long nowMs, int senderMask) {
        int runIndex = Math.clamp(task.runCount - 1L - timer.laterRunCount(), 0, task.runCount - 1);
        long eventTimeMs = expirations == null ? readEventTimeMs(runIndex) : expirations.getDueMs(runIndex);
        long offsetMs = group.mailbox.clockOffsetMs;
        if (countsFromRun(timer, runIndex)) {
            // An expiration that sets its own timer again must not be due before the same event forever.
            long startMs =
                    Math.max(nowMs, Math.max(eventTimeMs, expirations == null ? 0 : expirations.limitMs) - offsetMs);
            group.setLiveTimer(timer, startMs, senderMask, 0);
            return startMs + timer.delayMs();
        }
        long dueMs = expirations == null
                ? eventTimeMs + timer.delayMs()
                : expirations.computeDueMs(eventTimeMs, timer.delayMs());
        group.setEventTimer(timer, dueMs, senderMask);
        return dueMs - offsetMs;
    }

    private boolean countsFromRun(Effect.SetTimer timer, int runIndex) {
        if (timer.origin() == TimerOrigin.EVENT) {
            return false;
        }
        if (runIndex != deadlineRunIndex) {
            deadlineRunIndex = runIndex;
            deadlineNames = new HashSet<>();
        }
        if (!group.getLiveTimers().isPending(timer.name())) {
            deadlineNames.add(timer.name());
        }
        return timer.origin() == TimerOrigin.RUN || deadlineNames.contains(timer.name());
    }

    private long readEventTimeMs(int runIndex) {
        if (runIndex == task.runCount - 1) {
            return task.lastEventTimeMs;
        }
        byte[] records = batch.records.getArray();
        for (; recordIndex < runIndex; recordIndex++) {
            recordPosition += LittleEndian.getInt(records, recordPosition + EventRecord.LENGTH);
        }
        return EventRecord.getEventTimeMs(records, recordPosition);
    }
}
