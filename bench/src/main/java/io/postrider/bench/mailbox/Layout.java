package io.postrider.bench.mailbox;

import io.postrider.bench.load.Progress;
import io.postrider.bench.load.RunClock;
import io.postrider.client.PostriderClient;
import io.postrider.protocol.history.Retention;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The names and home locations of a workload's mailboxes. Mailbox {@code i} belongs to simulated site
 * {@code i % siteCount}, and its devices have the ids {@code i + slot * mailboxCount}.
 *
 * @param chainLength the number of relay mailboxes through which each message passes before its rig's mailbox
 * @param locations the cluster's sites or machines, over which the simulated sites are dealt in turn
 */
public record Layout(
        String prefix,
        int mailboxCount,
        int siteCount,
        int devicesPerMailbox,
        int outputCount,
        int chainLength,
        List<Target> locations) {
    /** Returns a layout without chains that has one output mailbox per location. */
    public static Layout of(
            String prefix, int mailboxCount, int siteCount, int devicesPerMailbox, List<Target> locations) {
        int usedSiteCount = Math.min(siteCount, mailboxCount);
        int outputCount = Math.min(usedSiteCount, locations.size());
        return new Layout(prefix, mailboxCount, usedSiteCount, devicesPerMailbox, outputCount, 0, locations);
    }

    /** Returns the name prefix of a chain's stage. Devices send to stage 0, and stage {@code chainLength} is the rigs. */
    public String getStagePrefix(int stage) {
        return prefix + (stage == chainLength ? "rig/" : "relay-" + stage + "/");
    }

    public String getMailbox(int mailboxIndex) {
        return getStagePrefix(chainLength) + mailboxIndex;
    }

    public String getOutputPrefix() {
        return prefix + "results/";
    }

    public int getSiteIndex(int mailboxIndex) {
        return mailboxIndex % siteCount;
    }

    public int getDevice(int mailboxIndex, int slot) {
        return mailboxIndex + slot * mailboxCount;
    }

    /** Returns a site's home location if {@code distance} is 0, and otherwise the location that many after it. */
    public Target getLocation(int siteIndex, int distance) {
        return locations.get((siteIndex + distance) % locations.size());
    }

    private List<MailboxSpec> listStageSpecs(
            int stage, IntFunction<List<GroupSpec>> listGroups, IntUnaryOperator getSite) {
        List<MailboxSpec> specs = new ArrayList<>();
        for (int index = 0; index < mailboxCount; index++) {
            specs.add(new MailboxSpec(
                    getStagePrefix(stage) + index,
                    getLocation(getSite.applyAsInt(index), 0),
                    listGroups.apply(index),
                    null));
        }
        return specs;
    }

    /** Creates the output mailboxes, the relays, and the rigs' mailboxes with {@code groups}. */
    public void createMailboxes(PostriderClient client, List<GroupSpec> groups) {
        createMailboxes(client, _ -> groups, this::getSiteIndex, null);
    }

    /** The functions map the index of a rig's mailbox to its groups, and to the simulated site at which it starts. */
    public void createMailboxes(
            PostriderClient client,
            IntFunction<List<GroupSpec>> listGroups,
            IntUnaryOperator getInitialSite,
            @Nullable Retention retention) {
        List<MailboxSpec> specs = listStageSpecs(chainLength, listGroups, getInitialSite);
        specs.replaceAll(spec -> spec.withRetention(retention));
        for (int index = 0; index < outputCount; index++) {
            specs.add(new MailboxSpec(getOutputPrefix() + index, getLocation(index, 0), List.of(), null));
        }
        for (int stage = 0; stage < chainLength; stage++) {
            GroupSpec relay = Groups.defineGroup("relay", Map.of("nextPrefix", getStagePrefix(stage + 1)));
            specs.addAll(listStageSpecs(stage, _ -> List.of(relay), this::getSiteIndex));
        }
        long startMicros = RunClock.getMicros();
        client.createMailboxes(specs).join();
        Progress.printLine(
                "created %d mailboxes in %.0f ms", specs.size(), RunClock.toMillis(RunClock.getMicros() - startMicros));
    }
}
