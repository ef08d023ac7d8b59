package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SentMessage;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A relay's backlog delays the other senders of a mailbox with timers for at most 30 s. */
class RelayBacklogTest {
    private static final int RUN_DURATION_MS = 100;

    private final TimerScenario timers = new TimerScenario("relay", "hub");

    @Test
    void shortBacklogDelaysAnotherSenderForAtMostTheStallTimeout() {
        assertThat(measureDirectLatencyMs(10_000)).isLessThan(35_000);
    }

    @Test
    @ExpectedToFail(value = "N291", withExceptions = AssertionError.class)
    void longBacklogDelaysAnotherSenderForAtMostTheStallTimeout() {
        assertThat(measureDirectLatencyMs(90_000)).isLessThan(35_000);
    }

    private long measureDirectLatencyMs(int backlogMs) {
        timers.runHook = run -> run.setDurationMs(run.getInvocation().mailbox().equals("relay") ? RUN_DURATION_MS : 0);
        SendStream direct = timers.openStream("direct", "hub");
        SendStream relayed = timers.openStream("relayed", "relay");
        timers.sendHeartbeats(relayed, 1000, "hub");
        timers.sendHeartbeats(direct, 1000);
        for (int index = 0; index < backlogMs / RUN_DURATION_MS; index++) {
            timers.markHeartbeat(relayed.sendMessage(20), TimerScenario.createPassivePath("hub"));
        }
        timers.scheduler.runFor(1000);

        long sentMs = timers.scheduler.getNowMs();
        SentMessage message = direct.sendMessage(20);
        timers.scenario.cluster.waitUntil("the message reaches the inbox", () -> message.acceptance != null);
        return timers.scheduler.getNowMs() - sentMs;
    }
}
