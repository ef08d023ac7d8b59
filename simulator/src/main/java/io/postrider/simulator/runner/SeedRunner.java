package io.postrider.simulator.runner;

import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.environment.TraceLoggerProvider;
import io.postrider.simulator.harness.Coverage;
import io.postrider.simulator.harness.SeededRun;
import io.postrider.simulator.verdict.VerdictSimulation;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;

/** Runs a range of seeds on several threads, or replays one seed with a trace. */
@CommandLine.Command(
        name = "simulate",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = "Runs the production classes in a deterministic simulation and checks the promises.")
public final class SeedRunner implements Callable<Integer> {
    private static final int PROGRESS_PERIOD_SEEDS = 10_000;

    @CommandLine.Option(names = "--seed", description = "The first seed.")
    long firstSeed;

    @CommandLine.Option(names = "--count", description = "The number of consecutive seeds.")
    long seedCount = 1;

    @CommandLine.Option(names = "--threads", description = "The number of seeds that run at once.")
    int threadCount = Runtime.getRuntime().availableProcessors();

    @CommandLine.Option(names = "--max-failures", description = "Stop after this many failed seeds.")
    int maxFailureCount = 20;

    @CommandLine.Option(names = "--trace", description = "Print faults, calls, commits, handler runs and log lines.")
    boolean tracing;

    @CommandLine.Option(names = "--coverage", description = "Print how often each situation occurred.")
    boolean printsCoverage;

    @CommandLine.Option(
            names = "--verdicts",
            description = "Run devices with watchdogs, and judge each alarm by the true send times.")
    boolean judgesVerdicts;

    private final AtomicLong startedCount = new AtomicLong();
    private final Coverage coverage = new Coverage();
    private long passedCount;
    private long failedCount;
    private long eventCount;
    private long simulatedMs;
    private long digest;

    public static void main(String[] arguments) {
        System.setProperty("slf4j.provider", TraceLoggerProvider.class.getName());
        System.setProperty("slf4j.internal.verbosity", "WARN");
        System.exit(new CommandLine(new SeedRunner()).execute(arguments));
    }

    @Override
    public Integer call() {
        if (seedCount < 1 || threadCount < 1) {
            System.err.println("--count " + seedCount + " and --threads " + threadCount + " must both be positive");
            return CommandLine.ExitCode.USAGE;
        }
        long startNanos = System.nanoTime();
        try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
            for (int index = 0; index < threadCount; index++) {
                executor.execute(this::runSeeds);
            }
        }
        if (printsCoverage) {
            coverage.getSortedCounts().forEach((situation, count) -> System.out.printf("%,15d %s%n", count, situation));
        }
        System.out.printf(
                Locale.ROOT,
                "%d seeds passed, %d failed: %,d events, %,d simulated seconds, %.1f s, digest %016x%n",
                passedCount,
                failedCount,
                eventCount,
                simulatedMs / 1000,
                (System.nanoTime() - startNanos) / 1e9,
                digest);
        return passedCount == seedCount ? 0 : 1;
    }

    private void runSeeds() {
        for (long index = startedCount.getAndIncrement(); index < seedCount; index = startedCount.getAndIncrement()) {
            SeededRun simulation =
                    judgesVerdicts ? new VerdictSimulation(firstSeed + index, null) : new Simulation(firstSeed + index);
            if (tracing) {
                simulation.getScheduler().setTraceOutput(System.out::println);
            }
            Throwable failure = null;
            try {
                simulation.run();
            } catch (RuntimeException | AssertionError | StackOverflowError error) {
                failure = error;
            }
            recordResult(firstSeed + index, simulation, failure);
        }
    }

    private synchronized void recordResult(long seed, SeededRun simulation, @Nullable Throwable failure) {
        Scheduler scheduler = simulation.getScheduler();
        coverage.addAll(simulation.getCoverage());
        eventCount += scheduler.getEventCount();
        simulatedMs += scheduler.getNowMs();
        digest += scheduler.getDigest();
        if (failure == null) {
            if (++passedCount % PROGRESS_PERIOD_SEEDS == 0) {
                System.err.println(passedCount + " seeds passed");
            }
            return;
        }
        System.out.println("seed " + seed + " failed at " + scheduler.getNowMs() + " ms: " + failure);
        System.out.println("  replay: bin/simulate --seed " + seed
                + (judgesVerdicts ? " --verdicts --trace  # " + simulation : " --trace"));
        if (seedCount == 1) {
            failure.printStackTrace(System.out);
        }
        if (++failedCount >= maxFailureCount) {
            startedCount.set(seedCount);
        }
    }
}
