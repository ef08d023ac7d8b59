package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.postrider.protocol.cluster.ClusterStatus;
import io.postrider.protocol.cluster.ShardReport;
import io.postrider.protocol.model.MailboxDescription;
import io.postrider.simulator.engine.EngineFaults;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SenderHistory;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What status and describeMailbox tell an operator about busy and late mailboxes. */
class DiagnosticsTest {
    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3));

    @Test
    void hottestListHasTheTrueRatesAmongManySlowMailboxes() {
        SenderHistory sender = scenario.openSender(null);
        for (int index = 0; index < 60; index++) {
            scenario.createMailbox("rig/" + index, scenario.getMachine(0));
        }
        for (int index = 0; index < 60; index++) {
            scenario.startTraffic(
                    sender.getStream("rig/" + index), index == 58 ? 100_000 : index == 59 ? 1_000_000 : 2_000_000);
        }
        scenario.scheduler.runFor(25_000);

        List<ShardReport.HotMailbox> hottest = getStatus().listHottest();
        assertThat(hottest)
                .hasSize(10)
                .extracting(ShardReport.HotMailbox::mailbox)
                .startsWith("rig/58", "rig/59");
        assertThat(hottest.get(0).messagesPerSecond()).isCloseTo(10, within(0.11));
        assertThat(hottest.get(1).messagesPerSecond()).isCloseTo(1, within(0.11));
        assertThat(hottest.get(2).messagesPerSecond()).isCloseTo(0.5, within(0.11));

        scenario.moveMailbox("rig/58", scenario.getMachine(1));
        for (int second = 0; second < 12; second++) {
            assertThat(getStatus().listHottest()).allMatch(hot -> hot.messagesPerSecond() < 10.5);
            scenario.scheduler.runFor(1000);
        }
        assertThat(getStatus().listHottest())
                .extracting(ShardReport.HotMailbox::mailbox)
                .startsWith("rig/58", "rig/59");

        scenario.stopTraffic();
        scenario.scheduler.runFor(21_000);
        assertThat(getStatus().listHottest()).isEmpty();
    }

    @Test
    void hottestMailboxStaysFirstAcrossMovesAndAFailover() {
        SenderHistory sender = scenario.openSender(null);
        for (int index = 0; index < 30; index++) {
            scenario.createMailbox("rig/" + index, scenario.getMachine(index % 3));
            scenario.startTraffic(sender.getStream("rig/" + index), index == 0 ? 20_000 : 1_000_000);
        }
        for (int step = 1; step <= 7; step++) {
            if (step < 7) {
                scenario.moveMailbox("rig/0", scenario.getMachine(step % 3));
            } else {
                scenario.getMachine(0).kill();
            }
            for (int second = 0; second < 7; second++) {
                scenario.scheduler.runFor(1000);
                assertThat(getStatus().listHottest())
                        .extracting(ShardReport.HotMailbox::mailbox)
                        .startsWith("rig/0");
            }
        }
    }

    @Test
    void laggingListStartsWithTheOldestUnhandledMessage() {
        List<String> names = List.of("first", "second");
        names.forEach(name -> scenario.createMailbox(name, scenario.getMachine(names.indexOf(name)), "check"));
        scenario.createMailbox("idle", scenario.getMachine(0), "check");
        List<SendStream> streams = names.stream().map(scenario::openStream).toList();
        scenario.cluster.getHandlers().setBehavior(run -> run.setDurationMs(100));
        scenario.cluster.getHandlers().setFaults(new EngineFaults(0, 0.5, 0, 200));
        for (SendStream stream : streams) {
            scenario.sendMessages(stream, 200);
            scenario.scheduler.runFor(2000);
        }

        assertThat(getStatus().listLagging())
                .extracting(ShardReport.LaggingMailbox::mailbox)
                .isEqualTo(names);
        MailboxDescription first = describeMailbox("first");
        assertThat(first.oldestUnhandledAgeMs())
                .isBetween(4000L, 4500L)
                .isEqualTo(first.groups().getFirst().oldestUnhandledAgeMs());
        assertThat(describeMailbox("idle").oldestUnhandledAgeMs()).isZero();
    }

    private ClusterStatus getStatus() {
        return scenario.cluster.await(scenario.operator.getStatus());
    }

    private MailboxDescription describeMailbox(String name) {
        return scenario.cluster
                .await(scenario.operator.describeMailbox(name))
                .orElseThrow()
                .description();
    }
}
