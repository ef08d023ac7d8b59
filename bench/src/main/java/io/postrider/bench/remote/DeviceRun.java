package io.postrider.bench.remote;

import io.postrider.bench.campaign.Campaign;
import io.postrider.bench.campaign.CampaignPlan;
import io.postrider.bench.campaign.CampaignResult;
import io.postrider.bench.campaign.PhaseRecord;
import io.postrider.bench.cluster.BenchCluster;
import io.postrider.bench.device.SiteRange;
import io.postrider.bench.load.Gate;
import io.postrider.bench.load.LoadChannel;
import io.postrider.bench.load.LoadInterval;
import io.postrider.bench.load.LoadObserver;
import io.postrider.bench.load.Progress;
import io.postrider.bench.load.RunClock;
import io.postrider.bench.load.RunningPhase;
import io.postrider.bench.load.SlowSecond;
import io.postrider.bench.mailbox.LoadContext;
import io.postrider.client.PostriderClient;
import io.postrider.protocol.client.PostriderException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * One device process's share of one campaign. During the load, its only control traffic is the progress reports, so it
 * learns that the run is cancelled from the deletion of the coordinator's mailbox.
 */
final class DeviceRun implements LoadObserver {
    /** Spreads the sites' reports, which would otherwise reach one node at the same time. */
    private static final int REPORT_DELAY_PER_SITE_MS = 10;

    private static final int MAX_REPORT_DELAY_MS = 5000;

    private final Path clusterFile;
    private final PostriderClient client;
    private final RunMailbox inbox;
    private final SiteRange sites;
    private final FleetMessage.Parameters parameters;
    private final LoadObserver sampleObserver;
    private final Gate gate = new Gate();
    private final Map<Long, SlowSecond> slowSeconds = new ConcurrentHashMap<>();
    /** Completes exceptionally if a report is refused. */
    private final CompletableFuture<Boolean> windowEnd = new CompletableFuture<>();

    DeviceRun(
            Path clusterFile,
            PostriderClient client,
            RunMailbox inbox,
            SiteRange sites,
            FleetMessage.Parameters parameters,
            LoadObserver sampleObserver) {
        this.sampleObserver = sampleObserver;
        this.clusterFile = clusterFile;
        this.client = client;
        this.inbox = inbox;
        this.sites = sites;
        this.parameters = parameters;
    }

    void runCampaign() {
        try {
            sendMessage(new FleetMessage.Finished(
                            sites, generateLoad(), gate.listViolations(), List.copyOf(slowSeconds.values())))
                    .join();
            Progress.printLine("finished the run of %s", parameters.coordinatorMailbox());
        } catch (RuntimeException failure) {
            Progress.printLine("aborted the run of %s: %s", parameters.coordinatorMailbox(), failure);
            // This fails if the coordinator has cancelled the run.
            var _ = sendMessage(new FleetMessage.Aborted(sites, failure.toString()));
        }
    }

    @Override
    public int getIntervalSeconds() {
        return SiteProgress.INTERVAL_SECONDS;
    }

    @Override
    public void onAck(LoadChannel channel, long sequence, long intendedMicros, long nowMicros) {
        sampleObserver.onAck(channel, sequence, intendedMicros, nowMicros);
    }

    @Override
    public void onOutput(long intendedMicros, long nowMicros) {
        sampleObserver.onOutput(intendedMicros, nowMicros);
        if (nowMicros - intendedMicros > SlowSecond.MIN_LATENCY_MICROS) {
            long latencyMs = (nowMicros - intendedMicros) / RunClock.MILLISECOND;
            long startMs = (System.currentTimeMillis() - latencyMs) / 1000 * 1000;
            slowSeconds.merge(startMs, new SlowSecond(startMs, 1, latencyMs), SlowSecond::mergeWith);
        }
    }

    @Override
    public void onInterval(int endSecond, LoadInterval interval) {
        sampleObserver.onInterval(endSecond, interval);
        int delayMs = sites.first() * REPORT_DELAY_PER_SITE_MS % MAX_REPORT_DELAY_MS;
        CompletableFuture.delayedExecutor(delayMs, TimeUnit.MILLISECONDS).execute(() -> {
            var _ = sendMessage(new FleetMessage.IntervalReport(sites, endSecond, interval))
                    .whenComplete((_, error) -> {
                        if (error instanceof PostriderException refusal && !refusal.isRetryable()) {
                            windowEnd.completeExceptionally(refusal);
                        }
                    });
        });
    }

    private CampaignResult generateLoad() {
        CampaignPlan plan = parameters.plan();
        int siteCount = plan.layout().siteCount();
        long ownRate =
                (long) parameters.phase().rate() * (Math.min(sites.last() + 1, siteCount) - sites.first()) / siteCount;
        LoadContext context =
                new LoadContext(clusterFile, client, BenchCluster.chooseThreadCount(ownRate), plan.seed(), gate);
        try (Campaign campaign = new Campaign(context, plan, sites)) {
            sendMessage(new FleetMessage.Ready(sites)).join();
            waitUntilStartTime();
            PhaseRecord record = campaign.runPhase(parameters.phase(), this, this::waitUntilWindowEnds);
            windowEnd.join();
            return campaign.createResult(record);
        }
    }

    private void waitUntilStartTime() {
        FleetMessage message = Stream.generate(inbox::peekMessage)
                .flatMap(Optional::stream)
                .findFirst()
                .orElseThrow();
        if (!(message instanceof FleetMessage.StartTime start
                && start.coordinatorMailbox().equals(parameters.coordinatorMailbox()))) {
            throw new IllegalStateException("received " + message + " instead of the start time");
        }
        var _ = inbox.pollMessage();
        inbox.closeSubscription();
        RunClock.sleepFor((start.epochMs() - System.currentTimeMillis()) * RunClock.MILLISECOND);
    }

    private void waitUntilWindowEnds(RunningPhase running) {
        windowEnd
                .completeOnTimeout(true, running.getWindowEndMicros() - RunClock.getMicros(), TimeUnit.MICROSECONDS)
                .exceptionally(_ -> {
                    running.endWindow();
                    return false;
                })
                .join();
    }

    private CompletableFuture<Void> sendMessage(FleetMessage message) {
        return RunMailbox.sendMessage(client, parameters.coordinatorMailbox(), message);
    }
}
