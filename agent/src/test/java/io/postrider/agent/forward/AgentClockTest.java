package io.postrider.agent.forward;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.agent.spool.SpoolTable;
import io.postrider.agent.spool.TestSpool;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AgentClockTest {
    private static final long HOUR_MS = 3_600_000;

    private TestSpool spool;
    private long trueTimeMs = 1_800_000_000_000L;
    private long wallErrorMs;
    private long suspendedMs;

    private record OldHeartbeat(long timeMs) {}

    @BeforeEach
    void openSpool(@TempDir Path directory) throws IOException {
        spool = new TestSpool(directory);
    }

    @AfterEach
    void closeSpool() throws IOException {
        spool.close();
    }

    @ParameterizedTest
    @ValueSource(longs = {-HOUR_MS, HOUR_MS})
    void stepOfTheWallClockChangesNoTime(long stepMs) {
        AgentClock clock = startClock();
        alignClock(clock);
        wallErrorMs = stepMs;
        runTicks(clock, 5000);
        assertThat(clock.convertTime(clock.readTimeMs())).isEqualTo(trueTimeMs);
    }

    @ParameterizedTest
    @ValueSource(longs = {-HOUR_MS, HOUR_MS})
    void offlineStartWithAWrongClockKeepsTheTimesOfBothRuns(long errorMs) {
        AgentClock first = startClock();
        alignClock(first);
        long firstTrueMs = trueTimeMs;
        long firstMs = first.readTimeMs();
        runTicks(first, 1000);
        trueTimeMs += 60_000;
        wallErrorMs = errorMs;
        AgentClock second = startClock();
        long secondTrueMs = trueTimeMs;
        long secondMs = second.readTimeMs();
        runTicks(second, 1000);
        alignClock(second);
        assertThat(secondMs).isGreaterThan(firstMs);
        assertThat(second.convertTime(firstMs)).isEqualTo(firstTrueMs);
        assertThat(second.convertTime(secondMs)).isEqualTo(secondTrueMs);
    }

    @Test
    void runsThatNeverReachedTheClusterKeepTheirGapsAndOrder() {
        wallErrorMs = HOUR_MS;
        AgentClock clock = startClock();
        long firstMs = clock.readTimeMs();
        for (int restartCount = 0; restartCount < 100; restartCount++) {
            runTicks(clock, 1000);
            trueTimeMs += 100;
            clock = startClock();
        }
        alignClock(clock);
        assertThat(clock.convertTime(firstMs + 1000) - clock.convertTime(firstMs))
                .isEqualTo(1000);
        assertThat(trueTimeMs - clock.convertTime(firstMs)).isBetween(100_000L, 110_000L);
    }

    @Test
    void leadShrinksGraduallyAndLagIsSkipped() {
        AgentClock clock = startClock();
        alignClock(clock);
        assertThat(clock.correctError(-2000)).isZero();
        runTicks(clock, 10_000);
        assertThat(clock.readClusterTimeMs() - trueTimeMs).isEqualTo(-100);
        assertThat(clock.correctError(HOUR_MS)).isEqualTo(HOUR_MS);
        runTicks(clock, 10_000);
        assertThat(clock.convertTime(clock.readTimeMs()) - trueTimeMs).isEqualTo(HOUR_MS - 100);
    }

    @Test
    void suspensionOfTheMachineCounts() {
        AgentClock clock = startClock();
        trueTimeMs += HOUR_MS;
        suspendedMs = HOUR_MS;
        runTicks(clock, 100);
        assertThat(clock.readTimeMs()).isEqualTo(trueTimeMs);
    }

    @Test
    void timesOfAnOldSpoolAreThoseOfTheWallClock() {
        long oldTimeMs = trueTimeMs - HOUR_MS;
        spool.spool.openTable(SpoolTable.Id.CLOCK, OldHeartbeat.class).put("", new OldHeartbeat(oldTimeMs));
        AgentClock clock = startClock();
        alignClock(clock);
        assertThat(clock.getLastHeartbeatMs()).isEqualTo(oldTimeMs);
        assertThat(clock.convertTime(oldTimeMs)).isEqualTo(oldTimeMs);
    }

    private AgentClock startClock() {
        long bootTimeMs = trueTimeMs;
        SystemClocks system = new SystemClocks() {
            @Override
            long readMonotonicMs() {
                return trueTimeMs - bootTimeMs - suspendedMs;
            }

            @Override
            long readWallClockMs() {
                return trueTimeMs + wallErrorMs;
            }

            @Override
            long measureSuspendedMs() {
                return suspendedMs;
            }
        };
        return new AgentClock(system, spool.spool.openTable(SpoolTable.Id.CLOCK, AgentClock.Heartbeat.class), 0);
    }

    private void alignClock(AgentClock clock) {
        assertThat(clock.correctError(trueTimeMs - clock.readClusterTimeMs())).isZero();
    }

    private void runTicks(AgentClock clock, long durationMs) {
        for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 100) {
            trueTimeMs += 100;
            clock.runTick();
        }
        clock.saveHeartbeat();
    }
}
