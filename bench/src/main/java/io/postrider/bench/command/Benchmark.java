package io.postrider.bench.command;

import io.postrider.bench.cluster.ClusterOptions;
import io.postrider.bench.load.Gate;
import io.postrider.bench.load.Progress;
import io.postrider.bench.load.Report;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The flags, gate, output and exit code that all benchmarks share. */
abstract class Benchmark implements Callable<Integer> {
    final Gate gate = new Gate();

    /** The last lines on standard error, if the run is exact. */
    final List<String> summaryLines = new ArrayList<>();

    @Mixin
    final ClusterOptions clusterOptions = new ClusterOptions();

    @Option(
            names = "--seed",
            paramLabel = "N",
            description = "Seed of the traffic, defects, moves and faults (default: random).")
    long seed = new SplittableRandom().nextInt(Integer.MAX_VALUE);

    @Option(names = "--rate", paramLabel = "N", converter = PositiveInteger.class, description = "Messages per second.")
    @Nullable
    Integer rate;

    @Option(
            names = "--duration-seconds",
            paramLabel = "N",
            converter = PositiveInteger.class,
            description = "Length of the measured window.")
    @Nullable
    Integer durationSeconds;

    @Option(
            names = "--warm-up-seconds",
            paramLabel = "N",
            converter = PositiveInteger.OrZero.class,
            description = "Unmeasured load before the window.")
    @Nullable
    Integer warmUpSeconds;

    @Option(names = "--json", description = "Print the result as one JSON object.")
    boolean json;

    @Spec
    @SuppressWarnings("NullAway.Init") // Injected by picocli.
    CommandSpec spec;

    /** Runs the load, reports violations to {@link #gate}, and adds the figures to {@code report}. */
    abstract void runBenchmark(Report report);

    /** Checks and completes the flags before a cluster starts. */
    void prepareOptions() {}

    boolean mustSustainLoad() {
        return true;
    }

    @Override
    public Integer call() {
        prepareOptions();
        Progress.printLine("seed %d", seed);
        Report report = new Report();
        try {
            runBenchmark(report);
        } catch (RuntimeException failure) {
            gate.addViolation("the scenario did not finish: " + failure.getMessage());
            throw failure;
        } finally {
            report.printResult(spec.commandLine().getOut(), json, seed, gate);
        }
        if (!gate.isExact()) {
            spec.commandLine()
                    .getErr()
                    .println("NOT EXACT: " + gate.listViolations().getFirst());
            return ExitCode.SOFTWARE;
        }
        summaryLines.forEach(spec.commandLine().getErr()::println);
        return report.isSustained() || !mustSustainLoad() ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    final void checkUsage(boolean valid, String message) {
        if (!valid) {
            throw new ParameterException(spec.commandLine(), message);
        }
    }
}
