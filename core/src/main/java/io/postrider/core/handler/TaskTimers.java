package io.postrider.core.handler;

import io.postrider.protocol.model.TimerOrigin;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Applies a worker's rules for timers to the effects of one task. The JavaScript binding has the same rules in context.js. */
public final class TaskTimers {
    private long eventTimeMs;
    private int laterRunCount;
    private long firstDueMs = Long.MAX_VALUE;
    private boolean hasRunSent;

    /** The indexes of the current run's timers whose origin depends on whether it sends. */
    private final IntArrayList defaultIndexes = new IntArrayList();

    /** Null unless an expiration of the task follows another run. */
    private @Nullable Set<String> changedNames;

    public void beginTask(WorkBatch.Task task) {
        firstDueMs = Long.MAX_VALUE;
        changedNames = task.timerNames.size() > 1 ? new HashSet<>() : null;
    }

    /** Returns false if an earlier run has changed the timer {@code name}, or has set one that may expire first. */
    public boolean tryBeginExpiration(WorkBatch.Task task, int runIndex, String name, long dueMs) {
        return tryBeginRun(task, runIndex, dueMs)
                && dueMs < firstDueMs
                && (changedNames == null || !changedNames.contains(name));
    }

    /** Returns false if a timer that the task has set must expire before its run {@code runIndex}, which has {@code runTimeMs}. */
    public boolean tryBeginRun(WorkBatch.Task task, int runIndex, long runTimeMs) {
        eventTimeMs = runTimeMs;
        laterRunCount = task.runCount - 1 - runIndex;
        hasRunSent = false;
        defaultIndexes.clear();
        return runTimeMs <= firstDueMs;
    }

    /** Records that the current run sets or cancels the timer {@code name}. */
    public void recordChange(String name) {
        if (changedNames != null) {
            changedNames.add(name);
        }
    }

    /** Adds {@code timer} to {@code effects}, or merges it with an equal last one. Returns whether the list has grown. */
    public boolean addTimer(List<Effect> effects, Effect.SetTimer timer, boolean hasDefaultOrigin) {
        recordChange(timer.name());
        firstDueMs = Math.min(firstDueMs, eventTimeMs + timer.delayMs());
        if (!effects.isEmpty()
                && effects.getLast() instanceof Effect.SetTimer last
                && timer.withOrigin(timer.origin(), last.laterRunCount()).equals(last)) {
            effects.set(effects.size() - 1, timer.withOrigin(timer.origin(), laterRunCount));
            return false;
        }
        if (hasDefaultOrigin && !hasRunSent) {
            defaultIndexes.add(effects.size());
        }
        effects.add(timer.withOrigin(
                hasDefaultOrigin && hasRunSent ? TimerOrigin.RUN_UNLESS_PENDING : timer.origin(), laterRunCount));
        return true;
    }

    /** Adds {@code send} to {@code effects}, with its run. */
    public void addSend(List<Effect> effects, Effect.Send send) {
        effects.add(laterRunCount == 0 ? send : new Effect.Send(send.mailbox(), send.body(), laterRunCount, null));
        hasRunSent = true;
        while (!defaultIndexes.isEmpty()) {
            int index = defaultIndexes.popInt();
            effects.set(
                    index,
                    ((Effect.SetTimer) effects.get(index)).withOrigin(TimerOrigin.RUN_UNLESS_PENDING, laterRunCount));
        }
    }

    /** A repeated run would give such a timer another due time. */
    public static boolean needsCommit(Effect effect) {
        return effect instanceof Effect.SetTimer timer
                ? timer.origin() != TimerOrigin.EVENT
                : !(effect instanceof Effect.CancelTimer);
    }
}
