package io.postrider.bench.command;

import io.postrider.bench.campaign.CampaignPlan;
import io.postrider.bench.cluster.BenchCluster;
import io.postrider.bench.load.LoadPhase;
import io.postrider.bench.load.Report;
import io.postrider.bench.mailbox.Layout;
import io.postrider.bench.mailbox.LoadContext;
import io.postrider.server.local.LocalClusterOptions;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A benchmark on one cluster, whose default load follows from the size of the machine. */
abstract class Scenario extends Benchmark {
    /** The size of the machine for which the full loads are defined. Smaller machines get smaller defaults. */
    private static final double FULL_CPU_COUNT = 32;

    static final int FULL_MAILBOX_COUNT = 200_000;
    static final int FULL_RATE = 2_000_000;
    static final int FULL_MOVES_PER_MINUTE = 5000;

    @Option(
            names = "--mailboxes",
            paramLabel = "N",
            converter = PositiveInteger.class,
            description = "Number of mailboxes.")
    @Nullable
    Integer mailboxCount;

    @Option(
            names = "--moves-per-minute",
            paramLabel = "N",
            converter = PositiveInteger.OrZero.class,
            description = "Moves per minute.")
    @Nullable
    Integer movesPerMinute;

    @Option(
            names = "--generator-threads",
            paramLabel = "N",
            converter = PositiveInteger.class,
            description = "Sender threads, each with its own client (default: by rate).")
    @Nullable
    Integer threadCount;

    /** Runs the load, reports violations to {@link #gate}, and adds the figures to {@code report}. */
    abstract void runScenario(BenchCluster cluster, Report report);

    /** Adjusts the settings of the cluster that the scenario starts. */
    void configureCluster(LocalClusterOptions settings) {}

    @Override
    final void runBenchmark(Report report) {
        try (BenchCluster cluster = new BenchCluster(clusterOptions, this::configureCluster, gate)) {
            runScenario(cluster, report);
            cluster.finishScenario(report);
        }
    }

    final void requireOwnCluster(String subject) {
        checkUsage(!clusterOptions.isExternal(), subject + " needs the nodes' processes, so it cannot use --cluster");
    }

    /** Returns {@code fullValue} in proportion to the available CPUs. */
    final int scaleToMachine(int fullValue) {
        return (int) Math.ceil(fullValue * Math.min(1, clusterOptions.countCpus() / FULL_CPU_COUNT));
    }

    /** Scales twice, because the fixed costs of the JVMs take most of a small machine. */
    final int computeCampaignRate() {
        return scaleToMachine(scaleToMachine(FULL_RATE));
    }

    final int getRate(int defaultRate) {
        return Objects.requireNonNullElse(rate, defaultRate);
    }

    final int getMailboxCount() {
        return Objects.requireNonNullElse(mailboxCount, scaleToMachine(FULL_MAILBOX_COUNT));
    }

    final int getMovesPerMinute() {
        return Objects.requireNonNullElse(movesPerMinute, scaleToMachine(FULL_MOVES_PER_MINUTE));
    }

    final int getDurationSeconds(int defaultSeconds) {
        return Objects.requireNonNullElse(durationSeconds, defaultSeconds);
    }

    final int getWarmUpSeconds(int measuredSeconds) {
        return Objects.requireNonNullElse(warmUpSeconds, Math.min(20, 2 * measuredSeconds));
    }

    final LoadPhase createPhase(int phaseRate, int measuredSeconds, int outputInterval) {
        return LoadPhase.withWarmUp(phaseRate, getWarmUpSeconds(measuredSeconds), measuredSeconds, outputInterval);
    }

    final LoadContext createLoadContext(BenchCluster cluster, int defaultThreadCount) {
        return cluster.createLoadContext(Objects.requireNonNullElse(threadCount, defaultThreadCount), seed);
    }

    /** Returns the layout of the main job, with one device per mailbox. */
    static Layout createCampaignLayout(BenchCluster cluster, int count) {
        return Layout.of(cluster.getPrefix(), count, CampaignPlan.SITE_COUNT, 1, cluster.listLocations());
    }
}
