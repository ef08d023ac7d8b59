package io.postrider.bench.remote;

import io.postrider.bench.campaign.CampaignResult;
import io.postrider.bench.device.SiteRange;
import io.postrider.bench.load.LoadPhase;
import io.postrider.bench.load.Report;
import io.postrider.bench.load.SlowSecond;
import io.postrider.bench.usage.Period;
import io.postrider.bench.usage.RunPhase;
import io.postrider.bench.usage.TimeBudget;
import io.postrider.bench.usage.UsageSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** When each step of a coordinated campaign ended on each machine. Times are in Unix milliseconds. */
final class RunTimeline {
    private final Map<SiteRange, String> machines = new HashMap<>();
    private final List<RunPhase.Completion> openings = new ArrayList<>();
    private final Map<String, List<SlowSecond>> secondsByMachine = new HashMap<>();
    private long creationStartMs;
    private long creationEndMs;
    private long loadStartMs;

    void recordMachine(SiteRange sites, String machine) {
        if (!machine.isEmpty()) {
            machines.put(sites, machine);
        }
    }

    /** Returns whether the devices run in {@code bench machine}, which records the usage of its machine. */
    boolean hasMachines() {
        return !machines.isEmpty();
    }

    void recordCreation(long startMs, long endMs) {
        creationStartMs = startMs;
        creationEndMs = endMs;
    }

    void recordOpenChannels(SiteRange sites, long endMs) {
        openings.add(new RunPhase.Completion(getName(sites), endMs - creationEndMs));
    }

    void recordSlowSeconds(SiteRange sites, List<SlowSecond> seconds) {
        secondsByMachine.put(getName(sites), seconds);
    }

    void recordLoadStart(long startMs) {
        loadStartMs = startMs;
    }

    /** Adds the tables to {@code report}, and returns their lines. */
    List<String> createTables(
            UsageSource source, LoadPhase phase, Map<SiteRange, CampaignResult> results, Report report) {
        long windowStartMs = loadStartMs + 1000L * phase.getWarmUpSeconds();
        Period window = new Period(windowStartMs, windowStartMs + 1000L * phase.measuredSeconds());
        List<RunPhase.Completion> verdicts = new ArrayList<>();
        List<TimeBudget.SenderMove> moves = new ArrayList<>();
        results.forEach((sites, result) -> {
            verdicts.add(new RunPhase.Completion(
                    getName(sites), Math.round(result.verdicts().lastVerdictMs())));
            result.record()
                    .moves()
                    .samples()
                    .forEach(move -> moves.add(new TimeBudget.SenderMove(getName(sites), move)));
        });
        TimeBudget budget = new TimeBudget(source);
        budget.addPhases(List.of(
                RunPhase.ofPeriod("create mailboxes", creationStartMs, creationEndMs),
                new RunPhase("open channels", creationEndMs, openings),
                RunPhase.ofPeriod("warm-up", loadStartMs, window.startMs()),
                RunPhase.ofPeriod("load", window.startMs(), window.endMs()),
                new RunPhase("last verdict", window.endMs(), verdicts)));
        budget.addMachines(window, Set.copyOf(machines.values()));
        secondsByMachine.replaceAll((_, seconds) -> seconds.stream()
                .filter(second -> window.containsTime(second.startMs()))
                .toList());
        budget.addEpisodes(window, moves, secondsByMachine);
        return budget.finishTables(report);
    }

    private String getName(SiteRange sites) {
        return machines.getOrDefault(sites, "sites " + sites);
    }
}
