package io.postrider.bench.remote;

import io.postrider.bench.campaign.Campaign;
import io.postrider.bench.campaign.CampaignPlan;
import io.postrider.bench.campaign.PhaseRecord;
import io.postrider.bench.cluster.BenchCluster;
import io.postrider.bench.device.SiteRange;
import io.postrider.bench.load.Gate;
import io.postrider.bench.load.LoadObserver;
import io.postrider.bench.load.LoadPhase;
import io.postrider.bench.load.Progress;
import io.postrider.bench.load.RunClock;
import io.postrider.bench.mailbox.LoadContext;
import io.postrider.client.PostriderClient;
import java.nio.file.Path;
import java.util.List;

/** A device process of a campaign that a {@link Coordinator} sets up. */
public final class Participant {
    private final Path clusterFile;
    private final PostriderClient client;
    private final SiteRange sites;
    private final RunMailboxes mailboxes;

    public Participant(Path clusterFile, PostriderClient client, String runName, SiteRange sites) {
        this.clusterFile = clusterFile;
        this.client = client;
        this.sites = sites;
        mailboxes = new RunMailboxes(client, runName, sites);
    }

    /** Returns whether this process's sites were exact. */
    public boolean runCampaign() {
        mailboxes.sendToCoordinator(new RunMessage.Joined(sites));
        Progress.printLine("waiting for the coordinator");
        RunMessage.Parameters parameters = receiveMessage(RunMessage.Parameters.class);
        RunMessage.Finished result;
        try {
            result = generateLoad(parameters.plan(), parameters.phase());
        } catch (RuntimeException failure) {
            mailboxes.sendToCoordinator(new RunMessage.Aborted(sites, failure.toString()));
            throw failure;
        }
        mailboxes.sendToCoordinator(result);
        return result.violations().isEmpty();
    }

    private RunMessage.Finished generateLoad(CampaignPlan plan, LoadPhase phase) {
        int siteCount = plan.layout().siteCount();
        long ownRate = (long) phase.rate() * (Math.min(sites.last() + 1, siteCount) - sites.first()) / siteCount;
        Gate gate = new Gate();
        LoadContext context =
                new LoadContext(clusterFile, client, BenchCluster.chooseThreadCount(ownRate), plan.seed(), gate);
        try (Campaign campaign = new Campaign(context, plan, sites)) {
            mailboxes.sendToCoordinator(new RunMessage.Ready(sites));
            long startEpochMs = receiveMessage(RunMessage.StartTime.class).epochMs();
            RunClock.sleepFor((startEpochMs - System.currentTimeMillis()) * RunClock.MILLISECOND);
            PhaseRecord record = campaign.runPhase(phase, LoadObserver.NONE, _ -> {});
            return new RunMessage.Finished(sites, record, campaign.checkVerdicts(), gate.listViolations());
        }
    }

    private <T extends RunMessage> T receiveMessage(Class<T> type) {
        List<RunMessage> messages = List.of();
        while (messages.isEmpty()) {
            messages = mailboxes.pollMessages();
        }
        return type.cast(messages.getFirst());
    }
}
