package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.context.FairnessSettings;
import io.postrider.core.context.PlacementSettings;
import io.postrider.core.context.PostponementSettings;
import io.postrider.core.context.ReplaySettings;
import io.postrider.core.context.ShardSettings;
import io.postrider.core.context.SubscriptionSettings;
import io.postrider.core.context.TimeSettings;
import io.postrider.core.handler.Effect;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SendStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PostponedCommitTest {
    private static final int COMMIT_AGE_MS = 2000;
    private static final int MESSAGES_PER_PERIOD = 4;
    private static final PostponementSettings PERMISSIVE = new PostponementSettings(2, 1, 16, 1_000_000_000, 0);

    private static final class Fixture {
        final Scenario scenario;
        final MailboxHistory mailbox;
        final SendStream stream;

        Fixture(PostponementSettings postponement) {
            ShardSettings settings = new ShardSettings(
                    COMMIT_AGE_MS,
                    512,
                    4096,
                    60_000,
                    0,
                    32 << 20,
                    postponement,
                    SubscriptionSettings.DEFAULT,
                    PlacementSettings.DEFAULT,
                    TimeSettings.DEFAULT,
                    ReplaySettings.DEFAULT,
                    FairnessSettings.DEFAULT);
            scenario = new Scenario(1, ClusterSpec.ofMachines(3).withShardSettings(settings));
            mailbox = scenario.createMailbox("rig", scenario.getMachine(0), "check");
            stream = scenario.openStream("rig");
        }

        long countUncommittedEvents() {
            return mailbox.state.inbox.getNextOffset() - mailbox.state.groups[0].cursor;
        }

        /** Sends for {@code periodCount} periods, and returns the largest number of uncommitted events. */
        long sendMessages(int periodCount) {
            long maxCount = 0;
            for (int index = 0; index < periodCount * MESSAGES_PER_PERIOD; index++) {
                stream.sendMessage(20);
                scenario.scheduler.runFor(COMMIT_AGE_MS / MESSAGES_PER_PERIOD);
                maxCount = Math.max(maxCount, countUncommittedEvents());
            }
            return maxCount;
        }

        /** Sends until the uncommitted events span more than two periods. */
        void createPostponedRuns() {
            for (int count = 0; count < 4 && countUncommittedEvents() < 2 * MESSAGES_PER_PERIOD; count++) {
                sendMessages(1);
            }
            assertThat(countUncommittedEvents()).isGreaterThanOrEqualTo(2 * MESSAGES_PER_PERIOD);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "2, 1, 16, 1000000000, 3",
        "0, 1, 16, 1000000000, 1",
        "2, 2, 16, 1000000000, 1",
        "2, 1,  6, 1000000000, 2",
        "2, 1, 16,          0, 1"
    })
    void eachLimitBoundsTheUncommittedRuns(
            int maxCount, int minGroupCount, int maxRunCount, int maxReplayNs, int expectedPeriodCount) {
        Fixture fixture = new Fixture(new PostponementSettings(maxCount, minGroupCount, maxRunCount, maxReplayNs, 0));
        assertPeriodCount(fixture.sendMessages(12), expectedPeriodCount);
    }

    @Test
    void theResetsOfAWatchdogArePostponed() {
        Fixture fixture = new Fixture(PERMISSIVE);
        fixture.scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null) {
                run.emitEffect(new Effect.SetTimer("watchdog", 60_000, false));
            }
        });
        assertPeriodCount(fixture.sendMessages(12), 3);
    }

    @Test
    void anIdleGroupCommitsAfterTheLastPeriod() {
        Fixture fixture = new Fixture(PERMISSIVE);
        fixture.createPostponedRuns();
        fixture.scenario.scheduler.runFor(COMMIT_AGE_MS + 1000);
        assertThat(fixture.countUncommittedEvents()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void postponedRunsSurviveAMoveOrFailover(boolean isMove) {
        Fixture fixture = new Fixture(PERMISSIVE);
        fixture.createPostponedRuns();
        if (isMove) {
            fixture.scenario.moveMailbox("rig", fixture.scenario.getMachine(1));
        } else {
            fixture.scenario.getMachine(0).kill();
        }
        fixture.sendMessages(2);
        fixture.scenario.finishAndCheck();
    }

    private static void assertPeriodCount(long eventCount, int expectedPeriodCount) {
        long expectedCount = (long) expectedPeriodCount * MESSAGES_PER_PERIOD;
        assertThat(eventCount).isBetween(expectedCount - 1, expectedCount + 2);
    }
}
