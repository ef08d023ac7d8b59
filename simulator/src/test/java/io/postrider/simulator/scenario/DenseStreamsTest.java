package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.simulator.history.MailboxHistory;
import org.junit.jupiter.api.Test;

/** The batches of many equal streams arrive more often than a shard proposes entries. */
class DenseStreamsTest {
    private static final int STREAM_COUNT = 12;

    private final Scenario scenario = new Scenario(1, Scenario.createSpec(3));

    /** Each applied entry delivers sends, whose runs cannot be predicted. */
    @Test
    void unpredictedRunsJoinTheBatchOfTheNextEntry() {
        MailboxHistory mailbox = scenario.createMailbox("rig", scenario.getMachine(0), "check");
        scenario.createMailbox("alerts", scenario.getMachine(0), "count");
        scenario.cluster.getNetwork().setLatencyNanos(1_000_000);
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().mailbox().equals("rig")) {
                scenario.history.emitMessage(run, "alerts", 20);
            }
        });
        for (int index = 0; index < STREAM_COUNT; index++) {
            scenario.scheduler.runForMicros(1400);
            scenario.startTraffic(scenario.openStream("rig"), 4000);
        }
        scenario.scheduler.runFor(3000);
        long firstIndex = scenario.history.getShadow(mailbox.shardId).getAppliedIndex();
        long firstBatchCount = scenario.cluster.getHandlers().getBatchCount();

        scenario.scheduler.runFor(2000);

        long entryCount = scenario.history.getShadow(mailbox.shardId).getAppliedIndex() - firstIndex;
        assertThat(entryCount).isGreaterThan(200);
        assertThat(scenario.cluster.getHandlers().getBatchCount() - firstBatchCount)
                .isLessThan(entryCount * 8 / 5);
        scenario.finishAndCheck();
    }
}
