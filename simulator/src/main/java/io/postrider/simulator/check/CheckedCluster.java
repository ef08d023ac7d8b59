package io.postrider.simulator.check;

import io.postrider.simulator.environment.Property;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.environment.Violation;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.history.History;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A simulated cluster whose history is recorded and checked as it grows. */
public record CheckedCluster(
        SimulatedCluster cluster, History history, Set<Property> properties, List<Checker> checkers) {
    /** Creates a stopped cluster with the checkers of {@code properties}. */
    public static CheckedCluster create(Scheduler scheduler, ClusterSpec spec, Set<Property> properties) {
        SimulatedCluster cluster = new SimulatedCluster(scheduler, spec);
        History history = new History(cluster);
        CoverageRecorder recorder = new CoverageRecorder(scheduler, cluster.getCoverage());
        history.addListener(recorder);
        cluster.getNetwork().addFilter(recorder);
        List<Checker> checkers = new ArrayList<>(List.of(
                new OwnershipChecker(cluster, history),
                new AtomicCommitChecker(cluster, history),
                new OrderChecker(cluster, history),
                new SendOutcomeChecker(cluster, history),
                new DurabilityChecker(cluster, history),
                new HandlingChecker(cluster, history),
                new LifecycleChecker(cluster, history),
                new TimerChecker(cluster, history),
                new BlockedTimeChecker(cluster, history),
                new LimitsChecker(cluster, history),
                new RetentionChecker(cluster, history),
                new ReplayChecker(cluster, history),
                new SinkChecker(cluster, history),
                new HeapChecker(cluster, history),
                new LeakChecker(cluster, history),
                new AgreementChecker(cluster, history)));
        checkers.removeIf(checker -> !properties.contains(checker.property));
        for (Checker checker : checkers) {
            history.addListener(checker);
            cluster.addObserver(checker);
            cluster.getHandlers().addRunListener(checker::onRunExecuted);
            cluster.getWebhooks().addAcceptanceListener(checker::onPostAccepted);
        }
        return new CheckedCluster(cluster, history, properties, checkers);
    }

    public void require(Property property, boolean condition, Supplier<String> detail) {
        if (!condition && properties.contains(property)) {
            throw new Violation(property, detail.get());
        }
    }

    /** Runs the cluster, which must be free of faults, until no checker and {@code otherWork} have anything left. */
    public void waitUntilFinished(Supplier<@Nullable String> otherWork) {
        cluster.waitUntilNoProblem(() -> {
            String gap = cluster.findReplicationGap();
            String work = gap != null ? gap : otherWork.get();
            if (work != null) {
                return Map.entry(Property.LIVENESS, work);
            }
            for (Checker checker : checkers) {
                work = checker.findUnfinishedWork();
                if (work != null) {
                    return Map.entry(checker.property, work);
                }
            }
            return null;
        });
    }
}
