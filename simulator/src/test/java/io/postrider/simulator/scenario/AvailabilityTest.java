package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.history.SendStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The longest wait for an acknowledgement, in simulated time, when a machine fails soon after another has restarted and
 * while mailboxes move. {@code -Davailability.firstSeed} and {@code -Davailability.seedCount} extend it.
 */
class AvailabilityTest {
    private static final int MACHINE_COUNT = 5;
    private static final int POLL_PERIOD_MS = 20;

    private Scenario scenario;
    private Scheduler scheduler;
    private long maxWaitMs;
    private boolean isStopped;

    enum Fault {
        KILL,
        FREEZE,
        ISOLATION
    }

    @ParameterizedTest
    @CsvSource({"KILL, 1000", "FREEZE, 2000", "ISOLATION, 2000"})
    void acknowledgementsResumeWithinTarget(Fault fault, long limitMs) {
        long firstSeed = Long.getLong("availability.firstSeed", 1);
        Map<Long, Long> waitMsBySeed = new TreeMap<>();
        for (long seed = firstSeed; seed < firstSeed + Long.getLong("availability.seedCount", 1); seed++) {
            waitMsBySeed.put(seed, measureMaxWaitMs(seed, fault));
        }

        waitMsBySeed.values().removeIf(waitMs -> waitMs <= limitMs);
        assertThat(waitMsBySeed).isEmpty();
    }

    @Test
    void restoreOfAnotherShardPostponesLeadershipForLimitedTime() {
        scenario = new Scenario(1, Scenario.createSpec(3));
        int shardId = scenario.createMailbox("large", scenario.getMachine(0)).shardId;
        SendStream stream = scenario.openStream("large");
        for (int count = 0; count < 3000; count++) {
            stream.sendIncompressibleMessage(500);
        }
        scenario.waitUntilAnswered(stream);
        scenario.scheduler.runFor(3000);
        SimulatedMachine machine = scenario.getMachine(1);
        machine.kill();
        scenario.scheduler.runFor(1000);
        machine.setMaxDiskLatencyNanos(100 * Scheduler.NANOS_PER_MS);
        machine.start();
        scenario.scheduler.runFor(3000);

        var replicas = machine.getNodes().getFirst().getReplicas();
        assertThat(replicas).allMatch(replica -> replica.getLeaderTerm() == 0);
        scenario.cluster.waitUntil(
                "the node leads", () -> replicas.stream().anyMatch(replica -> replica.getLeaderTerm() > 0));
        assertThat(replicas)
                .anyMatch(replica -> replica.getShardId() == shardId
                        && replica.getReplica().getStatus().appliedIndex() == 0);
        scenario.waitUntilSettled();
        scenario.finishAndCheck();
    }

    private long measureMaxWaitMs(long seed, Fault fault) {
        scenario = new Scenario(seed, Scenario.createSpec(MACHINE_COUNT));
        scheduler = scenario.scheduler;
        maxWaitMs = 0;
        isStopped = false;
        List<SimulatedMachine> machines = new ArrayList<>(scenario.cluster.getMachines());
        for (SimulatedMachine machine : machines) {
            scenario.createMailbox(machine.getName(), machine, "group");
            sendInTurn(scenario.openStream(machine.getName()), scheduler.getNowMs());
            moveRepeatedly(machine.getName());
        }
        SimulatedMachine restarted = machines.remove(scheduler.getRandom().nextInt(MACHINE_COUNT));
        restarted.kill();
        scheduler.runFor(scheduler.drawLogUniform(1000, 4000));
        restarted.start();
        scheduler.runFor(scheduler.drawLogUniform(100, 4000));
        injectFault(fault, scheduler.drawElement(machines));
        scheduler.runFor(5000);
        scenario.cluster.removeFaults();
        scheduler.runFor(2000);
        isStopped = true;
        scenario.finishAndCheck();
        return maxWaitMs;
    }

    private void injectFault(Fault fault, SimulatedMachine machine) {
        scheduler.trace(() -> fault + " of " + machine);
        switch (fault) {
            case KILL -> machine.kill();
            case FREEZE -> machine.pause();

            case ISOLATION -> scenario.cluster.getNetwork().isolateHost(machine.getHost());
        }
    }

    /** Keeps one message unacknowledged, which was sent at {@code sentMs}. */
    private void sendInTurn(SendStream stream, long sentMs) {
        long waitMs = scheduler.getNowMs() - sentMs;
        maxWaitMs = Math.max(maxWaitMs, waitMs);
        if (stream.getUnansweredCount() > 0) {
            scheduler.scheduleMs(POLL_PERIOD_MS, () -> sendInTurn(stream, sentMs));
        } else if (!isStopped) {
            scheduler.trace(() -> stream + " waited " + waitMs + " ms");
            assertThat(stream.getFailure()).isNull();
            stream.sendMessage(20);
            sendInTurn(stream, scheduler.getNowMs());
        }
    }

    /** A move to the failed machine may be refused. */
    private void moveRepeatedly(String mailbox) {
        scheduler.scheduleMs(scheduler.drawLogUniform(50, 2000), () -> {
            if (!isStopped) {
                var _ = scenario.startMove(mailbox, scheduler.drawElement(scenario.cluster.getMachines()))
                        .whenComplete((_, _) -> moveRepeatedly(mailbox));
            }
        });
    }
}
