package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.model.Handler;
import io.postrider.routing.sending.ClientClock;
import io.postrider.routing.sending.Producer;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.history.HistoryListener;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SentMessage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Leaders pass on the promises of clients whose channels to them are idle. */
class SharedPromiseTest {
    private static final int MACHINE_COUNT = 4;

    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(MACHINE_COUNT));

    enum Fault {
        NONE,
        MOVE,
        FAILOVER,
        FULL_DISK
    }

    @ParameterizedTest
    @ValueSource(ints = {8, 40})
    void queriesDoNotGrowWithTheNumberOfIdleClients(int clientCount) {
        IdleClients clients = new IdleClients(scenario, clientCount);
        List<SentMessage> stagedMessages = new ArrayList<>();
        scenario.history.addListener(new HistoryListener() {
            @Override
            public void onMessageStaged(SentMessage message) {
                stagedMessages.add(message);
            }
        });
        scenario.scheduler.runFor(10_000);

        assertThat(clients.queryCount / 10 / MACHINE_COUNT).isBetween(1, 15);
        assertThat(stagedMessages).isEmpty();
    }

    @Test
    void slowAcknowledgementsCostOtherShardsNoRepeatedQueries() {
        IdleClients clients = new IdleClients(scenario, 8);
        SendStream stream = clients.senders.get(1).assumeAcknowledgementWaits().getStream("log/1");
        scenario.sendMessages(stream, 1);
        int stallCount = 24;
        for (int count = 0; count < stallCount; count++) {
            scenario.getMachine(1).pause();
            stream.sendMessage(20);
            scenario.scheduler.runFor(180);
            scenario.cluster.removeFaults();
            scenario.scheduler.runFor(1000);
        }

        // Only the paused shard asks again, because the promise of its stream stops at the slow message.
        assertThat(clients.queriedChannelCount).isBetween(1, stallCount + MACHINE_COUNT);
    }

    @Test
    void callOfAThreadThatNeverSendsCostsNoQueryForTheChannels() {
        IdleClients clients = new IdleClients(scenario, 8);
        scenario.scheduler.runFor(3000);
        clients.queriedChannelCount = 0;
        var router = clients.senders.getFirst().client.router();
        ClientClock.Wait wait = router.getSendContext()
                .clock
                .startWait(new Producer(), router.getLoop().getMonotonicMs());
        scenario.scheduler.runFor(5000);
        wait.end();

        assertThat(clients.queriedChannelCount).isLessThan(MACHINE_COUNT);
    }

    @Test
    void movedMailboxNeedsNoQueryForEachIdleChannel() {
        IdleClients clients = new IdleClients(scenario, 20);
        scenario.moveMailbox("rig/0", scenario.getMachine(2));
        scenario.scheduler.runFor(3000);

        assertThat(clients.queriedChannelCount).isLessThan(10);
    }

    @ParameterizedTest
    @EnumSource
    void clientThatResumesBehindALostLinkRaisesNoAlarm(Fault fault) {
        new IdleClients(scenario, 8).resumeBehindLostLink(() -> {
            switch (fault) {
                case NONE -> {}
                case MOVE -> scenario.moveMailbox("rig/0", scenario.getMachine(2));
                case FAILOVER -> scenario.getMachine(0).cutPower();
                case FULL_DISK -> scenario.getMachine(0).getDisks().forEach(disk -> disk.limitFreeBytes(0));
            }
        });

        assertThat(scenario.cluster.getHandlers().getRuns())
                .filteredOn(run -> run.getInvocation().handler() == Handler.TIMER)
                .extracting(run -> run.getInvocation().mailbox())
                .contains("rig/1")
                .doesNotContain("rig/0");
        scenario.finishAndCheck();
    }
}
