package io.postrider.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.model.Target;
import io.postrider.protocol.runtime.Role;
import io.postrider.routing.access.TopologyPoller;
import io.postrider.simulator.harness.SimulatedClient;
import io.postrider.simulator.harness.SimulatedMachine;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SeedReplacementTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 15_000})
    void idleClientOutlivesAllNodesThatItStartedWith(int delayMs) {
        ClusterFixture fixture = ClusterFixture.startMachines(1, 3);
        List<SimulatedMachine> seeds = List.copyOf(fixture.cluster.getMachines());
        fixture.await(fixture.getOperator().createMailbox("rig"));
        SimulatedClient client = fixture.cluster.addClient(Role.OPERATOR);
        fixture.await(client.operations().describeMailbox("rig"));
        client.router().getLoop().execute(() -> TopologyPoller.startPolling(client.router(), () -> {}));

        fixture.addSite("site-0", 3).forEach(SimulatedMachine::start);
        fixture.waitUntilSettled();
        fixture.runFor(delayMs);
        seeds.forEach(seed -> fixture.await(fixture.getOperator().drain(Target.ofMachine(seed.getName()))));
        seeds.forEach(SimulatedMachine::destroy);
        assertThat(fixture.await(client.operations().describeMailbox("rig"))).isPresent();
    }
}
