package io.postrider.core.shard;

import io.postrider.core.handler.WorkBatch;
import io.postrider.core.mailbox.Group;
import java.util.HashMap;
import java.util.Map;

/**
 * Chooses the lane of a group. All groups of isolated code use the slow lane, which preempts like the shared one. Only a
 * group whose own run was preempted uses a lane without preemption, where it may wait for the timeouts of others.
 */
final class LanePolicy {
    static final int SHARED_LANE = 0;
    static final int SLOW_LANE = 1;
    static final int LANE_COUNT = 5;

    private static final int MIN_RUN_LIMIT = 2;
    private static final int MAX_RUN_LIMIT = 8192;
    private static final int LONG_RUNS_TO_ISOLATE_CODE = 2;
    private static final long LONG_RUN_WINDOW_MS = 250;
    private static final long ISOLATION_MS = 2000;

    private final Leadership leadership;
    private final Map<String, CodeHistory> historyByCodeHash = new HashMap<>();

    private record CodeHistory(int longRunCount, long expiryMs) {}

    LanePolicy(Leadership leadership) {
        this.leadership = leadership;
    }

    /** Groups with the same code share a lane, so one faulty definition does not occupy all of them. */
    static int getLongRunLane(Group group) {
        return SLOW_LANE + 1 + Math.floorMod(group.definition.codeHash().hashCode(), LANE_COUNT - SLOW_LANE - 1);
    }

    static boolean isPreemptive(int laneIndex) {
        return laneIndex <= SLOW_LANE;
    }

    static int getRunLimit(Group group) {
        return group.runLimit == 0 ? MAX_RUN_LIMIT : group.runLimit;
    }

    /** Sizes the next task to about two time slices, so that few messages are copied to the worker in vain. */
    static void adjustRunLimit(Group group, WorkBatch.Task task, int completedCount) {
        if (completedCount < task.runCount) {
            // The limit falls gradually, because one slice can also be lost to a pause of the process.
            group.runLimit =
                    Math.clamp(Math.max(2L * completedCount, getRunLimit(group) / 16), MIN_RUN_LIMIT, MAX_RUN_LIMIT);
        } else if (group.runLimit != 0 && completedCount > 1) {
            group.runLimit = Math.min(4 * group.runLimit, MAX_RUN_LIMIT);
        }
    }

    /** A preemption discards the task's completed runs, so a long task that is preempted repeatedly must shrink. */
    static void halveRunLimit(Group group, WorkBatch.Task task) {
        if (task.runCount / 2 > MIN_RUN_LIMIT) {
            group.runLimit = task.runCount / 2;
        }
    }

    int selectLaneAfterCommit(Group group, Lane lane) {
        if (group.runLimit == MIN_RUN_LIMIT) {
            return Math.max(lane.index, SLOW_LANE);
        }
        if (lane.index == SHARED_LANE || !lane.wasBatchFast()) {
            return lane.index;
        }
        return isCodeIsolated(group) ? SLOW_LANE : SHARED_LANE;
    }

    /** Several long runs in quick succession isolate the code, or each of its groups would stall the shared lane once. */
    void recordLongRun(Group group) {
        addLongRuns(group.definition.codeHash(), 1);
    }

    void isolateCode(String codeHash) {
        addLongRuns(codeHash, LONG_RUNS_TO_ISOLATE_CODE);
    }

    private void addLongRuns(String codeHash, int runCount) {
        long nowMs = leadership.getMonotonicMs();
        historyByCodeHash.values().removeIf(history -> history.expiryMs() <= nowMs);
        CodeHistory history = historyByCodeHash.get(codeHash);
        int count = runCount + (history == null ? 0 : Math.min(history.longRunCount(), LONG_RUNS_TO_ISOLATE_CODE));
        historyByCodeHash.put(
                codeHash,
                new CodeHistory(
                        count, nowMs + (count >= LONG_RUNS_TO_ISOLATE_CODE ? ISOLATION_MS : LONG_RUN_WINDOW_MS)));
    }

    boolean isCodeIsolated(Group group) {
        if (historyByCodeHash.isEmpty()) {
            return false;
        }
        CodeHistory history = historyByCodeHash.get(group.definition.codeHash());
        if (history != null && history.expiryMs() <= leadership.getMonotonicMs()) {
            historyByCodeHash.remove(group.definition.codeHash());
            return false;
        }
        return history != null && history.longRunCount() >= LONG_RUNS_TO_ISOLATE_CODE;
    }
}
