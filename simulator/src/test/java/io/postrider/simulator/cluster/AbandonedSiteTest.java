package io.postrider.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.cluster.ClusterStatus;
import io.postrider.protocol.cluster.NodeStatus;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.cluster.ShardReport;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.value.Values;
import io.postrider.server.node.NodeRuntime;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.harness.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code recover --abandon-site} and {@code drain --site}. The lost site is the last one. */
class AbandonedSiteTest {
    private static final String SITE = "lost";

    private final Set<String> lostNames = new TreeSet<>();
    private final Set<String> rolledBackNames = new TreeSet<>();
    private ClusterFixture fixture;
    private List<SimulatedMachine> lostMachines;

    @Test
    void lostMailboxesAreListedAndTheirNamesGetNewIds() {
        startCluster(1, 3, 3, 3);
        fixture.createMailboxes(fixture.cluster.getMachines().subList(0, 6));
        createMailbox("rig", SITE);
        long lostId = fixture.describeMailbox("rig").location().mailboxId();
        lostMachines.forEach(SimulatedMachine::destroy);

        abandonSite();

        assertThat(lostNames).containsExactly("rig");
        assertThat(rolledBackNames).isEmpty();
        fixture.waitUntilSettled();
        createMailbox("rig", "site-0");
        assertThat(fixture.describeMailbox("rig").location().mailboxId()).isNotEqualTo(lostId);
        fixture.assertMessagesRetained();
    }

    @Test
    void pendingSendsBecomeDeadLettersInDoubt() {
        startCluster(1, 3, 3, 3);
        fixture.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null) {
                run.emitEffect(new Effect.Send("rig", Values.encode("output")));
            }
        });
        createMailbox("rig", SITE);
        fixture.await(fixture.getOperator()
                .createMailbox(new MailboxSpec(
                        "relay",
                        Target.ofSite("site-0"),
                        List.of(HandlerRuntime.defineGroup("relay", "version 1")),
                        null)));
        fixture.sendMessage("relay");
        fixture.runFor(1000);
        lostMachines.forEach(SimulatedMachine::destroy);
        fixture.sendMessage("relay");

        abandonSite();
        createMailbox("rig", "site-1");
        fixture.runFor(30_000);

        assertThat(fixture.await(fixture.getOperator().listDeadLetters(Selector.of("relay"))))
                .singleElement()
                .matches(letter -> letter.inDoubt());
        assertThat(fixture.describeMailbox("rig").backlog()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void mailboxWithAReplicaAtAnotherSiteSurvives(int machineCount) {
        startCluster(1, 3, 3, machineCount);
        fixture.createMailboxes(lostMachines);
        fixture.runFor(1000);
        lostMachines.forEach(SimulatedMachine::destroy);

        abandonSite();

        assertThat(lostNames).isEmpty();
        assertThat(rolledBackNames)
                .containsExactlyElementsOf(lostMachines.stream()
                        .filter(_ -> machineCount == 2)
                        .map(SimulatedMachine::getName)
                        .toList());
        fixture.waitUntilSettled();
        lostMachines.forEach(machine ->
                assertThat(fixture.describeMailbox(machine.getName()).backlog()).isOne());
    }

    @Test
    void catalogWithItsQuorumAtTheSiteIsRecovered() {
        startCluster(1, 3, 6);
        fixture.createMailboxes(fixture.cluster.getMachines().subList(0, 3));
        createMailbox("rig", SITE);
        fixture.runFor(1000);
        lostMachines.forEach(SimulatedMachine::destroy);

        abandonSite();

        assertThat(lostNames).containsExactly("rig");
        fixture.waitUntilSettled();
        fixture.assertMessagesRetained();
    }

    @Test
    void shardsOfAnotherSiteThatIsDownAreNotTouched() {
        startCluster(1, 3, 1, 1, 2, 3);
        List<SimulatedMachine> downMachines = fixture.cluster.getMachines().subList(5, 7);
        fixture.createMailboxes(downMachines);
        createMailbox("rig", SITE);
        lostMachines.forEach(SimulatedMachine::destroy);
        fixture.runFor(60_000);
        downMachines.forEach(SimulatedMachine::kill);

        abandonSite();
        assertThat(lostNames).containsExactly("rig");
        downMachines.forEach(SimulatedMachine::start);
        fixture.runFor(10_000);
        abandonSite();

        fixture.waitUntilSettled();
        fixture.assertMessagesRetained();
        int shardId = fixture.describeMailbox(downMachines.getFirst().getName())
                .location()
                .shardId();
        assertThat(fixture.cluster.findLeader(shardId).getReplica().getRecoveryCount())
                .isZero();
    }

    @Test
    void siteThatRespondsOrDoesNotExistIsRefused() {
        startCluster(1, 3, 3);
        lostMachines.subList(0, 2).forEach(SimulatedMachine::kill);
        assertThatThrownBy(this::abandonSite).hasMessageContaining("is not lost");
        assertThatThrownBy(() -> fixture.await(fixture.getOperator().abandonSite("other", _ -> {}, _ -> {})))
                .hasMessageContaining("no node is at site 'other'");
    }

    @Test
    void siteIsKeptIfTooFewMachinesWouldRemain() {
        startCluster(1, 1, 1, 1);
        lostMachines.forEach(SimulatedMachine::kill);
        assertThatThrownBy(this::abandonSite).hasMessageContaining("add a machine first");
        fixture.cluster.startMachines();
        fixture.waitUntilSettled();
    }

    @Test
    void refusalDoesNotRecoverTheCatalog() {
        startCluster(1, 2, 2);
        List<SimulatedMachine> machines = fixture.cluster.getMachines();
        String site = fixture
                                .getClient()
                                .router()
                                .getTopology()
                                .getSnapshot()
                                .getShard(ShardIds.CATALOG)
                                .membership()
                                .voters()
                                .stream()
                                .filter(voter -> voter.site().equals(SITE))
                                .count()
                        > 1
                ? SITE
                : "site-0";
        machines.stream().filter(machine -> machine.getSite().equals(site)).forEach(SimulatedMachine::kill);

        assertThatThrownBy(() -> fixture.await(fixture.getOperator().abandonSite(site, _ -> {}, _ -> {})))
                .hasMessageContaining("add a machine first");

        fixture.cluster.startMachines();
        fixture.waitUntilSettled();
        assertThat(fixture.cluster.findLeader(ShardIds.CATALOG).getReplica().getRecoveryCount())
                .isZero();
    }

    @Test
    void drainThatCannotFinishIsRefusedBeforeItBegins() {
        startCluster(1, 3, 1);
        SimulatedMachine drained = fixture.getMachine(0);
        lostMachines.forEach(SimulatedMachine::kill);

        assertThatThrownBy(() -> fixture.await(fixture.getOperator().drain(Target.ofMachine(drained.getName()))))
                .hasMessageContaining("only 2 of the 3 machines");

        fixture.cluster.startMachines();
        assertThat(fixture.waitUntilSettled().nodes()).allMatch(NodeStatus::isUp);
    }

    @Test
    void drainedNodeIsNotReady() {
        startCluster(1, 3, 1);
        NodeRuntime runtime = lostMachines.getFirst().getNodes().getFirst().getRuntime();
        fixture.cluster.waitUntil("the node is ready", runtime::isReady);
        fixture.await(fixture.getOperator().drain(Target.ofSite(SITE)));
        fixture.runFor(5000);
        assertThat(runtime.isReady()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void returningSiteIsFencedAndKeepsItsData(int machineCount) {
        startCluster(1, 3, 3, machineCount);
        createMailbox("rig", SITE);
        fixture.sendMessage("rig");
        int shardId = fixture.describeMailbox("rig").location().shardId();
        fixture.runFor(1000);
        lostMachines.forEach(SimulatedMachine::kill);
        abandonSite();
        fixture.waitUntilSettled();

        lostMachines.forEach(SimulatedMachine::start);
        fixture.runFor(20_000);
        assertThat(fixture.cluster.getCoverage().getCount(SimulatedNode.SUPERSEDED_EXIT))
                .isGreaterThanOrEqualTo(machineCount);

        // Without a link to the other sites, the replicas open again.
        for (SimulatedMachine machine : lostMachines) {
            fixture.cluster
                    .getMachines()
                    .subList(0, 6)
                    .forEach(other -> other.getHost().blockFramesTo(machine.getHost()));
        }
        fixture.runFor(20_000);
        assertThat(lostMachines)
                .allSatisfy(machine -> assertThat(machine.getNodes().getFirst().getReplicas())
                        .filteredOn(replica -> replica.getShardId() == shardId)
                        .singleElement()
                        .matches(replica -> replica.getReplica().getRecoveryCount() == 0
                                && replica.getReplica().getStatus().lastLogIndex() > 1));
    }

    @Test
    void drainedSiteLosesNothing() {
        startCluster(1, 3, 3, 3);
        fixture.createMailboxes(lostMachines);
        fixture.await(fixture.getOperator().drain(Target.ofSite(SITE)));
        lostMachines.forEach(SimulatedMachine::destroy);
        fixture.waitUntilSettled();
        fixture.assertMessagesRetained();
    }

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("recovery.firstSeed", 0);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("recovery.seedCount", 12));
    }

    /** The site is lost during creations and moves, and the command is interrupted twice, once with a failover of a machine. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void eachMailboxIsServedOnceOrListedAsLost(long seed) {
        startCluster(seed, 3, 3, 2 + (int) (seed % 3));
        SplittableRandom random = fixture.cluster.getScheduler().getRandom();
        List<String> sites = List.of("site-0", "site-1", SITE, SITE);
        Map<String, CompletableFuture<?>> movesAway = new TreeMap<>();
        List<String> names = new ArrayList<>();
        for (int index = 0; index < 40; index++) {
            names.add("rig/" + index);
            createMailbox(names.getLast(), sites.get(index % sites.size()));
            fixture.sendMessage(names.getLast());
        }
        fixture.runFor(1000);
        for (String name : names) {
            String site = sites.get(random.nextInt(sites.size()));
            CompletableFuture<?> move = fixture.getOperator().moveMailbox(Selector.of(name), Target.ofSite(site));
            if (!site.equals(SITE)) {
                movesAway.put(name, move);
            }
            var _ = fixture.getOperator().createMailbox("new/" + name, Target.ofSite(site));
            fixture.runFor(random.nextInt(3));
        }
        lostMachines.forEach(SimulatedMachine::destroy);
        movesAway.values().removeIf(move -> !move.isDone() || move.isCompletedExceptionally());

        for (int attempt = 0; attempt < 2; attempt++) {
            CompletableFuture<Void> interrupted =
                    fixture.getOperator().abandonSite(SITE, lostNames::addAll, rolledBackNames::addAll);
            fixture.runFor(random.nextInt(25_000));
            interrupted.cancel(false);
            SimulatedMachine machine = fixture.getMachine(random.nextInt(6));
            machine.kill();
            fixture.runFor(random.nextInt(3000));
            machine.start();
            fixture.runFor(3000);
        }
        abandonSite();
        fixture.runFor(60_000);

        ClusterStatus status = fixture.waitUntilSettled();
        List<String> listedNames = fixture.await(fixture.getOperator().listNames("*", 1000));
        assertThat(status.reports().stream()
                        .mapToLong(ShardReport::mailboxCount)
                        .sum())
                .isEqualTo(listedNames.size());
        assertThat(listedNames).containsAll(movesAway.keySet());
        for (String name : names) {
            assertThat(listedNames.contains(name)).as(name).isNotEqualTo(lostNames.contains(name));
            if (listedNames.contains(name)) {
                assertThat(fixture.describeMailbox(name).backlog()).as(name).isOne();
            }
        }
    }

    private void startCluster(long seed, int... machineCounts) {
        fixture = new ClusterFixture(seed, 1, 1);
        for (int index = 0; index < machineCounts.length; index++) {
            lostMachines =
                    fixture.addSite(index == machineCounts.length - 1 ? SITE : "site-" + index, machineCounts[index]);
        }
        fixture.setSeeds(fixture.cluster.getMachines().subList(0, 3));
        fixture.cluster.startMachines();
        fixture.waitUntilSettled();
    }

    private void createMailbox(String name, String site) {
        fixture.await(fixture.getOperator().createMailbox(name, Target.ofSite(site)));
    }

    private void abandonSite() {
        fixture.await(fixture.getOperator().abandonSite(SITE, lostNames::addAll, rolledBackNames::addAll));
    }
}
