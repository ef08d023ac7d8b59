package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.model.Uncertainty;
import io.postrider.protocol.runtime.Role;
import io.postrider.simulator.environment.Host;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedClient;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.history.SenderHistory;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A device keeps running while its site gets new machines. A later partition between the sites raises no alarm. */
class ReplacedWitnessTest {
    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(8).withSites(4, 1));

    @Test
    void partitionAfterAnAdditionOfMachinesRaisesNoAlarm() {
        assertThat(listAlarmsOfPartition(false)).isEmpty();
    }

    @Test
    @ExpectedToFail(value = "N256", withExceptions = AssertionError.class)
    void partitionAfterAReplacementOfAllMachinesRaisesNoAlarm() {
        assertThat(listAlarmsOfPartition(true)).isEmpty();
    }

    private List<Uncertainty> listAlarmsOfPartition(boolean removesOldMachines) {
        List<Uncertainty> alarms = new ArrayList<>();
        scenario.createMailbox("rig", scenario.getMachine(2), "watchdog");
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().handler() == Handler.TIMER) {
                alarms.add(run.getInvocation().uncertainty());
            } else if (run.getInvocation().message() != null) {
                run.emitEffect(new Effect.SetTimer("silence", 5000, false));
            }
        });
        SimulatedClient client = scenario.cluster.addClient(Role.DEVICE);
        scenario.cluster.await(client.operations().getTopology());
        SenderHistory device = scenario.history.openSender(client, null);
        scenario.cluster.waitUntil("the sender is open", device::isOpen);
        scenario.startTraffic(device.getStream("rig"), 200_000);
        scenario.scheduler.runFor(7000);

        String site = scenario.getMachine(0).getSite();
        for (SimulatedMachine oldMachine : List.copyOf(scenario.cluster.listSiteMachines(site))) {
            scenario.cluster.addMachine("region-0", site).start();
            scenario.waitUntilSettled();
            if (removesOldMachines) {
                scenario.cluster.await(scenario.operator.drain(Target.ofMachine(oldMachine.getName())));
                oldMachine.destroy();
            }
            scenario.scheduler.runFor(10_000);
        }
        if (!alarms.isEmpty()) {
            throw new IllegalStateException("alarms before the partition: " + alarms);
        }

        List<Host> siteHosts = new ArrayList<>(List.of(client.host()));
        scenario.cluster.listSiteMachines(site).forEach(machine -> siteHosts.add(machine.getHost()));
        scenario.cluster.getNetwork().isolateHosts(siteHosts);
        scenario.scheduler.runFor(25_000);
        scenario.cluster.getNetwork().healPartitions();
        scenario.scheduler.runFor(10_000);
        return alarms;
    }
}
