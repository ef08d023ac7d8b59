package io.postrider.simulator.workload;

import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.Webhook;
import io.postrider.simulator.check.CheckedCluster;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.harness.SimulatedWebhooks;
import java.util.List;
import java.util.Map;

/** Creates and deletes sinks, whose servers fail at random until the workload ends. */
final class SinkActions {
    private final Scheduler scheduler;
    private final CallTracker calls;
    private final SimulatedWebhooks webhooks;
    private int createdCount;
    private int deletedCount;

    SinkActions(CheckedCluster checked, CallTracker calls) {
        this.calls = calls;
        scheduler = checked.cluster().getScheduler();
        webhooks = checked.cluster().getWebhooks();
        webhooks.setBehavior(_ -> scheduler.drawChance(0.9)
                ? SimulatedWebhooks.Outcome.ACCEPTED
                : scheduler.drawElement(List.of(SimulatedWebhooks.Outcome.values())));
    }

    void createSink(ClusterClient client, String selector) {
        Webhook webhook = Webhook.of("http://server-" + scheduler.getRandom().nextInt(2), Map.of());
        calls.trackCall(
                "createSink", selector, client.createSink(Selector.of(selector), "sink-" + createdCount++, webhook));
    }

    /** Deletes the oldest sink. */
    void deleteSink(ClusterClient client, String selector) {
        if (deletedCount < createdCount) {
            calls.trackCall("deleteSink", selector, client.deleteSink(Selector.of(selector), "sink-" + deletedCount++));
        }
    }

    void stopFailures() {
        webhooks.setBehavior(_ -> SimulatedWebhooks.Outcome.ACCEPTED);
    }
}
