package io.postrider.bench.campaign;

import io.postrider.bench.device.DeviceModel;
import io.postrider.bench.device.SiteRange;
import io.postrider.bench.load.BackgroundTask;
import io.postrider.bench.load.Gate;
import io.postrider.bench.load.LoadObserver;
import io.postrider.bench.load.LoadPhase;
import io.postrider.bench.load.LoadResult;
import io.postrider.bench.load.RunClock;
import io.postrider.bench.load.RunningPhase;
import io.postrider.bench.mailbox.LoadContext;
import io.postrider.bench.mailbox.MailboxLoad;
import io.postrider.protocol.model.GroupSpec;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** The devices of a range of sites. They send to their mailboxes, move them, and check their verdicts. */
public final class Campaign implements AutoCloseable {
    private final CampaignPlan plan;
    private final MailboxLoad<DeviceChannel> load;
    private final MoveDriver moveDriver;
    private final LiveAttacher attacher;
    private long lastSendMicros;

    /** Opens the channels and subscriptions of {@code sites}. The plan's mailboxes must exist. */
    public Campaign(LoadContext context, CampaignPlan plan, SiteRange sites) {
        this.plan = plan;
        load = new MailboxLoad<>(
                context, plan.layout(), sites, new CampaignWorkload(plan, new DeviceModel(plan.seed())));
        SplittableRandom random = new SplittableRandom(~plan.seed() + sites.first());
        moveDriver = new MoveDriver(load, plan.movesPerMinute(), random.split());
        attacher = new LiveAttacher(load, plan.attachment(), random.split());
    }

    /** Creates the plan's mailboxes and opens all of its sites. */
    public static Campaign createCampaign(LoadContext context, CampaignPlan plan, List<GroupSpec> additionalGroups) {
        plan.createMailboxes(context.client(), additionalGroups);
        return new Campaign(context, plan, SiteRange.ofCount(plan.layout().siteCount()));
    }

    public MailboxLoad<DeviceChannel> getLoad() {
        return load;
    }

    /** Runs the load, moves and attachments of one phase, and meanwhile runs {@code activity} on this thread. */
    public PhaseRecord runPhase(LoadPhase phase, LoadObserver observer, Consumer<RunningPhase> activity) {
        Gate gate = load.getContext().gate();
        RunningPhase running = load.getGenerator().startPhase(phase, observer);
        LoadResult result;
        try (BackgroundTask _ =
                        BackgroundTask.start("moves", gate, task -> moveDriver.runMoves(running, observer, task));
                BackgroundTask attachments =
                        BackgroundTask.start("attachments", gate, task -> attacher.runAttachments(running, task))) {
            activity.accept(running);
            RunClock.sleepUntil(running.getWindowEndMicros());
            attachments.requestStop();
            result = running.awaitResult();
        }
        lastSendMicros = running.getLastSendMicros();
        return new PhaseRecord(result, moveDriver.takeResult(), attacher.takeAttachCount());
    }

    /** Compares every output, verdict and digest with the one computed from the seed, and reports to the gate. */
    public Verdicts checkVerdicts() {
        load.waitUntilHandled();
        load.checkBriefcases("verdict", DeviceChannel::computeVerdictBriefcase);
        double lastVerdictMs = RunClock.toMillis(RunClock.getMicros() - lastSendMicros);
        for (String group : plan.listAuditGroupNames()) {
            load.checkBriefcases(group, DeviceChannel::computeAuditBriefcase);
        }
        int[] mailboxIndexes = load.copyMailboxIndexes();
        long failedRigCount = Arrays.stream(mailboxIndexes)
                .filter(index -> DeviceChannel.countViolations(load.listChannels(index)) > 0)
                .count();
        return new Verdicts(mailboxIndexes.length, failedRigCount, lastVerdictMs);
    }

    @Override
    public void close() {
        load.close();
    }
}
