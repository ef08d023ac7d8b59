package io.postrider.bench.command;

import io.postrider.bench.campaign.Campaign;
import io.postrider.bench.campaign.CampaignPlan;
import io.postrider.bench.campaign.DeviceChannel;
import io.postrider.bench.cluster.BenchCluster;
import io.postrider.bench.load.LoadObserver;
import io.postrider.bench.load.LoadPhase;
import io.postrider.bench.load.Report;
import io.postrider.bench.load.RunClock;
import io.postrider.bench.mailbox.Layout;
import io.postrider.bench.mailbox.MailboxLoad;
import io.postrider.client.PostriderClient;
import io.postrider.protocol.client.MailboxInfo;
import io.postrider.protocol.client.MailboxMove;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.model.MailboxDescription;
import io.postrider.protocol.model.Target;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "locality",
        description =
                "Ack latency and bytes that leave a site and its region, before and after planMoves. Run it at that site.")
final class LocalityScenario extends Scenario {
    @Option(names = "--site", description = "The site of this process and its devices (default: the first).")
    @Nullable
    String site;

    @Option(names = "--remote-site", description = "Where the mailboxes start (default: the last).")
    @Nullable
    String remoteSite;

    @Override
    void runScenario(BenchCluster cluster, Report report) {
        PostriderClient client = cluster.getClient();
        Target local = site == null ? cluster.listLocations().getFirst() : Target.ofSite(site);
        Target remote = remoteSite == null ? cluster.listLocations().getLast() : Target.ofSite(remoteSite);
        Layout layout = Layout.of(
                cluster.getPrefix(), Objects.requireNonNullElse(mailboxCount, 500), 1, 1, List.of(local, remote));
        Selector rigs = Selector.of(layout.getStagePrefix(0) + "*");
        LoadPhase phase = createPhase(getRate(5000), getDurationSeconds(10), CampaignPlan.OUTPUT_INTERVAL);
        CampaignPlan plan = CampaignPlan.withoutMoves(layout, seed, 0);
        try (Campaign campaign = Campaign.createCampaign(createLoadContext(cluster, 1), plan, List.of())) {
            NodeInfo localNode = cluster.describeMailbox(layout.getMailbox(0)).node();
            client.moveMailbox(rigs, remote).join();
            measureTraffic(campaign, phase, rigs, localNode, report.addSection("before"));
            long startMicros = RunClock.getMicros();
            List<MailboxMove> moves =
                    client.planMoves(rigs, layout.mailboxCount()).join();
            client.moveMailboxes(moves).join();
            report.addFigure("moveCount", moves.size())
                    .addFigure("planAndMoveMs", RunClock.toMillis(RunClock.getMicros() - startMicros));
            measureTraffic(campaign, phase, rigs, localNode, report.addSection("after"));
            campaign.checkVerdicts();
        }
    }

    private static void measureTraffic(
            Campaign campaign, LoadPhase phase, Selector rigs, NodeInfo localNode, Report report) {
        Map<String, Long> initialBytes = collectSentBytes(campaign.getLoad());
        campaign.runPhase(phase, LoadObserver.NONE, _ -> {}).load().addFigures(report);
        Map<String, Long> finalBytes = collectSentBytes(campaign.getLoad());
        long totalBytes = 0;
        long crossSiteBytes = 0;
        long crossRegionBytes = 0;
        for (MailboxInfo info :
                campaign.getLoad().getContext().client().listMailboxes(rigs).join()) {
            MailboxDescription mailbox = info.description();
            long bytes = finalBytes.getOrDefault(mailbox.name(), 0L) - initialBytes.getOrDefault(mailbox.name(), 0L);
            totalBytes += bytes;
            crossSiteBytes += mailbox.node().site().equals(localNode.site()) ? 0 : bytes;
            crossRegionBytes += mailbox.node().region().equals(localNode.region()) ? 0 : bytes;
        }
        report.addFigure("bodyBytes", totalBytes)
                .addFigure("crossSiteBodyBytes", crossSiteBytes)
                .addFigure("crossRegionBodyBytes", crossRegionBytes);
    }

    private static Map<String, Long> collectSentBytes(MailboxLoad<DeviceChannel> load) {
        Map<String, Long> bytesByMailbox = new HashMap<>();
        for (int mailboxIndex : load.copyMailboxIndexes()) {
            bytesByMailbox.put(
                    load.getLayout().getMailbox(mailboxIndex),
                    load.listChannels(mailboxIndex).getFirst().getSentBytes());
        }
        return bytesByMailbox;
    }
}
