package io.postrider.core.shard.move;

import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.group.LanePolicy;
import java.util.HashMap;
import java.util.Map;

/** Delays a departure until the running handlers have ended. Otherwise frequent moves could discard every slow run. */
final class HandlerWait {
    /** Added to a group's timeout for a run that is queued again, because its group may be paused or its lane busy. */
    private static final long QUEUE_TIMEOUT_MS = 1000;

    private final Mailbox mailbox;
    private final Map<Integer, StartedRuns> runsByGroupId = new HashMap<>();

    /** The runs have ended when the cursor reaches {@code endOffset}, or another attempt has failed. */
    private record StartedRuns(long endOffset, int failureCount) {}

    HandlerWait(Mailbox mailbox) {
        this.mailbox = mailbox;
    }

    void addGroup(Group group) {
        if (group.laneIndex != LanePolicy.REPLAY_LANE) {
            runsByGroupId.put(group.id, new StartedRuns(group.getStartedOffset(), group.failureCount));
        }
    }

    /** Keeps the groups from starting further slow runs, and returns whether the awaited ones have ended. */
    boolean tryStopGroups(long elapsedMs) {
        boolean haveEnded = true;
        for (Group group : mailbox.groups) {
            StartedRuns runs = runsByGroupId.getOrDefault(group.id, new StartedRuns(0, 0));
            boolean isAwaited = group.error == null
                    && group.cursor < runs.endOffset()
                    && group.failureCount <= runs.failureCount()
                    && elapsedMs < group.definition.timeoutMs() + QUEUE_TIMEOUT_MS;
            group.departureOffset = isAwaited ? runs.endOffset() : 0;
            // These two lanes preempt long runs, so a departure discards only milliseconds there.
            haveEnded &= !isAwaited
                    && (group.runningLaneIndex == Group.NONE
                            || group.runningLaneIndex == LanePolicy.SHARED_LANE
                            || group.runningLaneIndex == LanePolicy.REPLAY_LANE);
        }
        return haveEnded;
    }

    /** Keeps fast groups from starting any run. The destination repeats those whose commits do not precede the departure. */
    void abandonRuns() {
        for (Group group : mailbox.groups) {
            group.departureOffset = Group.NONE;
        }
    }

    /** The command that ends the move schedules the groups again. */
    void releaseGroups() {
        for (Group group : mailbox.groups) {
            group.departureOffset = Long.MAX_VALUE;
        }
    }
}
