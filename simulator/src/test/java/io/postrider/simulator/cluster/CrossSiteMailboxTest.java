package io.postrider.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.MailboxTemplate;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.value.Values;
import io.postrider.routing.sending.SenderSession;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.harness.SimulatedMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Mailboxes with the failure domain {@code site}, in a cluster whose other mailboxes stay within their site. */
class CrossSiteMailboxTest {
    private static final String NAME = "verdicts";

    private final ClusterFixture fixture = new ClusterFixture(1, 1, 2);
    private final List<List<SimulatedMachine>> sites = new ArrayList<>();

    @Test
    void mailboxSurvivesItsSiteBesideAnOrdinaryOne() {
        startSites(3, 3, 3, 3);
        assertThat(listCrossSiteShardIds()).isEmpty();
        createMailbox(Target.ofSite("site-3"));
        fixture.await(fixture.getOperator().createMailbox("rig", Target.ofSite("site-3")));
        assertThat(listCrossSiteShardIds()).hasSize(1);
        assertThreeSites("site-3");
        assertThat(listReplicaSites("rig")).containsOnly("site-3");
        fixture.sendMessage(NAME);

        sites.getLast().forEach(SimulatedMachine::destroy);
        fixture.sendMessage(NAME);
        List<String> lostNames = new ArrayList<>();
        fixture.await(fixture.getOperator().abandonSite("site-3", lostNames::addAll, lostNames::addAll));
        fixture.waitUntilSettled();

        assertThat(lostNames).containsExactly("rig");
        assertThat(listReplicaSites(NAME)).containsExactlyInAnyOrder("site-0", "site-1", "site-2");
        assertThat(fixture.describeMailbox(NAME).backlog()).isEqualTo(2);
    }

    @Test
    void movesOfClientsAndHandlersKeepTheFailureDomain() {
        startSites(3, 3, 3);
        createMailbox(Target.ofSite("site-0"));
        fixture.await(fixture.getOperator().moveMailbox(Selector.of(NAME), Target.ofSite("site-1")));
        assertThreeSites("site-1");
        String machine = sites.getLast().getLast().getName();
        fixture.await(fixture.getOperator().moveMailbox(Selector.of("*"), Target.ofMachine(machine)));
        assertThat(fixture.describeMailbox(NAME).node().machine()).isEqualTo(machine);
        assertThreeSites("site-2");

        fixture.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null) {
                run.emitEffect(new Effect.MoveMailbox(NAME, Target.ofSite("site-0")));
            }
        });
        fixture.await(fixture.getOperator().attachGroup(Selector.of(NAME), HandlerRuntime.defineGroup("mover", "1")));
        fixture.sendMessage(NAME);
        fixture.runFor(5000);
        assertThreeSites("site-0");
        assertThat(listCrossSiteShardIds()).hasSize(3);
    }

    @Test
    void moveToTheSubstituteOfALostSiteOutlastsItsReturn() {
        startSites(1, 1, 1, 1);
        createMailbox(Target.ofSite("site-0"));
        sites.getFirst().forEach(SimulatedMachine::kill);
        fixture.runFor(20_000);
        String machine = fixture.describeMailbox(NAME).node().machine();

        fixture.await(fixture.getOperator().moveMailbox(Selector.of(NAME), Target.ofMachine(machine)));
        fixture.cluster.startMachines();
        fixture.waitUntilSettled();

        assertThat(fixture.describeMailbox(NAME).node().machine()).isEqualTo(machine);
    }

    @Test
    @ExpectedToFail(value = "N430", withExceptions = CompletionException.class)
    void moveNeedsNoOrdinaryShardAtItsTarget() {
        startSites(1, 2, 1, 1);
        fixture.await(fixture.getOperator()
                .createMailbox("resident", Target.ofSite("site-0").withSurvivesSite(true)));
        createMailbox(Target.ofSite("site-2"));
        sites.get(1).forEach(SimulatedMachine::kill);
        fixture.runFor(20_000);

        fixture.await(fixture.getOperator().moveMailbox(Selector.of(NAME), Target.ofSite("site-0")));

        assertThat(fixture.describeMailbox(NAME).node().site()).isEqualTo("site-0");
    }

    @Test
    void templateUsesAnotherSiteWhileNoNewShardCanStart() {
        startSites(2, 2, 2);
        createMailbox(Target.ofSite("site-0"));
        fixture.await(fixture.getOperator()
                .setMailboxTemplate(new MailboxTemplate(
                        new MailboxSpec("rig/*", Target.ANY.withSurvivesSite(true), List.of(), null), true)));
        sites.getLast().forEach(SimulatedMachine::kill);
        fixture.runFor(10_000);
        AtomicLong acknowledgedSequence = new AtomicLong();

        SenderSession.createUnnamed(fixture.getClient().router().getSendContext(), "site-1")
                .openChannel("rig/1", ClusterFixture.createListener(acknowledgedSequence::set))
                .send(Values.encode(1));
        fixture.runFor(18_000);

        assertThat(acknowledgedSequence).hasValue(1);
    }

    @Test
    void drainOfASitesLastRespondingMachineIsRefused() {
        startSites(2, 1, 2);
        createMailbox(Target.ofSite("site-2"));
        String machine = fixture.describeMailbox(NAME).node().machine();
        sites.getLast().stream()
                .filter(other -> !other.getName().equals(machine))
                .forEach(SimulatedMachine::kill);

        assertThatThrownBy(() -> fixture.await(fixture.getOperator().drain(Target.ofMachine(machine))))
                .hasMessageContaining("only 2 of the 3 sites");
    }

    @Test
    void repairDrainAndRestartKeepThreeSites() {
        startSites(3, 3, 3);
        createMailbox(Target.ofSite("site-0"));
        fixture.sendMessage(NAME);
        int shardId = fixture.describeMailbox(NAME).location().shardId();
        for (SimulatedMachine machine : fixture.listReplicaMachines(shardId)) {
            if (ClusterFixture.getInfo(machine).site().equals("site-0")) {
                fixture.await(fixture.getOperator().drain(Target.ofMachine(machine.getName())));
            } else {
                machine.destroy();
                fixture.runFor(45_000);
            }
            fixture.waitUntilSettled();
            assertThreeSites("site-0");
        }
        fixture.cluster.getMachines().forEach(SimulatedMachine::cutPower);
        fixture.cluster.startMachines();
        fixture.waitUntilSettled();
        assertThreeSites("site-0");
        assertThat(fixture.describeMailbox(NAME).backlog()).isOne();
        assertThatThrownBy(() -> fixture.await(fixture.getOperator().drain(Target.ofSite("site-2"))))
                .hasMessageContaining("2 of the 3 sites");
    }

    @Test
    void clusterWithTwoSitesRefusesIt() {
        startSites(3, 3);
        assertThatThrownBy(() -> createMailbox(Target.ANY))
                .hasMessageContaining("needs 3 sites, and the cluster has 2");
        assertThat(fixture.await(fixture.getOperator().describeMailbox(NAME))).isEmpty();
    }

    @Test
    void onlyADeletionChangesTheFailureDomain() {
        startSites(1, 1, 1);
        fixture.await(fixture.getOperator().createMailbox(NAME, Target.ANY));
        // Resolving a target adds a cross-site shard if none matches, so both refused calls use the same site.
        Target target = Target.ofSite("site-1").withSurvivesSite(true);
        assertThatThrownBy(() -> createMailbox(target)).hasMessageContaining("not created with the failureDomain");
        assertThatThrownBy(() -> fixture.await(fixture.getOperator().moveMailbox(Selector.of(NAME), target)))
                .hasMessageContaining("cannot change the failureDomain");

        fixture.await(fixture.getOperator().deleteMailbox(Selector.of(NAME), false));
        createMailbox(Target.ANY);
        createMailbox(Target.ANY);
        assertThat(listCrossSiteShardIds())
                .containsExactly(fixture.describeMailbox(NAME).location().shardId());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void newShardAvoidsAFollowerThatIsDown(int machineIndex) {
        startSites(2, 2, 2);
        sites.get(1).get(machineIndex).kill();
        createMailbox(Target.ofMachine(fixture.getMachine(0).getName()));
        assertThreeSites("site-0");
    }

    private void startSites(int... machineCounts) {
        for (int machineCount : machineCounts) {
            sites.add(fixture.addSite("site-" + sites.size(), machineCount));
        }
        fixture.setSeeds(fixture.cluster.getMachines().subList(0, 3));
        fixture.cluster.startMachines();
        fixture.waitUntilSettled();
    }

    private void createMailbox(Target target) {
        fixture.await(fixture.getOperator().createMailbox(NAME, target.withSurvivesSite(true)));
    }

    private List<Integer> listCrossSiteShardIds() {
        return fixture.cluster.groupReplicasByShard().keySet().stream()
                .filter(ShardIds::isCrossSiteShard)
                .toList();
    }

    private List<String> listReplicaSites(String name) {
        int shardId = fixture.describeMailbox(name).location().shardId();
        return fixture.cluster.findLeader(shardId).getReplica().getMembership().voters().stream()
                .map(NodeInfo::site)
                .toList();
    }

    private void assertThreeSites(String leaderSite) {
        assertThat(listReplicaSites(NAME)).hasSize(3).doesNotHaveDuplicates();
        assertThat(fixture.describeMailbox(NAME).node().site()).isEqualTo(leaderSite);
    }
}
