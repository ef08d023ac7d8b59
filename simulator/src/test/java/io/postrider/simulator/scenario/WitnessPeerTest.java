package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.Uncertainty;
import io.postrider.protocol.runtime.Role;
import io.postrider.simulator.environment.Host;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedClient;
import io.postrider.simulator.history.SenderHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A device's site has the machines 0, 3, 6 and 9, of which one is no witness. Its shard and its mailbox are at another site. */
class WitnessPeerTest {
    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(12).withSites(3, 1));
    private final Scheduler scheduler = scenario.scheduler;
    private final SimulatedClient client = scenario.cluster.addClient(Role.DEVICE);
    private final List<Uncertainty> alarms = new ArrayList<>();

    WitnessPeerTest() {
        scenario.createMailbox("rig", scenario.getMachine(1), "group");
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().handler() == Handler.TIMER) {
                alarms.add(run.getInvocation().uncertainty());
            } else if (run.getInvocation().message() != null) {
                run.emitEffect(new Effect.SetTimer("silence", 2000, false));
            }
        });
        scenario.cluster.await(client.operations().getTopology());
        SenderHistory device = scenario.history.openSender(client, null);
        scenario.cluster.waitUntil("the sender is open", device::isOpen);
        scenario.startTraffic(device.getStream("rig"), 500_000);
        scheduler.runFor(7000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3, 6, 9})
    void machineThatReturnsFirstAfterAPartitionRaisesNoAlarm(int firstIndex) {
        separateSiteExcept(-1);
        scheduler.runFor(30_000);
        scenario.cluster.removeFaults();
        separateSiteExcept(firstIndex);
        scheduler.runFor(7000);
        scenario.cluster.removeFaults();
        scheduler.runFor(10_000);

        assertThat(alarms).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3, 6, 9})
    void lastMachineOfTheSiteReportsADeadClient(int lastIndex) {
        scenario.stopTraffic();
        client.kill();
        IntStream.of(0, 3, 6, 9)
                .filter(index -> index != lastIndex)
                .forEach(index -> scenario.getMachine(index).cutPower());
        scheduler.runFor(30_000);

        assertThat(alarms).containsExactly(Uncertainty.CLIENT_TIMEOUT);
    }

    private void separateSiteExcept(int connectedIndex) {
        List<Host> separated = new ArrayList<>(List.of(client.host()));
        IntStream.of(0, 3, 6, 9)
                .filter(index -> index != connectedIndex)
                .forEach(index -> separated.add(scenario.getMachine(index).getHost()));
        IntStream.range(0, 12).filter(index -> index % 3 != 0).forEach(index -> {
            Host other = scenario.getMachine(index).getHost();
            for (Host host : separated) {
                host.blockFramesTo(other);
                other.blockFramesTo(host);
            }
        });
    }
}
