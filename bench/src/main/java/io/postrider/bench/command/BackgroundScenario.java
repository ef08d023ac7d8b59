package io.postrider.bench.command;

import io.postrider.bench.campaign.Campaign;
import io.postrider.bench.campaign.CampaignPlan;
import io.postrider.bench.campaign.PhaseRecord;
import io.postrider.bench.cluster.BenchCluster;
import io.postrider.bench.cluster.OwnedCluster;
import io.postrider.bench.faults.PartitionProxy;
import io.postrider.bench.load.LoadObserver;
import io.postrider.bench.load.LoadPhase;
import io.postrider.bench.load.Report;
import io.postrider.bench.load.RunClock;
import io.postrider.bench.mailbox.ArchiveMailbox;
import io.postrider.bench.mailbox.Layout;
import io.postrider.bench.mailbox.LoadContext;
import io.postrider.bench.mailbox.NoisyMailboxes;
import io.postrider.protocol.client.MailboxMove;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.model.Target;
import io.postrider.server.local.LocalClusterOptions;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "background",
        description =
                "The campaign's latency during a bulk move, a large move over a slow link, a restart, a burst or a mass expiration.")
final class BackgroundScenario extends Scenario {
    private static final int BULK_MAILBOX_COUNT = 50_000;
    private static final int BULK_RATE = 50_000;

    /** Leaves most of the slow link free. */
    private static final int LIGHT_RATE = 1000;

    private static final int LIGHT_MAILBOX_COUNT = 400;
    private static final int BURST_MAILBOX_COUNT = 200;
    private static final int BURST_MESSAGES_PER_MAILBOX = 2000;
    private static final int WATCHDOG_COUNT = 166_667;
    private static final int LINK_BYTES_PER_SECOND = 20_000_000 / Byte.SIZE;
    private static final long CRASH_DELAY_MICROS = 2 * RunClock.SECOND;

    /** A leader replaces no replica in the first 30 s of its process. */
    private static final int RESTART_WARM_UP_SECONDS = 32;

    enum Variant {
        ROTATE,
        CONVERGE,
        CRASH,
        LINK,
        RESTART,
        BURST,
        WATCHDOGS
    }

    @Option(
            names = "--variant",
            paramLabel = "NAME",
            description = "One of rotate, converge, crash, link, restart, burst, watchdogs (default: rotate).")
    Variant variant = Variant.ROTATE;

    @Option(
            names = "--archive-mib",
            paramLabel = "N",
            converter = PositiveInteger.class,
            description = "Backlog that link moves and restart stores (default: ${DEFAULT-VALUE}).")
    int archiveMiB = 30;

    @Option(
            names = "--noisy-mailboxes",
            paramLabel = "N",
            converter = PositiveInteger.class,
            description = "The mailboxes of burst (default: 200) or watchdogs (default: 166667).")
    @Nullable
    Integer noisyCount;

    private final PartitionProxy proxy = new PartitionProxy();

    @Override
    public Integer call() {
        try (proxy) {
            return super.call();
        }
    }

    @Override
    void prepareOptions() {
        requireOwnCluster("background");
        checkUsage(
                variant != Variant.RESTART || clusterOptions.getMachineCount() > 3,
                "--machines is " + clusterOptions.getMachineCount() + "; restart needs at least 4");
    }

    @Override
    void configureCluster(LocalClusterOptions settings) {
        if (variant == Variant.LINK) {
            proxy.routeLinks(settings);
        }
    }

    @Override
    void runScenario(BenchCluster cluster, Report report) {
        OwnedCluster owned = cluster.findOwnedCluster().orElseThrow();
        boolean isBulk = variant == Variant.ROTATE || variant == Variant.CONVERGE || variant == Variant.CRASH;
        int loadRate = getRate(isBulk ? BULK_RATE : LIGHT_RATE);
        Layout layout = createCampaignLayout(
                cluster, Objects.requireNonNullElse(mailboxCount, isBulk ? BULK_MAILBOX_COUNT : LIGHT_MAILBOX_COUNT));
        LoadPhase phase = LoadPhase.withWarmUp(
                loadRate,
                Objects.requireNonNullElse(warmUpSeconds, variant == Variant.RESTART ? RESTART_WARM_UP_SECONDS : 20),
                LoadPhase.OPEN_ENDED,
                Math.clamp(loadRate / 500, 1, CampaignPlan.OUTPUT_INTERVAL));
        LoadContext context = createLoadContext(cluster, BenchCluster.chooseThreadCount(loadRate));
        boolean hasArchive = variant == Variant.LINK || variant == Variant.RESTART;
        ArchiveMailbox archive = new ArchiveMailbox(context, layout.getLocation(0, 0), hasArchive ? archiveMiB : 0);
        NoisyMailboxes noisy = createNoisyMailboxes(context, layout);
        try (Campaign campaign =
                Campaign.createCampaign(context, CampaignPlan.withoutMoves(layout, seed, 0), List.of())) {
            PhaseRecord record = campaign.runPhase(phase, LoadObserver.NONE, running -> {
                if (variant == Variant.WATCHDOGS) {
                    noisy.setWatchdogs(running.getWindowStartMicros());
                }
                RunClock.sleepUntil(running.getWindowStartMicros());
                long electionCount = owned.countElections();
                long additionCount = owned.countAddedReplicas();
                try {
                    runWork(cluster, owned, layout, archive, noisy);
                } finally {
                    running.endWindow();
                }
                report.addFigure("workMs", RunClock.toMillis(RunClock.getMicros() - running.getWindowStartMicros()))
                        .addFigure("electionCount", owned.countElections() - electionCount)
                        .addFigure("addedReplicaCount", owned.countAddedReplicas() - additionCount);
            });
            record.load().addFigures(report);
            campaign.checkVerdicts();
        }
        archive.checkMessages();
    }

    private NoisyMailboxes createNoisyMailboxes(LoadContext context, Layout layout) {
        return switch (variant) {
            case BURST ->
                new NoisyMailboxes(
                        context,
                        layout.getLocation(0, 0),
                        "burst",
                        Objects.requireNonNullElse(noisyCount, BURST_MAILBOX_COUNT),
                        BURST_MESSAGES_PER_MAILBOX);
            case WATCHDOGS ->
                new NoisyMailboxes(
                        context, Target.ANY, "watchdog", Objects.requireNonNullElse(noisyCount, WATCHDOG_COUNT), 1);
            default -> new NoisyMailboxes(context, Target.ANY, "watchdog", 0, 0);
        };
    }

    private void runWork(
            BenchCluster cluster, OwnedCluster owned, Layout layout, ArchiveMailbox archive, NoisyMailboxes noisy) {
        switch (variant) {
            case BURST -> {
                noisy.sendBurst();
                noisy.waitForReports();
            }
            case WATCHDOGS -> noisy.waitForReports();
            case ROTATE, CONVERGE -> moveAllMailboxes(cluster, layout).join();
            case CRASH -> {
                CompletableFuture<?> moves = moveAllMailboxes(cluster, layout);
                RunClock.sleepFor(CRASH_DELAY_MICROS);
                owned.getProcesses().killMachine(0);
                owned.getProcesses().restartMachine(0);
                try {
                    moves.join();
                } catch (CompletionException exception) {
                    if (!(exception.getCause() instanceof PostriderException refusal && refusal.isRetryable())) {
                        throw exception;
                    }
                    cluster.waitUntilRecovered(true);
                    moveAllMailboxes(cluster, layout).join();
                }
                cluster.waitUntilRecovered(true);
            }
            case LINK -> {
                proxy.limitBandwidth(1, LINK_BYTES_PER_SECOND);
                archive.moveTo(layout.getLocation(0, 1));
            }
            case RESTART -> {
                owned.getProcesses().stopMachine(0);
                RunClock.sleepFor(getDurationSeconds(12) * RunClock.SECOND);
                owned.getProcesses().restartMachine(0);
                cluster.waitUntilRecovered(true);
            }
        }
    }

    private CompletableFuture<?> moveAllMailboxes(BenchCluster cluster, Layout layout) {
        return cluster.getClient()
                .moveMailboxes(IntStream.range(0, layout.mailboxCount())
                        .mapToObj(index -> new MailboxMove(
                                layout.getMailbox(index),
                                variant == Variant.CONVERGE
                                        ? layout.getLocation(0, 0)
                                        : layout.getLocation(layout.getSiteIndex(index), 1)))
                        .toList());
    }
}
