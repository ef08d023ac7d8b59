package io.postrider.bench.command;

import io.postrider.bench.cluster.BenchCluster;
import io.postrider.bench.cluster.CpuMeter;
import io.postrider.bench.cluster.Processes;
import io.postrider.bench.cluster.StageMeter;
import io.postrider.bench.load.Gate;
import io.postrider.bench.load.LoadPhase;
import io.postrider.bench.load.LoadResult;
import io.postrider.bench.load.Progress;
import io.postrider.bench.load.Report;
import io.postrider.bench.load.RunClock;
import io.postrider.bench.shapes.Shape;
import io.postrider.bench.shapes.ShapeRun;
import io.postrider.server.local.LocalClusterOptions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "shapes",
        description =
                "Draws workloads and machine sizes from seeds, and times each on cold nodes at a third of its capacity.")
final class ShapesBenchmark extends Benchmark {
    private static final int CAPACITY_DIVISOR = 3;
    private static final int DEFAULT_SECONDS = 30;
    private static final int MAX_RAMP_SECONDS = 5;
    private static final int THREAD_COUNT = 3;

    @Option(
            names = "--count",
            paramLabel = "N",
            converter = PositiveInteger.class,
            description = "Number of shapes, with consecutive seeds (default: ${DEFAULT-VALUE}).")
    int shapeCount = 1;

    @Option(
            names = "--set",
            split = ",",
            paramLabel = "DIMENSION=VALUE",
            description = "Fix a dimension, such as timers=none.")
    Map<String, String> overrides = new LinkedHashMap<>();

    private final List<Shape> shapes = new ArrayList<>();

    private record Measurement(Shape shape, LoadResult result, String stageLine) {
        double getP99Ms() {
            return result.window().output().getPercentileMs(99);
        }

        String formatLine() {
            return "seed %d at %d messages/s%s, p50/p99/max ms: first %d s %s, next %d s %s"
                    .formatted(
                            shape.seed(),
                            result.phase().rate(),
                            result.isSustained() ? "" : " NOT SUSTAINED",
                            result.phase().getWarmUpSeconds(),
                            result.warmUp().output().formatPercentiles(),
                            result.phase().measuredSeconds(),
                            result.window().output().formatPercentiles());
        }
    }

    @Override
    void prepareOptions() {
        for (String flag : List.of("--machines", "--nodes-per-machine")) {
            checkUsage(
                    !spec.commandLine().getParseResult().hasMatchedOption(flag),
                    flag + " is a dimension of the shape; use --set");
        }
        try {
            IntStream.range(0, shapeCount).forEach(index -> shapes.add(Shape.drawShape(seed + index, overrides)));
        } catch (IllegalArgumentException exception) {
            checkUsage(false, "--set: " + exception.getMessage());
        }
    }

    @Override
    void runBenchmark(Report report) {
        List<Measurement> measurements = new ArrayList<>();
        for (Shape shape : shapes) {
            Progress.printLine("%s", shape);
            Gate shapeGate = new Gate();
            try {
                measurements.add(
                        measureShape(shape, shapeGate, report.addRow("shapes").addFigure("shape", shape.toString())));
            } catch (RuntimeException failure) {
                shapeGate.addViolation("the run did not finish: " + failure);
            }
            shapeGate.listViolations().stream()
                    .limit(2)
                    .forEach(violation -> gate.addViolation("seed " + shape.seed() + ": " + violation));
            if (shapeGate.isExact()) {
                summaryLines.add(measurements.getLast().formatLine());
                Progress.printLine(
                        "%s; %s", summaryLines.getLast(), measurements.getLast().stageLine());
            }
        }
        report.addFigure(
                "sustained",
                measurements.stream()
                        .allMatch(measurement -> measurement.result().isSustained()));
        measurements.stream()
                .max(Comparator.comparingDouble(Measurement::getP99Ms))
                .ifPresent(worst -> {
                    report.addFigure("worstSeed", worst.shape().seed())
                            .addFigure("worstLatencyP99Ms", worst.getP99Ms());
                    summaryLines.add("worst p99 " + worst.getP99Ms() + " ms: " + worst.shape());
                    summaryLines.add(worst.stageLine());
                });
    }

    private Measurement measureShape(Shape shape, Gate shapeGate, Report row) {
        int shapeRate;
        if (rate == null) {
            int capacity = runOnCluster(shape, 0, shapeGate, new Report(), (_, run) -> run.measureCapacity());
            row.addFigure("capacity", capacity);
            shapeRate = Math.max(1, capacity / CAPACITY_DIVISOR);
        } else {
            shapeRate = rate;
        }
        int seconds = Objects.requireNonNullElse(durationSeconds, DEFAULT_SECONDS);
        LoadPhase phase = LoadPhase.withWarmUp(
                        shapeRate,
                        Objects.requireNonNullElse(warmUpSeconds, 2 * Math.min(seconds, DEFAULT_SECONDS)),
                        seconds,
                        shape.effectInterval())
                .limitRamp(MAX_RAMP_SECONDS)
                .withBursts(shape.burstFactor());
        return runOnCluster(shape, phase.getWarmUpSeconds() + seconds, shapeGate, row, (cluster, run) -> {
            StageMeter stageMeter = new StageMeter(cluster.getClient());
            stageMeter.startMeasurement();
            LoadResult result = run.measureLatency(phase, new CpuMeter(cluster::readServerCpuSeconds), row);
            return new Measurement(shape, result, stageMeter.finishMeasurement(row));
        });
    }

    private <T> T runOnCluster(
            Shape shape, int runSeconds, Gate shapeGate, Report row, BiFunction<BenchCluster, ShapeRun, T> measure) {
        try (BenchCluster cluster =
                new BenchCluster(clusterOptions, settings -> configureMachines(shape, settings, row), shapeGate)) {
            T result;
            long startMicros = RunClock.getMicros();
            try (ShapeRun run = new ShapeRun(
                    shape,
                    cluster.createLoadContext(THREAD_COUNT, shape.seed()),
                    cluster.getPrefix(),
                    cluster.listLocations(),
                    runSeconds)) {
                row.addFigure("setupMs", RunClock.toMillis(RunClock.getMicros() - startMicros));
                result = measure.apply(cluster, run);
            }
            cluster.finishScenario(row);
            return result;
        }
    }

    /** Gives each machine its own CPUs while they last, and the generator the rest. */
    private void configureMachines(Shape shape, LocalClusterOptions settings, Report row) {
        List<Integer> cpus = clusterOptions.listServerCpus();
        int coreCount = shape.coresPerMachine();
        int usedCount = shape.machines() * coreCount;
        settings.setMachineCount(shape.machines())
                .setSiteCount(shape.machines())
                .setNodesPerMachine(shape.nodesPerMachine())
                .setMachineCpus(IntStream.range(0, shape.machines())
                        .mapToObj(machine -> IntStream.range(0, coreCount)
                                .mapToObj(core -> cpus.get((machine * coreCount + core) % cpus.size()))
                                .distinct()
                                .toList())
                        .toList());
        row.addFigure("machinesShareCpus", usedCount > cpus.size());
        if (!clusterOptions.hasGeneratorCpus()) {
            Processes.setOwnCpus(cpus.stream()
                    .skip(usedCount < cpus.size() ? usedCount : 0)
                    .map(String::valueOf)
                    .collect(Collectors.joining(",")));
        }
    }
}
