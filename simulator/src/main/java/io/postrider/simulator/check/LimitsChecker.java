package io.postrider.simulator.check;

import io.postrider.simulator.engine.Run;
import io.postrider.simulator.environment.Property;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.harness.SimulatedNode;
import io.postrider.simulator.history.GroupHistory;
import io.postrider.simulator.history.History;
import java.util.HashMap;
import java.util.Map;

/** No committed run of a group has older limits than the one before it, whatever moves and failovers lie between them. */
final class LimitsChecker extends Checker {
    private final Map<Run, Long> versionsByRun = new HashMap<>();
    private final Map<GroupHistory, Long> versionsByGroup = new HashMap<>();

    LimitsChecker(SimulatedCluster cluster, History history) {
        super(Property.OPERATIONS, cluster, history);
    }

    @Override
    void onRunExecuted(Run run) {
        for (SimulatedNode node : cluster.getNodes()) {
            if (node.isRunning() && node.getInfo().equals(run.getInvocation().node())) {
                versionsByRun.put(run, node.getLimits().getRevision().version());
            }
        }
    }

    @Override
    public void onRunCommitted(GroupHistory group, Run run) {
        long previous = versionsByGroup.getOrDefault(group, 0L);
        long version = versionsByRun.getOrDefault(run, previous);
        require(version >= previous, () -> run + " had the limits of version " + version + " after " + previous);
        versionsByGroup.put(group, version);
    }
}
