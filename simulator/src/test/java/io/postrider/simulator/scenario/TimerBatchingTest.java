package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.model.Handler;
import io.postrider.simulator.engine.Run;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One mailbox gets a batch every few milliseconds, and the others have only periodic timers. */
class TimerBatchingTest {
    private static final int CLOCK_COUNT = 20;
    private static final int PERIOD_MS = 197;

    private final Scenario scenario = new Scenario(1, Scenario.createSpec(3));
    private final Set<Long> messageStartsMs = new HashSet<>();
    private final List<Run> timerRuns = new ArrayList<>();

    @BeforeEach
    void startTraffic() {
        scenario.cluster.getNetwork().setLatencyNanos(150_000);
        scenario.createMailbox("rig", scenario.getMachine(0), "check");
        scenario.cluster.getHandlers().setBehavior(run -> {
            Handler handler = run.getInvocation().handler();
            if (handler == Handler.ATTACH) {
                run.emitEffect(new Effect.SetTimer("tick", PERIOD_MS, true));
            } else if (handler == Handler.TIMER) {
                timerRuns.add(run);
            } else {
                messageStartsMs.add(run.getStartMs());
            }
        });
        for (int index = 0; index < CLOCK_COUNT; index++) {
            scenario.createMailbox("clock/" + index, scenario.getMachine(0), "check");
        }
        scenario.startTraffic(scenario.openStream("rig"), 500);
        scenario.scheduler.runFor(3000);
        timerRuns.clear();
    }

    @Test
    void ticksJoinTheBatchesOfMessages() {
        scenario.scheduler.runFor(10 * PERIOD_MS);

        assertThat(timerRuns).hasSizeBetween(9 * CLOCK_COUNT, 11 * CLOCK_COUNT);
        assertThat(timerRuns.stream().filter(run -> !messageStartsMs.contains(run.getStartMs())))
                .hasSizeLessThan(timerRuns.size() / 20);
    }

    @Test
    void waitingTicksRunWhenTheMessagesEnd() {
        scenario.stopTraffic();
        scenario.scheduler.runFor(10 * PERIOD_MS);

        assertThat(timerRuns).hasSizeBetween(9 * CLOCK_COUNT, 11 * CLOCK_COUNT);
    }
}
