package io.postrider.core.shard.group;

import io.postrider.core.handler.TaskResult;
import io.postrider.core.handler.WorkBatch;
import io.postrider.core.mailbox.Group;
import io.postrider.core.shard.term.Leadership;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the lane of a group. A group leaves the preemptive lanes only if its own run was preempted, so healthy groups do
 * not wait for the timeouts of others with the same code. See docs/architecture.md.
 */
public final class LanePolicy {
    public static final int SHARED_LANE = 0;
    public static final int REPLAY_LANE = 1;
    static final int SUSPECT_LANE = 3;
    static final int QUARANTINE_LANE = 4;
    static final int LANE_COUNT = 8;

    /** The messages after the next failing one would be copied to the worker in vain. */
    static final int RUN_LIMIT_AFTER_SKIP = 256;

    private static final int SLOW_LANE = 2;
    private static final int FIRST_LONG_RUN_LANE = 5;
    private static final int FAULT_LANE = 7;
    private static final int MIN_RUN_LIMIT = 2;
    private static final int MAX_RUN_LIMIT = 8192;
    private static final int MAX_UNPACED_GROUP_COUNT = 32;
    private static final int QUARANTINE_PAUSE_FACTOR = 4;
    private static final long MAX_FAULT_PAUSE_MS = 8000;
    /** Lets the failed attempt commit, so that the same group is next. */
    private static final long RETRY_PAUSE_MS = 50;

    private final Leadership leadership;
    private final CodeIncidents slowRuns;
    private final CodeIncidents preemptions;
    private final CodeIncidents timeouts;
    private final CodeIncidents lostWorkers;

    /** The code of the last preemption in quarantine, until that code commits there. */
    private @Nullable String lastQuarantinedCodeHash;

    /** Until this time, the shard has so many faulty groups that their processes yield the CPU. */
    private long backgroundEndMs = Long.MIN_VALUE;

    LanePolicy(Leadership leadership) {
        this.leadership = leadership;
        slowRuns = new CodeIncidents(leadership::getMonotonicMs, 1, 0, 2000);
        preemptions = new CodeIncidents(leadership::getMonotonicMs, 2, 250, 2000);
        timeouts = new CodeIncidents(leadership::getMonotonicMs, 1, 0, 60_000);
        lostWorkers = new CodeIncidents(leadership::getMonotonicMs, 2, 5000, 10_000);
    }

    static boolean isPreemptive(int laneIndex) {
        return laneIndex < FIRST_LONG_RUN_LANE;
    }

    /** The other lanes pace their groups, or run one at a time. */
    static boolean usesFairQueue(int laneIndex) {
        return laneIndex == SHARED_LANE || laneIndex == SLOW_LANE;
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

    /** Records what the completed batch of {@code lane} shows about its code. */
    void recordBatch(Lane lane) {
        slowRuns.removeExpired();
        preemptions.removeExpired();
        timeouts.removeExpired();
        lane.batch.slowCodeHashes.forEach(slowRuns::addIncident);
        for (String codeHash : lane.batch.destructiveCodeHashes) {
            timeouts.addIncident(codeHash);
            if (isPreemptive(lane.index)) {
                preemptions.addIncidents(codeHash, 2);
                lostWorkers.addIncidents(codeHash, lane.batch.requiresQuarantine ? 2 : 1);
            }
        }
    }

    /** Returns whether the task that has just failed in {@code lane} timed out or cost the lane its worker. */
    static boolean hasTimedOut(TaskResult.Failed failed, Lane lane) {
        return !isPreemptive(lane.index) && failed.wasStopped();
    }

    /** With many faulty groups, the fault lane pauses after each, because it would otherwise occupy a core for hours. */
    void recordFailure(Group group, Lane lane, TaskResult.Failed failed) {
        if (!hasTimedOut(failed, lane)) {
            return;
        }
        timeouts.addIncident(group.getRunningCodeHash());
        if (lane.index == FAULT_LANE
                && isCrowded(lane)
                && group.getReplacements().isEmpty()) {
            lane.pause(
                    group.proposedFailureCount % Group.MAX_ATTEMPTS == 0
                            ? Math.min(MAX_FAULT_PAUSE_MS, 8L * group.definition.timeoutMs())
                            : RETRY_PAUSE_MS);
        }
    }

    /** In quarantine, a run may also cost a process start, and code is paced only while none of its groups commits. */
    private long chooseDelayMs(String codeHash, Lane lane) {
        if (lane.index == SUSPECT_LANE) {
            return 2 * lane.batch.runTimeMs;
        }
        boolean isRepeated = codeHash.equals(lastQuarantinedCodeHash);
        lastQuarantinedCodeHash = codeHash;
        if (!isRepeated) {
            return 0;
        }
        // A healthy group whose runs outlast a probe waits for each of these delays.
        long elapsedMs = leadership.getMonotonicMs() - lane.batchStartMs;
        return lane.batch.destructiveCodeHashes.isEmpty()
                ? lane.batch.runTimeMs
                : Math.min(MAX_FAULT_PAUSE_MS, QUARANTINE_PAUSE_FACTOR * elapsedMs);
    }

    private static boolean isCrowded(Lane lane) {
        return lane.getQueuedCount() + lane.batch.getTaskCount() > MAX_UNPACED_GROUP_COUNT;
    }

    /** Returns {@code minLaneIndex}, unless a replay or the history of the group's code requires a more isolated lane. */
    int adjustLane(Group group, int minLaneIndex) {
        int laneIndex = minLaneIndex <= REPLAY_LANE ? (group.isReplaying() ? REPLAY_LANE : SHARED_LANE) : minLaneIndex;
        if (slowRuns.isEmpty() && preemptions.isEmpty() && timeouts.isEmpty()) {
            return laneIndex;
        }
        String codeHash = group.getRunningCodeHash();
        if (timeouts.isMarked(codeHash) && !isPreemptive(laneIndex)) {
            return FAULT_LANE;
        }
        if (lostWorkers.isMarked(codeHash)) {
            return Math.max(laneIndex, QUARANTINE_LANE);
        }
        return Math.max(
                laneIndex,
                preemptions.isMarked(codeHash) ? SUSPECT_LANE : slowRuns.isMarked(codeHash) ? SLOW_LANE : SHARED_LANE);
    }

    /** Quarantine yields only while none of its groups commits, because one faulty group can bring all of its code there. */
    boolean isBackground(Lane lane) {
        return (lane.index == FAULT_LANE || (lane.index == QUARANTINE_LANE && lastQuarantinedCodeHash != null))
                && leadership.getMonotonicMs() < backgroundEndMs;
    }

    int selectLaneAfterCommit(Group group, Lane lane) {
        if (lane.index == QUARANTINE_LANE && group.getRunningCodeHash().equals(lastQuarantinedCodeHash)) {
            lastQuarantinedCodeHash = null;
        }
        if (group.runLimit == MIN_RUN_LIMIT) {
            return Math.max(lane.index, SLOW_LANE);
        }
        return lane.index <= REPLAY_LANE || !lane.wasBatchFast() ? lane.index : adjustLane(group, SHARED_LANE);
    }

    /** A first preemption may be an accident, and a long-run lane has to start a process, so the run gets a second try. */
    int selectLaneAfterPreemption(Group group, Lane lane) {
        String codeHash = group.getRunningCodeHash();
        if (lane.index != SLOW_LANE || slowRuns.isMarked(codeHash)) {
            preemptions.addIncident(codeHash);
        }
        // The repair of a group waits for the preemptions of those before it.
        if (lane.index >= SUSPECT_LANE && group.getReplacements().isEmpty()) {
            lane.delayCode(codeHash, isCrowded(lane) ? chooseDelayMs(codeHash, lane) : 0);
        }
        if (lane.index >= SUSPECT_LANE && isCrowded(lane)) {
            backgroundEndMs = leadership.getMonotonicMs() + 2 * MAX_FAULT_PAUSE_MS;
        }
        if (lane.batch.isProbe) {
            return QUARANTINE_LANE;
        }
        boolean getsSecondTry =
                lane.index <= REPLAY_LANE && !preemptions.isMarked(codeHash) && !timeouts.isMarked(codeHash);
        return adjustLane(
                group,
                getsSecondTry
                        ? SLOW_LANE
                        : FIRST_LONG_RUN_LANE + Math.floorMod(codeHash.hashCode(), FAULT_LANE - FIRST_LONG_RUN_LANE));
    }
}
