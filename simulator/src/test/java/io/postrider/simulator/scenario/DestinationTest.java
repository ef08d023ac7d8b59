package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.client.Selector;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.server.node.config.MachineLoad;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.harness.SimulatedNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The site "lab" has three one-core machines, each with a primary and a secondary node. */
class DestinationTest {
    private static final Target LAB = Target.ofSite("lab");
    private static final Target ORIGIN = Target.ofSite("site-0");

    private final List<SimulatedMachine> labMachines = new ArrayList<>();
    private Scenario scenario;

    @BeforeEach
    void startCluster() {
        ClusterSpec defaults = Scenario.createSpec(3);
        scenario = new Scenario(
                1, new ClusterSpec(3, 2, 1, 3, defaults.limits(), defaults.settings(), defaults.pageBytes()));
        scenario.cluster.setCoresPerMachine(1);
        for (int index = 0; index < 3; index++) {
            labMachines.add(addMachine("lab"));
        }
    }

    @AfterEach
    void checkHistory() {
        scenario.finishAndCheck();
    }

    @Test
    void secondaryNodeHoldsOnlyItsOwnShardAndReceivesNoRequests() {
        Set<Long> calledNodeIds = new HashSet<>();
        scenario.cluster.getNetwork().addFilter((_, destination, type, _, _) -> {
            if (type == FrameType.REQUEST) {
                calledNodeIds.add(destination.getNodeId());
            }
            return true;
        });
        for (String name : createMailboxes(24, Target.ANY)) {
            assertThat(moveMailbox(name, LAB).node().isSecondary()).isFalse();
            assertThat(moveMailbox(name, Target.ofMachine(labMachines.get(1).getName()))
                            .node())
                    .isEqualTo(getLabNode(1, 0).getInfo());
        }
        for (int index = 0; index < 3; index++) {
            assertThat(getLabNode(index, 1).getReplicas()).hasSize(1);
            assertThat(calledNodeIds)
                    .contains(getLabNode(index, 0).getInfo().id())
                    .doesNotContain(getLabNode(index, 1).getInfo().id());
        }
    }

    @Test
    void mailboxOnASecondaryNodeIsAtItsSiteAndMachine() {
        NodeInfo secondary = getLabNode(0, 1).getInfo();
        String name = createMailboxes(1, ORIGIN).getFirst();
        OperationResult.Located located = moveMailbox(name, Target.ofNode(secondary.getName()));
        assertThat(located.node()).isEqualTo(secondary);
        assertThat(moveMailbox(name, LAB)).isEqualTo(located);
        assertThat(moveMailbox(name, Target.ofMachine(secondary.machine()))).isEqualTo(located);
    }

    @Test
    void mailboxReturnsToItsMachineAfterItsSecondaryNodeFails() {
        SimulatedNode secondary = getLabNode(0, 1);
        String name =
                createMailboxes(1, Target.ofNode(secondary.getInfo().getName())).getFirst();
        secondary.kill();
        assertThat(moveMailbox(name, Target.ofMachine(secondary.getInfo().machine()))
                        .node())
                .isEqualTo(getLabNode(0, 0).getInfo());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void secondaryNodeServesAMachineWithoutItsPrimaryNode(boolean isDrained) {
        SimulatedNode primary = getLabNode(0, 0);
        String name = createMailboxes(1, ORIGIN).getFirst();
        if (isDrained) {
            scenario.cluster.await(
                    scenario.operator.drain(Target.ofNode(primary.getInfo().getName())));
        } else {
            primary.kill();
        }
        assertThat(moveMailbox(name, Target.ofMachine(primary.getInfo().machine()))
                        .node())
                .isEqualTo(getLabNode(0, 1).getInfo());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void singleMovesFillOneMachineWithHeadroom(int busyIndex) {
        labMachines.get(busyIndex).setLoad(new MachineLoad(75));
        List<OperationResult.Located> results = new ArrayList<>();
        for (String name : createMailboxes(8, ORIGIN)) {
            results.add(moveMailbox(name, LAB));
            scenario.scheduler.runFor(1000);
        }
        assertThat(countByMachine(results)).containsExactlyInAnyOrder(8L, 0L, 0L);
        assertThat(countByMachine(results).get(busyIndex)).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void manyMovesGoToTheLeastBusyOfBusyMachines(boolean isOneCall) {
        setCpuPercents(90, 75, 90);
        List<String> names = createMailboxes(90, ORIGIN);
        List<CompletableFuture<Map<String, OperationResult.Located>>> calls = (isOneCall ? List.of("rig-*") : names)
                .stream()
                        .map(pattern -> scenario.operator.moveMailbox(Selector.of(pattern), LAB))
                        .toList();
        List<OperationResult.Located> results = new ArrayList<>();
        calls.forEach(call -> results.addAll(scenario.cluster.await(call).values()));
        assertThat(countByMachine(results)).containsExactly(0L, 90L, 0L);
    }

    @Test
    void creationsIgnoreTheLoadOfMachinesWithoutTraffic() {
        setCpuPercents(90, 10, 50);
        assertThat(countByMachine(createMailboxes(30, LAB).stream()
                        .map(name -> moveMailbox(name, LAB))
                        .toList()))
                .containsExactly(30L, 0L, 0L);
    }

    private SimulatedMachine addMachine(String site) {
        SimulatedMachine machine = scenario.cluster.addMachine("region-0", site);
        machine.start();
        scenario.waitUntilSettled();
        scenario.scheduler.runFor(3000);
        return machine;
    }

    private SimulatedNode getLabNode(int machineIndex, int nodeIndex) {
        return labMachines.get(machineIndex).getNodes().get(nodeIndex);
    }

    private void setCpuPercents(int... percents) {
        for (int index = 0; index < percents.length; index++) {
            labMachines.get(index).setLoad(new MachineLoad(percents[index]));
        }
    }

    private List<String> createMailboxes(int count, Target target) {
        List<String> names =
                IntStream.range(0, count).mapToObj(index -> "rig-" + index).toList();
        for (String name : names) {
            scenario.cluster.await(scenario.operator.createMailbox(new MailboxSpec(name, target, List.of(), null)));
        }
        return names;
    }

    private OperationResult.Located moveMailbox(String name, Target target) {
        return scenario.cluster
                .await(scenario.operator.moveMailbox(Selector.of(name), target))
                .get(name);
    }

    private List<Long> countByMachine(List<OperationResult.Located> results) {
        return labMachines.stream()
                .map(machine -> results.stream()
                        .filter(located -> located.node().machine().equals(machine.getName()))
                        .count())
                .toList();
    }
}
