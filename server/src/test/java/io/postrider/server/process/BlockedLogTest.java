package io.postrider.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

class BlockedLogTest {
    @TempDir
    Path directory;

    /** Logs more than a pipe and the buffer hold while its node, which cannot start, exits. */
    static final class VerboseNodeMain {
        private VerboseNodeMain() {}

        public static void main(String[] arguments) throws InterruptedException {
            Runtime.getRuntime().addShutdownHook(new Thread(() -> {
                for (int index = 0; index < 4; index++) {
                    LoggerFactory.getLogger(VerboseNodeMain.class).error("{}", "x".repeat(1 << 20));
                }
                System.out.println("logged");
                var _ = IO.readln();
            }));
            NodeMain.main(arguments);
        }
    }

    /** Exhausts the heap with reachable objects while its node, which cannot start, exits. */
    static final class ExhaustedNodeMain {
        private static Object[] retained = {};

        private ExhaustedNodeMain() {}

        public static void main(String[] arguments) throws InterruptedException {
            Runtime.getRuntime().addShutdownHook(new Thread(() -> {
                while (retained != null) {
                    retained = new Object[] {retained};
                }
            }));
            NodeMain.main(arguments);
        }
    }

    @Test
    void exhaustedHeapIsLogged() throws IOException {
        Process process = startNode(ExhaustedNodeMain.class);
        try (BufferedReader log = process.errorReader()) {
            assertThat(log.lines()).anyMatch(line -> line.contains("postrider: halting after an OutOfMemoryError"));
        } finally {
            process.destroyForcibly();
        }
    }

    private Process startNode(Class<?> mainClass) throws IOException {
        NodeOptions options = new NodeOptions(
                directory.resolve("missing.json").toString(),
                directory.toString(),
                List.of(),
                Map.of(),
                "127.0.0.1",
                "127.0.0.1",
                "region",
                "site",
                "machine",
                "");
        return new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx48m",
                        "-XX:+UseSerialGC",
                        "-cp",
                        System.getProperty("java.class.path"),
                        mainClass.getName(),
                        options.formatArgument())
                .start();
    }

    @Test
    void loggerDoesNotWaitForStandardError() throws IOException {
        Process process = startNode(VerboseNodeMain.class);
        try (BufferedReader log = process.errorReader()) {
            assertThat(CompletableFuture.supplyAsync(
                            () -> process.inputReader().lines().anyMatch("logged"::equals)))
                    .succeedsWithin(Duration.ofMinutes(1))
                    .isEqualTo(true);
            assertThat(CompletableFuture.supplyAsync(
                            () -> log.lines().anyMatch(line -> line.startsWith("postrider: dropped"))))
                    .succeedsWithin(Duration.ofMinutes(1))
                    .isEqualTo(true);
        } finally {
            process.destroyForcibly();
        }
    }
}
