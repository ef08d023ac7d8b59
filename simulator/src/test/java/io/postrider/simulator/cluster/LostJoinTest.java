package io.postrider.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.cluster.RecoveryMode;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.ClusterResponse;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Role;
import io.postrider.simulator.harness.SimulatedMachine;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A forced recovery that involves a machine which was down while another joined. */
class LostJoinTest {
    @Test
    void recoveryFindsTheLongestLogOnANodeThatTheOnlySeedDoesNotKnow() {
        ClusterFixture fixture = ClusterFixture.startMachines(1, 3);
        fixture.createMailboxes(fixture.cluster.getMachines());
        fixture.runFor(10_000);
        fixture.getMachine(0).cutPower();
        fixture.addSite("site-0", 1).getFirst().start();
        fixture.runFor(45_000);
        fixture.sendToMailboxes();
        fixture.runFor(2000);
        fixture.getMachine(1).destroy();
        fixture.getMachine(2).destroy();
        fixture.getMachine(0).start();

        ClusterClient operator = fixture.cluster.addClient(Role.OPERATOR).operations();
        fixture.await(operator.recover(RecoveryMode.ACCEPT_DATA_LOSS));

        assertThat(fixture.await(operator.listMailboxes(Selector.of("*"))))
                .hasSize(3)
                .allMatch(mailbox -> mailbox.description().backlog() == 2);
    }

    @Test
    void catalogListsTheNodeAndShardsOfALostJoinAgain() {
        ClusterFixture fixture = ClusterFixture.startMachines(1, 6);
        List<SimulatedMachine> catalogMachines = fixture.listReplicaMachines(ShardIds.CATALOG);
        catalogMachines.getFirst().kill();
        SimulatedMachine added = fixture.addSite("site-0", 1).getFirst();
        added.start();
        fixture.runFor(15_000);
        fixture.createMailboxes(List.of(added));
        catalogMachines.subList(1, 3).forEach(SimulatedMachine::destroy);
        catalogMachines.getFirst().start();

        // The second run recovers the shards that the catalog lists after the first.
        for (int runIndex = 0; runIndex < 2; runIndex++) {
            fixture.await(fixture.getOperator().recover(RecoveryMode.ACCEPT_DATA_LOSS));
            fixture.runFor(10_000);
        }

        CompletableFuture<Response> response = new CompletableFuture<>();
        ClusterRequest drain = new ClusterRequest.DrainNodes(
                List.of(ClusterFixture.getInfo(added).id()));
        fixture.getClient().router().callUntilAvailable(ShardIds.CATALOG, drain, response::complete);
        assertThat(fixture.await(response)).isInstanceOf(ClusterResponse.DrainProgress.class);
        fixture.await(fixture.getOperator().drain(Target.ofMachine(added.getName())));
        added.destroy();
        fixture.waitUntilSettled();
        fixture.assertMessagesRetained();
    }
}
