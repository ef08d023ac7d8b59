package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.simulator.engine.ReceivedMessage;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SenderHistory;
import io.postrider.simulator.history.SentMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Each message passes four levels of mailboxes with watchdogs, and needs the promises of the idle ones. */
class RelayTreeTest {
    private static final int FAN_IN = 4;
    private static final int LEAF_COUNT = 64;
    private static final int LAST_LEVEL = 3;

    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3));
    private final Map<SentMessage, Long> sendTimesMs = new HashMap<>();
    private final List<Long> latenciesMs = new ArrayList<>();

    @Test
    void relaysRenewTheirPromisesBeforeAMessageNeedsThem() {
        for (int level = 0, count = LEAF_COUNT; level <= LAST_LEVEL; level++, count /= FAN_IN) {
            for (int index = 0; index < count; index++) {
                scenario.createMailbox(level + "-" + index, scenario.getMachine((level + index) % 3), "group");
            }
        }
        scenario.cluster.getHandlers().setBehavior(this::forwardMessage);
        scenario.cluster.getNetwork().setLatencyNanos(1_000_000);
        SenderHistory sender = scenario.openSender(null);
        List<SendStream> streams = new ArrayList<>();
        for (int index = 0; index < LEAF_COUNT; index++) {
            streams.add(sender.getStream("0-" + index));
        }
        sendMessages(streams, 2 * LEAF_COUNT);
        latenciesMs.clear();
        sendMessages(streams, 2 * LEAF_COUNT);

        latenciesMs.sort(null);
        // In simulated time. It is 43 ms if each relay asks only for the target of the query.
        assertThat(latenciesMs.get(latenciesMs.size() / 2)).isLessThan(40);
        scenario.finishAndCheck();
    }

    private void sendMessages(List<SendStream> streams, int count) {
        for (int index = 0; index < count; index++) {
            sendTimesMs.put(streams.get(index * 27 % LEAF_COUNT).sendMessage(20), scenario.scheduler.getNowMs());
            scenario.scheduler.runFor(25);
        }
    }

    private void forwardMessage(Run run) {
        ReceivedMessage message = run.getInvocation().message();
        if (message == null) {
            return;
        }
        run.emitEffect(new Effect.SetTimer("silence", 400, false));
        String[] parts = run.getInvocation().mailbox().split("-", 2);
        int level = Integer.parseInt(parts[0]);
        long sendTimeMs = sendTimesMs.get(scenario.history.identifyMessage(message.body()));
        if (level == LAST_LEVEL) {
            latenciesMs.add(scenario.scheduler.getNowMs() - sendTimeMs);
        } else {
            String destination = (level + 1) + "-" + Integer.parseInt(parts[1]) / FAN_IN;
            sendTimesMs.put(scenario.history.emitMessage(run, destination, 0), sendTimeMs);
        }
    }
}
