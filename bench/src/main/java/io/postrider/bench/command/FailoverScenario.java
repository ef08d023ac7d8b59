package io.postrider.bench.command;

import io.postrider.bench.analysis.FailoverObserver;
import io.postrider.bench.campaign.Campaign;
import io.postrider.bench.campaign.CampaignPlan;
import io.postrider.bench.campaign.PhaseRecord;
import io.postrider.bench.cluster.BenchCluster;
import io.postrider.bench.cluster.OwnedCluster;
import io.postrider.bench.load.LoadPhase;
import io.postrider.bench.load.Progress;
import io.postrider.bench.load.Report;
import io.postrider.bench.load.RunClock;
import io.postrider.bench.mailbox.LoadContext;
import io.postrider.server.local.LocalCluster;
import java.util.List;
import java.util.SplittableRandom;
import picocli.CommandLine.Command;

@Command(
        name = "failover",
        description = "The campaign at half its rate while a machine is killed and, another time, frozen.")
final class FailoverScenario extends Scenario {
    @Override
    void prepareOptions() {
        requireOwnCluster("failover");
    }

    @Override
    void runScenario(BenchCluster cluster, Report report) {
        OwnedCluster owned = cluster.findOwnedCluster().orElseThrow();
        LocalCluster processes = owned.getProcesses();
        LoadPhase phase =
                createPhase(getRate(computeCampaignRate() / 2), getDurationSeconds(20), CampaignPlan.OUTPUT_INTERVAL);
        CampaignPlan plan =
                CampaignPlan.withMoves(createCampaignLayout(cluster, getMailboxCount()), seed, getMovesPerMinute());
        LoadContext context = createLoadContext(cluster, BenchCluster.chooseThreadCount(phase.rate()));
        int killedIndex = new SplittableRandom(seed).nextInt(owned.getMachineCount());
        int frozenIndex = (killedIndex + 1) % owned.getMachineCount();
        try (Campaign campaign = Campaign.createCampaign(context, plan, List.of())) {
            runFault(
                    campaign,
                    phase,
                    "killed machine-" + killedIndex,
                    () -> processes.killMachine(killedIndex),
                    () -> processes.restartMachine(killedIndex),
                    report);
            cluster.waitUntilRecovered(true);
            runFault(
                    campaign,
                    phase,
                    "froze machine-" + frozenIndex,
                    () -> processes.pauseMachine(frozenIndex),
                    () -> processes.resumeMachine(frozenIndex),
                    report.addSection("frozen"));
            campaign.checkVerdicts().addFigures(report);
        }
    }

    /** Injects the fault after a fifth of the window, and undoes it when the window has ended. */
    private static void runFault(
            Campaign campaign, LoadPhase phase, String description, Runnable inject, Runnable undo, Report report) {
        FailoverObserver observer = new FailoverObserver();
        PhaseRecord record = campaign.runPhase(phase, observer, running -> {
            long faultMicros = running.getWindowStartMicros() + running.getWindowMicros() / 5;
            observer.scheduleFault(faultMicros);
            RunClock.sleepUntil(faultMicros);
            inject.run();
            Progress.printLine("%s", description);
            RunClock.sleepUntil(running.getWindowEndMicros());
            undo.run();
        });
        observer.addFigures(report);
        record.addFigures(report);
    }
}
