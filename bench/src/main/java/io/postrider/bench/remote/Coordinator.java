package io.postrider.bench.remote;

import io.postrider.bench.campaign.CampaignPlan;
import io.postrider.bench.campaign.PhaseRecord;
import io.postrider.bench.campaign.Verdicts;
import io.postrider.bench.device.SiteRange;
import io.postrider.bench.load.Gate;
import io.postrider.bench.load.LoadPhase;
import io.postrider.bench.load.Progress;
import io.postrider.bench.load.Report;
import io.postrider.bench.load.RunClock;
import io.postrider.client.PostriderClient;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Sets up a campaign whose load comes from device processes on other machines, and merges their records. */
public final class Coordinator {
    /** How long a step waits without any process answering. */
    private static final long SILENCE_TIMEOUT_MICROS = 180 * RunClock.SECOND;

    private static final int START_DELAY_MS = 1000;
    private static final int START_DELAY_PER_PROCESS_MS = 5;

    private final PostriderClient client;
    private final RunMailboxes mailboxes;
    private final Gate gate;
    private final List<SiteRange> joined = new ArrayList<>();
    private final List<SiteRange> ready = new ArrayList<>();
    private final List<SiteRange> ended = new ArrayList<>();
    private final List<RunMessage.Finished> results = new ArrayList<>();

    public Coordinator(PostriderClient client, String runName, Gate gate) {
        this.client = client;
        this.gate = gate;
        mailboxes = new RunMailboxes(client, runName, null);
    }

    public void runCampaign(CampaignPlan plan, LoadPhase phase, Report report) {
        int siteCount = plan.layout().siteCount();
        try {
            waitForSites("join", joined, siteCount, 0);
            long startMicros = RunClock.getMicros();
            plan.createMailboxes(client, List.of());
            mailboxes.sendToProcesses(joined, new RunMessage.Parameters(plan, phase));
            waitForSites("open their channels", ready, siteCount, 0);
            report.addFigure("deviceProcessCount", joined.size())
                    .addFigure("setupMs", RunClock.toMillis(RunClock.getMicros() - startMicros));
            long delayMs = START_DELAY_MS + (long) START_DELAY_PER_PROCESS_MS * joined.size();
            mailboxes.sendToProcesses(joined, new RunMessage.StartTime(System.currentTimeMillis() + delayMs));
            Progress.printLine("the load starts in %d ms, with %d s of warm-up", delayMs, phase.getWarmUpSeconds());
            waitForSites("finish", ended, siteCount, phase.getWarmUpSeconds() + phase.measuredSeconds());
        } finally {
            mailboxes.deleteMailboxes();
        }
        results.stream()
                .map(RunMessage.Finished::record)
                .reduce(PhaseRecord::mergeWith)
                .ifPresent(record -> record.addFigures(report));
        results.stream()
                .map(RunMessage.Finished::verdicts)
                .reduce(Verdicts::mergeWith)
                .ifPresent(verdicts -> verdicts.addFigures(report));
        report.addFigure(
                "unsustainedProcessCount",
                results.stream()
                        .filter(result -> !result.record().load().isSustained())
                        .count());
    }

    /** Reads messages until {@code ranges} covers every site. The timeout starts after {@code expectedSeconds}. */
    private void waitForSites(String step, List<SiteRange> ranges, int siteCount, int expectedSeconds) {
        long deadlineMicros = RunClock.getMicros() + expectedSeconds * RunClock.SECOND + SILENCE_TIMEOUT_MICROS;
        for (BitSet missing = findMissingSites(ranges, siteCount);
                !missing.isEmpty();
                missing = findMissingSites(ranges, siteCount)) {
            List<RunMessage> messages = mailboxes.pollMessages();
            messages.forEach(this::recordMessage);
            String status = "%d sites to %s: %.100s".formatted(missing.cardinality(), step, missing);
            if (!messages.isEmpty()) {
                deadlineMicros = Math.max(deadlineMicros, RunClock.getMicros() + SILENCE_TIMEOUT_MICROS);
            } else if (RunClock.getMicros() > deadlineMicros) {
                throw new IllegalStateException("timed out waiting for " + status);
            } else {
                Progress.printLine("waiting for %s", status);
            }
        }
    }

    private static BitSet findMissingSites(List<SiteRange> ranges, int siteCount) {
        BitSet missing = new BitSet();
        missing.set(0, siteCount);
        for (SiteRange range : ranges) {
            int end = Math.min(range.last() + 1, siteCount);
            if (range.first() >= siteCount || missing.nextClearBit(range.first()) < end) {
                throw new IllegalStateException(
                        "--sites " + range + " overlaps another process's range or is not below " + siteCount);
            }
            missing.clear(range.first(), end);
        }
        return missing;
    }

    private void recordMessage(RunMessage message) {
        switch (message) {
            case RunMessage.Joined(SiteRange sites) -> joined.add(sites);
            case RunMessage.Ready(SiteRange sites) -> ready.add(sites);
            case RunMessage.Finished result -> {
                ended.add(result.sites());
                results.add(result);
                result.violations()
                        .forEach(violation -> gate.addViolation("sites " + result.sites() + ": " + violation));
            }
            default -> throw new IllegalStateException("a device process reported " + message);
        }
    }
}
