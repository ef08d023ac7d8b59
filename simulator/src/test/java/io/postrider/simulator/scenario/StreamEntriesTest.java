package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.client.Subscription;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SendStream;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A shard has one main stream, with a batch every 17 ms, and many senders of single messages. */
class StreamEntriesTest {
    private static final int BATCHES_PER_SECOND = 60;

    private final Scenario scenario = new Scenario(1, Scenario.createSpec(3));
    private final MailboxHistory mailbox = scenario.createMailbox("rig", scenario.getMachine(0), "check");
    private final SendStream mainStream = scenario.openStream("rig");
    private final List<SendStream> remoteStreams =
            IntStream.range(0, 20).mapToObj(_ -> scenario.openStream("rig")).toList();

    private int pageCount;

    @BeforeEach
    void startMainStream() {
        scenario.cluster.getNetwork().setLatencyNanos(1_000_000);
        scenario.startTraffic(mainStream, 1000);
        scenario.scheduler.runFor(4000);
    }

    @Test
    void smallBatchesJoinTheEntriesOfTheMainStream() {
        for (SendStream stream : remoteStreams) {
            scenario.scheduler.runForMicros(1700);
            scenario.startTraffic(stream, 50_000);
        }

        assertOneEntryPerBatch();
    }

    private void assertOneEntryPerBatch() {
        scenario.scheduler.runFor(1000);
        long firstIndex = scenario.history.getShadow(mailbox.shardId).getAppliedIndex();

        scenario.scheduler.runFor(2000);

        assertThat(scenario.history.getShadow(mailbox.shardId).getAppliedIndex() - firstIndex)
                .isBetween(2L * BATCHES_PER_SECOND - 2, 2L * BATCHES_PER_SECOND + 10);
        scenario.finishAndCheck();
    }

    @Test
    void commitsOfSlowerHandlersShareTheEntryOfTheirMessages() {
        scenario.createMailbox("alerts", scenario.getMachine(0));
        long[] lastOutputMs = {0};
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (scenario.scheduler.getNowMs() - lastOutputMs[0] > 10) {
                lastOutputMs[0] = scenario.scheduler.getNowMs();
                run.setDurationMs(8);
                scenario.history.emitMessage(run, "alerts", 20);
            }
        });

        assertOneEntryPerBatch();
    }

    @Test
    void acknowledgementsOfWholePagesJoinTheMainStream() {
        readPages(scenario.cluster.await(scenario.operator.openSubscription("rig", "reader")));

        assertOneEntryPerBatch();
        assertThat(pageCount).isGreaterThanOrEqualTo(3 * BATCHES_PER_SECOND - 5);
    }

    private void readPages(Subscription subscription) {
        var _ = subscription
                .poll(60_000)
                .thenCompose(
                        messages -> subscription.acknowledge(messages.getLast().offset()))
                .thenRun(() -> {
                    pageCount++;
                    readPages(subscription);
                });
    }

    @Test
    void smallBatchWaitsAtMostUntilTheMainStreamIsOverdue() {
        scenario.stopTraffic();
        assertThat(measureAcknowledgementMs()).isLessThan(45);

        scenario.scheduler.runFor(50);
        assertThat(measureAcknowledgementMs()).isLessThan(15);
    }

    /** Such a caller's next batch cannot arrive while its previous call waits, so the wait must not lengthen itself. */
    @Test
    void callerThatAwaitsEachCallIsNoStream() {
        scenario.stopTraffic();
        Subscription subscription = scenario.cluster.await(scenario.operator.openSubscription("rig", "reader"));
        long equalSizesMs = measureRoundsMs(() -> sendAndWait(4000));
        long mixedSizesMs = measureRoundsMs(() -> sendAndWait(20));
        long acknowledgementsMs = measureRoundsMs(() -> {
            long offset =
                    scenario.cluster.await(subscription.poll(1000)).getLast().offset();
            scenario.cluster.await(subscription.acknowledge(offset));
        });

        assertThat(mixedSizesMs).isLessThan(equalSizesMs * 9 / 8);
        assertThat(acknowledgementsMs).isLessThan(equalSizesMs * 9 / 8);
    }

    private long measureRoundsMs(Runnable secondStep) {
        long startMs = scenario.scheduler.getNowMs();
        for (int index = 0; index < 100; index++) {
            sendAndWait(4000);
            secondStep.run();
        }
        return scenario.scheduler.getNowMs() - startMs;
    }

    private void sendAndWait(int byteCount) {
        remoteStreams.getFirst().sendMessage(byteCount);
        scenario.waitUntilAnswered(remoteStreams.getFirst());
    }

    private long measureAcknowledgementMs() {
        long startMs = scenario.scheduler.getNowMs();
        scenario.sendMessages(remoteStreams.getFirst(), 1);
        return scenario.scheduler.getNowMs() - startMs;
    }
}
