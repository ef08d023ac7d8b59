package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.runtime.Role;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedClient;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SenderHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A mailbox with a watchdog catches up after the pause of one of its two clients. */
class FullStageRecoveryTest {
    private static final int SENDERS_PER_CLIENT = 5;
    private static final int PERIOD_MS = 20;
    private static final int MAX_LATENCY_MS = 2000;

    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3));
    private final List<SendStream> streams = new ArrayList<>();

    @Test
    void mailboxCatchesUpIfItsStageHadSpace() {
        assertThat(measureLatencyAfterPauseMs(64 << 20)).isLessThan(MAX_LATENCY_MS);
    }

    @Test
    @ExpectedToFail(value = "N298", withExceptions = AssertionError.class)
    void mailboxCatchesUpIfItsStageWasFull() {
        assertThat(measureLatencyAfterPauseMs(100_000)).isLessThan(MAX_LATENCY_MS);
    }

    /** Returns the latency 20 s after a pause of 5 s. */
    private long measureLatencyAfterPauseMs(long maxBacklogBytes) {
        scenario.createMailbox("rig", scenario.getMachine(0), "watchdog");
        scenario.cluster.await(scenario.operator.setLimits(Map.of("maxBacklogBytes", maxBacklogBytes)));
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null) {
                run.emitEffect(new Effect.SetTimer("silence", 2000, false));
            }
        });
        SimulatedClient pausedClient = addClient();
        addClient();
        streams.forEach(stream -> scenario.startTraffic(stream, PERIOD_MS * 1000));
        scenario.scheduler.runFor(7000);
        if (getLatencyMs() >= MAX_LATENCY_MS) {
            throw new IllegalStateException("the latency before the pause is " + getLatencyMs() + " ms");
        }

        pausedClient.process().pause();
        scenario.scheduler.runFor(5000);
        pausedClient.process().resume();
        scenario.scheduler.runFor(20_000);
        return getLatencyMs();
    }

    private SimulatedClient addClient() {
        SimulatedClient client = scenario.cluster.addClient(Role.DEVICE);
        for (int index = 0; index < SENDERS_PER_CLIENT; index++) {
            SenderHistory sender = scenario.history.openSender(client, null);
            scenario.cluster.waitUntil("the sender is open", sender::isOpen);
            streams.add(sender.getStream("rig"));
        }
        return client;
    }

    /** Returns the age of the oldest message that has not reached the inbox. */
    private long getLatencyMs() {
        return streams.stream()
                .mapToLong(stream -> PERIOD_MS
                        * stream.messages.stream()
                                .filter(message -> message.acceptance == null)
                                .count())
                .max()
                .orElseThrow();
    }
}
