package io.postrider.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.client.Subscription;
import io.postrider.protocol.cluster.RecoveryMode;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.cluster.ShardReport;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.ClusterResponse;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Role;
import io.postrider.protocol.value.Values;
import io.postrider.routing.sending.SenderSession;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.harness.SimulatedClient;
import io.postrider.simulator.harness.SimulatedMachine;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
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

    @Test
    void shardThatMissedTheReconciliationGetsItsNamesBackAndIsReported() {
        ClusterFixture fixture = recoverWithoutSecondSite();

        startSecondSite(fixture);

        assertThat(listNames(fixture)).containsExactly("created", "moved");
        assertThat(fixture.getStatus().reasons().toString()).contains("missed the reconciliation");

        fixture.await(fixture.getOperator().recover(RecoveryMode.ACCEPT_DATA_LOSS));

        assertThat(fixture.getStatus().reasons().toString()).doesNotContain("missed the reconciliation");
        assertThat(fixture.getStatus().sumReports(ShardReport::mailboxCount)).isEqualTo(2);
    }

    @Test
    void mailboxOfAShardThatMissedTheReconciliationHasOneOwner() {
        ClusterFixture fixture = recoverWithoutSecondSite();

        startSecondSite(fixture);

        assertThat(fixture.getStatus().sumReports(ShardReport::mailboxCount)).isEqualTo(2);
    }

    @Test
    void messageThatAStaleCopyAcceptedSurvivesTheNextRecovery() {
        ClusterFixture fixture = recoverWithoutSecondSite();
        SimulatedClient client = fixture.cluster.addClient(Role.OPERATOR);
        ClusterClient operator = client.operations();
        AtomicLong acknowledgedSequence = new AtomicLong();
        SenderSession.createUnnamed(client.router().getSendContext(), "")
                .openChannel("moved", ClusterFixture.createListener(acknowledgedSequence::set))
                .send(Values.encode("new"));
        fixture.cluster.waitUntil("the message is acknowledged", () -> acknowledgedSequence.get() == 1);
        startSecondSite(fixture);

        fixture.await(operator.recover(RecoveryMode.ACCEPT_DATA_LOSS));

        assertThat(fixture.getStatus().sumReports(ShardReport::mailboxCount)).isEqualTo(2);
        assertThat(fixture.getStatus().reasons().toString()).contains("suspended second copies", "'moved'");
        fixture.await(operator.deleteMailbox(Selector.of("moved"), false));
        fixture.await(operator.recover(RecoveryMode.ACCEPT_DATA_LOSS));
        Subscription reader = fixture.await(operator.openSubscription("moved", "reader"));
        assertThat(fixture.await(reader.poll(60_000)))
                .map(message -> message.body().decode())
                .containsExactly("new");
        assertThat(fixture.getStatus().reasons().toString()).doesNotContain("suspended");
    }

    @Test
    void messageThatAStaleCopyAcceptedSurvivesASecondRecoveryOfItsShard() {
        ClusterFixture fixture = recoverWithoutSecondSite();
        relayMessage(fixture);
        List<SimulatedMachine> replacements = fixture.addSite("site-0", 2);
        replacements.forEach(SimulatedMachine::start);
        fixture.runFor(60_000);
        replacements.forEach(SimulatedMachine::destroy);
        ClusterClient operator = fixture.cluster.addClient(Role.OPERATOR).operations();
        fixture.await(operator.recover(RecoveryMode.ACCEPT_DATA_LOSS));
        assertThat(fixture.await(operator.listMailboxes(Selector.of("moved"))))
                .singleElement()
                .matches(mailbox -> mailbox.description().backlog() == 1);

        startSecondSite(fixture);
        fixture.await(operator.recover(RecoveryMode.ACCEPT_DATA_LOSS));

        assertThat(fixture.getStatus().reasons().toString()).contains("suspended second copies", "'moved'");
    }

    @Test
    void sendsOfTheFirstCopyAreDeliveredAfterThoseOfAStaleOne() {
        ClusterFixture fixture = recoverWithoutSecondSite(cluster -> {
            cluster.await(cluster.getOperator().createMailbox("sink", Target.ofMachine("machine-0")));
            cluster.cluster.getHandlers().setBehavior(run -> {
                if (run.getInvocation().message() != null) {
                    run.emitEffect(new Effect.Send(
                            "sink", run.getInvocation().message().body()));
                }
            });
            cluster.await(cluster.getOperator()
                    .attachGroup(Selector.of("moved"), HandlerRuntime.defineGroup("relay", "version 1")));
            relayMessage(cluster);
        });
        relayMessage(fixture);
        startSecondSite(fixture);

        relayMessage(fixture);

        assertThat(fixture.describeMailbox("sink").backlog()).isEqualTo(3);
    }

    @Test
    void replacementMachinesGetNoShardIdOfALostJoin() {
        ClusterFixture fixture = recoverWithoutSecondSite();
        List<SimulatedMachine> replacements = fixture.addSite("site-0", 2);
        replacements.forEach(SimulatedMachine::start);
        fixture.runFor(30_000);

        startSecondSite(fixture);
        fixture.await(fixture.getOperator().recover(RecoveryMode.ACCEPT_DATA_LOSS));

        assertThat(listNames(fixture)).containsExactly("created", "moved");
        fixture.createMailboxes(replacements);
        assertThat(replacements)
                .extracting(machine ->
                        fixture.describeMailbox(machine.getName()).location().shardId())
                .doesNotContain(fixture.describeMailbox("created").location().shardId());
    }

    /** The catalog loses the join of machines 3 to 5, which are stopped and have both mailboxes. */
    private static ClusterFixture recoverWithoutSecondSite() {
        return recoverWithoutSecondSite(_ -> {});
    }

    private static ClusterFixture recoverWithoutSecondSite(Consumer<ClusterFixture> preparation) {
        ClusterFixture fixture = ClusterFixture.startMachines(1, 3);
        fixture.await(fixture.getOperator().createMailbox("moved", Target.ofMachine("machine-1")));
        preparation.accept(fixture);
        fixture.runFor(2000);
        fixture.getMachine(0).kill();
        List<SimulatedMachine> secondSite = Stream.generate(() -> fixture.cluster.addMachine("region-1", "site-1"))
                .limit(3)
                .toList();
        secondSite.forEach(SimulatedMachine::start);
        fixture.runFor(12_000);
        fixture.await(fixture.getOperator().moveMailbox(Selector.of("moved"), Target.ofMachine("machine-3")));
        fixture.await(fixture.getOperator().createMailbox("created", Target.ofMachine("machine-3")));
        fixture.runFor(1000);
        secondSite.forEach(SimulatedMachine::kill);
        fixture.getMachine(1).destroy();
        fixture.getMachine(2).destroy();
        fixture.getMachine(0).start();
        fixture.await(fixture.cluster.addClient(Role.OPERATOR).operations().recover(RecoveryMode.ACCEPT_DATA_LOSS));
        return fixture;
    }

    private static void relayMessage(ClusterFixture fixture) {
        SenderSession.createUnnamed(
                        fixture.cluster.addClient(Role.OPERATOR).router().getSendContext(), "")
                .openChannel("moved", ClusterFixture.createListener(_ -> {}))
                .send(Values.encode("reading"));
        fixture.runFor(10_000);
    }

    private static void startSecondSite(ClusterFixture fixture) {
        fixture.cluster.getMachines().subList(3, 6).forEach(SimulatedMachine::start);
        fixture.runFor(30_000);
    }

    private static List<String> listNames(ClusterFixture fixture) {
        return fixture.await(fixture.getOperator().listNames("*", 16));
    }
}
