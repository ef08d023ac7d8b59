package io.postrider.bench.command;

import io.postrider.bench.campaign.Campaign;
import io.postrider.bench.campaign.CampaignPlan;
import io.postrider.bench.campaign.PhaseRecord;
import io.postrider.bench.cluster.BenchCluster;
import io.postrider.bench.load.LoadObserver;
import io.postrider.bench.load.LoadPhase;
import io.postrider.bench.load.LoadResult;
import io.postrider.bench.load.Progress;
import io.postrider.bench.load.Report;
import io.postrider.bench.load.RunClock;
import io.postrider.bench.load.RunningPhase;
import io.postrider.bench.mailbox.Groups;
import io.postrider.bench.mailbox.Layout;
import io.postrider.bench.mailbox.LoadContext;
import io.postrider.client.PostriderClient;
import io.postrider.client.Sender;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "isolation", description = "The campaign's latency while other mailboxes run a faulty handler.")
final class IsolationScenario extends Scenario {
    private static final int FULL_RATE = 200_000;
    private static final int FULL_MAILBOX_COUNT = 20_000;
    private static final int FULL_FAULTY_RATE = 8000;
    private static final int SEND_INTERVAL_MS = 10;
    private static final int HUGE_BODY_INTERVAL_MS = 500;
    private static final int HUGE_BODY_SET_COUNT = 2_000_000;

    enum Variant {
        SLOW,
        LOOPING,
        ALLOCATING,
        UNINTERRUPTIBLE,
        ABORTING,
        DECODING
    }

    @Option(
            names = "--variants",
            split = ",",
            paramLabel = "NAME",
            description = "Any of slow, looping, allocating, uninterruptible, aborting, decoding (default: all).")
    List<Variant> variants = List.of(Variant.values());

    @Option(
            names = "--faulty-mailboxes",
            split = ",",
            paramLabel = "N",
            converter = PositiveInteger.class,
            description = "The numbers of mailboxes that get the handler (default: 1,3000).")
    List<Integer> faultyCounts = List.of(1, 3000);

    @Override
    void runScenario(BenchCluster cluster, Report report) {
        int loadRate = getRate(scaleToMachine(scaleToMachine(FULL_RATE)));
        int seconds = getDurationSeconds(5);
        Layout layout = createCampaignLayout(
                cluster, Objects.requireNonNullElse(mailboxCount, scaleToMachine(FULL_MAILBOX_COUNT)));
        LoadContext context = createLoadContext(cluster, BenchCluster.chooseThreadCount(loadRate));
        try (Campaign campaign =
                Campaign.createCampaign(context, CampaignPlan.withoutMoves(layout, seed, 0), List.of())) {
            campaign.runPhase(createPhase(loadRate, seconds, CampaignPlan.OUTPUT_INTERVAL), LoadObserver.NONE, _ -> {})
                    .load()
                    .addFigures(report);
            LoadPhase phase = new LoadPhase(loadRate, 0, 1, seconds, CampaignPlan.OUTPUT_INTERVAL);
            for (Variant variant : variants) {
                for (int faultyCount : faultyCounts) {
                    String handler = variant.name().toLowerCase(Locale.ROOT);
                    Progress.printLine("%s handler on %d mailboxes", handler, faultyCount);
                    runWithHandler(cluster, campaign, phase, handler, faultyCount)
                            .addFigures(report.addRow("trials")
                                    .addFigure("handler", handler)
                                    .addFigure("faultyMailboxes", faultyCount));
                }
            }
            campaign.checkVerdicts();
        }
    }

    /** The handler gets its first message inside the window, so the time to detect it counts. */
    private LoadResult runWithHandler(
            BenchCluster cluster, Campaign campaign, LoadPhase phase, String handler, int faultyCount) {
        PostriderClient client = cluster.getClient();
        List<GroupSpec> groups = List.of(Groups.defineRevision(handler, faultyCount));
        List<String> names = IntStream.range(0, faultyCount)
                .mapToObj(index -> cluster.getPrefix() + "faulty/" + index)
                .toList();
        client.createMailboxes(names.stream()
                        .map(name -> new MailboxSpec(name, Target.ANY, groups, null))
                        .toList())
                .join();
        Sender sender = client.openSender(cluster.getPrefix() + "faulty").join();
        PhaseRecord record = campaign.runPhase(
                phase, LoadObserver.NONE, running -> sendMessages(sender, names, running, handler.equals("decoding")));
        sender.close().join();
        client.deleteMailbox(Selector.of(names), true).join();
        return record.load();
    }

    private void sendMessages(Sender sender, List<String> names, RunningPhase running, boolean hasHugeBodies) {
        int intervalMs = hasHugeBodies ? HUGE_BODY_INTERVAL_MS : SEND_INTERVAL_MS;
        int batchSize = hasHugeBodies ? 1 : Math.ceilDiv(scaleToMachine(FULL_FAULTY_RATE) * intervalMs, 1000);
        int sentCount = 0;
        for (long dueMicros = running.getWindowStartMicros();
                dueMicros < running.getWindowEndMicros();
                dueMicros += intervalMs * RunClock.MILLISECOND) {
            RunClock.sleepUntil(dueMicros);
            for (int index = 0; index < batchSize; index++) {
                sender.send(
                        names.get(sentCount++ % names.size()),
                        hasHugeBodies ? Collections.nCopies(HUGE_BODY_SET_COUNT, Set.of()) : sentCount);
            }
        }
    }
}
