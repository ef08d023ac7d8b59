package io.postrider.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** {@code -Dreplication.firstSeed}, {@code -Dreplication.seedCount} and {@code -Dreplication.trace} replay or extend it. */
class ReplicationFaultTest {
    @Test
    void replicasAgreeAndConvergeUnderRandomFaults() {
        long firstSeed = Long.getLong("replication.firstSeed", 0);
        List<String> failures = LongStream.range(firstSeed, firstSeed + Long.getLong("replication.seedCount", 200))
                .parallel()
                .mapToObj(ReplicationFaultTest::runSeed)
                .filter(Objects::nonNull)
                .toList();
        assertThat(failures.stream().limit(20))
                .as("%d seeds failed", failures.size())
                .isEmpty();
    }

    @Test
    void seedDeterminesTheRun() {
        assertThat(new RandomFaultRun(1).runRounds()).isEqualTo(new RandomFaultRun(1).runRounds());
    }

    private static String runSeed(long seed) {
        try {
            new RandomFaultRun(seed).runRounds();
            return null;
        } catch (RuntimeException | AssertionError failure) {
            return "\nseed " + seed + ": " + failure + " at "
                    + Arrays.stream(failure.getStackTrace())
                            .filter(frame -> frame.getClassName().startsWith("io."))
                            .limit(6)
                            .toList();
        }
    }
}
