package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.model.Handler;
import io.postrider.simulator.engine.EngineFaults;
import io.postrider.simulator.engine.Invocation;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.harness.ClusterSpec;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** However backlogs, failures and evictions divide a group's runs into tasks, its expirations have the order of a sequential model. */
class EventOrderTest {
    /** A group that is late lengthens shorter periods. */
    private static final int MIN_STEP_MS = 100;

    private record Timer(long dueMs, long repeatMs) {}

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void randomTimersExpireInTheOrderOfTheirDueTimes(int seed) {
        Scenario scenario = new Scenario(seed, ClusterSpec.ofMachines(3));
        scenario.createMailbox("rig", scenario.getMachine(0), "check");
        List<Run> runs = new ArrayList<>();
        Set<Long> failedTimesMs = new HashSet<>();
        scenario.cluster.getHandlers().setFaults(new EngineFaults(0.05, 0.005, 0.0005, 2000));
        scenario.cluster.getHandlers().setBehavior(run -> {
            long nowMs = run.getInvocation().nowMs();
            if (nowMs % 199 == 0 && failedTimesMs.add(nowMs)) {
                run.throwError("first attempt");
            } else {
                runs.add(run);
                drawEffects(run, seed % 2 == 0 ? 8 : 200);
            }
        });
        scenario.startTraffic(scenario.openStream("rig"), 3000);
        for (int round = 0; round < 3; round++) {
            scenario.scheduler.runFor(1000);
            IntStream.range(0, 3).forEach(index -> scenario.getMachine(index).pause());
            scenario.scheduler.runFor(1000);
            IntStream.range(0, 3).forEach(index -> scenario.getMachine(index).resume());
        }
        scenario.scheduler.runFor(2000);

        List<Run> lineage = Stream.iterate(runs.getLast(), Objects::nonNull, Run::getParent)
                .toList()
                .reversed();

        assertThat(lineage.stream().filter(run -> run.getInvocation().handler() == Handler.TIMER))
                .hasSizeGreaterThan(300);
        checkOrder(lineage);
    }

    /** A repeated run has the same effects. */
    private static void drawEffects(Run run, int nameCount) {
        Invocation invocation = run.getInvocation();
        SplittableRandom random =
                new SplittableRandom(invocation.nowMs() + invocation.timerName().hashCode());
        String name = "timer-" + random.nextInt(nameCount);
        boolean isMessage = invocation.handler() == Handler.MESSAGE;
        if (!isMessage && invocation.handler() != Handler.TIMER) {
            return;
        }
        switch (random.nextInt(10)) {
            case 0 -> run.emitEffect(new Effect.CancelTimer(name));
            case 1 -> run.emitEffect(new Effect.SetTimer(name, MIN_STEP_MS + random.nextInt(200), isMessage));
            case 2, 3, 4, 5 -> {
                if (isMessage) {
                    run.emitEffect(new Effect.SetTimer(name, random.nextInt(nameCount * 2), false));
                }
            }
            default -> {}
        }
    }

    private static void checkOrder(List<Run> lineage) {
        Map<String, Timer> timers = new TreeMap<>();
        for (Run run : lineage) {
            Invocation invocation = run.getInvocation();
            long nowMs = invocation.nowMs();
            if (invocation.handler() == Handler.TIMER) {
                Timer timer = timers.remove(invocation.timerName());
                assertThat(timer)
                        .as("%s", run)
                        .isNotNull()
                        .extracting(Timer::dueMs)
                        .isEqualTo(nowMs);
                if (timer.repeatMs() > 0) {
                    timers.put(invocation.timerName(), new Timer(nowMs + timer.repeatMs(), timer.repeatMs()));
                }
            }
            if (invocation.handler() == Handler.MESSAGE || invocation.handler() == Handler.TIMER) {
                assertThat(timers.values()).as("%s at %d", run, nowMs).allMatch(timer -> timer.dueMs() >= nowMs);
            }
            for (Effect effect : run.getEffects()) {
                if (effect instanceof Effect.SetTimer set) {
                    timers.put(set.name(), new Timer(nowMs + set.delayMs(), set.repeat() ? set.delayMs() : 0));
                } else if (effect instanceof Effect.CancelTimer cancel) {
                    timers.remove(cancel.name());
                }
            }
        }
    }
}
