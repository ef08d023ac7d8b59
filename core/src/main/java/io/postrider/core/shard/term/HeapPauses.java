package io.postrider.core.shard.term;

import io.postrider.core.handler.Effect;
import io.postrider.core.handler.TaskResult;
import io.postrider.core.handler.WorkBatch;
import io.postrider.core.heap.HeapLevel;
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

    private static final int MIN_TEXT_LENGTH = 200;
    private static final String TRUNCATION_SUFFIX = " [truncated for lack of heap]";

    private final Leadership leadership;
    private final HeapAdmission heap;
    private final DeferredTask check;
    private final Map<Group, Pause> pauses = new LinkedHashMap<>();

    /** {@code failure} is the error of a run that has not been recorded. */
    private record Pause(RunGrowth growth, @Nullable String failure) {}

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
        long stateBytes = RunGrowth.measureNewRoutes(mailbox, effects);
        if (addedTimerCount > 0) {
            long timerBytes = (long) MailboxSizes.TIMER_BYTES * addedTimerCount;
            leadership.messages.recordTimerGrowth(mailbox, timerBytes);
            stateBytes += timerBytes;
        }
        boolean isSmall = change == null
                || (change instanceof BriefcaseChange.Whole whole
                        && whole.value().length <= MAX_UNCHARGED_COMMIT_BYTES);
        if (stateBytes == 0 && isSmall && heap.isUnrestricted(0)) {
            return true;
        }
        long outputBytes = RunGrowth.measureOutput(effects);
        if (task.handler == Handler.DETACH) {
            // Its briefcase is about to leave, and a delete waits for it.
            return admitGrowth(group, new RunGrowth(0, stateBytes + outputBytes), null, 1);
        }
        stateBytes += change == null ? 0 : MailboxSizes.measureGrowth(group, change);
        RunGrowth growth = new RunGrowth(Math.max(0, stateBytes), outputBytes);
        boolean isAdmitted = admitGrowth(group, growth, null, task.runCount);
        if (isAdmitted && (change != null || !effects.isEmpty())) {
            leadership.pendingCommits.addGrowth(growth.stateBytes());
        }
        return isAdmitted;
    }

    /** Like {@link #admitRuns}, for a failure that may keep a message of {@code recordBytes} in the heap. */
    public boolean admitFailure(Group group, TaskResult.Failed failed, int recordBytes) {
        long errorBytes = (long) MailboxSizes.DIAGNOSTICS_BYTES
                + failed.message().length()
                + failed.stack().length();
        RunGrowth growth = group.skipsFailingEvents() || group.isReplaying()
                ? new RunGrowth(errorBytes + recordBytes, 0)
                : new RunGrowth(0, errorBytes);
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
        Mailbox mailbox = group.mailbox;
        return prefix
                + (growth.outputBytes() == 0 || !hasStateSpace(mailbox, growth, 0)
                        ? heap.describeShortage(
                                HeapLevel.GROWTH,
                                mailbox.chargedHeapBytes + growth.stateBytes(),
                                growth.getTotalBytes())
                        : heap.describeShortage(
                                HeapLevel.ESSENTIAL, growth.computeTotalOutputBytes(mailbox), growth.getTotalBytes()))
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
        long maxLength = Math.max(MIN_TEXT_LENGTH, heap.computeShareBytes(HeapLevel.AVOIDABLE, 0));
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
        boolean isAdmitted = hasSpace(group.mailbox, growth, 0);
        if (isAdmitted) {
            leadership.state.heap.chargeInAdvance(group.mailbox, growth.getTotalBytes());
        } else {
            // The next task ends earlier, so only the output of one run must fit.
            long outputBytes = Math.ceilDiv(growth.outputBytes(), Math.max(1, runCount));
            pauseGroup(group, new Pause(new RunGrowth(growth.stateBytes(), outputBytes), failure));
        }
        return isAdmitted;
    }

    /** Output is judged by its own size, so that a large mailbox still drains its backlog and raises its alarms. */
    private boolean hasSpace(Mailbox mailbox, RunGrowth growth, long otherGrowthBytes) {
        return hasStateSpace(mailbox, growth, otherGrowthBytes)
                && (growth.outputBytes() == 0
                        || heap.isWithinShare(
                                HeapLevel.ESSENTIAL,
                                growth.computeTotalOutputBytes(mailbox),
                                otherGrowthBytes + growth.getTotalBytes()));
    }

    private boolean hasStateSpace(Mailbox mailbox, RunGrowth growth, long otherGrowthBytes) {
        return growth.stateBytes() == 0
                || heap.isWithinShare(
                        HeapLevel.GROWTH,
                        mailbox.chargedHeapBytes + growth.stateBytes(),
                        otherGrowthBytes
                                + growth.stateBytes()
                                + leadership.pendingCommits.estimateConcurrentGrowthBytes());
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
            if (hasSpace(entry.getKey().mailbox, growth, totalGrowthBytes)) {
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
