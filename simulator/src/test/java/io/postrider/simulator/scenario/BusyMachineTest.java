package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.context.PlacementSettings;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.routing.placement.PlacementRule;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.history.SendStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The site's mailboxes are packed on {@code owner}, whose shard has a fixed cost. Only mailboxes move for a machine's load. */
class BusyMachineTest extends LoadedSiteScenario {
    private static final int MAILBOX_COUNT = 20;

    private SimulatedMachine owner;
    private SimulatedMachine neighbor;

    @Test
    void mailboxesLeaveAMachineThatOtherProgramsFillWithoutAnElection() {
        startSite(2);
        long termSum = sumTerms();
        basePercents.put(owner, 55);
        scenario.scheduler.runFor(10_000);
        assertThat(countMailboxes(neighbor)).isEqualTo(MAILBOX_COUNT);
        assertThat(scenario.cluster.await(scenario.operator.getStatus()).settled())
                .isTrue();

        basePercents.put(owner, IDLE_PERCENT);
        scenario.scheduler.runFor(120_000);
        assertThat(countRelocations()).isEqualTo(MAILBOX_COUNT);
        assertThat(sumTerms()).isEqualTo(termSum);
    }

    @ParameterizedTest
    @CsvSource({"25, 10, 0", "35, 40, 0", "55, 75, 0", "40, 25, 20"})
    void mailboxesStayIfAMoveWouldGainLittle(int ownerPercent, int neighborPercent, int neighborStealPercent) {
        startSite(2);
        basePercents.put(owner, ownerPercent);
        basePercents.put(neighbor, neighborPercent);
        stealPercents.put(neighbor, neighborStealPercent);
        scenario.scheduler.runFor(60_000);
        assertThat(countRelocations()).isZero();
    }

    @Test
    void mailboxesReturnWhenTheirNewMachineIsOverloaded() {
        startSite(2);
        basePercents.put(owner, 55);
        scenario.scheduler.runFor(10_000);
        assertThat(countMailboxes(neighbor)).isEqualTo(MAILBOX_COUNT);

        basePercents.put(owner, IDLE_PERCENT);
        basePercents.put(neighbor, 60);
        scenario.scheduler.runFor(20_000);
        assertThat(countMailboxes(owner)).isEqualTo(MAILBOX_COUNT);
    }

    @Test
    void mailboxesOfADrainedMachineLeaveABusyOne() {
        startSite(4);
        scenario.cluster.await(scenario.operator.drain(Target.ofMachine(owner.getName())));
        scenario.scheduler.runFor(10_000);
        SimulatedMachine substitute = findMachine("rig-0");

        basePercents.put(substitute, 65);
        scenario.scheduler.runFor(10_000);

        assertThat(countMailboxes(substitute)).isZero();
    }

    @Test
    void mailboxesVisitEachSlowMachineOnlyOnce() {
        startSite(3);
        slowdownPercents.put(owner, 200);
        slowdownPercents.put(neighbor, 200);
        basePercents.put(neighbor, 5);
        scenario.scheduler.runFor(120_000);
        assertThat(countMailboxes(owner) + countMailboxes(neighbor)).isZero();
        assertThat(countRelocations()).isEqualTo(2 * MAILBOX_COUNT);
    }

    @Test
    void destinationThatItsOwnWorkSaturatesSharesTheMailboxes() {
        startSite(2, 2);
        long termSum = sumTerms();
        labMachines.forEach(machine -> slowdownPercents.put(machine, 150));
        scenario.scheduler.runFor(60_000);
        long relocationCount = countRelocations();
        assertThat(labMachines).allMatch(machine -> computeLoadPercent(machine) <= 75);
        assertThat(relocationCount).isLessThanOrEqualTo(2 * MAILBOX_COUNT);

        scenario.scheduler.runFor(300_000);
        assertThat(countRelocations()).isEqualTo(relocationCount);
        assertThat(sumTerms()).isEqualTo(termSum);
    }

    @Test
    void splitMovesTheMailboxesWhoseMessagesNeedOwnRequests() {
        requestCostNs = messageCostNs;
        messageCostNs = 1000;
        startCluster(1, 2);
        createMailboxes("local", 2, LAB);
        createMailboxes("remote", 5, LAB);
        owner = findMachine("local-0");
        var sender = scenario.openSender(null);
        listMailboxes("local").forEach(mailbox -> sendBursts(sender.getStream(mailbox.name)));
        listMailboxes("remote").forEach(mailbox -> startTraffic(mailbox.name, 9));
        scenario.scheduler.runFor(10_000);
        basePercents.put(owner, 35);
        scenario.scheduler.runFor(15_000);
        assertThat(countByMachine("remote")).containsExactlyInAnyOrder(2L, 3L);
    }

    @Test
    void mailboxesLeaveAMachineWhoseClientStartedLate() {
        startSite(2);
        clientMachine = owner;
        basePercents.put(owner, 28);
        basePercents.put(neighbor, 22);
        scenario.scheduler.runFor(10_000);
        assertThat(countMailboxes(neighbor)).isEqualTo(MAILBOX_COUNT);
    }

    @Test
    void mailboxesLeaveAMachineWithStealTimeAtALowerLoad() {
        startSite(2);
        basePercents.put(owner, 25);
        stealPercents.put(owner, 10);
        scenario.scheduler.runFor(10_000);
        assertThat(countMailboxes(neighbor)).isEqualTo(MAILBOX_COUNT);
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 34})
    void mailboxesLeaveAStarvedMachineAtOnceEvenAfterARoundWithoutAPlan(int ownerPercent) {
        startSite(2);
        basePercents.put(owner, ownerPercent);
        basePercents.put(neighbor, 30);
        scenario.scheduler.runFor(8000);
        assertThat(countRelocations()).isZero();

        setStealPercent(owner, 40);
        scenario.scheduler.runFor(2000);
        assertThat(countMailboxes(neighbor)).isEqualTo(MAILBOX_COUNT);
    }

    @Test
    void reliefMovesMailboxesAtALimitedRate() {
        startSite(2);
        createMailboxes("idle", 300, LAB);
        basePercents.put(owner, 55);
        scenario.cluster.waitUntil("a mailbox has moved", () -> countRelocations() > 0);
        scenario.scheduler.runFor(1000);
        int rate = PlacementSettings.DEFAULT.packedMoveRate();
        assertThat(countRelocations()).isBetween(rate * 3L / 4, rate * 5L / 4);
        assertThat(countMailboxes(neighbor)).isEqualTo(MAILBOX_COUNT);
    }

    @Test
    void machineThatWasStarvedDoesNotCountAsSlow() {
        startSite(2);
        basePercents.put(neighbor, 30);
        scenario.scheduler.runFor(6000);
        setStealPercent(owner, 50);
        scenario.cluster.waitUntil("the mailboxes have left", () -> countMailboxes(neighbor) == MAILBOX_COUNT);
        setStealPercent(owner, 0);
        clientMachine = neighbor;
        scenario.scheduler.runFor(30_000);
        assertThat(countMailboxes(owner)).isEqualTo(MAILBOX_COUNT);
    }

    @ParameterizedTest
    @CsvSource({"10, 3000", "90, 15000"})
    void busyShardWaitsForHeadroomOnItsRestartedMachineUntilATimeout(int laterPercent, int returnMs) {
        startSite(2);
        scenario.startTraffic(scenario.openStream("rig-0"), 300);
        owner.cutPower();
        scenario.scheduler.runFor(4000);
        basePercents.put(owner, 90);
        basePercents.put(neighbor, 75);
        owner.start();
        scenario.scheduler.runFor(10_000);
        assertThat(countMailboxes(owner)).isZero();

        basePercents.put(owner, laterPercent);
        scenario.scheduler.runFor(returnMs);
        assertThat(countMailboxes(owner)).isEqualTo(MAILBOX_COUNT);
    }

    @Test
    void loadThatLastsOnlySecondsMovesNothing() {
        startSite(2);
        for (int cycle = 0; cycle < 30; cycle++) {
            basePercents.put(owner, 65);
            scenario.scheduler.runFor(4000);
            basePercents.put(owner, IDLE_PERCENT);
            scenario.scheduler.runFor(4000);
        }
        assertThat(countRelocations()).isZero();
    }

    @Test
    void loadThatAlternatesBetweenMachinesCausesOnlyAFewRounds() {
        startSite(2);
        for (int cycle = 0; cycle < 30; cycle++) {
            basePercents.put(cycle % 2 == 0 ? owner : neighbor, 60);
            basePercents.put(cycle % 2 == 0 ? neighbor : owner, IDLE_PERCENT);
            scenario.scheduler.runFor(10_000);
        }
        assertThat(countRelocations()).isBetween((long) MAILBOX_COUNT, 12L * MAILBOX_COUNT);
    }

    @Test
    void idleMailboxesStayOnABusyMachine() {
        startSite(2);
        scenario.stopTraffic();
        ratesByMailbox.clear();
        scenario.scheduler.runFor(25_000);
        basePercents.put(owner, 90);
        scenario.scheduler.runFor(30_000);
        assertThat(countRelocations()).isZero();
    }

    @Test
    void cheapMailboxActivatesNoSecondShard() {
        startSite(2);
        basePercents.put(owner, 40);
        basePercents.put(neighbor, 45);
        createMailboxes("cheap", 1, ORIGIN);
        startTraffic("cheap", 2);
        moveMailboxes("cheap-0", LAB);
        assertThat(findMachine("cheap-0")).isSameAs(owner);
    }

    @Test
    void loadOfAFailedMachineGoesToTheSurvivorWithHeadroom() {
        startSite(3);
        owner.cutPower();
        scenario.scheduler.runFor(3000);
        SimulatedMachine successor = findMachine("rig-0");
        basePercents.put(successor, 55);
        scenario.scheduler.runFor(10_000);
        assertThat(countMailboxes(successor)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"10, true", "45, false"})
    void leaderAtAnotherSitePassesTheShardOnlyToASurvivorWithRoom(int neighborPercent, boolean isReturnExpected) {
        startSite(2);
        basePercents.put(neighbor, neighborPercent);
        scenario.scheduler.runFor(2000);
        // The voter at the other site gets the longer log.
        long ownerId = owner.getNodes().getFirst().getInfo().id();
        long neighborId = neighbor.getNodes().getFirst().getInfo().id();
        AtomicBoolean isLinkDown = new AtomicBoolean(true);
        scenario.cluster
                .getNetwork()
                .addFilter((source, destination, _, _, _) ->
                        !isLinkDown.get() || source.getNodeId() != ownerId || destination.getNodeId() != neighborId);
        scenario.scheduler.runFor(1500);
        owner.cutPower();
        scenario.scheduler.runFor(20_000);
        assertThat(findMachine("rig-0")).isNotNull().matches(machine -> (machine == neighbor) == isReturnExpected);

        isLinkDown.set(false);
        owner.start();
        scenario.scheduler.runFor(30_000);
        assertThat(countMailboxes(owner)).isEqualTo(MAILBOX_COUNT);
    }

    @Test
    void machineThatJoinsAnOverloadedSiteTakesLoad() {
        startSite(2);
        labMachines.forEach(machine -> basePercents.put(machine, 60));
        scenario.scheduler.runFor(30_000);
        SimulatedMachine joined = addLabMachine();
        scenario.scheduler.runFor(40_000);
        assertThat(countMailboxes(joined)).isEqualTo(MAILBOX_COUNT);
    }

    @Test
    void senderConnectsToTheReturningOwnerBeforeItLeads() {
        startSite(2);
        int shardId = scenario.history.findMailbox("rig-0").shardId;
        long ownerId = owner.getNodes().getFirst().getInfo().id();
        scenario.startTraffic(scenario.openStream("rig-0"), 400);
        owner.cutPower();
        scenario.scheduler.runFor(4000);
        List<Long> calledIds = new ArrayList<>();
        scenario.cluster.getNetwork().addFilter((source, destination, type, frame, _) -> {
            if (type == FrameType.REQUEST
                    && source.getNodeId() == 0
                    && RequestFrame.CODEC.decode(frame).shardId() == shardId
                    && !(RequestFrame.CODEC.decode(frame).request() instanceof ClusterRequest.CallWitness)) {
                calledIds.add(destination.getNodeId());
            }
            return true;
        });
        long term = scenario.cluster.findLeader(shardId).getLeaderTerm();
        owner.start();
        scenario.cluster.waitUntil(
                "the transfer starts",
                () -> scenario.cluster.findLeader(shardId) == null
                        || scenario.cluster.findLeader(shardId).getLeaderTerm() != term);
        assertThat(calledIds).contains(ownerId);

        scenario.scheduler.runFor(1000);
        assertThat(calledIds)
                .containsOnly(ownerId, neighbor.getNodes().getFirst().getInfo().id());
    }

    /** The shard adds 40 points to a typical machine. */
    private void startSite(int machineCount) {
        startSite(machineCount, 1);
    }

    private void startSite(int machineCount, int mailboxRate) {
        fixedPercent = PlacementRule.ACTIVE_SHARD_PERCENT;
        startCluster(1, machineCount);
        createMailboxes("rig", MAILBOX_COUNT, LAB);
        owner = findMachine("rig-0");
        neighbor = labMachines.get(labMachines.getFirst() == owner ? 1 : 0);
        startTraffic("rig", mailboxRate);
    }

    /** Sends more messages than a remote mailbox gets, in fewer requests. */
    private void sendBursts(SendStream stream) {
        for (int second = 0; second < 40; second++) {
            scenario.scheduler.scheduleMicros(
                    second * 1_000_000L, () -> IntStream.range(0, 30).forEach(_ -> stream.sendMessage(20)));
        }
    }

    private void setStealPercent(SimulatedMachine machine, int percent) {
        int previousPercent = stealPercents.getOrDefault(machine, 0);
        basePercents.put(machine, basePercents.getOrDefault(machine, IDLE_PERCENT) + percent - previousPercent);
        stealPercents.put(machine, percent);
    }

    private int countMailboxes(SimulatedMachine machine) {
        return countByMachine("rig").get(labMachines.indexOf(machine)).intValue();
    }

    private long sumTerms() {
        return labMachines.stream()
                .flatMap(machine -> machine.getNodes().stream())
                .flatMap(node -> node.getReplicas().stream())
                .mapToLong(replica -> replica.getLeaderTerm())
                .sum();
    }
}
