package io.postrider.bench.kafka;

import io.postrider.bench.cluster.Processes;
import io.postrider.bench.load.BackgroundTask;
import io.postrider.bench.load.Gate;
import io.postrider.bench.load.LoadResult;
import io.postrider.bench.load.Progress;
import io.postrider.bench.load.Report;
import io.postrider.bench.peer.PeerBenchmark;
import io.postrider.bench.peer.PeerTraffic;
import io.postrider.server.local.Directories;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** The counterpart of {@code postrider bench peer}, with the same generator, search and output. */
@Command(
        name = "run",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = "The peer workload on Kafka Streams.")
public final class KafkaStreamsBenchmark implements Callable<Integer> {
    @Option(names = "--rate", description = "Messages per second. Without it, searches for the highest sustained rate.")
    @Nullable
    Integer rate;

    @Option(names = "--initial-rate", description = "Where the search starts.")
    int initialRate = PeerTraffic.INITIAL_SEARCH_RATE;

    @Option(names = "--mailboxes", description = "Number of keys.")
    int keyCount = PeerTraffic.KEY_COUNT;

    @Option(names = "--duration-seconds", description = "Length of a measured window.")
    int durationSeconds = PeerTraffic.WINDOW_SECONDS;

    @Option(names = "--warm-up-seconds", description = "Unmeasured load at the start.")
    int warmUpSeconds = PeerTraffic.WARM_UP_SECONDS;

    @Option(names = "--seed", description = "Seed of the traffic.")
    long seed = new SplittableRandom().nextInt(Integer.MAX_VALUE);

    @Option(names = "--server-cpus", description = "CPUs of the brokers and Streams instances.")
    String serverCpus = "0-11";

    @Option(names = "--generator-cpus", description = "CPUs of this process.")
    String generatorCpus = "12-19";

    @Option(names = "--data-dir", description = "Where to create the temporary directory.")
    Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(names = "--commit-intervals-ms", split = ",", description = "Values of commit.interval.ms. Each gets a new cluster, and the result is the best.")
 List<Integer> commitIntervalsMs = List.of(100, 250, 500, 1000);

 @Option(names = "--generator-threads", description = "Sender threads, each with its own producer.")
 int threadCount = PeerTraffic.GENERATOR_THREAD_COUNT;

 @Option(names = "--fsync", description = "Make the brokers flush every batch, as Postrider always does.")
    boolean fsync;

    @Option(names = "--json", description = "Print the result as one JSON object.")
    boolean json;

    private record Measurement(int commitIntervalMs, LoadResult result, Report report) {}

 public static void main(String[] arguments) {
        System.exit(new CommandLine(new KafkaStreamsBenchmark()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        Gate gate = new Gate();
        Processes.setOwnCpus(generatorCpus);
 List<Measurement> measurements = new ArrayList<>();
 for (int index = 0; index < commitIntervalsMs.size() && gate.isExact(); index++) {
   measurements.add(measureRate(commitIntervalsMs.get(index), gate));
 }
 // The highest sustained rate wins, and among equal rates the lowest p99.
 Report report = Collections.max(measurements, Comparator.comparing(Measurement::result, Comparator.comparing(LoadResult::isSustained)
     .thenComparingInt(result -> result.phase().rate()).thenComparingDouble(result -> -result.window().output().getPercentileMs(99)))).report();
 measurements.forEach(measurement -> measurement.result().addFigures(report.addRow("commitIntervals").addFigure("commitIntervalMs", measurement.commitIntervalMs())));
 report.printResult(new PrintWriter(System.out, true, StandardCharsets.UTF_8), json, seed, gate);
 return gate.isExact() && report.isSustained() ? ExitCode.OK : ExitCode.SOFTWARE;
 }

 private Measurement measureRate(int commitIntervalMs, Gate overallGate) throws IOException {
 Gate gate = new Gate();
 Report report = new Report().addFigure("handlers", "kafka-streams").addFigure("fsync", fsync).addFigure("commitIntervalMs", commitIntervalMs);
        Path directory = Files.createTempDirectory(Files.createDirectories(parentDirectory), "kafka-bench-")
                .toAbsolutePath();
        Progress.printLine("starting Kafka with a commit interval of %d ms in %s", commitIntervalMs, directory);
 LoadResult result;
        try (KafkaCluster cluster = new KafkaCluster(directory, serverCpus)) {
            cluster.startProcesses(fsync, commitIntervalMs);
            try (BackgroundTask _ = cluster.startInputCleaner(gate);
                    KafkaLoad load = new KafkaLoad(cluster.getBootstrapServers(), keyCount, threadCount, seed, gate)) {
                result = new PeerBenchmark(load.getGenerator(), cluster::readCpuSeconds, report)
                        .measureRate(rate, initialRate, warmUpSeconds, durationSeconds);
                load.getGenerator().checkOutputs();
            }
            if (!gate.isExact()) {
                // A gate keeps only its first violations, so the causes must precede the sequence gaps.
 cluster.listLoggedFailures().forEach(overallGate::addViolation);
 gate.listViolations().forEach(overallGate::addViolation);
            }
        }
        if (gate.isExact()) {
            Directories.deleteTree(directory);
        } else {
            KafkaCluster.deleteBrokerData(directory);
            Progress.printLine("the logs of the brokers and Streams instances are in %s", directory); }
 return new Measurement(commitIntervalMs, result, report);
    }
}
