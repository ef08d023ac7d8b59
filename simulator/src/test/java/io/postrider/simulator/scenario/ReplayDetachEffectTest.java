package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.history.ReplayOptions;
import io.postrider.protocol.history.Retention;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.history.GroupHistory;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A handler's effect detaches a watchdog that was attached with a replay of a dead rig's history. */
class ReplayDetachEffectTest {
    private static final String NAME = "rig";
    private static final String WATCHDOG = "watchdog";
    private static final int TIMEOUT_MS = 1500;

    private final Scenario scenario = new Scenario(1, Scenario.createSpec(3));

    @Test
    void detachEffectAfterTheReplayFollowsTheLastAlarm() {
        assertThat(detachWatchdogAfter(30_000).countRuns(Handler.TIMER)).isEqualTo(1);
    }

    @Test
    @ExpectedToFail(value = "N261", withExceptions = AssertionError.class)
    void detachEffectDuringTheReplayFollowsTheLastAlarm() {
        assertThat(detachWatchdogAfter(0).countRuns(Handler.TIMER)).isEqualTo(1);
    }

    private GroupHistory detachWatchdogAfter(int delayMs) {
        Target target = Target.ofMachine(scenario.getMachine(0).getName());
        List<GroupSpec> groups = List.of(HandlerRuntime.defineGroup("recorder", "version 1", 0, null));
        scenario.cluster.await(scenario.operator.createMailbox(
                new MailboxSpec(NAME, target, groups, null, Retention.ofBytes(1L << 40))));
        scenario.createMailbox("controller", scenario.getMachine(1), "main");
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() == null) {
                return;
            }
            if (run.getInvocation().definition().name().equals(WATCHDOG)) {
                run.setDurationMs(5);
                run.emitEffect(new Effect.SetTimer("silence", TIMEOUT_MS, false));
            } else if (run.getInvocation().mailbox().equals("controller")) {
                run.emitEffect(new Effect.DetachGroup(NAME, WATCHDOG, false));
            }
        });
        scenario.sendMessages(scenario.openStream(NAME), 1000);
        scenario.scheduler.runFor(4 * TIMEOUT_MS);
        scenario.cluster.await(scenario.operator.attachGroup(
                Selector.of(NAME),
                List.of(HandlerRuntime.defineGroup(WATCHDOG, "version 1")),
                ReplayOptions.FROM_START));
        GroupHistory watchdog = scenario.history.findMailbox(NAME).getGroup(WATCHDOG);

        scenario.scheduler.runFor(delayMs);
        scenario.openStream("controller");
        scenario.cluster.waitUntil("the watchdog is detached", () -> watchdog.removed);
        return watchdog;
    }
}
