package io.postrider.bench.campaign;

import io.postrider.bench.device.SiteRange;
import io.postrider.bench.load.BackgroundTask;
import io.postrider.bench.load.Gate;
import io.postrider.bench.load.LoadObserver;
import io.postrider.bench.load.LoadPhase;
import io.postrider.bench.load.LoadResult;
import io.postrider.bench.load.RunClock;
import io.postrider.bench.load.RunningPhase;
import io.postrider.bench.mailbox.BriefcaseReader;
import io.postrider.bench.mailbox.LoadContext;
import io.postrider.bench.mailbox.MailboxLoad;
import io.postrider.protocol.model.GroupSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** The devices of a range of sites. They send to their mailboxes, move them, and check their verdicts. */
public final class Campaign implements AutoCloseable {
    /** How long after its timeout a silence alarm counts as lost. */
    private static final long ALARM_TIMEOUT_MICROS = 30 * RunClock.SECOND;

    private final CampaignPlan plan;
    private final CampaignWorkload workload;
    private final BriefcaseReader reader;
    private final List<RelocationPlan.Move> plannedMoves;
    private final RandomMoves randomMoves;
    private final MailboxLoad<DeviceChannel> load;
    private final MoveDriver moveDriver;
    private final HandOverDriver handOvers;
    private final LiveAttacher attacher;
    private long lastSendMicros;
    private long maxLatencyMicros;

    /** Opens the channels and subscriptions of {@code sites}. The plan's mailboxes must exist. */
    public Campaign(LoadContext context, CampaignPlan plan, SiteRange sites) {
        this.plan = plan;
        RelocationPlan relocations = new RelocationPlan(plan);
        plannedMoves = relocations.listMoves(sites);
        workload = new CampaignWorkload(plan, relocations);
        load = new MailboxLoad<>(context, plan.layout(), sites, workload);
        reader = new BriefcaseReader(context.client(), plan.layout()::getMailbox, context.gate());
        SplittableRandom random = new SplittableRandom(~plan.seed() + sites.first());
        moveDriver = new MoveDriver(load);
        handOvers = new HandOverDriver(load, workload);
        randomMoves = new RandomMoves(load, plan.movesPerMinute(), random.split());
        attacher = new LiveAttacher(load, plan.attachment(), random.split());
    }

    /** Creates the plan's mailboxes and opens all of its sites. */
    public static Campaign createCampaign(LoadContext context, CampaignPlan plan, List<GroupSpec> additionalGroups) {
        plan.createMailboxes(context.client(), additionalGroups);
        return new Campaign(context, plan, SiteRange.ofCount(plan.layout().siteCount()));
    }

    public CampaignPlan getPlan() {
        return plan;
    }

    public MailboxLoad<DeviceChannel> getLoad() {
        return load;
    }

    /** Runs the load, moves and attachments of one phase, and meanwhile runs {@code activity} on this thread. */
    public PhaseRecord runPhase(LoadPhase phase, LoadObserver observer, Consumer<RunningPhase> activity) {
        Gate gate = load.getContext().gate();
        RunningPhase running = load.getGenerator().startPhase(phase, observer);
        LoadResult result;
        try (BackgroundTask _ = BackgroundTask.start("moves", gate, task -> runMoves(running, observer, task));
                BackgroundTask _ = BackgroundTask.start("hand-overs", gate, task -> handOvers.runCalls(running, task));
                BackgroundTask attachments =
                        BackgroundTask.start("attachments", gate, task -> attacher.runAttachments(running, task))) {
            activity.accept(running);
            RunClock.sleepUntil(running.getWindowEndMicros());
            attachments.requestStop();
            result = running.awaitResult();
        }
        lastSendMicros = running.getLastSendMicros();
        maxLatencyMicros = Math.max(maxLatencyMicros, result.getMaxLatencyMicros());
        return new PhaseRecord(result, moveDriver.takeResult(), attacher.takeAttachCount());
    }

    /** Checks every output, and the verdict, alarms and digests of each rig to which only this process sent. */
    public Verdicts checkVerdicts() {
        load.waitUntilHandled();
        awaitSilenceAlarms();
        List<DeviceTally> tallies = listTallies(false);
        Verdicts verdicts = new VerdictChecker(plan, maxLatencyMicros).checkRigs(reader, tallies, lastSendMicros);
        if (plan.lab().hasRetention()) {
            new RetentionCheck(load.getContext(), plan).checkSample(tallies);
        }
        return verdicts;
    }

    /** Checks the verdicts, and returns them with what the coordinator needs to check the remaining rigs. */
    public CampaignResult createResult(PhaseRecord record) {
        return new CampaignResult(record, checkVerdicts(), listTallies(true));
    }

    /** Checks a group that has replayed {@code verdict.js}. */
    void checkReplayedVerdicts(String group) {
        new VerdictChecker(plan, maxLatencyMicros).checkReplayedRigs(reader, listTallies(false), group);
    }

    /** Checks a further group that runs {@code audit.js}. */
    public void checkDigests(String group) {
        new VerdictChecker(plan, maxLatencyMicros).checkDigests(reader, listTallies(false), group);
    }

    @Override
    public void close() {
        load.close();
    }

    private void runMoves(RunningPhase phase, LoadObserver observer, BackgroundTask task) {
        if (plan.lab().relocation()) {
            moveDriver.startPlannedMoves(plannedMoves, phase, observer, task);
        } else {
            randomMoves.startMoves(moveDriver, phase, observer, task);
        }
        moveDriver.awaitMoves();
    }

    private void awaitSilenceAlarms() {
        long deadlineMicros =
                RunClock.getMicros() + plan.lab().watchdogMs() * RunClock.MILLISECOND + ALARM_TIMEOUT_MICROS;
        for (int index : load.copyMailboxIndexes()) {
            boolean expected = plan.isSilent(index) && DeviceChannel.countMessages(load.listChannels(index)) > 0;
            while (expected && workload.getSilenceAlarmCount(index) == 0 && RunClock.getMicros() < deadlineMicros) {
                RunClock.sleepFor(50 * RunClock.MILLISECOND);
            }
        }
    }

    /** Returns this process's devices of either the rigs that it shares with other processes, or the other rigs. */
    private List<DeviceTally> listTallies(boolean shared) {
        List<DeviceTally> tallies = new ArrayList<>();
        for (int index : load.listAddressedIndexes()) {
            List<DeviceChannel> channels = load.listChannels(index);
            if (shared
                    == (channels.size()
                            < workload.listDevices(plan.layout(), index).size())) {
                channels.forEach(channel -> tallies.add(channel.createTally(workload.getSilenceAlarmCount(index))));
            }
        }
        return tallies;
    }
}
