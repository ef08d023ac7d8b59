package io.postrider.bench.command;

import io.postrider.bench.campaign.Campaign;
import io.postrider.bench.campaign.CampaignPlan;
import io.postrider.bench.campaign.CampaignResult;
import io.postrider.bench.campaign.ChurnDriver;
import io.postrider.bench.campaign.LabSettings;
import io.postrider.bench.campaign.PhaseRecord;
import io.postrider.bench.campaign.ReplayCheck;
import io.postrider.bench.campaign.RetentionCheck;
import io.postrider.bench.cluster.BenchCluster;
import io.postrider.bench.cluster.CpuMeter;
import io.postrider.bench.cluster.OwnedCluster;
import io.postrider.bench.cluster.Processes;
import io.postrider.bench.cluster.StageMeter;
import io.postrider.bench.load.BackgroundTask;
import io.postrider.bench.load.LoadObserver;
import io.postrider.bench.load.LoadPhase;
import io.postrider.bench.load.Progress;
import io.postrider.bench.load.Report;
import io.postrider.bench.load.RunClock;
import io.postrider.bench.load.RunningPhase;
import io.postrider.bench.load.ZipfTraffic;
import io.postrider.bench.mailbox.Layout;
import io.postrider.bench.mailbox.LoadContext;
import io.postrider.bench.remote.Coordinator;
import io.postrider.bench.remote.Participant;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.model.Target;
import io.postrider.transport.ClusterFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "campaign",
        description = "The main job: skewed device traffic while mailboxes move and groups are attached and detached.")
final class CampaignScenario extends Scenario {
    private static final int RESOURCE_SAMPLE_COUNT = 30;
    private static final int DEFAULT_SECONDS = 60;
    private static final int MAX_RAMP_SECONDS = 15;
    private static final int RATE_PER_MAILBOX = 10;

    @Mixin
    final LabOptions labOptions = new LabOptions();

    @Option(
            names = "--sites",
            paramLabel = "N",
            converter = PositiveInteger.class,
            description = "Simulated sites (default: ${DEFAULT-VALUE}).")
    int siteCount = CampaignPlan.SITE_COUNT;

    @Option(
            names = "--senders-per-mailbox",
            paramLabel = "N",
            converter = PositiveInteger.class,
            description = "Devices that send to each mailbox (default: ${DEFAULT-VALUE}).")
    int sendersPerMailbox = 1;

    @Option(
            names = "--groups",
            paramLabel = "N",
            converter = PositiveInteger.class,
            description = "Groups per mailbox (default: ${DEFAULT-VALUE}).")
    int groupCount = 2;

    @Option(
            names = "--message-bytes",
            paramLabel = "N",
            converter = PositiveInteger.class,
            description = "Size of every message (default: mixed sizes).")
    int messageBytes;

    @Option(
            names = "--output-interval",
            paramLabel = "N",
            converter = PositiveInteger.class,
            description = "One message in N causes an output (default: ${DEFAULT-VALUE}).")
    int outputInterval = CampaignPlan.OUTPUT_INTERVAL;

    @Option(
            names = "--max-mailbox-rate",
            paramLabel = "N",
            converter = PositiveInteger.class,
            description =
                    "Limit on the messages per second of one mailbox (default: 2.5%% of --rate, except for the hot mailboxes).")
    @Nullable
    Integer maxMailboxRate;

    @Option(
            names = "--chain-length",
            paramLabel = "N",
            converter = PositiveInteger.OrZero.class,
            description = "Relay every message through N more mailboxes.")
    int chainLength;

    @Option(
            names = "--crashes",
            paramLabel = "N",
            converter = PositiveInteger.OrZero.class,
            description = "Kill and restart a machine N times, evenly spaced in the window.")
    int crashCount;

    @Option(
            names = "--churn",
            description = "Keep replacing senders, mailboxes and handler code, and sample memory and disk.")
    boolean churn;

    @Option(
            names = "--remote-devices",
            paramLabel = "FLEET",
            arity = "0..1",
            fallbackValue = Participant.DEFAULT_FLEET_NAME,
            description =
                    "Generate no load here; coordinate the devices of 'bench machine', or of 'devices --join FLEET'.")
    @Nullable
    String fleetName;

    @Override
    void prepareOptions() {
        checkUsage(groupCount >= 2, "--groups is " + groupCount + "; the gate needs at least 2");
        int maxBytes = Limits.DEFAULT.maxMessageBytes() - 64;
        checkUsage(messageBytes <= maxBytes, "--message-bytes is " + messageBytes + "; the limit is " + maxBytes);
        checkUsage(fleetName == null || clusterOptions.isExternal(), "--remote-devices needs --cluster");
        checkUsage(fleetName == null || !churn, "--churn cannot be used with --remote-devices");
        checkUsage(
                fleetName == null || labOptions.replaySecond == null,
                "--replay-at cannot be used with --remote-devices");
        clusterOptions.mayBeForming = fleetName != null;
        if (crashCount > 0) {
            requireOwnCluster("--crashes");
        }
        if (fleetName != null) {
            // The size of the coordinator's machine says nothing about the cluster.
            rate = getRate(FULL_RATE);
            double scale = Math.min(1, (double) rate / FULL_RATE);
            mailboxCount = Objects.requireNonNullElse(
                    mailboxCount, (int) Math.max(siteCount, Math.round(FULL_MAILBOX_COUNT * scale)));
            movesPerMinute =
                    Objects.requireNonNullElse(movesPerMinute, (int) Math.round(FULL_MOVES_PER_MINUTE * scale));
        }
        if (!labOptions.baseline) {
            warmUpSeconds = Objects.requireNonNullElse(
                    warmUpSeconds, Math.min(DEFAULT_SECONDS, 2 * getDurationSeconds(DEFAULT_SECONDS)));
            if (mailboxCount == null) {
                // With more mailboxes, heartbeats would be a large addition to the rate.
                mailboxCount =
                        Math.min(getMailboxCount(), Math.ceilDiv(getRate(computeCampaignRate()), RATE_PER_MAILBOX));
            }
        }
        var _ = createLabSettings();
    }

    @Override
    void runScenario(BenchCluster cluster, Report report) {
        if (fleetName != null) {
            cluster.waitUntilComplete(clusterOptions.countNodes());
        }
        LoadPhase phase = createCampaignPhase();
        LoadContext context = createLoadContext(cluster, BenchCluster.chooseThreadCount(phase.rate()));
        CampaignPlan plan = createPlan(cluster, phase.rate());
        StageMeter stageMeter = new StageMeter(cluster.getClient());
        CampaignResult result;
        if (fleetName == null) {
            result = runDevices(cluster, context, plan, phase, report, stageMeter::startMeasurement);
        } else {
            Coordinator coordinator = new Coordinator(cluster.getClient(), fleetName, plan, phase, gate);
            result = coordinator.runCampaign(report, stageMeter::startMeasurement);
            summaryLines.addAll(coordinator.createTimeBudget(ClusterFile.read(context.clusterFile()), report));
            summaryLines.add(coordinator.formatSlowSites());
        }
        result.addFigures(report);
        report.addFigure("hotMailboxCount", plan.lab().hotCount())
                .addFigure("hotMailboxRate", plan.lab().hotShare() * phase.rate())
                .addFigure("remoteFraction", plan.measureRemoteFraction(cluster.getClient()));
        summaryLines.add(stageMeter.finishMeasurement(report));
        summaryLines.addAll(result.formatSummary());
    }

    private LoadPhase createCampaignPhase() {
        LoadPhase phase =
                createPhase(getRate(computeCampaignRate()), getDurationSeconds(DEFAULT_SECONDS), outputInterval);
        return labOptions.baseline ? phase : phase.limitRamp(MAX_RAMP_SECONDS);
    }

    private LabSettings createLabSettings() {
        return labOptions.createSettings(
                this, createCampaignPhase(), Objects.requireNonNullElse(maxMailboxRate, Integer.MAX_VALUE));
    }

    private CampaignResult runDevices(
            BenchCluster cluster,
            LoadContext context,
            CampaignPlan plan,
            LoadPhase phase,
            Report report,
            Runnable beforeLoad) {
        long startMicros = RunClock.getMicros();
        try (Campaign campaign = Campaign.createCampaign(context, plan, List.of())) {
            report.addFigure("setupMs", RunClock.toMillis(RunClock.getMicros() - startMicros));
            beforeLoad.run();
            CpuMeter cpuMeter = new CpuMeter(cluster::readServerCpuSeconds);
            ReplayCheck replay = new ReplayCheck(campaign, report);
            Integer replaySecond = labOptions.replaySecond;
            PhaseRecord record =
                    campaign.runPhase(phase, replaySecond == null ? LoadObserver.NONE : replay, running -> {
                        List<BackgroundTask> tasks = startActivities(cluster, campaign, running, report);
                        if (replaySecond != null) {
                            tasks.add(BackgroundTask.start(
                                    "replay", gate, _ -> replay.replayUnderLoad(running, replaySecond)));
                        }
                        cpuMeter.measureWindow(running);
                        tasks.forEach(BackgroundTask::requestStop);
                        tasks.forEach(BackgroundTask::close);
                    });

            cpuMeter.addFigures(record.load(), report);
            CampaignResult result = campaign.createResult(record);
            if (plan.lab().hasRetention() && !plan.lab().hasExpiry()) {
                replay.checkResults();
            }
            return result;
        }
    }

    private CampaignPlan createPlan(BenchCluster cluster, int totalRate) {
        List<Target> locations = cluster.listLocations();
        int sites = Math.min(siteCount, getMailboxCount());
        // A device process reads the outputs of its own sites, so each site then needs its own output mailbox.
        int outputCount = fleetName == null ? Math.min(sites, locations.size()) : sites;
        Layout layout = new Layout(
                cluster.getPrefix(), getMailboxCount(), sites, sendersPerMailbox, outputCount, chainLength, locations);
        CampaignPlan.Attachment attachment =
                churn ? CampaignPlan.Attachment.NEW_CODE_EACH_TIME : CampaignPlan.Attachment.SAME_CODE;
        return new CampaignPlan(
                layout,
                seed,
                groupCount,
                messageBytes,
                getMovesPerMinute(),
                attachment,
                maxMailboxRate == null ? ZipfTraffic.MAX_SHARE : (double) maxMailboxRate / totalRate,
                createLabSettings());
    }

    private List<BackgroundTask> startActivities(
            BenchCluster cluster, Campaign campaign, RunningPhase running, Report report) {
        List<BackgroundTask> tasks = new ArrayList<>();
        if (crashCount > 0) {
            tasks.add(BackgroundTask.start("crashes", gate, task -> crashMachines(cluster, running, task, report)));
        }
        if (labOptions.hasRetention) {
            RetentionCheck check = new RetentionCheck(campaign.getLoad().getContext(), campaign.getPlan());
            tasks.add(BackgroundTask.start("history reads", gate, task -> check.timeReads(running, task, report)));
        }
        if (churn) {
            ChurnDriver driver = new ChurnDriver(
                    campaign.getLoad().getContext(), campaign.getLoad().getLayout());
            tasks.add(BackgroundTask.start("churn", gate, task -> {
                driver.runRounds(task);
                driver.addFigures(report);
            }));
            tasks.add(BackgroundTask.start("resources", gate, task -> sampleResources(cluster, running, task, report)));
        }
        return tasks;
    }

    private void crashMachines(BenchCluster cluster, RunningPhase running, BackgroundTask task, Report report) {
        OwnedCluster owned = cluster.findOwnedCluster().orElseThrow();
        SplittableRandom random = new SplittableRandom(seed);
        long periodMicros = running.getWindowMicros() / crashCount;
        int count = 0;
        while (count < crashCount
                && task.sleepUntil(running.getWindowStartMicros() + periodMicros * count + periodMicros / 4)) {
            int machineIndex = random.nextInt(owned.getMachineCount());
            Progress.printLine("killing machine-%d", machineIndex);
            owned.getProcesses().killMachine(machineIndex);
            task.sleepFor(Math.min(periodMicros / 4, 10 * RunClock.SECOND));
            Progress.printLine("restarting machine-%d", machineIndex);
            owned.getProcesses().restartMachine(machineIndex);
            if (++count < crashCount) {
                cluster.waitUntilRecovered(false);
            }
        }
        report.addFigure("crashCount", count);
    }

    private static void sampleResources(
            BenchCluster cluster, RunningPhase running, BackgroundTask task, Report report) {
        long periodMicros = Math.max(RunClock.SECOND, running.getWindowMicros() / RESOURCE_SAMPLE_COUNT);
        for (long offset = 0; task.sleepUntil(running.getWindowStartMicros() + offset); offset += periodMicros) {
            Report row = report.addRow("resources")
                    .addFigure("second", offset / RunClock.SECOND)
                    .addFigure("generatorRssMiB", Processes.readRssMiB(ProcessHandle.current()));
            cluster.findOwnedCluster()
                    .map(OwnedCluster::getMonitor)
                    .ifPresent(monitor -> row.addFigure("rssMiB", monitor.readRssMiB())
                            .addFigure("diskMiB", monitor.measureDiskMiB()));
            Progress.printLine("resources %s", row);
        }
    }
}
