package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.model.Target;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares alarms with silences on random paths, which share relays and form cycles. {@code -Dwatchdog.seedCount} extends it. */
class RandomTopologyTest {
    enum Fault {
        NONE,
        ROLLBACK,
        MOVE,
        SELF_MOVE,
        SLOW_HANDLER,
        CLIENT_PARTITION,
        PAUSE,
        KILL
    }

    static Stream<Arguments> listCases() {
        return Stream.of(Fault.values())
                .flatMap(fault -> WatchdogTest.listSeeds().mapToObj(seed -> Arguments.of(fault, seed)));
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void alarmsMatchSilences(Fault fault, long seed) {
        // K11: timers count from the end of a batch. LateRunTest has the strict check for a slow run.
        ToLongFunction<Run> getSilenceStartMs = fault == Fault.SLOW_HANDLER ? Run::getBatchEndMs : Run::getStartMs;
        Scenario scenario = new Scenario(seed, ClusterSpec.ofMachines(3));
        WatchdogOracle oracle = new WatchdogOracle(scenario);
        SplittableRandom random = new SplittableRandom(seed);
        int mailboxCount = random.nextInt(1, 8);
        for (int index = 0; index < mailboxCount; index++) {
            scenario.createMailbox("m" + index, scenario.getMachine(random.nextInt(3)), "group");
        }
        Supplier<String> drawName = () -> "m" + random.nextInt(mailboxCount);
        List<WatchdogOracle.Device> devices = new ArrayList<>();
        for (int count = random.nextInt(2, 7); count > 0; count--) {
            devices.add(oracle.startDevice(
                    Stream.generate(drawName).limit(random.nextInt(1, 5)).toArray(String[]::new)));
        }
        scenario.scheduler.runFor(3000);
        for (int episode = 0; episode < 4; episode++) {
            for (WatchdogOracle.Device device : devices) {
                if (random.nextBoolean()) {
                    scenario.scheduler.scheduleMs(
                            random.nextInt(2000), () -> device.startSilence(random.nextInt(300, 3000)));
                }
            }
            scenario.scheduler.runFor(random.nextInt(2500));
            String name = drawName.get();
            SimulatedMachine machine = scenario.getMachine(random.nextInt(3));
            switch (fault) {
                case NONE -> {}
                case ROLLBACK -> oracle.runHook = run -> run.setDurationMs(random.nextInt(50) == 0 ? 25 : 0);
                case MOVE -> scenario.moveMailbox("*", machine);
                case SELF_MOVE ->
                    oracle.runHook = run -> {
                        if (random.nextInt(20) == 0) {
                            Target target = Target.ofMachine(
                                    scenario.getMachine(random.nextInt(3)).getName());
                            run.emitEffect(
                                    new Effect.MoveMailbox(run.getInvocation().mailbox(), target));
                        }
                    };
                case SLOW_HANDLER ->
                    oracle.runHook = run -> run.setDurationMs(
                            run.getInvocation().mailbox().equals(name) && random.nextInt(15) == 0 ? 500 : 0);
                case CLIENT_PARTITION ->
                    scenario.cluster
                            .getNetwork()
                            .isolateHost(devices.get(random.nextInt(devices.size()))
                                    .sender
                                    .client
                                    .host());
                case PAUSE -> machine.pause();
                case KILL -> machine.kill();
            }
            scenario.scheduler.runFor(random.nextInt(300, 3000));
            oracle.runHook = _ -> {};
            scenario.cluster.removeFaults();
            scenario.scheduler.runFor(20_000);
        }
        assertThat(oracle.listFalseAlarms())
                .as("false alarms with %s, seed %d", fault, seed)
                .isEmpty();
        assertThat(oracle.listMissedAlarms(getSilenceStartMs))
                .as("missed alarms with %s, seed %d", fault, seed)
                .isEmpty();
        devices.forEach(device -> device.isSending = false);
        scenario.finishAndCheck();
    }
}
