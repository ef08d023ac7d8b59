package io.postrider.bench.command;

import io.postrider.bench.campaign.Campaign;
import io.postrider.bench.campaign.CampaignPlan;
import io.postrider.bench.cluster.BenchCluster;
import io.postrider.bench.cluster.OwnedCluster;
import io.postrider.bench.load.LoadObserver;
import io.postrider.bench.load.LoadPhase;
import io.postrider.bench.load.LoadResult;
import io.postrider.bench.load.Progress;
import io.postrider.bench.load.Report;
import io.postrider.bench.load.RunClock;
import io.postrider.bench.mailbox.Groups;
import io.postrider.bench.mailbox.Layout;
import io.postrider.client.PostriderClient;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Limits;
import io.postrider.server.local.LocalClusterOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "backlog",
        description =
                "A backlog larger than the heap builds up behind a suspended group, moves, fails over, and is then handled in order.")
final class BacklogScenario extends Scenario {
    private static final String GROUP = "repaired";
    private static final int MESSAGE_BYTES = 4096;
    private static final int SENDER_COUNT = 8;

    @Option(
            names = "--heap-mib",
            paramLabel = "N",
            converter = PositiveInteger.class,
            description = "Heap of each node (default: ${DEFAULT-VALUE}).")
    int heapMiB = 512;

    @Option(
            names = "--backlog-mib",
            paramLabel = "N",
            converter = PositiveInteger.class,
            description = "Size of the backlog (default: four times the heap). The disk needs six times this.")
    @Nullable
    Integer backlogMiB;

    @Override
    void prepareOptions() {
        requireOwnCluster("backlog");
        clusterOptions.addServerJvmOptions(List.of("-Xms" + heapMiB + "m", "-Xmx" + heapMiB + "m"));
    }

    @Override
    void configureCluster(LocalClusterOptions settings) {
        Limits limits = Limits.DEFAULT;
        settings.setLimits(new Limits(
                limits.maxMessageBytes(),
                limits.maxNestingDepth(),
                limits.maxNameBytes(),
                limits.maxBriefcaseBytes(),
                limits.handlerTimeoutMs(),
                Math.max(limits.maxBacklogBytes(), 2 * getBacklogBytes()),
                limits.maxOutboxBytes(),
                limits.idleChannelMinutes()));
    }

    /** Backpressure is part of this scenario. */
    @Override
    boolean mustSustainLoad() {
        return false;
    }

    @Override
    void runScenario(BenchCluster cluster, Report report) {
        OwnedCluster owned = cluster.findOwnedCluster().orElseThrow();
        PostriderClient client = cluster.getClient();
        Layout layout = Layout.of(cluster.getPrefix(), 1, 1, SENDER_COUNT, cluster.listLocations());
        String mailbox = layout.getMailbox(0);
        Selector selector = Selector.of(mailbox);
        CampaignPlan plan = CampaignPlan.withoutMoves(layout, seed, MESSAGE_BYTES);
        GroupSpec faulty = Groups.defineGroup(GROUP, "unfinished.js", Map.of("devicesPerMailbox", SENDER_COUNT));
        try (Campaign campaign = Campaign.createCampaign(createLoadContext(cluster, 1), plan, List.of(faulty))) {
            fillBacklog(campaign).addFigures(report);
            report.addFigure("heapMiB", heapMiB)
                    .addFigure("backlogMiB", cluster.describeMailbox(mailbox).backlogBytes() >> 20)
                    .addFigure("diskMiB", owned.getMonitor().measureDiskMiB());
            measureStep(
                    "moveMs",
                    report,
                    () -> client.moveMailbox(selector, layout.getLocation(0, 1)).join());
            int ownerIndex = owned.findMachineIndex(
                    cluster.describeMailbox(mailbox).node().machine());
            measureStep("failoverMs", report, () -> {
                owned.getProcesses().killMachine(ownerIndex);
                cluster.describeMailbox(mailbox);
            });
            measureStep("catchUpMs", report, () -> {
                client.replaceGroup(selector, plan.defineAuditGroup(GROUP)).join();
                client.waitUntilHandled(selector).join();
            });
            owned.getProcesses().restartMachine(ownerIndex);
            campaign.checkVerdicts();
            campaign.checkDigests(GROUP);
        }
    }

    private long getBacklogBytes() {
        return (long) Objects.requireNonNullElse(backlogMiB, 4 * heapMiB) << 20;
    }

    /** Returns the result of the first phase. Further phases send what backpressure kept it from sending. */
    private LoadResult fillBacklog(Campaign campaign) {
        int fillRate = getRate(scaleToMachine(16_384));
        List<LoadResult> results = new ArrayList<>();
        for (long remaining = getBacklogBytes() / MESSAGE_BYTES;
                remaining > 0;
                remaining -= results.getLast().sentCount()) {
            LoadPhase phase = new LoadPhase(
                    fillRate, 0, 0, (int) Math.ceilDiv(remaining, fillRate), CampaignPlan.OUTPUT_INTERVAL);
            results.add(campaign.runPhase(phase, LoadObserver.NONE, _ -> {}).load());
        }
        return results.getFirst();
    }

    private static void measureStep(String key, Report report, Runnable step) {
        long startMicros = RunClock.getMicros();
        step.run();
        double elapsedMs = RunClock.toMillis(RunClock.getMicros() - startMicros);
        Progress.printLine("%s %.0f", key, elapsedMs);
        report.addFigure(key, elapsedMs);
    }
}
