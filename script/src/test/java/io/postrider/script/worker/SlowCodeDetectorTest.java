package io.postrider.script.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.script.Fixtures;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SlowCodeDetectorTest {
    private static final long TICK_MICROS = Watchdog.TICK_NS / 1000;

    private final GroupDefinition fast = Fixtures.defineGroup("{ onMessage() {} }");
    private final GroupDefinition slow = Fixtures.defineGroup("{ onMessage() { compute(); } }");
    private long nowMicros;
    private final SlowCodeDetector detector = new SlowCodeDetector(() -> nowMicros * 1000);
    private final Set<String> reportedHashes = new HashSet<>();

    @Test
    void reportsOnlyTheSlowOneOfInterleavedCode() {
        for (int index = 0; index < 20; index++) {
            runTask(fast, 1, 2);
            runTask(slow, 1, 1000);
        }
        assertThat(reportedHashes).containsExactly(slow.codeHash());
    }

    @Test
    void ignoresPausesAndLongTasksOfFastRuns() {
        for (int index = 0; index < 1000; index++) {
            runTask(fast, 1, index % 10 < 2 ? 50_000 : 2);
            runTask(fast, 4000, 8000);
        }
        assertThat(reportedHashes).isEmpty();
    }

    private void runTask(GroupDefinition definition, int runCount, long durationMicros) {
        long startTick = nowMicros / TICK_MICROS;
        detector.beginTask(definition);
        nowMicros += durationMicros;
        if (detector.endTask(definition, runCount, nowMicros / TICK_MICROS != startTick)) {
            reportedHashes.add(definition.codeHash());
        }
    }
}
