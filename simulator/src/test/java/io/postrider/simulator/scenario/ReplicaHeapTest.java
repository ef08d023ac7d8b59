package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.heap.CatchUpOrder;
import io.postrider.core.heap.HeapBudget;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.Target;
import io.postrider.simulator.harness.ClusterObserver;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.ObservedReplica;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.harness.SimulatedMachine;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas that load, catch up or are added stay within the heap account. */
class ReplicaHeapTest {
    private static final int HEAP_BYTES = 1 << 20;

    private Scenario scenario;
    private SimulatedCluster cluster;
    private long peakPercent;

    @ParameterizedTest
    @CsvSource({"1, 3, false", "2, 1, false", "3, 3, true", "4, 1, true"})
    void restartAfterABulkMoveOrDeleteNeedsNoMoreHeapThanBefore(long seed, int killedCount, boolean deletes) {
        startCluster(seed, ClusterSpec.ofMachines(3));
        // The destinations have the lower shard ids, and so would load first.
        createMailboxes("rig/", 2, 52);
        for (int index = 1; index >= 0; index--) {
            if (deletes) {
                cluster.await(scenario.operator.deleteMailbox(Selector.of("rig/*"), true));
                scenario.scheduler.runFor(1000);
                createMailboxes("rig/", index, 52);
            } else {
                for (int number = 0; number < 52; number++) {
                    scenario.moveMailbox("rig/" + number, scenario.getMachine(index));
                    scenario.scheduler.runFor(200);
                }
            }
        }
        List<SimulatedMachine> machines = cluster.getMachines().subList(0, killedCount);
        machines.forEach(SimulatedMachine::kill);
        recordPeaks();

        machines.forEach(SimulatedMachine::start);
        scenario.waitUntilSettled();

        assertThat(peakPercent).isBetween(50L, 75L);
    }

    @Test
    void shardWithoutAQuorumDelaysTheStartOfAnotherOnlyBriefly() {
        CatchUpOrder order = new HeapBudget(HEAP_BYTES, () -> 0).catchUpOrder;
        CatchUpOrder.Position stalled = order.createPosition();
        CatchUpOrder.Position ahead = order.createPosition();
        stalled.setCatchingUp(true);
        ahead.setCatchingUp(true);
        ahead.setTimeMs(1);

        assertThat(ahead.mustWait(HEAP_BYTES / 32, () -> 0)).isFalse();
        assertThat(ahead.mustWait(HEAP_BYTES / 4, () -> 0)).isTrue();
        assertThat(stalled.mustWait(HEAP_BYTES / 4, () -> 4000)).isFalse();
        assertThat(ahead.mustWait(HEAP_BYTES / 4, () -> 6000)).isTrue();
        assertThat(ahead.mustWait(HEAP_BYTES / 4, () -> 11_000)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replicaThatFitsNowhereStaysMissingUntilAMachineJoins(boolean drains) {
        startCluster(1, ClusterSpec.ofMachines(6).withSites(2, 1));
        createMailboxes("first/", 0, 55);
        createMailboxes("second/", 1, 55);
        scenario.scheduler.runFor(30_000);
        recordPeaks();

        if (drains) {
            var _ = scenario.operator.drain(
                    Target.ofMachine(scenario.getMachine(2).getName()));
        } else {
            scenario.getMachine(2).kill();
        }
        scenario.scheduler.runFor(20_000);

        assertThat(peakPercent).isBetween(50L, 64L);
        assertThat(listReasons()).anyMatch(reason -> reason.contains("needs a new replica, which fits on no node"));
        cluster.addMachine().start();
        scenario.scheduler.runFor(30_000);
        assertThat(listReasons()).noneMatch(reason -> reason.contains("fits on no node"));
        assertThat(peakPercent).isLessThan(65);
    }

    private void startCluster(long seed, ClusterSpec spec) {
        scenario = new Scenario(seed, spec.withHeapBytes(HEAP_BYTES));
        cluster = scenario.cluster;
        cluster.getHandlers().disableFormChanges();
        // Each mailbox then has about 1% of the heap.
        cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().handler() == Handler.ATTACH) {
                run.writeField(4400);
            }
        });
    }

    private void createMailboxes(String prefix, int machineIndex, int count) {
        for (int index = 0; index < count; index++) {
            scenario.createMailbox(prefix + index, scenario.getMachine(machineIndex), "check");
            scenario.scheduler.runFor(200);
        }
    }

    private void recordPeaks() {
        cluster.addObserver(new ClusterObserver() {
            @Override
            public void onEntryCommitted(ObservedReplica replica, long index, long term, Slice entry) {
                long byteCount = replica.getNode().getReplicas().stream()
                        .mapToLong(ObservedReplica::getStateBytes)
                        .sum();
                peakPercent = Math.max(peakPercent, 100 * byteCount / HEAP_BYTES);
            }
        });
    }

    private List<String> listReasons() {
        return cluster.await(scenario.operator.getStatus()).reasons();
    }
}
