package io.postrider.core.shard.group;

import io.postrider.core.handler.TaskResult;
import io.postrider.core.handler.WorkBatch;
import io.postrider.core.mailbox.Group;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Estimates the duration of one run of each code from the worker's samples. */
final class RunCosts {
    /** One sample may have hit the only run of fast code, or a pause of the process. */
    private static final int MIN_SAMPLE_COUNT = 3;

    /** The sampled time after which earlier runs count half. */
    private static final long HALF_LIFE_MS = 256;

    private final Map<String, Cost> costsByCodeHash = new HashMap<>();

    private static final class Cost {
        long timeMs;
        long runCount;
        long sampleCount;
    }

    boolean isEmpty() {
        return costsByCodeHash.isEmpty();
    }

    void clear() {
        if (!isEmpty()) {
            costsByCodeHash.clear();
        }
    }

    void recordBatch(WorkBatch batch, List<Group> taskGroups) {
        @Nullable TaskResult[] results = batch.indexResults();
        for (int taskIndex = 0; taskIndex < batch.getTaskCount(); taskIndex++) {
            WorkBatch.Task task = batch.getTask(taskIndex);
            int runCount = switch (results[taskIndex]) {
                case null -> task.runCount;
                case TaskResult.Uncommitted _ -> task.runCount;
                case TaskResult.Committed committed -> committed.completedCount();
                default -> 0;
            };
            if (runCount > 0) {
                addTask(taskGroups.get(taskIndex).definition.codeHash(), runCount, task.sampledTimeMs);
            }
        }
    }

    /** Returns 0 if too little is known about the group's code. */
    long estimateRunNs(Group group) {
        Cost cost = costsByCodeHash.get(group.definition.codeHash());
        return cost == null || cost.sampleCount < MIN_SAMPLE_COUNT
                ? 0
                : TimeUnit.MILLISECONDS.toNanos(cost.timeMs) / cost.runCount;
    }

    private void addTask(String codeHash, int runCount, int sampledTimeMs) {
        Cost cost = costsByCodeHash.computeIfAbsent(codeHash, _ -> new Cost());
        if (cost.timeMs > HALF_LIFE_MS) {
            cost.timeMs /= 2;
            cost.runCount /= 2;
        }
        cost.timeMs += sampledTimeMs;
        cost.runCount += runCount;
        cost.sampleCount += sampledTimeMs > 0 ? 1 : 0;
    }
}
