package io.postrider.bench.command;

import io.postrider.bench.analysis.FailoverObserver;
import io.postrider.bench.campaign.Campaign;
import io.postrider.bench.campaign.CampaignPlan;
import io.postrider.bench.campaign.LabSettings;
import io.postrider.bench.campaign.PhaseRecord;
import io.postrider.bench.campaign.Verdicts;
import io.postrider.bench.cluster.BenchCluster;
import io.postrider.bench.cluster.OwnedCluster;
import io.postrider.bench.faults.MachineFaults;
import io.postrider.bench.load.LoadPhase;
import io.postrider.bench.load.Progress;
import io.postrider.bench.load.Report;
import io.postrider.bench.load.RunClock;
import io.postrider.bench.load.ZipfTraffic;
import io.postrider.bench.mailbox.LoadContext;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.Target;
import io.postrider.server.local.LocalClusterOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "failover",
        description = "The campaign at half its rate while machines fail and return, one at a time.")
final class FailoverScenario extends Scenario {
    private static final long BASELINE_MICROS = 4 * RunClock.SECOND;
    private static final long SETTLED_MICROS = 4 * RunClock.SECOND;
    private static final long MOVE_TIMEOUT_MICROS = 180 * RunClock.SECOND;
    private static final int DEFAULT_WARM_UP_SECONDS = 20;
    private static final int HOT_SENDER_COUNT = 100;

    /** The hops of a hot mailbox continue for this long after the fault, while it catches up. */
    private static final int HOT_RECOVERY_SECONDS = 40;

    @Option(
            names = "--faults",
            split = ",",
            paramLabel = "KIND",
            description = "Any of ${COMPLETION-CANDIDATES} (default: kill,freeze).")
    List<MachineFaults.Kind> kinds = List.of(MachineFaults.Kind.KILL, MachineFaults.Kind.FREEZE);

    @Option(
            names = "--watchdog-seconds",
            paramLabel = "N",
            converter = PositiveInteger.OrZero.class,
            description = "Silence after which a rig raises an alarm; 0 for no timers (default: ${DEFAULT-VALUE}).")
    int watchdogSeconds = LabOptions.DEFAULT_WATCHDOG_SECONDS;

    @Option(
            names = "--region-round-trip-ms",
            paramLabel = "N",
            converter = PositiveInteger.OrZero.class,
            description = "Make each of three sites a region, this far from the others (default: 0, one region).")
    int regionRoundTripMs;

    @Option(
            names = "--hot-rate",
            paramLabel = "N",
            converter = PositiveInteger.OrZero.class,
            description = "The part of --rate that 100 devices send to one mailbox. In a region-cut it keeps hopping.")
    int hotRate;

    private @Nullable MachineFaults faults;

    @Override
    public Integer call() {
        try (MachineFaults opened = new MachineFaults()) {
            faults = opened;
            clusterOptions.addServerJvmOptions(opened.createJvmOptions(kinds));
            return super.call();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    @Override
    void prepareOptions() {
        requireOwnCluster("failover");
        checkUsage(watchdogSeconds <= 3600, "--watchdog-seconds is " + watchdogSeconds + "; the limit is 3600");
        int totalRate = getRate(computeCampaignRate() / 2);
        checkUsage(hotRate < totalRate, "--hot-rate " + hotRate + " must be below --rate " + totalRate);
        int machineCount = clusterOptions.getMachineCount();
        checkUsage(
                !needsSites()
                        || (machineCount >= 3 * MachineFaults.SITE_COUNT
                                && machineCount % MachineFaults.SITE_COUNT == 0),
                "--machines is " + machineCount
                        + "; region-cut, two-machines, site-loss and regions need a multiple of 3 from 9");
    }

    private boolean needsSites() {
        return regionRoundTripMs > 0 || kinds.stream().anyMatch(MachineFaults.Kind::affectsSite);
    }

    private int getFaultSeconds(MachineFaults.Kind kind) {
        return getDurationSeconds(kind.affectsSite() ? 30 : 15);
    }

    private int getRecoverySeconds() {
        return hotRate > 0 ? HOT_RECOVERY_SECONDS : 0;
    }

    @Override
    void configureCluster(LocalClusterOptions settings) {
        Objects.requireNonNull(faults).configureLinks(kinds, regionRoundTripMs, settings);
        if (needsSites()) {
            settings.setSiteCount(MachineFaults.SITE_COUNT);
        }
    }

    @Override
    void runScenario(BenchCluster cluster, Report report) {
        int machineCount = cluster.findOwnedCluster().orElseThrow().getMachineCount();
        LoadPhase phase = LoadPhase.withWarmUp(
                getRate(computeCampaignRate() / 2),
                Objects.requireNonNullElse(warmUpSeconds, DEFAULT_WARM_UP_SECONDS),
                LoadPhase.OPEN_ENDED,
                CampaignPlan.OUTPUT_INTERVAL);
        LoadContext context = createLoadContext(cluster, BenchCluster.chooseThreadCount(phase.rate()));
        if (regionRoundTripMs > 0 || kinds.contains(MachineFaults.Kind.REGION_CUT)) {
            context = context.withSenderFiles(Objects.requireNonNull(faults)
                    .writeSenderFiles(cluster.findOwnedCluster().orElseThrow(), context.clusterFile()));
        }
        int machineIndex = new SplittableRandom(seed).nextInt(machineCount);
        Verdicts total = new Verdicts(0, 0, 0, 0, 0, 0);
        for (MachineFaults.Kind kind : kinds) {
            // A phase ends each rig's watchdog, so each fault needs new rigs.
            CampaignPlan plan = createPlan(cluster, phase, kind);
            try (Campaign campaign = Campaign.createCampaign(context, plan, List.of())) {
                measureFault(cluster, campaign, phase, kind, machineIndex++ % machineCount, report.addRow("faults"));
                total = total.mergeWith(campaign.checkVerdicts());
            }
            cluster.getClient()
                    .deleteMailbox(Selector.of(plan.layout().prefix() + "*"), true)
                    .join();
        }
        total.addFigures(report);
        // Time in which the cluster blocks a generator is no silence, so its delay explains no alarm here.
        if (total.lateDeviceAlarmCount() > 0) {
            gate.addViolation(total.lateDeviceAlarmCount() + " devices that the generator delayed raised an alarm");
        }
    }

    /** Devices fall silent before and during the fault, and relocate across a cut. An attachment to a site without a quorum would time out. */
    private CampaignPlan createPlan(BenchCluster cluster, LoadPhase phase, MachineFaults.Kind kind) {
        int runSeconds = phase.getWarmUpSeconds()
                + (int) (BASELINE_MICROS / RunClock.SECOND)
                + getFaultSeconds(kind)
                + getRecoverySeconds();
        boolean relocates = kind == MachineFaults.Kind.REGION_CUT;
        return new CampaignPlan(
                createCampaignLayout(cluster, getMailboxCount()),
                seed,
                2,
                0,
                getMovesPerMinute(),
                kind.affectsSite() ? CampaignPlan.Attachment.NONE : CampaignPlan.Attachment.SAME_CODE,
                ZipfTraffic.MAX_SHARE,
                new LabSettings(
                        true,
                        watchdogSeconds * 1000,
                        relocates,
                        runSeconds,
                        hotRate > 0 ? 1 : 0,
                        (double) hotRate / phase.rate(),
                        HOT_SENDER_COUNT,
                        0,
                        true));
    }

    private void measureFault(
            BenchCluster cluster,
            Campaign campaign,
            LoadPhase phase,
            MachineFaults.Kind kind,
            int machineIndex,
            Report report) {
        OwnedCluster owned = cluster.findOwnedCluster().orElseThrow();
        String mailbox = cluster.getPrefix() + "move-probe";
        cluster.getClient()
                .createMailbox(mailbox, getTarget((machineIndex + 1) % owned.getMachineCount()))
                .join();
        report.addFigure("fault", kind.toString());
        FailoverObserver observer = new FailoverObserver();
        PhaseRecord record = campaign.runPhase(phase, observer, running -> {
            long faultMicros = running.getWindowStartMicros() + BASELINE_MICROS;
            long endMicros = faultMicros + getFaultSeconds(kind) * RunClock.SECOND;
            long initialElectionCount = owned.countElections();
            observer.scheduleFault(faultMicros);
            observer.scheduleFaultEnd(endMicros);
            try {
                RunClock.sleepUntil(faultMicros);
                Progress.printLine("fault %s on machine-%d", kind, machineIndex);
                Objects.requireNonNull(faults).injectFault(owned, kind, machineIndex, endMicros);
                Progress.printLine("the fault has ended");
                moveMailbox(cluster, mailbox, machineIndex, endMicros + MOVE_TIMEOUT_MICROS);
                report.addFigure("returnMoveMs", RunClock.toMillis(RunClock.getMicros() - endMicros));
                cluster.waitUntilRecovered(true);
                RunClock.sleepFor(SETTLED_MICROS);
                RunClock.sleepUntil(endMicros + getRecoverySeconds() * RunClock.SECOND);
                report.addFigure("electionCount", owned.countElections() - initialElectionCount);
            } finally {
                running.endWindow();
            }
        });
        observer.addFigures(report);
        report.addFigure("complete", record.load().complete());
        cluster.getClient().deleteMailbox(Selector.of(mailbox), true).join();
    }

    /** Repeats the move while it is refused because the machine leads no shard. */
    private static void moveMailbox(BenchCluster cluster, String mailbox, int machineIndex, long deadlineMicros) {
        while (true) {
            try {
                cluster.getClient()
                        .moveMailbox(Selector.of(mailbox), getTarget(machineIndex))
                        .join();
                return;
            } catch (CompletionException exception) {
                if (RunClock.getMicros() > deadlineMicros
                        || !(exception.getCause() instanceof PostriderException refusal && refusal.isRetryable())) {
                    throw exception;
                }
                RunClock.sleepFor(100 * RunClock.MILLISECOND);
            }
        }
    }

    private static Target getTarget(int machineIndex) {
        return Target.ofMachine("machine-" + machineIndex);
    }
}
