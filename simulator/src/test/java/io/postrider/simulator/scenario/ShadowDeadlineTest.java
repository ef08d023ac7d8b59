package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.history.ReplayOptions;
import io.postrider.protocol.history.Retention;
import io.postrider.protocol.model.Handler;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.history.SendStream;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A timer whose run also sends counts from that run, even if a shadow group only records the send. */
final class ShadowDeadlineTest {
    private static final String NAME = "rig";
    private static final int TIMEOUT_MS = 100;

    private final Scenario scenario = new Scenario(1, Scenario.createSpec(3));

    @Test
    void messageThatWasSentDuringASlowRunPrecedesItsDeadline() {
        scenario.createMailbox(NAME, scenario.getMachine(0));
        scenario.cluster.await(scenario.operator.setRetention(Selector.of(NAME), Retention.ofBytes(1L << 40)));
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null
                    && run.getInvocation().message().sequence() == 2) {
                run.setDurationMs(4 * TIMEOUT_MS);
                run.emitEffect(new Effect.SetTimer("deadline", TIMEOUT_MS, false));
                scenario.history.emitMessage(run, "peer", 0);
            }
        });
        scenario.cluster.await(scenario.operator.attachGroup(
                Selector.of(NAME), List.of(HandlerRuntime.defineGroup("timers", "version 1")), ReplayOptions.SHADOW));
        // The checker does not judge a sender that has waited for an acknowledgement.
        SendStream stream = scenario.openSender(null).getStream(NAME);
        stream.sendMessage(20);
        scenario.scheduler.runFor(TIMEOUT_MS);

        stream.sendMessage(20);
        scenario.scheduler.runFor(3 * TIMEOUT_MS);
        stream.sendMessage(20);
        scenario.finishAndCheck();

        assertThat(scenario.history.findMailbox(NAME).getGroup("timers").runs)
                .extracting(run -> run.getInvocation().handler())
                .filteredOn(List.of(Handler.MESSAGE, Handler.TIMER)::contains)
                .containsExactly(Handler.MESSAGE, Handler.MESSAGE, Handler.MESSAGE, Handler.TIMER);
    }
}
