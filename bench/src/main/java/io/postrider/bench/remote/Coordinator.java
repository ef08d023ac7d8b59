package io.postrider.bench.remote;

import io.postrider.bench.campaign.CampaignPlan;
import io.postrider.bench.campaign.CampaignResult;
import io.postrider.bench.device.SiteRange;
import io.postrider.bench.load.Futures;
import io.postrider.bench.load.Gate;
import io.postrider.bench.load.LoadPhase;
import io.postrider.bench.load.Progress;
import io.postrider.bench.load.Report;
import io.postrider.bench.load.RunClock;
import io.postrider.bench.load.SlowSecond;
import io.postrider.bench.usage.UsageClient;
import io.postrider.client.PostriderClient;
import io.postrider.protocol.client.CallOptions;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.NodeStatus;
import io.postrider.protocol.model.Target;
import io.postrider.transport.ClusterFile;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Sets up a campaign whose load comes from device processes on other machines, and merges their results. */
public final class Coordinator {
    /** How long a step waits for a process that sends nothing. */
    private static final long SILENCE_TIMEOUT_MICROS = 180 * RunClock.SECOND;

    private static final long STATUS_PERIOD_MICROS = 15 * RunClock.SECOND;
    private static final int START_DELAY_MS = 1000;
    private static final int START_DELAY_PER_PROCESS_MS = 10;

    private final PostriderClient client;
    private final String fleetName;
    private final String mailbox;
    private final CampaignPlan plan;
    private final LoadPhase phase;
    private final Gate gate;
    private final SiteProgress progress;
    private final Set<String> invitedMailboxes = new HashSet<>();
    private final Map<SiteRange, Long> lastContactMicros = new HashMap<>();
    private final List<SiteRange> joined = new ArrayList<>();
    private final List<SiteRange> ready = new ArrayList<>();
    private final Map<SiteRange, CampaignResult> results = new LinkedHashMap<>();
    private final RunTimeline timeline = new RunTimeline();
    private long lastLineMicros;

    public Coordinator(PostriderClient client, String fleetName, CampaignPlan plan, LoadPhase phase, Gate gate) {
        this.client = client;
        this.fleetName = fleetName;
        mailbox = RunMailbox.getCoordinatorPrefix(fleetName)
                + HexFormat.of().toHexDigits(new SplittableRandom().nextInt());
        this.plan = plan;
        this.phase = phase;
        this.gate = gate;
        progress = new SiteProgress(joined, phase, this::printLine);
    }

    /** Calls {@code beforeLoad} when the set-up is complete. */
    public CampaignResult runCampaign(Report report, Runnable beforeLoad) {
        // This cancels the run of a coordinator that was killed.
        deleteMailboxes(RunMailbox.getCoordinatorPrefix(fleetName) + "*").join();
        RunMailbox inbox = new RunMailbox(client, mailbox, Target.ANY);
        try {
            waitForSites("join", joined, inbox, this::inviteProcesses);
            long startMicros = RunClock.getMicros();
            long creationStartMs = System.currentTimeMillis();
            plan.createMailboxes(client, List.of());
            timeline.recordCreation(creationStartMs, System.currentTimeMillis());
            Futures.joinAll(sendToProcesses(new FleetMessage.Parameters(mailbox, plan, phase)));
            waitForSites("open their channels", ready, inbox, () -> {});
            report.addFigure("deviceProcessCount", joined.size())
                    .addFigure("setupMs", RunClock.toMillis(RunClock.getMicros() - startMicros));
            beforeLoad.run();
            long delayMs = START_DELAY_MS + (long) START_DELAY_PER_PROCESS_MS * joined.size();
            long loadStartMs = System.currentTimeMillis() + delayMs;
            timeline.recordLoadStart(loadStartMs);
            Futures.joinAll(sendToProcesses(new FleetMessage.StartTime(mailbox, loadStartMs)));
            Progress.printLine("the load starts in %d ms, with %d s of warm-up", delayMs, phase.getWarmUpSeconds());
            // Each poll that returns messages costs a log entry for its acknowledgement.
            waitForSites("finish", results.keySet(), inbox, () -> RunClock.sleepFor(RunClock.SECOND));
        } finally {
            // This cancels the processes that still run. If it fails, the next coordinator repeats it.
            deleteMailboxes(mailbox).handle((_, _) -> true).join();
        }
        report.addFigure("unsustainedProcessCount", listUnsustainedSites().size());
        return CampaignResult.mergeResults(List.copyOf(results.values()), plan, client, gate);
    }

    /** After a run on {@code bench machine}, adds the tables of where its time went to {@code report}, and returns their lines. */
    public List<String> createTimeBudget(ClusterFile operatorFile, Report report) {
        if (!timeline.hasMachines()) {
            return List.of();
        }
        List<NodeInfo> nodes =
                client.listNodes().join().stream().map(NodeStatus::info).toList();
        try (UsageClient source = new UsageClient(operatorFile, nodes)) {
            return timeline.createTables(source, phase, results, report);
        }
    }

    /** Names the sites with the highest p99 in the window, and those that did not sustain their own load. */
    public String formatSlowSites() {
        String slowest = SiteProgress.formatSlowest(
                results,
                result -> Math.round(result.record().load().window().output().getPercentileMs(99)));
        List<SiteRange> unsustained = listUnsustainedSites();
        return "slowest sites (p99 ms): %s; %d of %d processes unsustained: %.100s"
                .formatted(slowest, unsustained.size(), results.size(), unsustained);
    }

    private List<SiteRange> listUnsustainedSites() {
        return results.entrySet().stream()
                .filter(entry -> !entry.getValue().record().load().isSustained())
                .map(Map.Entry::getKey)
                .sorted(Comparator.comparingInt(SiteRange::first))
                .toList();
    }

    private void inviteProcesses() {
        List<String> names = client.listNames(RunMailbox.getProcessPrefix(fleetName) + "*", Integer.MAX_VALUE)
                .join();
        Futures.joinAll(names.stream()
                .filter(invitedMailboxes::add)
                .map(name -> RunMailbox.sendMessage(client, name, new FleetMessage.Invitation(mailbox))));
    }

    private Stream<CompletableFuture<Void>> sendToProcesses(FleetMessage message) {
        return joined.stream()
                .map(sites -> RunMailbox.sendMessage(client, RunMailbox.getProcessPrefix(fleetName) + sites, message));
    }

    private CompletableFuture<?> deleteMailboxes(String glob) {
        return client.withOptions(CallOptions.DEFAULT.withAllowEmpty(true)).deleteMailbox(Selector.of(glob), true);
    }

    /** Reads messages until {@code ranges} covers every site. */
    private void waitForSites(String step, Collection<SiteRange> ranges, RunMailbox inbox, Runnable beforePoll) {
        long startMicros = RunClock.getMicros();
        lastLineMicros = startMicros;
        for (BitSet missing = findMissingSites(ranges); !missing.isEmpty(); missing = findMissingSites(ranges)) {
            long oldestMicros = RunClock.getMicros() - SILENCE_TIMEOUT_MICROS;
            BitSet silent = findMissingSites(joined.stream()
                    .filter(sites -> lastContactMicros.getOrDefault(sites, 0L) > oldestMicros)
                    .toList());
            silent.and(missing);
            if (startMicros < oldestMicros && !silent.isEmpty()) {
                throw new IllegalStateException(
                        "timed out waiting for %d sites to %s: %.100s".formatted(silent.cardinality(), step, silent));
            } else if (RunClock.getMicros() > lastLineMicros + STATUS_PERIOD_MICROS) {
                printLine("waiting for %d sites to %s: %.100s".formatted(missing.cardinality(), step, missing));
            }
            beforePoll.run();
            inbox.pollMessages().forEach(this::recordMessage);
        }
    }

    private BitSet findMissingSites(Collection<SiteRange> ranges) {
        int siteCount = plan.layout().siteCount();
        BitSet missing = new BitSet();
        missing.set(0, siteCount);
        for (SiteRange range : ranges) {
            int end = Math.min(range.last() + 1, siteCount);
            if (range.first() >= siteCount || missing.nextClearBit(range.first()) < end) {
                throw new IllegalStateException("the sites " + range
                        + " of a device process overlap another's or are not below --sites " + siteCount);
            }
            missing.clear(range.first(), end);
        }
        return missing;
    }

    private void recordMessage(FleetMessage message) {
        switch (message) {
            case FleetMessage.Joined(SiteRange sites, String machine) -> {
                joined.add(sites);
                timeline.recordMachine(sites, machine);
            }
            case FleetMessage.Ready(SiteRange sites) -> {
                ready.add(sites);
                timeline.recordOpenChannels(sites, System.currentTimeMillis());
            }
            case FleetMessage.IntervalReport report -> {
                lastContactMicros.put(report.sites(), RunClock.getMicros());
                progress.addReport(report);
            }
            case FleetMessage.Finished(
                    SiteRange sites,
                    CampaignResult result,
                    List<String> violations,
                    List<SlowSecond> seconds) -> {
                timeline.recordSlowSeconds(sites, seconds);
                results.put(sites, result);
                violations.forEach(violation -> gate.addViolation("sites " + sites + ": " + violation));
            }
            default -> throw new IllegalStateException("a device process reported " + message);
        }
    }

    private void printLine(String line) {
        lastLineMicros = RunClock.getMicros();
        Progress.printLine("%s", line);
    }
}
