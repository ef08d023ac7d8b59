package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.model.RebalancingPolicy;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A machine joins a site of three whose mailboxes need no relief. */
class SiteLevelingTest extends LoadedSiteScenario {
    @ParameterizedTest
    @CsvSource({"4, 10, 15", "4, 70, 0", "1, 10, 0"})
    void policyFillsAJoinedMachineThatHasSeveralCoresAndRoom(int coreCount, int busyPercent, long expectedCount) {
        startCluster(coreCount);
        createMailboxes("rig", 60, LAB);
        basePercents.put(addLabMachine(), busyPercent);
        scenario.scheduler.runFor(60_000);
        assertThat(countRelocations()).isZero();

        setPolicy("rig-*", 1000);
        scenario.scheduler.runFor(120_000);
        assertThat(countByMachine("rig").getLast()).isEqualTo(expectedCount);
        assertThat(countRelocations()).isEqualTo(expectedCount);
        assertThat(scenario.cluster.await(scenario.operator.getRebalancing()).moveCount())
                .isEqualTo(expectedCount);
    }

    @Test
    void levelingKeepsTheRateAndTheSelectorOfThePolicyAndSurvivesACrash() {
        startCluster(4);
        createMailboxes("rig", 30, LAB);
        createMailboxes("other", 15, LAB);
        createMailboxes("rig-pinned", 15, getMachineTarget(0));
        addLabMachine();
        scenario.scheduler.runFor(10_000);
        setPolicy("rig-*", 12);
        scenario.scheduler.runFor(25_000);
        assertThat(countRelocations()).isBetween(2L, 6L);

        labMachines.getFirst().cutPower();
        scenario.scheduler.runFor(3000);
        labMachines.getFirst().start();
        scenario.scheduler.runFor(180_000);
        assertThat(countByMachine("rig").getLast()).isBetween(10L, 15L);
        assertThat(countByMachine("other")).containsExactly(5L, 5L, 5L, 0L);
        assertThat(countByMachine("rig-pinned")).containsExactly(15L, 0L, 0L, 0L);
    }

    private void setPolicy(String pattern, int maxMovesPerMinute) {
        scenario.cluster.await(
                scenario.operator.setRebalancing(new RebalancingPolicy(List.of(pattern), maxMovesPerMinute, 0.2)));
    }
}
