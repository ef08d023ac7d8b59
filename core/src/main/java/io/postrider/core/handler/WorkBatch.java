package io.postrider.core.handler;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.Uncertainty;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The input and output of one {@link HandlerWorker#submit} call. A slot has at most one task in a batch.
 *
 * <p>A task that ran to its end, emitted no effect and was not asked to commit has no result. Every other task has
 * exactly one. The batch is reused.
 */
public final class WorkBatch {
    public static final int PROBE_MS = 1;
    /** Keeps commit records small. */
    public static final int MAX_TASK_EFFECT_BYTES = 1 << 20;

    /** Slots to free. A slot may already be empty. */
    public final IntArrayList unloads = new IntArrayList();

    /** Slots to fill or refill. Each has a task in this batch, which fails if the load does. */
    public final List<Load> loads = new ArrayList<>();

    /** Message records in the {@code EventRecord} layout. Tasks of one mailbox may share a range. */
    public final ByteWriter records = new ByteWriter(1 << 12);

    public final List<TaskResult> results = new ArrayList<>();

    /** The code whose runs the worker has found to be slow. */
    public final List<String> slowCodeHashes = new ArrayList<>();

    /** The code of a run that filled the worker's heap, or could only be stopped by discarding every slot. */
    public final List<String> destructiveCodeHashes = new ArrayList<>();

    /** Whether that code has ended the worker's whole process, or has cost other workers of the node their slots too. */
    public boolean requiresQuarantine;

    private List<Task> tasks = new ArrayList<>();

    /** Lengthens the time after which the worker cuts a task short. */
    public int minTimeSliceMs;

    /** Whether a preemptive worker stops a run after {@link #PROBE_MS}, because most tasks are expected to be faulty. */
    public boolean isProbe;

    /** Whether a worker with a process of its own yields the CPU to other work, from this batch on. */
    public boolean isBackground;

    /** The time for which the worker ran this batch. */
    public long runTimeMs;

    /**
     * Puts a group's committed state in {@code slot}. The briefcase is null before the {@code ATTACH} task.
     *
     * @param previousDefinition for a {@code REPLACE} task, the definition whose constants and classes the briefcase refers to
     */
    public record Load(
            int slot,
            String mailbox,
            GroupDefinition definition,
            @Nullable BriefcaseChange briefcase,
            @Nullable GroupDefinition previousDefinition) {
        public Load(int slot, String mailbox, GroupDefinition definition, @Nullable BriefcaseChange briefcase) {
            this(slot, mailbox, definition, briefcase, null);
        }
    }

    /**
     * Consecutive messages or expirations of one group, or one run of any other handler. It ends early before a message whose
     * event time exceeds that of an earlier run plus the delay of a timer which that run has set.
     */
    public static final class Task {
        public int slot;
        public Handler handler = Handler.MESSAGE;
        /** The number of runs: 1 unless the handler is {@code MESSAGE} or {@code TIMER}, and 0 to only commit or do nothing. */
        public int runCount;
        /** The position in {@link WorkBatch#records} of the first message. */
        public int recordPosition;
        /** The mailbox offset of the first message. The others follow without gaps. */
        public long firstOffset;
        /** {@code ctx.nowMs} for handlers other than {@code MESSAGE}. */
        public long nowMs;
        /**
         * For each expiration of a {@code TIMER} task, the first argument. The task ends early before one whose timer an earlier run
         * has set or cancelled, or that is not due before all timers which earlier runs have set.
         */
        public List<String> timerNames = List.of();

        /** For each name, the time of its run after {@link #nowMs}, in ascending order. Null stands for zeros. */
        public long @Nullable [] timerOffsetsMs;

        /** For each name, the number of messages that run after it. Null stands for zeros. */
        public int @Nullable [] messageCounts;

        /** The due time of the first expiration, on the scale of the messages' event times. */
        public long firstDueMs;

        /** For the scheduler: the event time of the last run, or {@code EventRecord.UNSTAMPED}. */
        public long lastEventTimeMs;

        /** For the scheduler: whether the messages have {@code TimeFlags.FROM_RUN}. */
        public boolean countsFromRun;

        /** For the scheduler: 0 unless the runs are replayed, and then the time from which the timers of a run without an event time count. */
        public long replayedTimeMs;

        /** {@code ctx.location} of replayed runs, or null for that of the worker. */
        public @Nullable NodeInfo location;

        /** For the scheduler: the position of the last message, or -1. */
        public int lastRecordPosition;

        /** For the scheduler: whether postponements of timers lie between the messages. They count toward {@link #runCount}. */
        public boolean hasPostponements;

        /** That of the expirations. */
        public Uncertainty uncertainty = Uncertainty.NONE;
        /** Whether to commit even without an effect. Always set unless the handler is {@code MESSAGE} or {@code TIMER}. */
        public boolean mustCommit;

        /** The task ends after the run with which its effects reach this size, as the worker estimates it. */
        public int maxEffectBytes = MAX_TASK_EFFECT_BYTES;

        /** Whether the scheduler uses the result only if the previous task, of the same group in another slot, has failed. */
        public boolean isSpeculative;

        /** Whether the scheduler only reads the effects of this {@code DETACH} task, and then discards the slot. */
        public boolean isPreview;

        /** For the scheduler: whether the group has waited for this task in the fair queue. */
        public boolean isFromBacklog;

        /** Set by the worker: the time of the watchdog's ticks that fell into this task. */
        public int sampledTimeMs;

        public long getTimerOffsetMs(int expirationIndex) {
            return timerOffsetsMs == null ? 0 : timerOffsetsMs[expirationIndex];
        }

        public int getMessageCount(int expirationIndex) {
            return messageCounts == null ? 0 : messageCounts[expirationIndex];
        }

        /** Returns the number of expirations among the first {@code completedCount} runs. */
        public int countExpirations(int completedCount) {
            int count = 0;
            for (int runIndex = 0; handler == Handler.TIMER && runIndex < completedCount; count++) {
                runIndex += 1 + getMessageCount(count);
            }
            return count;
        }
    }

    /** Appends a task whose fields the caller must set. */
    public Task addTask() {
        Task task = new Task();
        tasks.add(task);
        return task;
    }

    public int getTaskCount() {
        return tasks.size();
    }

    public Task getTask(int taskIndex) {
        return tasks.get(taskIndex);
    }

    /** Returns the result of each task, or null if it has none. */
    public @Nullable TaskResult[] indexResults() {
        @Nullable TaskResult[] resultsByTask = new TaskResult[tasks.size()];
        for (int index = 0; index < results.size(); index++) {
            TaskResult result = results.get(index);
            resultsByTask[result.taskIndex()] = result;
        }
        return resultsByTask;
    }

    public void clear() {
        unloads.clear();
        loads.clear();
        records.truncate(0);
        results.clear();
        slowCodeHashes.clear();
        destructiveCodeHashes.clear();
        requiresQuarantine = false;
        // Storing a reference in an old object costs a memory fence and work for the collector.
        tasks = new ArrayList<>(tasks.size());
    }
}
