package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.history.ReplayOptions;
import io.postrider.protocol.history.Retention;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.runtime.Role;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.engine.Invocation;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.harness.ObservedReplica;
import io.postrider.simulator.harness.SimulatedClient;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.history.GroupHistory;
import io.postrider.simulator.history.SenderHistory;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * One device sends the same heartbeats to a mailbox with a live watchdog, and to one with only retention on another shard, through
 * random faults. A replay of the second must find the same silences. {@code -DreplaySeedCount} runs more seeds.
 */
final class RandomReplayTest {
    private static final String LIVE = "rig/live";
    private static final String RECORDED = "rig/recorded";
    private static final String WATCHDOG = "watchdog";
    private static final String FAULTY = "faulty";
    private static final int TIMEOUT_MS = 4000;
    private static final int PERIOD_MS = 200;
    private static final int ROUND_COUNT = 8;

    private enum Incident {
        SILENCE,
        MOVE,
        PAUSE,
        FAILOVER,
        FULL_OUTAGE
    }

    private Scenario scenario;
    private SenderHistory device;
    private int heartbeatCount;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("replaySeedCount", 24));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void replayFindsTheSilencesOfTheLiveWatchdog(long seed) {
        startCluster(seed);
        List<Integer> expectedIndexes = new ArrayList<>();
        for (int round = 0; round < ROUND_COUNT; round++) {
            sendHeartbeats();
            Incident incident = scenario.scheduler.drawElement(List.of(Incident.values()));
            if (incident == Incident.SILENCE) {
                expectedIndexes.add(heartbeatCount);
            }
            runIncident(incident);
        }
        sendHeartbeats();
        expectedIndexes.add(heartbeatCount);
        runIncident(Incident.SILENCE);

        GroupHistory replayed = replayWatchdog();

        assertThat(listAlarmIndexes(replayed)).isEqualTo(expectedIndexes);
        assertThat(replayed.runs).allMatch(run -> run.getEffects().stream().noneMatch(Effect.Log.class::isInstance));
        scenario.finishAndCheck();
        assertThat(listAlarmIndexes(scenario.history.findMailbox(LIVE).getGroup(WATCHDOG)))
                .isEqualTo(expectedIndexes);
    }

    private void startCluster(long seed) {
        scenario = new Scenario(seed, Scenario.createSpec(3));
        scenario.cluster.getHandlers().setBehavior(RandomReplayTest::runWatchdog);
        createMailbox(LIVE, 0, defineWatchdog("version 1"));
        createMailbox(RECORDED, 1, HandlerRuntime.defineGroup("recorder", "version 1", 0, null));
        SimulatedClient client = scenario.cluster.addClient(Role.OPERATOR);
        client.router().getSendContext().reporter.isGateway = seed % 2 == 0;
        device = scenario.history.openSender(client, null);
        scenario.cluster.waitUntil("the sender is open", device::isOpen);
    }

    private static void runWatchdog(Run run) {
        Invocation invocation = run.getInvocation();
        if (new String(invocation.definition().code().content(), StandardCharsets.UTF_8).equals(FAULTY)) {
            run.throwError("bad code");
        } else if (invocation.handler() == Handler.TIMER) {
            run.emitEffect(new Effect.Log("run " + run.getId()));
        } else if (invocation.handler() == Handler.MESSAGE) {
            run.setDurationMs(2);
            run.emitEffect(new Effect.SetTimer("silence", TIMEOUT_MS, false));
        }
    }

    private void createMailbox(String name, int machineIndex, GroupSpec group) {
        Target target = Target.ofMachine(scenario.getMachine(machineIndex).getName());
        scenario.cluster.await(scenario.operator.createMailbox(
                new MailboxSpec(name, target, List.of(group), null, Retention.ofBytes(1L << 40))));
    }

    private static GroupSpec defineWatchdog(String source) {
        return HandlerRuntime.defineGroup(
                WATCHDOG,
                source,
                Handler.MESSAGE.getMask() | Handler.TIMER.getMask(),
                GroupSpec.ErrorPolicy.DEAD_LETTER);
    }

    /** They outlast the holds of the previous fault, in which the silences of a plain HTTP device do not count. */
    private void sendHeartbeats() {
        for (int count = 0; count < 40; count++) {
            sendHeartbeat();
            scenario.scheduler.runFor(PERIOD_MS);
        }
    }

    private void sendHeartbeat() {
        heartbeatCount++;
        List.of(LIVE, RECORDED).forEach(name -> device.getStream(name).sendMessage(20));
        List.of(LIVE, RECORDED).forEach(name -> scenario.waitUntilAnswered(device.getStream(name)));
    }

    private void runIncident(Incident incident) {
        List<SimulatedMachine> machines = scenario.cluster.getMachines();
        ObservedReplica replica = scenario.cluster.findLeader(scenario.history.findMailbox(RECORDED).shardId);
        SimulatedMachine leader =
                replica == null ? machines.getLast() : replica.getNode().getMachine();
        long durationMs = scenario.scheduler.drawLogUniform(300, 2 * TIMEOUT_MS);
        switch (incident) {
            case SILENCE -> scenario.scheduler.runFor(2 * TIMEOUT_MS);
            case MOVE -> {
                var _ = scenario.startMove(RECORDED, drawDestination());
            }
            case PAUSE -> {
                leader.pause();
                scenario.scheduler.scheduleMs(durationMs, leader::resume);
            }
            case FAILOVER -> {
                leader.cutPower();
                scenario.scheduler.scheduleMs(durationMs, leader::start);
            }
            case FULL_OUTAGE -> {
                machines.forEach(SimulatedMachine::cutPower);
                scenario.scheduler.scheduleMs(durationMs, scenario.cluster::startMachines);
            }
        }
    }

    private void moveRecordedMailbox() {
        scenario.moveMailbox(RECORDED, drawDestination());
    }

    private SimulatedMachine drawDestination() {
        return scenario.getMachine(scenario.scheduler.getRandom().nextInt(1, 3));
    }

    private GroupHistory replayWatchdog() {
        Selector selector = Selector.of(RECORDED);
        scenario.cluster.await(scenario.operator.attachGroup(
                selector, List.of(defineWatchdog("version 1")), ReplayOptions.FROM_START));
        GroupHistory group = scenario.history.findMailbox(RECORDED).getGroup(WATCHDOG);
        if (scenario.scheduler.drawChance(0.5)) {
            scenario.cluster.await(
                    scenario.operator.replaceGroup(selector, defineWatchdog(FAULTY), ReplayOptions.FROM_START));
            moveRecordedMailbox();
            scenario.assertFailure(scenario.operator.waitUntilHandled(selector), ErrorCode.GROUP_SUSPENDED, "bad code");
        } else {
            moveRecordedMailbox();
        }
        scenario.cluster.await(scenario.operator.detachGroup(selector, WATCHDOG, false));
        return group;
    }

    /** Returns the number of messages that precede each alarm. */
    private static List<Integer> listAlarmIndexes(GroupHistory group) {
        List<Integer> indexes = new ArrayList<>();
        int messageCount = 0;
        for (Run run : group.runs) {
            messageCount += run.getInvocation().handler() == Handler.MESSAGE ? 1 : 0;
            if (run.getInvocation().handler() == Handler.TIMER) {
                indexes.add(messageCount);
            }
        }
        return indexes;
    }
}
