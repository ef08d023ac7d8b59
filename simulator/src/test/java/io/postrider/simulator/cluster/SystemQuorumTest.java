package io.postrider.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.RecoveryMode;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.runtime.Role;
import io.postrider.simulator.harness.SimulatedMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The catalog and the directory survive the loss of any site, and with five voters that of any two machines. */
class SystemQuorumTest {
    private final ClusterFixture fixture = new ClusterFixture(1, 1, 1);
    private final List<List<SimulatedMachine>> sites = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void clusterThatGrewFromOneSiteSurvivesTheLossOfAnySite(int lostIndex) {
        startSites(3, 3, 3);
        assertVoters(5, 2);
        sites.get(lostIndex).forEach(SimulatedMachine::kill);
        createMailboxes("during", (lostIndex + 1) % 3);

        fixture.runFor(60_000);
        assertThat(listSystemVoters())
                .allMatch(voters -> voters.size() == 5
                        && voters.stream().noneMatch(voter -> voter.site().equals("site-" + lostIndex)));
        sites.get(lostIndex).forEach(SimulatedMachine::start);
        fixture.waitUntilSettled();
        assertVoters(5, 2);
    }

    @Test
    void threeVotersAreAtThreeSitesIfFiveCannotBeSpread() {
        startSites(4, 1, 1);
        assertVoters(3, 1);
        sites.getFirst().forEach(SimulatedMachine::kill);
        fixture.runFor(5000);
        assertVoters(3, 1);
    }

    @Test
    void substituteDoesNotGiveItsSiteAQuorum() {
        startSites(3, 3, 3);
        sites.get(1).getFirst().kill();
        fixture.runFor(60_000);
        fixture.waitUntilSettled();
        assertVoters(5, 2);
    }

    @Test
    void lostVotersWithoutASubstituteAreRemoved() {
        startSites(6);
        assertVoters(5, 5);
        // These two share no data shard.
        fixture.getMachine(1).destroy();
        fixture.getMachine(4).destroy();
        createMailboxes("during", 0);
        fixture.waitUntilSettled();
        assertVoters(4, 4);
    }

    @Test
    void drainReturnsToThreeVoters() {
        startSites(6);
        fixture.await(fixture.getOperator()
                .drain(Target.ofMachine(fixture.getMachine(5).getName())));
        fixture.waitUntilSettled();
        assertVoters(3, 3);
    }

    @Test
    void fiveVotersRestartAfterAPowerLossAndKeepTheirNames() {
        startSites(3, 2, 2);
        createMailboxes("before", 1);
        fixture.cluster.getMachines().forEach(SimulatedMachine::cutPower);
        fixture.cluster.startMachines();
        fixture.waitUntilSettled();
        assertMailboxesExist("before");
    }

    @Test
    void forcedRecoveryContinuesFromTwoOfFiveVoters() {
        startSites(3, 3, 3);
        createMailboxes("before", 2);
        fixture.runFor(60_000);
        sites.subList(0, 2).forEach(site -> site.forEach(SimulatedMachine::destroy));
        fixture.setSeeds(sites.getLast());
        var operator = fixture.cluster.addClient(Role.OPERATOR).operations();
        assertThat(fixture.await(operator.recover(RecoveryMode.ACCEPT_DATA_LOSS)))
                .containsAll(
                        IntStream.range(0, ShardIds.FIRST_DATA_SHARD).boxed().toList());
        assertMailboxesExist("before");
    }

    /** The cluster forms at the first site, and the other machines join one at a time. */
    private void startSites(int... machineCounts) {
        for (int machineCount : machineCounts) {
            sites.add(fixture.addSite("site-" + sites.size(), machineCount));
        }
        List<SimulatedMachine> machines = fixture.cluster.getMachines();
        fixture.setSeeds(machines.subList(0, 3));
        machines.subList(0, 2).forEach(SimulatedMachine::start);
        for (SimulatedMachine machine : machines.subList(2, machines.size())) {
            machine.start();
            fixture.waitUntilSettled();
        }
    }

    /** The names cover every directory shard. */
    private void createMailboxes(String prefix, int siteIndex) {
        for (int index = 0; index < 40; index++) {
            fixture.await(fixture.getOperator().createMailbox(prefix + index, Target.ofSite("site-" + siteIndex)));
        }
    }

    private void assertMailboxesExist(String prefix) {
        for (int index = 0; index < 40; index++) {
            assertThat(fixture.await(fixture.getOperator().describeMailbox(prefix + index)))
                    .isPresent();
        }
    }

    private List<List<NodeInfo>> listSystemVoters() {
        return IntStream.range(0, ShardIds.FIRST_DATA_SHARD)
                .mapToObj(shardId -> fixture.cluster
                        .findLeader(shardId)
                        .getReplica()
                        .getMembership()
                        .voters())
                .toList();
    }

    private void assertVoters(int voterCount, int maxPerSite) {
        assertThat(listSystemVoters())
                .allSatisfy(voters -> assertThat(voters)
                        .hasSize(voterCount)
                        .allMatch(voter -> voter.countInSameSite(voters) <= maxPerSite));
    }
}
