package io.postrider.core.shard.term;

import io.postrider.core.handler.Effect;
import io.postrider.core.handler.TaskResult;
import io.postrider.core.handler.WorkBatch;
import io.postrider.core.heap.HeapLevel;
import io.postrider.core.heap.ProcessHeap;
import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.MailboxSizes;
import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.model.Handler;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Admits the outcomes of runs. It pauses the groups whose outcomes do not fit in the heap, and resumes them once they do. No attempt counts as failed. */
public final class HeapPauses {
    private static final int CHECK_INTERVAL_MS = 1000;
    /** Far from the limits, the commit window bounds the uncharged growth of smaller briefcases, and of effects. */
    private static final int MAX_UNCHARGED_COMMIT_BYTES = 8 << 10;

    /** No shortage refuses a run of this size with which a mailbox deletes itself. */
    private static final int MAX_DELETING_COMMIT_BYTES = 4 << 10;

    private static final int MIN_TEXT_LENGTH = 200;
    private static final String TRUNCATION_SUFFIX = " [truncated for lack of heap]";

    private final Leadership leadership;
    private final HeapAdmission heap;
    private final DeferredTask check;
    private final Map<Group, Pause> pauses = new LinkedHashMap<>();

    /** {@code failure} is the error of a run that has not been recorded. */
    private record Pause(RunGrowth growth, @Nullable String failure) {}

    /** The arguments of {@link HeapAdmission#isWithinShare}. */
    private record Demand(HeapLevel level, long totalBytes, long growthBytes) {}

    HeapPauses(Leadership leadership) {
        this.leadership = leadership;
        heap = leadership.heap;
        check = new DeferredTask(leadership, CHECK_INTERVAL_MS, this::resumeGroups);
    }

    /** Returns false if the group is paused, and its runs must be rolled back. {@code effects} has none that concerns a timer. */
    public boolean admitRuns(
            Group group,
            WorkBatch.Task task,
            @Nullable BriefcaseChange change,
            List<Effect> effects,
            int addedTimerCount) {
        Mailbox mailbox = group.mailbox;
        long routeBytes = RunGrowth.measureNewRoutes(mailbox, effects);
        long stateBytes = (long) MailboxSizes.TIMER_BYTES * Math.max(0, addedTimerCount);
        if (stateBytes > 0) {
            leadership.messages.recordTimerGrowth(mailbox, stateBytes);
        }
        boolean isSmall = change == null
                || (change instanceof BriefcaseChange.Whole whole
                        && whole.value().length <= MAX_UNCHARGED_COMMIT_BYTES);
        if (stateBytes + routeBytes == 0 && isSmall && heap.isUnrestricted(0)) {
            return true;
        }
        long outputBytes = RunGrowth.measureOutput(effects);
        if (task.handler == Handler.DETACH) {
            // Its briefcase is about to leave, and a delete waits for it.
            return admitGrowth(group, new RunGrowth(0, 0, stateBytes + routeBytes + outputBytes), null, 1);
        }
        stateBytes = Math.max(0, stateBytes + (change == null ? 0 : MailboxSizes.measureGrowth(group, change)));
        RunGrowth growth = new RunGrowth(stateBytes, routeBytes, outputBytes);
        if (growth.getTotalBytes() <= MAX_DELETING_COMMIT_BYTES
                && mailbox.getUndeliveredBytes() == 0
                && effects.stream().anyMatch(effect -> isDeletionOf(mailbox, effect))) {
            return true;
        }
        boolean isAdmitted = admitGrowth(group, growth, null, task.runCount);
        if (isAdmitted && (change != null || !effects.isEmpty())) {
            leadership.pendingCommits.addGrowth(stateBytes + routeBytes);
        }
        return isAdmitted;
    }

    private static boolean isDeletionOf(Mailbox mailbox, Effect effect) {
        return effect instanceof Effect.DeleteMailbox delete && delete.mailbox().equals(mailbox.name);
    }

    /** Like {@link #admitRuns}, for a failure that may keep a message of {@code recordBytes} in the heap. */
    public boolean admitFailure(Group group, TaskResult.Failed failed, int recordBytes) {
        long errorBytes = MailboxSizes.DIAGNOSTICS_BYTES
                + ProcessHeap.measureText(failed.message())
                + ProcessHeap.measureText(failed.stack());
        RunGrowth growth = group.skipsFailingEvents() || group.isReplaying()
                ? new RunGrowth(errorBytes + ProcessHeap.measureArray(recordBytes), 0, 0)
                : new RunGrowth(0, 0, errorBytes);
        return admitGrowth(group, growth, failed.message(), 1);
    }

    /** Pauses a group whose run has failed while the heap had no space for a result, which may be the only cause. */
    public void postponeFailure(Group group, String message) {
        pauseGroup(group, new Pause(RunGrowth.NONE, message));
    }

    /** Returns {@code effects} with log lines that cannot cause a shortage. */
    public List<Effect> truncateLogLines(List<Effect> effects) {
        List<Effect> result = effects;
        for (int index = 0; index < effects.size(); index++) {
            if (effects.get(index) instanceof Effect.Log(String text) && text.length() > MIN_TEXT_LENGTH) {
                result = result == effects ? new ArrayList<>(effects) : result;
                result.set(index, new Effect.Log(truncateText(text)));
            }
        }
        return result;
    }

    /** Returns {@code failed} with texts that cannot cause a shortage. */
    public TaskResult.Failed truncateFailure(TaskResult.Failed failed) {
        return new TaskResult.Failed(
                failed.taskIndex(),
                failed.completedCount(),
                truncateText(failed.message()),
                truncateText(failed.stack()),
                failed.wasStopped(),
                failed.isLoadFailure());
    }

    public Set<Group> getPausedGroups() {
        return pauses.keySet();
    }

    public String describePause(Group group) {
        Pause pause = pauses.getOrDefault(group, new Pause(RunGrowth.NONE, null));
        RunGrowth growth = pause.growth();
        String prefix = "group '" + group.getName() + "' is paused: ";
        if (growth.getTotalBytes() == 0) {
            return prefix + pause.failure();
        }
        Demand demand = findRefusedDemand(group.mailbox, growth, 0);
        return prefix
                + (demand == null
                        ? "it is about to resume"
                        : heap.describeShortage(demand.level(), demand.totalBytes(), demand.growthBytes()))
                + (pause.failure() == null ? "" : "; its run has failed: " + pause.failure());
    }

    /** Call it when the group is removed, or continues from another state. */
    public void endPause(Group group) {
        if (group.awaitsHeapSpace) {
            group.awaitsHeapSpace = false;
            pauses.remove(group);
        }
    }

    private String truncateText(String text) {
        long maxLength = Math.max(MIN_TEXT_LENGTH, heap.computeShareBytes(HeapLevel.AVOIDABLE, 0) / Character.BYTES);
        if (text.length() - TRUNCATION_SUFFIX.length() <= maxLength) {
            return text;
        }
        int end = (int) maxLength;
        return text.substring(0, Character.isHighSurrogate(text.charAt(end - 1)) ? end - 1 : end) + TRUNCATION_SUFFIX;
    }

    private boolean admitGrowth(Group group, RunGrowth growth, @Nullable String failure, int runCount) {
        if (growth.getTotalBytes() == 0) {
            return true;
        }
        boolean isAdmitted = findRefusedDemand(group.mailbox, growth, 0) == null;
        if (isAdmitted) {
            leadership.state.heap.chargeInAdvance(group.mailbox, growth.getTotalBytes());
        } else {
            // The next task ends earlier, so only the output of one run must fit.
            long outputBytes = Math.ceilDiv(growth.outputBytes(), Math.max(1, runCount));
            pauseGroup(group, new Pause(new RunGrowth(growth.stateBytes(), growth.routeBytes(), outputBytes), failure));
        }
        return isAdmitted;
    }

    /** Routes and output are judged by their own sizes, so that a large mailbox still drains its backlog and raises its alarms. */
    private @Nullable Demand findRefusedDemand(Mailbox mailbox, RunGrowth growth, long otherGrowthBytes) {
        long outputGrowthBytes = otherGrowthBytes + growth.getTotalBytes();
        long lastingBytes =
                outputGrowthBytes - growth.outputBytes() + leadership.pendingCommits.estimateConcurrentGrowthBytes();
        Demand demand = growth.stateBytes() == 0
                ? null
                : checkDemand(HeapLevel.GROWTH, mailbox.chargedHeapBytes + growth.stateBytes(), lastingBytes);
        if (demand == null && growth.routeBytes() > 0) {
            demand = checkDemand(growth.getRouteLevel(mailbox), growth.computeTotalRouteBytes(mailbox), lastingBytes);
        }
        return demand == null && growth.outputBytes() > 0
                ? checkDemand(HeapLevel.ESSENTIAL, growth.computeTotalOutputBytes(mailbox), outputGrowthBytes)
                : demand;
    }

    private @Nullable Demand checkDemand(HeapLevel level, long totalBytes, long growthBytes) {
        return heap.isWithinShare(level, totalBytes, growthBytes) ? null : new Demand(level, totalBytes, growthBytes);
    }

    private void pauseGroup(Group group, Pause pause) {
        group.awaitsHeapSpace = true;
        pauses.put(group, pause);
        check.request();
    }

    private void resumeGroups() {
        List<Group> resumed = new ArrayList<>();
        long totalGrowthBytes = 0;
        for (Map.Entry<Group, Pause> entry : pauses.entrySet()) {
            RunGrowth growth = entry.getValue().growth();
            if (findRefusedDemand(entry.getKey().mailbox, growth, totalGrowthBytes) == null) {
                totalGrowthBytes += growth.getTotalBytes();
                resumed.add(entry.getKey());
            }
        }
        for (Group group : resumed) {
            endPause(group);
            leadership.state.listener.onMailboxChanged(group.mailbox);
        }
        if (!pauses.isEmpty()) {
            check.request();
        }
    }
}
