package io.postrider.bench.command;

import io.postrider.bench.campaign.Campaign;
import io.postrider.bench.campaign.CampaignPlan;
import io.postrider.bench.cluster.BenchCluster;
import io.postrider.bench.faults.FaultInjector;
import io.postrider.bench.faults.HistoryWriter;
import io.postrider.bench.faults.PartitionProxy;
import io.postrider.bench.history.HistoryChecker;
import io.postrider.bench.load.BackgroundTask;
import io.postrider.bench.load.LoadPhase;
import io.postrider.bench.load.Progress;
import io.postrider.bench.load.Report;
import io.postrider.bench.load.RunClock;
import io.postrider.bench.load.RunningPhase;
import io.postrider.bench.mailbox.Groups;
import io.postrider.bench.mailbox.Layout;
import io.postrider.bench.mailbox.LoadContext;
import io.postrider.bench.mailbox.MailboxLoad;
import io.postrider.client.PostriderClient;
import io.postrider.protocol.client.DetachedGroup;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.server.local.LocalClusterOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "faults",
        description =
                "The campaign at a low rate under random faults, with its history checked against each promise. With --cluster, you inject the faults.")
final class FaultsScenario extends Scenario {
    private static final List<String> WITNESS_GROUPS = List.of("witness-1", "witness-2");
    private static final int SENDERS_PER_MAILBOX = 2;
    private static final int OUTPUT_INTERVAL = 20;
    private static final int END_MARKER_TIMEOUT_SECONDS = 120;

    private final PartitionProxy proxy = new PartitionProxy();

    @Option(
            names = "--faults",
            split = ",",
            paramLabel = "KIND",
            description = "Any of ${COMPLETION-CANDIDATES} (default: all).")
    List<FaultInjector.Fault> faults = List.of(FaultInjector.Fault.values());

    @Option(
            names = "--history",
            paramLabel = "FILE",
            description = "Where to write the history (default: a temporary file, kept unless the run is exact).")
    @Nullable
    Path historyFile;

    @Override
    public Integer call() {
        try (proxy) {
            return super.call();
        }
    }

    @Override
    void configureCluster(LocalClusterOptions settings) {
        settings.setLinkRouter((source, destination) -> proxy.openRoute(
                new PartitionProxy.Direction(source.machineIndex(), destination.machineIndex()), destination.port()));
    }

    /** The faults delay messages on purpose. */
    @Override
    boolean mustSustainLoad() {
        return false;
    }

    @Override
    void runScenario(BenchCluster cluster, Report report) {
        try {
            Path file = historyFile != null ? historyFile : Files.createTempFile("postrider-history-", ".jsonl");
            Progress.printLine("recording the history in %s", file);
            recordHistory(cluster, file, report);
            HistoryChecker.Findings findings = HistoryChecker.checkFile(file);
            Report eventCounts = report.addSection("eventCounts");
            findings.eventCounts().forEach(eventCounts::addFigure);
            Report promises = report.addSection("promises");
            findings.violations().forEach((promise, violations) -> {
                promises.addFigure(promise, violations.isEmpty());
                violations.forEach(violation -> gate.addViolation(promise + ": " + violation));
            });
            if (historyFile == null && gate.isExact()) {
                Files.delete(file);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private void recordHistory(BenchCluster cluster, Path file, Report report) {
        PostriderClient client = cluster.getClient();
        Layout layout = Layout.of(
                cluster.getPrefix(),
                Objects.requireNonNullElse(mailboxCount, scaleToMachine(2000)),
                CampaignPlan.SITE_COUNT,
                SENDERS_PER_MAILBOX,
                cluster.listLocations());
        CampaignPlan plan = CampaignPlan.withMoves(layout, seed, getMovesPerMinute());
        LoadPhase phase = LoadPhase.withWarmUp(
                getRate(scaleToMachine(4000)),
                Objects.requireNonNullElse(warmUpSeconds, 4),
                getDurationSeconds(60),
                OUTPUT_INTERVAL);
        String historyMailbox = cluster.getPrefix() + "history";
        client.createMailbox(historyMailbox).join();
        List<GroupSpec> witnesses = WITNESS_GROUPS.stream()
                .map(group ->
                        Groups.defineGroup(group, "witness.js", Map.of("group", group, "history", historyMailbox)))
                .toList();
        LoadContext context = createLoadContext(cluster, SENDERS_PER_MAILBOX);
        CompletableFuture<Boolean> endMarker = new CompletableFuture<>();
        try (HistoryWriter history = new HistoryWriter(file, layout, WITNESS_GROUPS);
                BackgroundTask _ = MailboxLoad.startSubscriber(context, historyMailbox, message -> {
                    if (message.body().decode() instanceof Boolean marker) {
                        endMarker.complete(marker);
                    } else {
                        history.recordRun(message.body());
                    }
                });
                Campaign campaign = Campaign.createCampaign(context, plan, witnesses)) {
            campaign.runPhase(phase, history, running -> injectFaults(cluster, running, history, report))
                    .addFigures(report);
            campaign.checkVerdicts().addFigures(report);
            // Detaching ends the groups' reports, so that a late failover cannot add one after the final briefcase.
            Selector rigs = Selector.of(layout.getStagePrefix(0) + "*");
            Map<String, Map<String, DetachedGroup>> detached = new LinkedHashMap<>();
            WITNESS_GROUPS.forEach(group ->
                    detached.put(group, client.detachGroup(rigs, group, false).join()));
            client.waitUntilHandled(rigs).join();
            client.sendMessage(historyMailbox, true).join();
            endMarker.orTimeout(END_MARKER_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
            detached.forEach((group, results) -> results.forEach((mailbox, result) ->
                    history.recordBriefcase(mailbox, group, Objects.requireNonNull(result.briefcase()))));
        }
    }

    private void injectFaults(BenchCluster cluster, RunningPhase running, HistoryWriter history, Report report) {
        RunClock.sleepUntil(running.getWindowStartMicros());
        if (clusterOptions.isExternal()) {
            Progress.printLine("inject faults now; they must be over when the window ends");
            return;
        }
        Map<FaultInjector.Fault, Integer> counts = new EnumMap<>(FaultInjector.Fault.class);
        new FaultInjector(cluster, proxy, seed)
                .injectFaults(faults, running.getWindowEndMicros(), (fault, machineIndex) -> {
                    history.recordFault(fault, machineIndex);
                    counts.merge(fault, 1, Integer::sum);
                });
        Report faultCounts = report.addSection("faultCounts");
        counts.forEach((fault, count) -> faultCounts.addFigure(fault.toString(), count));
    }
}
