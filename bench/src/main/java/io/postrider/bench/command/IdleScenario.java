package io.postrider.bench.command;

import io.postrider.bench.campaign.Campaign;
import io.postrider.bench.campaign.CampaignPlan;
import io.postrider.bench.cluster.BenchCluster;
import io.postrider.bench.cluster.Processes;
import io.postrider.bench.cluster.ServerMonitor;
import io.postrider.bench.device.SiteRange;
import io.postrider.bench.load.LoadObserver;
import io.postrider.bench.load.LoadPhase;
import io.postrider.bench.load.Progress;
import io.postrider.bench.load.Report;
import io.postrider.bench.load.RunClock;
import io.postrider.bench.mailbox.Layout;
import io.postrider.protocol.client.Selector;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine.Command;

@Command(name = "idle", description = "CPU and heap of mailboxes with two groups and no traffic.")
final class IdleScenario extends Scenario {
    private static final int REPLICA_COUNT = 3;
    /** Lets the JIT compilers finish the work that the set-up caused. */
    private static final int DEFAULT_SETTLE_SECONDS = 10;

    @Override
    void prepareOptions() {
        requireOwnCluster("idle");
    }

    @Override
    void runScenario(BenchCluster cluster, Report report) {
        ServerMonitor monitor = cluster.findOwnedCluster().orElseThrow().getMonitor();
        // A few mailboxes start every node's script engine, whose fixed size is not a cost per mailbox.
        createMailboxes(cluster, Layout.of("first/", 100, CampaignPlan.SITE_COUNT, 1, cluster.listLocations()));
        long initialHeapBytes = monitor.measureLiveHeapBytes();

        long startMicros = RunClock.getMicros();
        CampaignPlan plan = createMailboxes(cluster, createCampaignLayout(cluster, getMailboxCount()));
        report.addFigure("mailboxes", getMailboxCount())
                .addFigure("setupMs", RunClock.toMillis(RunClock.getMicros() - startMicros));
        RunClock.sleepFor(Objects.requireNonNullElse(warmUpSeconds, DEFAULT_SETTLE_SECONDS) * RunClock.SECOND);
        measureCpu(monitor.listProcesses(), report);
        long heapBytes = monitor.measureLiveHeapBytes();
        report.addFigure(
                        "heapBytesPerMailboxReplica",
                        (heapBytes - initialHeapBytes) / getMailboxCount() / REPLICA_COUNT)
                .addFigure("heapMiB", heapBytes >> 20);

        // The gate: after the idle time, every briefcase is intact and the mailboxes still serve.
        try (Campaign campaign = new Campaign(
                createLoadContext(cluster, 1),
                plan,
                SiteRange.ofCount(plan.layout().siteCount()))) {
            campaign.runPhase(new LoadPhase(1000, 0, 0, 1, 10), LoadObserver.NONE, _ -> {});
            campaign.checkVerdicts();
        }
    }

    private CampaignPlan createMailboxes(BenchCluster cluster, Layout layout) {
        CampaignPlan plan = CampaignPlan.withoutMoves(layout, seed, 0);
        plan.createMailboxes(cluster.getClient(), List.of());
        cluster.getClient()
                .waitUntilHandled(Selector.of(layout.getStagePrefix(0) + "*"))
                .join();
        return plan;
    }

    private static double readNodeCpuSeconds(ProcessHandle node) {
        return Processes.listProcessTree(node)
                .mapToDouble(Processes::readCpuSeconds)
                .sum();
    }

    private void measureCpu(List<ProcessHandle> processes, Report report) {
        int seconds = getDurationSeconds(20);
        Progress.printLine("measuring for %d s", seconds);
        double[] percents =
                processes.stream().mapToDouble(IdleScenario::readNodeCpuSeconds).toArray();
        RunClock.sleepFor(seconds * RunClock.SECOND);
        Arrays.setAll(percents, index -> 100 * (readNodeCpuSeconds(processes.get(index)) - percents[index]) / seconds);
        report.addFigure("durationSeconds", seconds)
                .addFigure(
                        "meanNodeCpuPercent", Arrays.stream(percents).average().orElseThrow())
                .addFigure("maxNodeCpuPercent", Arrays.stream(percents).max().orElseThrow());
    }
}
