package io.postrider.simulator.check;

import io.postrider.core.context.WebhookClient;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.environment.Property;
import io.postrider.simulator.environment.Violation;
import io.postrider.simulator.harness.ClusterObserver;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.history.History;
import io.postrider.simulator.history.HistoryListener;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Checks one {@link Property} against each fact of the history and each observation of the cluster. */
public abstract class Checker implements HistoryListener, ClusterObserver {
    final SimulatedCluster cluster;
    final History history;

    final Property property;

    Checker(Property property, SimulatedCluster cluster, History history) {
        this.property = property;
        this.cluster = cluster;
        this.history = history;
    }

    /** Sees every run, whether or not it commits. */
    void onRunExecuted(Run run) {}

    void onPostAccepted(WebhookClient.Post post) {}

    /** Describes something that the property promises and that has not happened yet. */
    @Nullable
    String findUnfinishedWork() {
        return null;
    }

    void require(boolean condition, Supplier<String> detail) {
        if (!condition) {
            throw new Violation(property, detail.get());
        }
    }
}
