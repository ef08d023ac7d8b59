package io.postrider.bench.remote;

import io.postrider.bench.campaign.Campaign;
import io.postrider.bench.campaign.CampaignPlan;
import io.postrider.bench.campaign.CampaignResult;
import io.postrider.bench.campaign.PhaseRecord;
import io.postrider.bench.cluster.BenchCluster;
import io.postrider.bench.device.SiteRange;
import io.postrider.bench.load.BackgroundTask;
import io.postrider.bench.load.Gate;
import io.postrider.bench.load.LoadInterval;
import io.postrider.bench.load.LoadObserver;
import io.postrider.bench.load.LoadPhase;
import io.postrider.bench.load.RunClock;
import io.postrider.bench.mailbox.LoadContext;
import io.postrider.client.PostriderClient;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** One device process's share of one campaign, on its own thread and with new clients. */
final class DeviceRun implements AutoCloseable {
    private final Path clusterFile;
    private final String coordinatorMailbox;
    private final SiteRange sites;
    private final Gate gate = new Gate();
    private final CompletableFuture<Long> startEpochMs = new CompletableFuture<>();
    private final BackgroundTask task;

    DeviceRun(Path clusterFile, String coordinatorMailbox, SiteRange sites, FleetMessage.Parameters parameters) {
        this.clusterFile = clusterFile;
        this.coordinatorMailbox = coordinatorMailbox;
        this.sites = sites;
        task = BackgroundTask.start("campaign", gate, self -> runCampaign(parameters.plan(), parameters.phase(), self));
    }

    void setStartTime(long epochMs) {
        startEpochMs.complete(epochMs);
    }

    /** Ends the load if it is still running, and waits for the thread. */
    @Override
    public void close() {
        task.requestStop();
        setStartTime(0);
        task.close();
    }

    private void runCampaign(CampaignPlan plan, LoadPhase phase, BackgroundTask self) {
        try (PostriderClient client = PostriderClient.connect(clusterFile)) {
            try {
                generateLoad(client, plan, phase, self)
                        .ifPresent(result -> sendMessage(
                                        client, new FleetMessage.Finished(sites, result, gate.listViolations()))
                                .join());
            } catch (RuntimeException failure) {
                sendMessage(client, new FleetMessage.Aborted(sites, failure.toString()))
                        .join();
                throw failure;
            }
        }
    }

    /** Returns nothing if the run was cancelled. */
    private Optional<CampaignResult> generateLoad(
            PostriderClient client, CampaignPlan plan, LoadPhase phase, BackgroundTask self) {
        int siteCount = plan.layout().siteCount();
        long ownRate = (long) phase.rate() * (Math.min(sites.last() + 1, siteCount) - sites.first()) / siteCount;
        LoadContext context =
                new LoadContext(clusterFile, client, BenchCluster.chooseThreadCount(ownRate), plan.seed(), gate);
        try (Campaign campaign = new Campaign(context, plan, sites)) {
            sendMessage(client, new FleetMessage.Ready(sites)).join();
            if (!self.sleepFor((startEpochMs.join() - System.currentTimeMillis()) * RunClock.MILLISECOND)) {
                return Optional.empty();
            }
            PhaseRecord record = campaign.runPhase(phase, createReporter(client), running -> {
                if (!self.sleepUntil(running.getWindowEndMicros())) {
                    running.endWindow();
                }
            });
            return self.isStopRequested() ? Optional.empty() : Optional.of(campaign.createResult(record));
        }
    }

    private LoadObserver createReporter(PostriderClient client) {
        return new LoadObserver() {
            @Override
            public int getIntervalSeconds() {
                return SiteProgress.INTERVAL_SECONDS;
            }

            @Override
            public void onInterval(int endSecond, LoadInterval interval) {
                // The coordinator names the sites whose reports are missing.
                var _ = sendMessage(client, new FleetMessage.IntervalReport(sites, endSecond, interval));
            }
        };
    }

    private CompletableFuture<Void> sendMessage(PostriderClient client, FleetMessage message) {
        return RunMailbox.sendMessage(client, coordinatorMailbox, message);
    }
}
