package io.postrider.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** {@code -Dreplication.firstSeed}, {@code -Dreplication.seedCount} and {@code -Dreplication.trace} replay or extend it. */
class ReplicationFaultTest {
    private interface SeededRun {
        void runSeed(long seed) throws IOException;
    }

    @Test
    void replicasAgreeAndConvergeUnderRandomFaults() {
        checkSeeds(200, seed -> new RandomFaultRun(seed).runRounds());
    }

    @Test
    void storeKeepsDurableChangesThroughRepeatedCrashes() {
        checkSeeds(200, seed -> new StoreCrashRun(seed).runCrashes());
    }

    @Test
    void seedDeterminesTheRun() {
        assertThat(new RandomFaultRun(1).runRounds()).isEqualTo(new RandomFaultRun(1).runRounds());
    }

    private static void checkSeeds(long defaultCount, SeededRun run) {
        long firstSeed = Long.getLong("replication.firstSeed", 0);
        List<String> failures = LongStream.range(
                        firstSeed, firstSeed + Long.getLong("replication.seedCount", defaultCount))
                .parallel()
                .mapToObj(seed -> findFailure(run, seed))
                .filter(Objects::nonNull)
                .toList();
        assertThat(failures.stream().limit(20))
                .as("%d seeds failed", failures.size())
                .isEmpty();
    }

    private static String findFailure(SeededRun run, long seed) {
        try {
            run.runSeed(seed);
            return null;
        } catch (IOException | RuntimeException | AssertionError failure) {
            return "\nseed " + seed + ": " + failure + " at "
                    + Arrays.stream(failure.getStackTrace())
                            .filter(frame -> frame.getClassName().startsWith("io."))
                            .limit(6)
                            .toList();
        }
    }
}
