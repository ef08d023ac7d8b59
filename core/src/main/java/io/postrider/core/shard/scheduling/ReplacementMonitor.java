package io.postrider.core.shard.scheduling;

import io.postrider.core.mailbox.Group;
import io.postrider.core.shard.term.DeferredTask;
import io.postrider.core.shard.term.Leadership;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Finds the groups whose replacement waits for a backlog that their failing code will not handle.
 *
 * <p>Three timeouts for each of 600 looping groups take half an hour. So once code has failed in a long run, a group whose
 * own run was preempted, and that makes no progress for its {@code timeoutMs} counts as failing too. See journal/faulty-groups.md.
 */
final class ReplacementMonitor {
    private static final long CHECK_INTERVAL_MS = 200;
    private static final long FAILURE_DURATION_MS = 60_000;
    private static final long PROGRESS_DURATION_MS = 2000;

    private final Leadership leadership;
    private final Lane[] lanes;
    private final Consumer<Group> stallListener;
    private final CodeIncidents failures;
    private final CodeIncidents progress;
    private final DeferredTask check;
    private final Map<Group, Observation> observations = new LinkedHashMap<>();

    private record Observation(String codeHash, long offset, long startMs, boolean hasFailed) {}

    ReplacementMonitor(Leadership leadership, Lane[] lanes, Consumer<Group> stallListener) {
        this.leadership = leadership;
        this.lanes = lanes;
        this.stallListener = stallListener;
        failures = new CodeIncidents(leadership::getMonotonicMs, 1, 0, FAILURE_DURATION_MS);
        progress = new CodeIncidents(leadership::getMonotonicMs, 1, 0, PROGRESS_DURATION_MS);
        check = new DeferredTask(leadership, CHECK_INTERVAL_MS, this::checkGroups);
    }

    void recordFailure(Group group, Lane lane) {
        if (!LanePolicy.isPreemptive(lane.index)) {
            failures.addIncident(group.getRunningCodeHash());
            observations.computeIfPresent(
                    group, (_, old) -> new Observation(old.codeHash, old.offset, old.startMs, true));
        }
    }

    void recordBatch(Lane lane) {
        if (lane.index >= LanePolicy.SUSPECT_LANE) {
            check.request();
        }
    }

    private void checkGroups() {
        long nowMs = leadership.getMonotonicMs();
        observations.entrySet().removeIf(entry -> recordProgress(entry.getKey(), entry.getValue()));
        observations.keySet().removeIf(group -> !isCandidate(group));
        observations.entrySet().removeIf(entry -> reportStall(entry.getKey(), entry.getValue(), nowMs));
        for (int index = LanePolicy.SUSPECT_LANE; index < lanes.length; index++) {
            lanes[index].forEachGroup(group -> {
                if (isCandidate(group) && group.proposedVersion == group.version) {
                    observations.putIfAbsent(
                            group, new Observation(group.definition.codeHash(), group.proposedOffset, nowMs, false));
                }
            });
        }
        failures.removeExpired();
        if (!failures.isEmpty() || !observations.isEmpty()) {
            check.request();
        }
    }

    private boolean isCandidate(Group group) {
        return !group.getReplacements().isEmpty()
                && (group.briefcase == null
                        || group.getReplacements().getFirst().offset() > group.proposedOffset)
                && group.laneIndex >= LanePolicy.SUSPECT_LANE
                && group.hasObservedWork()
                && !leadership.growth.isPaused(group);
    }

    /** Returns whether the group has advanced since {@code observation}. */
    private boolean recordProgress(Group group, Observation observation) {
        boolean hasAdvanced = group.proposedOffset != observation.offset;
        // After a failure, it was a skip or the new code.
        if (hasAdvanced && !observation.hasFailed) {
            progress.addIncident(observation.codeHash);
        }
        return hasAdvanced;
    }

    /** While the code works for some groups, a probe is no evidence against the others. Returns whether it reported. */
    private boolean reportStall(Group group, Observation observation, long nowMs) {
        boolean isStalled = failures.isMarked(observation.codeHash)
                && (group.preemptedOffset == group.proposedOffset || !LanePolicy.isPreemptive(group.laneIndex))
                && nowMs - observation.startMs >= group.definition.timeoutMs()
                && !(LanePolicy.isPreemptive(group.laneIndex) && progress.isMarked(observation.codeHash));
        if (isStalled) {
            stallListener.accept(group);
        }
        return isStalled;
    }
}
