package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.Target;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SentMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A relay whose promise cannot advance must not stop the messages of a mailbox with timers until {@code maxLagMs}. */
class RelayStallTest {
    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3));
    private final Scheduler scheduler = scenario.scheduler;

    /** How a relay's send to the watchdog waits for its sends to a full backlog. */
    enum Dependency {
        CONTROL_EFFECT,
        FULL_OUTBOX
    }

    @ParameterizedTest
    @EnumSource
    void fullBacklogOfAnotherDestinationDelaysAWatchdogOnlyForTheStallTimeout(Dependency dependency) {
        scenario.createMailbox("relay", scenario.getMachine(0), "relay");
        scenario.createMailbox("full", scenario.getMachine(1), "faulty");
        scenario.createMailbox("rig", scenario.getMachine(2), "watchdog");
        scenario.cluster.await(
                scenario.operator.setLimits(Map.of("maxBacklogBytes", 2000L, "maxOutboxBytes", 20_000L)));
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null) {
                switch (run.getInvocation().mailbox()) {
                    case "relay" -> relayMessage(run, dependency);
                    case "full" -> run.throwError("permanent failure");
                    default -> run.emitEffect(new Effect.SetTimer("silence", 8000, false));
                }
            }
        });
        SendStream device = scenario.openStream("rig");
        SendStream relayed = scenario.openStream("relay");
        for (int count = 0; count < 2; count++) {
            scheduler.runFor(1000);
            scenario.sendMessages(relayed, 1);
        }
        scheduler.runFor(2000);
        SentMessage message = device.sendMessage(20);

        scheduler.runFor(20_000);
        assertThat(message.acceptance).isNull();
        scheduler.runFor(15_000);
        assertThat(message.acceptance).isNotNull();
        assertThat(message.acceptance.record().isMarked()).isTrue();
    }

    private void relayMessage(Run run, Dependency dependency) {
        if (run.getInvocation().message().sequence() != 2) {
            scenario.history.emitMessage(run, "rig", 0);
            return;
        }
        for (int count = 0; count < (dependency == Dependency.FULL_OUTBOX ? 100 : 20); count++) {
            scenario.history.emitMessage(run, "full", 400);
        }
        if (dependency == Dependency.CONTROL_EFFECT) {
            run.emitEffect(new Effect.MoveMailbox(
                    "relay", Target.ofMachine(scenario.getMachine(1).getName())));
        }
    }

    /** The first messages have the least event time, which the offset between the two clocks makes negative. */
    @Test
    void cycleWhoseFirstMessageHasNoSendTimeAdvances() {
        MailboxHistory ahead = scenario.createMailbox("ahead", scenario.getMachine(0), "watchdog");
        scenario.createMailbox("behind", scenario.getMachine(1), "watchdog");
        // A mailbox's clock stands still between two shards.
        scenario.cluster.getNetwork().setLatencyNanos(80 * Scheduler.NANOS_PER_MS);
        for (int index = 0; index < 20; index++) {
            scenario.moveMailbox("behind", scenario.getMachine(2 - index % 2));
        }
        scenario.cluster.getNetwork().setLatencyNanos(Scheduler.NANOS_PER_MS);
        List<SentMessage> messages = new ArrayList<>();
        scenario.cluster.getHandlers().setBehavior(run -> {
            boolean isArrival = run.getInvocation().handler() == Handler.ARRIVAL;
            if (isArrival) {
                scenario.history.emitMessage(run, "behind", 0);
            }
            if (isArrival || (run.getInvocation().mailbox().equals(ahead.name) && messages.size() < 12)) {
                run.setDurationMs(20);
                messages.add(scenario.history.emitMessage(run, ahead.name, 0));
            }
        });
        scenario.cluster.await(CompletableFuture.allOf(
                scenario.startMove("behind", scenario.getMachine(2)),
                scenario.startMove("ahead", scenario.getMachine(2))));

        scheduler.runFor(20_000);
        assertThat(messages).hasSizeGreaterThanOrEqualTo(12).allMatch(message -> message.acceptance != null);
    }
}
