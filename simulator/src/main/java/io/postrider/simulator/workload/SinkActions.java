package io.postrider.simulator.workload;

import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.client.CallOptions;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.Glob;
import io.postrider.protocol.model.Webhook;
import io.postrider.simulator.check.CheckedCluster;
import io.postrider.simulator.environment.Property;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.harness.SimulatedWebhooks;
import io.postrider.simulator.history.HistoryListener;
import io.postrider.simulator.history.MailboxHistory;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Creates and deletes sinks, whose servers fail at random until the workload ends. A new mailbox must have the sinks of its globs. */
final class SinkActions implements HistoryListener {
    private final CheckedCluster checked;
    private final Scheduler scheduler;
    private final CallTracker calls;
    private final SimulatedWebhooks webhooks;
    private final NavigableMap<Integer, Glob> globsByIndex = new TreeMap<>();
    private int createdCount;
    private int deletedCount;

    SinkActions(CheckedCluster checked, CallTracker calls) {
        this.checked = checked;
        this.calls = calls;
        checked.history().addListener(this);
        scheduler = checked.cluster().getScheduler();
        webhooks = checked.cluster().getWebhooks();
        webhooks.setBehavior(_ -> scheduler.drawChance(0.9)
                ? SimulatedWebhooks.Outcome.ACCEPTED
                : scheduler.drawElement(List.of(SimulatedWebhooks.Outcome.values())));
    }

    void createSink(ClusterClient client, String selector) {
        Webhook webhook = Webhook.of("http://server-" + scheduler.getRandom().nextInt(2), Map.of());
        int index = createdCount++;
        // The glob matches few mailboxes, which are deleted and created again.
        String pattern = index % 2 == 1 ? selector + "*" : selector;
        CompletableFuture<Void> creation = client.createSink(Selector.of(pattern), "sink-" + index, webhook);
        calls.trackCall("createSink", pattern, creation, _ -> {
            if (Selector.isGlob(pattern)) {
                globsByIndex.put(index, new Glob(pattern));
            }
        });
    }

    /** Deletes the oldest sink. A running {@code createSink} must not open it again, and {@code SinkChecker} allows no reuse. */
    void deleteSink(ClusterClient client, String selector) {
        if (deletedCount < createdCount) {
            calls.trackCall(
                    "deleteSink",
                    selector,
                    client.withOptions(CallOptions.DEFAULT.withAllowEmpty(true))
                            .deleteSink(Selector.of(selector), "sink-" + deletedCount++));
        }
    }

    @Override
    public void onMailboxCreated(MailboxHistory mailbox) {
        globsByIndex.tailMap(deletedCount).forEach((index, glob) -> {
            if (glob.matchesName(mailbox.name)
                    && !checked.cluster().getHandlers().hasVetoed()) {
                checked.cluster().getCoverage().count("sink of a later mailbox");
                checked.require(
                        Property.OPERATIONS,
                        mailbox.state.findSubscription("sink-" + index) != null,
                        () -> mailbox + " was created without sink-" + index);
            }
        });
    }

    void stopFailures() {
        webhooks.setBehavior(_ -> SimulatedWebhooks.Outcome.ACCEPTED);
    }
}
