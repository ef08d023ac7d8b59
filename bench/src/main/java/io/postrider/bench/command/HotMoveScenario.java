package io.postrider.bench.command;

import io.postrider.bench.analysis.PauseObserver;
import io.postrider.bench.campaign.Campaign;
import io.postrider.bench.campaign.CampaignPlan;
import io.postrider.bench.campaign.DeviceChannel;
import io.postrider.bench.campaign.HeavyGroup;
import io.postrider.bench.campaign.PhaseRecord;
import io.postrider.bench.cluster.BenchCluster;
import io.postrider.bench.load.LoadObserver;
import io.postrider.bench.load.LoadPhase;
import io.postrider.bench.load.MoveWindows;
import io.postrider.bench.load.Progress;
import io.postrider.bench.load.Report;
import io.postrider.bench.load.RunClock;
import io.postrider.bench.mailbox.Layout;
import io.postrider.bench.mailbox.LoadContext;
import io.postrider.bench.mailbox.MailboxLoad;
import io.postrider.protocol.client.MailboxMove;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.MailboxDescription;
import io.postrider.protocol.model.Target;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "hot-move",
        description =
                "One hot mailbox hops between sites: as it is, with a backlog, and with a large briefcase. Then a burst of moves.")
final class HotMoveScenario extends Scenario {
    private static final int FULL_RATE = 50_000;
    private static final int FULL_BURST_SIZE = 5000;
    private static final int MESSAGE_BYTES = 100;
    private static final int ARCHIVE_ENTRIES_PER_MIB = 256;
    /** At lower rates, more than 1% of the messages cause an output, so that gaps are still resolved to 2 ms. */
    private static final int MIN_OUTPUTS_PER_SECOND = 500;

    enum Variant {
        PLAIN,
        BACKLOG,
        BRIEFCASE,
        BURST
    }

    @Option(
            names = "--variants",
            split = ",",
            paramLabel = "NAME",
            description = "Any of plain, backlog, briefcase, burst (default: all).")
    List<Variant> variants = List.of(Variant.values());

    @Option(
            names = "--hops",
            paramLabel = "N",
            converter = PositiveInteger.class,
            description = "Moves per variant (default: ${DEFAULT-VALUE}).")
    int hopCount = 30;

    @Option(
            names = "--senders",
            paramLabel = "N",
            converter = PositiveInteger.class,
            description = "Senders of the hot mailbox (default: ${DEFAULT-VALUE}).")
    int senderCount = 100;

    @Option(
            names = "--backlog-seconds",
            paramLabel = "N",
            converter = PositiveInteger.class,
            description = "Lag of the slow group (default: ${DEFAULT-VALUE}).")
    int backlogSeconds = 10;

    @Option(
            names = "--briefcase-mib",
            paramLabel = "N",
            converter = PositiveInteger.class,
            description = "Size of the large briefcase (default: ${DEFAULT-VALUE}).")
    int briefcaseMiB = 64;

    @Option(
            names = "--between",
            split = ",",
            paramLabel = "SITE",
            description = "The sites to visit in turn (default: all). The senders are at the first.")
    List<String> sites = new ArrayList<>();

    @Override
    void prepareOptions() {
        checkUsage(sites.size() != 1, "--between needs at least two sites");
    }

    @Override
    void runScenario(BenchCluster cluster, Report report) {
        for (Variant variant : variants) {
            String label = variant.name().toLowerCase(Locale.ROOT);
            Progress.printLine("variant %s", label);
            switch (variant) {
                case PLAIN -> runHops(cluster, variant, report);
                case BACKLOG, BRIEFCASE -> runHops(cluster, variant, report.addSection(label));
                case BURST -> runBurst(cluster, report.addSection(label));
            }
        }
    }

    private void runHops(BenchCluster cluster, Variant variant, Report report) {
        int hotRate = getRate(scaleToMachine(FULL_RATE));
        List<Target> locations = sites.isEmpty()
                ? cluster.listLocations()
                : sites.stream().map(Target::ofSite).toList();
        Layout layout = Layout.of(cluster.getPrefix() + "hot-" + variant.ordinal() + "/", 1, 1, senderCount, locations);
        HeavyGroup heavyGroup = switch (variant) {
            case BACKLOG -> new HeavyGroup.Lagging(backlogSeconds);
            case BRIEFCASE -> new HeavyGroup.Archive(briefcaseMiB * ARCHIVE_ENTRIES_PER_MIB);
            default -> null;
        };
        int outputInterval = Math.clamp(hotRate / MIN_OUTPUTS_PER_SECOND, 1, CampaignPlan.OUTPUT_INTERVAL);
        LoadPhase warmUp = createPhase(hotRate, getDurationSeconds(15), outputInterval);
        // The window stays open until the last hop has returned, however long the copies take.
        LoadPhase phase = new LoadPhase(
                hotRate,
                warmUp.rampSeconds(),
                Math.max(warmUp.settleSeconds(), heavyGroup == null ? 0 : heavyGroup.getFillSeconds(hotRate)),
                LoadPhase.OPEN_ENDED,
                outputInterval);
        CampaignPlan plan = CampaignPlan.withoutMoves(layout, seed, MESSAGE_BYTES);
        List<GroupSpec> groups = heavyGroup == null ? List.of() : List.of(heavyGroup.defineGroup());
        try (Campaign campaign = Campaign.createCampaign(createLoadContext(cluster, scaleToMachine(4)), plan, groups)) {
            PauseObserver observer = new PauseObserver(
                    campaign.getLoad().getContext().threadCount(), campaign.getLoad()::getThreadIndex);
            long periodMicros = warmUp.measuredSeconds() * RunClock.SECOND / hopCount;
            PhaseRecord record = campaign.runPhase(phase, observer, running -> {
                RunClock.sleepUntil(running.getWindowStartMicros());
                moveMailboxRepeatedly(cluster, campaign.getLoad(), observer, periodMicros, report);
                running.endWindow();
            });
            record.load().addFigures(report);
            observer.addFigures(report);
            campaign.checkVerdicts();
            if (heavyGroup != null) {
                campaign.getLoad()
                        .checkBriefcases(
                                groups.getFirst().name(),
                                channels -> heavyGroup.computeBriefcase(DeviceChannel.countMessages(channels)));
            }
        }
        cluster.getClient()
                .deleteMailbox(Selector.of(layout.getMailbox(0)), true)
                .join();
    }

    private void moveMailboxRepeatedly(
            BenchCluster cluster, MailboxLoad<?> load, PauseObserver observer, long periodMicros, Report report) {
        String mailbox = load.getLayout().getMailbox(0);
        long minBacklog = Long.MAX_VALUE;
        long minBriefcaseBytes = Long.MAX_VALUE;
        int distance = 0;
        for (int hop = 0; hop < hopCount; hop++) {
            MailboxDescription before = cluster.describeMailbox(mailbox);
            minBacklog = Math.min(minBacklog, before.backlog());
            minBriefcaseBytes = Math.min(
                    minBriefcaseBytes,
                    before.groups().stream()
                            .mapToLong(MailboxDescription.Group::briefcaseBytes)
                            .sum());
            Target target = load.getLayout().getLocation(0, ++distance);
            if (target.matchesNode(before.node())) {
                // A failover took the mailbox there, and a move to its own location would be no move.
                target = load.getLayout().getLocation(0, ++distance);
            }
            long startMicros = RunClock.getMicros();
            observer.startMove(startMicros);
            MoveWindows.Window window = load.getGenerator().openMoveWindow(0);
            cluster.getClient().moveMailbox(Selector.of(mailbox), target).join();
            long endMicros = RunClock.getMicros();
            window.closeAt(endMicros);
            observer.endMove(endMicros);
            RunClock.sleepUntil(Math.max(startMicros + periodMicros, endMicros + PauseObserver.TRAILING_MICROS));
        }
        report.addFigure("minBacklog", minBacklog).addFigure("minBriefcaseBytes", minBriefcaseBytes);
    }

    /** Moves a quarter of a campaign's mailboxes at once, under four times the hot mailbox's rate. */
    private void runBurst(BenchCluster cluster, Report report) {
        Layout layout = createCampaignLayout(
                cluster, Objects.requireNonNullElse(mailboxCount, 4 * scaleToMachine(FULL_BURST_SIZE)));
        List<MailboxMove> moves = IntStream.iterate(0, index -> index < layout.mailboxCount(), index -> index + 4)
                .mapToObj(index ->
                        new MailboxMove(layout.getMailbox(index), layout.getLocation(layout.getSiteIndex(index), 1)))
                .limit(FULL_BURST_SIZE)
                .toList();
        int burstRate = getRate(scaleToMachine(scaleToMachine(4 * FULL_RATE)));
        LoadPhase phase = createPhase(burstRate, getDurationSeconds(8), CampaignPlan.OUTPUT_INTERVAL);
        LoadContext context = createLoadContext(cluster, BenchCluster.chooseThreadCount(burstRate));
        try (Campaign campaign =
                Campaign.createCampaign(context, CampaignPlan.withoutMoves(layout, seed, 0), List.of())) {
            PhaseRecord record = campaign.runPhase(phase, LoadObserver.NONE, running -> {
                RunClock.sleepUntil(running.getWindowStartMicros());
                cluster.getClient().moveMailboxes(moves).join();
                report.addFigure("moveCount", moves.size())
                        .addFigure("burstMs", RunClock.toMillis(RunClock.getMicros() - running.getWindowStartMicros()));
            });
            record.load().addFigures(report);
            campaign.checkVerdicts();
        }
    }
}
