package io.postrider.simulator.workload;

import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.harness.Coverage;
import io.postrider.simulator.harness.SimulatedCluster;
import java.util.TreeMap;

/**
 * Weighted actions, of which each seed disables some and favours others. A seed that omits a feature reaches states
 * that the feature would have cleared.
 */
public final class ActionMix {
    private final Scheduler scheduler;
    private final Coverage coverage;
    private final TreeMap<Long, Action> actionsByWeightSum = new TreeMap<>();
    private long weightSum;

    private record Action(String name, Runnable task) {}

    public ActionMix(SimulatedCluster cluster) {
        scheduler = cluster.getScheduler();
        coverage = cluster.getCoverage();
    }

    public void addAction(String name, int weight, Runnable task) {
        actionsByWeightSum.put(weightSum, new Action(name, task));
        weightSum += scheduler.drawLogUniform(weight, 6L * weight);
    }

    public void addOptionalAction(String name, int weight, Runnable task) {
        if (scheduler.drawChance(0.6)) {
            addAction(name, weight, task);
        }
    }

    public void runRandomAction() {
        if (weightSum > 0) {
            Action action = actionsByWeightSum
                    .floorEntry(scheduler.getRandom().nextLong(weightSum))
                    .getValue();
            scheduler.trace(() -> "action: " + action.name());
            coverage.count("action " + action.name());
            action.task().run();
        }
    }
}
