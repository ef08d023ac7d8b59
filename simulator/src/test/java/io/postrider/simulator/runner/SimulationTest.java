package io.postrider.simulator.runner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.postrider.simulator.harness.Coverage;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SimulationTest {
    private static final int QUICK_SEED_COUNT = 180;

    @Test
    void quickSeedsPassAndReachTheHardCases() {
        Coverage coverage = new Coverage();
        LongStream.range(0, QUICK_SEED_COUNT)
                .parallel()
                .mapToObj(SimulationTest::runSeed)
                .forEachOrdered(coverage::addAll);
        assertThat(coverage.getSortedCounts())
                .containsKeys(
                        "completed move",
                        "action site loss",
                        "action region cut",
                        "service at a cut-off site",
                        "move with several chunks",
                        "AbortMove",
                        "CancelReservation",
                        "FailRun",
                        "FailSends",
                        "Tick",
                        "dead letter",
                        "checkpoint",
                        "snapshot restore",
                        "refusal BACKLOG_FULL",
                        "refusal NOT_ARRIVED",
                        "send failure SENDER_FENCED",
                        "data loss by old disk",
                        "data loss by old directory",
                        "data loss by running copy",
                        "exit of a superseded process",
                        "data loss by empty disk",
                        "data loss by corrupt file",
                        "data loss by destroyed machine");
    }

    @Test
    void seedsThatOnceFailedPass() throws IOException {
        List<String> lines = Files.readAllLines(Path.of("src/test/resources/regression-seeds.txt"));
        List<Long> seeds = lines.stream()
                .filter(line -> !line.startsWith("#"))
                .flatMap(line -> Arrays.stream(line.split(" ", -1)))
                .map(Long::valueOf)
                .toList();
        assertThat(seeds).isNotEmpty();
        seeds.parallelStream().filter(seed -> seed >= QUICK_SEED_COUNT).forEach(SimulationTest::runSeed);
    }

    @Test
    void tracingDoesNotChangeARun() {
        for (long seed = 0; seed < 5; seed++) {
            Simulation plain = new Simulation(seed);
            Simulation traced = new Simulation(seed);
            traced.getScheduler().setTraceOutput(_ -> {});
            plain.run();
            traced.run();
            assertThat(traced.getScheduler().getDigest())
                    .isEqualTo(plain.getScheduler().getDigest());
        }
    }

    /** Another JVM has other identity hashes, and another iteration order of {@code Set.of} and {@code Map.of}. */
    @Test
    void anotherJvmReplaysTheSameEvents() throws Exception {
        int seedCount = 10;
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:TieredStopAtLevel=1",
                        "-cp",
                        System.getProperty("java.class.path"),
                        SeedRunner.class.getName(),
                        "--count=" + seedCount,
                        "--threads=1")
                .redirectErrorStream(true)
                .start();
        long digest = 0;
        for (long seed = 0; seed < seedCount; seed++) {
            Simulation simulation = new Simulation(seed);
            simulation.run();
            digest += simulation.getScheduler().getDigest();
        }
        assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                .contains("digest " + HexFormat.of().toHexDigits(digest));
        assertThat(process.waitFor()).isZero();
    }

    private static Coverage runSeed(long seed) {
        Simulation simulation = new Simulation(seed);
        assertThatCode(simulation::run)
                .as("bin/simulate --seed %d --trace", seed)
                .doesNotThrowAnyException();
        return simulation.getCoverage();
    }
}
