package io.postrider.bench.campaign;

import io.postrider.bench.device.DeviceModel;
import io.postrider.bench.load.RunClock;
import io.postrider.bench.load.ZipfTraffic;
import io.postrider.bench.mailbox.Groups;
import io.postrider.bench.mailbox.Layout;
import io.postrider.client.PostriderClient;
import io.postrider.protocol.client.MailboxInfo;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.history.Retention;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Target;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * The parameters of a campaign, which every device process shares.
 *
 * @param groupCount the groups per mailbox: {@code verdict}, and copies of {@code audit}
 * @param messageBytes the approximate size of every message, or 0 for mixed sizes
 * @param attachment whether a third group is attached and detached during the load
 * @param maxMailboxShare the largest fraction of the traffic that one mailbox of the rotating hot set gets
 */
public record CampaignPlan(
        Layout layout,
        long seed,
        int groupCount,
        int messageBytes,
        int movesPerMinute,
        Attachment attachment,
        double maxMailboxShare,
        LabSettings lab) {
    public static final int SITE_COUNT = 400;
    public static final int OUTPUT_INTERVAL = 100;

    private static final int REMOTE_SAMPLE_SIZE = 2000;

    /** The code of the group that is attached and detached during the load. */
    public enum Attachment {
        NONE,
        SAME_CODE,
        NEW_CODE_EACH_TIME
    }

    /** Returns the plan of the main job: two groups, mixed sizes, moves and live attachment. */
    public static CampaignPlan withMoves(Layout layout, long seed, int movesPerMinute) {
        return new CampaignPlan(
                layout,
                seed,
                2,
                0,
                movesPerMinute,
                Attachment.SAME_CODE,
                ZipfTraffic.MAX_SHARE,
                LabSettings.FULL_DIGEST_ONLY);
    }

    /** Returns a plan with two groups whose mailboxes the scenario itself moves and reconfigures. */
    public static CampaignPlan withoutMoves(Layout layout, long seed, int messageBytes) {
        return new CampaignPlan(
                layout, seed, 2, messageBytes, 0, Attachment.NONE, ZipfTraffic.MAX_SHARE, LabSettings.FULL_DIGEST_ONLY);
    }

    /** Creates the campaign's mailboxes with its groups and {@code additionalGroups}. */
    public void createMailboxes(PostriderClient client, List<GroupSpec> additionalGroups) {
        List<GroupSpec> groups = new ArrayList<>();
        groups.add(defineVerdictGroup("verdict"));
        listAuditGroupNames().forEach(name -> groups.add(defineAuditGroup(name)));
        groups.addAll(additionalGroups);
        layout.createMailboxes(
                client,
                _ -> groups,
                new RelocationPlan(this)::getInitialSite,
                lab.hasRetention() ? Retention.ofAge(TimeUnit.SECONDS.toMillis(lab.retentionSeconds())) : null);
    }

    /** Returns the fraction of a sample of mailboxes that the cluster has at another location than their devices' last one. */
    public double measureRemoteFraction(PostriderClient client) {
        RelocationPlan relocations = new RelocationPlan(this);
        Map<String, Target> deviceLocations = new HashMap<>();
        new SplittableRandom(seed)
                .ints(REMOTE_SAMPLE_SIZE, 0, layout.mailboxCount())
                .forEach(index -> deviceLocations.put(
                        layout.getMailbox(index), layout.getLocation(relocations.getLastDeviceSite(index), 0)));
        long remoteCount = client.listMailboxes(Selector.of(List.copyOf(deviceLocations.keySet()))).join().stream()
                .map(MailboxInfo::description)
                .filter(mailbox -> !Objects.requireNonNull(deviceLocations.get(mailbox.name()))
                        .matchesNode(mailbox.node()))
                .count();
        return (double) remoteCount / deviceLocations.size();
    }

    GroupSpec defineVerdictGroup(String name) {
        return Groups.defineGroup(
                name,
                "verdict.js",
                Map.of(
                        "maxCelsius",
                        DeviceModel.MAX_CELSIUS,
                        "watchdogMs",
                        lab.watchdogMs(),
                        "mailboxCount",
                        layout.mailboxCount(),
                        "siteCount",
                        layout.siteCount(),
                        "outputCount",
                        layout.outputCount(),
                        "outputPrefix",
                        layout.getOutputPrefix()));
    }

    public GroupSpec defineAuditGroup(String name) {
        return Groups.defineGroup(
                name,
                "audit.js",
                Map.of(
                        "mailboxCount",
                        layout.mailboxCount(),
                        "devicesPerMailbox",
                        layout.devicesPerMailbox(),
                        "fullDigest",
                        lab.fullDigest()));
    }

    /** The hot set shifts every ten seconds. */
    ZipfTraffic createTraffic() {
        return new ZipfTraffic(
                layout.mailboxCount(), seed, 10 * RunClock.SECOND, maxMailboxShare, lab.hotCount(), lab.hotShare());
    }

    /** Returns whether the devices of a rig stop sending during the run. */
    boolean isSilent(int mailboxIndex) {
        return lab.watchdogMs() > 0
                && mailboxIndex >= lab.hotCount()
                && new DeviceModel(seed).getDefect(mailboxIndex) == DeviceModel.Defect.SILENT;
    }

    List<String> listAuditGroupNames() {
        return IntStream.range(1, groupCount)
                .mapToObj(index -> index == 1 ? "audit" : "audit-" + index)
                .toList();
    }
}
