package io.postrider.bench.campaign;

import io.postrider.bench.load.Gate;
import io.postrider.bench.load.LoadPhase;
import io.postrider.bench.load.LoadResult;
import io.postrider.bench.load.Report;
import io.postrider.bench.load.RunClock;
import io.postrider.bench.mailbox.BriefcaseReader;
import io.postrider.client.PostriderClient;
import java.util.List;

/**
 * The result of a campaign with one phase, for some or all sites.
 *
 * @param sharedTallies the devices of rigs that several processes sent to, which {@code verdicts} does not cover yet
 */
public record CampaignResult(PhaseRecord record, Verdicts verdicts, List<DeviceTally> sharedTallies) {
    private static final int MIN_MOVES_PER_REFUSAL = 10;

    /** Merges the results of all processes, and checks the rigs that they shared. */
    public static CampaignResult mergeResults(
            List<CampaignResult> results, CampaignPlan plan, PostriderClient client, Gate gate) {
        Verdicts verdicts = results.stream()
                .map(CampaignResult::verdicts)
                .reduce(Verdicts::mergeWith)
                .orElseThrow();
        PhaseRecord record = results.stream()
                .map(CampaignResult::record)
                .reduce(PhaseRecord::mergeWith)
                .orElseThrow();
        long lastSendMicros = RunClock.getMicros() - Math.round(verdicts.lastVerdictMs() * 1000);
        Verdicts shared = new VerdictChecker(plan, record.load().getMaxLatencyMicros())
                .checkRigs(
                        new BriefcaseReader(client, plan.layout()::getMailbox, gate),
                        results.stream()
                                .flatMap(result -> result.sharedTallies().stream())
                                .toList(),
                        lastSendMicros);
        return new CampaignResult(record, verdicts.mergeWith(shared), List.of());
    }

    public boolean isSustained() {
        return record.load().isSustained()
                && verdicts.lateDeviceAlarmCount() == 0
                && (record.moves().refusedCount() - record.moves().unreachableCount()) * MIN_MOVES_PER_REFUSAL
                        <= record.moves().durations().getCount();
    }

    public void addFigures(Report report) {
        record.addFigures(report);
        verdicts.addFigures(report);
        report.addFigure("sustained", isSustained());
    }

    public List<String> formatSummary() {
        LoadResult load = record.load();
        LoadPhase phase = load.phase();
        return List.of(
                "exact, %s: handled %d of %d messages/s; %d moves (%s ms), %d refused; %d silence alarms, %d more of late devices"
                        .formatted(
                                isSustained() ? "sustained" : "NOT SUSTAINED",
                                load.getHandledPerSecond(),
                                phase.rate(),
                                record.moves().durations().getCount(),
                                record.moves().durations().formatPercentiles(),
                                record.moves().refusedCount(),
                                verdicts.silentRigCount(),
                                verdicts.lateDeviceAlarmCount()),
                "first %d s, p50/p99/max ms: %s"
                        .formatted(phase.getWarmUpSeconds(), load.warmUp().formatSummary(phase.outputInterval())),
                "next %d s, p50/p99/max ms: %s"
                        .formatted(phase.measuredSeconds(), load.window().formatSummary(phase.outputInterval())));
    }
}
