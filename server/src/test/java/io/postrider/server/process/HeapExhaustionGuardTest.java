package io.postrider.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapExhaustionGuardTest {
    private static final int EXIT_STATUS = 42;

    @ParameterizedTest
    @CsvSource({
        "1000, 900, 99, 5",
        // The node still does useful work.
        "1000, 500, 99, 0",
        // Something other than a full heap requests the collections.
        "1000, 900, 60, 0",
        "20000, 19900, 99, 4"
    })
    void reportsRepeatedCollectionsOfAFullHeap(int periodMs, int collectionMs, int livePercent, int expectedCount) {
        HeapExhaustionGuard guard = new HeapExhaustionGuard();

        int collectionCount = IntStream.range(0, 100)
                .filter(count -> guard.addSample(new HeapExhaustionGuard.Sample(
                        (long) periodMs * count, count, (long) collectionMs * count, livePercent)))
                .findFirst()
                .orElse(0);

        assertThat(collectionCount).isEqualTo(expectedCount);
    }

    @Test
    void endsAProcessThatTheJvmWouldKeepCollecting() throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-Xmx128m",
                        "-Xmn12m",
                        "-XX:+UseSerialGC",
                        "-cp",
                        System.getProperty("java.class.path"),
                        FullHeap.class.getName())
                .inheritIO()
                .start();
        try {
            assertThat(process.waitFor(2, TimeUnit.MINUTES)).isTrue();
            assertThat(process.exitValue()).isEqualTo(EXIT_STATUS);
        } finally {
            process.destroyForcibly();
        }
    }

    /** Fills the old generation and half of the young one, and then allocates only garbage. */
    static final class FullHeap {
        static volatile Object retained;
        static volatile Object garbage;

        private FullHeap() {}

        public static void main(String[] arguments) {
            Thread.setDefaultUncaughtExceptionHandler(
                    (thread, _) -> Runtime.getRuntime().halt(thread.getName().equals("heap-guard") ? EXIT_STATUS : 1));
            HeapExhaustionGuard.start();
            // Each of these arrays has 64 bytes.
            for (int count = 0; count < (118 << 20) / 64; count++) {
                Object[] node = new Object[12];
                node[0] = retained;
                retained = node;
            }
            while (true) {
                garbage = new byte[1024];
            }
        }
    }
}
