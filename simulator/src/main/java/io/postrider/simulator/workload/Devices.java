package io.postrider.simulator.workload;

import io.postrider.protocol.runtime.Role;
import io.postrider.routing.sending.ClockSettings;
import io.postrider.simulator.check.CheckedCluster;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.harness.SimulatedClient;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.history.History;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SenderHistory;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Clients that send bursts of messages, reopen their senders, relocate and reboot. */
final class Devices {
    private static final List<String> SENDER_NAMES = List.of("rig-a", "rig-b", "rig-c");

    private final SimulatedCluster cluster;
    private final History history;
    private final Scheduler scheduler;
    private final Profile profile;
    private final boolean hasOneSenderPerMailbox;
    private final double flushProbability;
    private final boolean hasRelocations;
    private final List<SenderHistory> senders = new ArrayList<>();

    Devices(CheckedCluster checked, Profile profile) {
        this.profile = profile;
        cluster = checked.cluster();
        history = checked.history();
        scheduler = cluster.getScheduler();
        hasOneSenderPerMailbox = scheduler.drawChance(0.4);
        flushProbability = scheduler.drawElement(List.of(0.0, 0.0, 0.1, 0.5));
        hasRelocations = scheduler.drawChance(0.3);
        for (int remaining = scheduler.getRandom().nextInt(1, 4); remaining > 0; remaining--) {
            senders.add(openSender(addClient(), scheduler.drawChance(0.5) ? null : SENDER_NAMES.get(remaining - 1)));
            if (scheduler.drawChance(0.3)) {
                senders.getLast().assumeAcknowledgementWaits();
            }
        }
    }

    private SimulatedClient addClient() {
        ClockSettings settings = scheduler.drawChance(0.5)
                ? ClockSettings.DEFAULT
                : new ClockSettings(
                        (int) scheduler.drawLogUniform(20, 200),
                        (int) scheduler.drawLogUniform(1, 250),
                        (int) scheduler.drawLogUniform(10, 100),
                        (int) scheduler.drawLogUniform(500, 15_000),
                        scheduler.drawElement(List.of(0, 1, 128)),
                        scheduler.drawElement(List.of(0, 25, 200)),
                        scheduler.drawElement(List.of(0, 256, 8 << 10)),
                        scheduler.drawElement(List.of(0, 50, 1000)));
        return cluster.addClient(Role.DEVICE, settings, _ -> {});
    }

    private SenderHistory openSender(SimulatedClient client, @Nullable String name) {
        SenderHistory sender = history.openSender(client, name);
        sender.waits.isComplete = true;
        return sender;
    }

    void addActions(ActionMix actions) {
        actions.addAction("send", 40, this::sendBurst);
        actions.addOptionalAction("reboot device", 1, this::rebootDevice);
        actions.addOptionalAction("reopen sender", 2, this::reopenSender);
        if (hasRelocations) {
            actions.addAction("relocate device", 1, this::relocateDevice);
        }
    }

    /** A vetoed successor would be awaited for longer than a seed runs. */
    boolean permitsSenderVetoes() {
        return !hasRelocations;
    }

    /** The successor sends while its channel opens, and may be cut off by the faults that follow. */
    private void relocateDevice() {
        List<SendStream> streams = scheduler.drawElement(senders).streams.stream()
                .filter(stream -> stream.acceptedCount > 0 && stream.getFailure() == null)
                .toList();
        if (streams.isEmpty()) {
            return;
        }
        SendStream stream = scheduler.drawElement(streams);
        String name = "successor-" + history.senders.size();
        SenderHistory successor = openSender(addClient(), name);
        var _ = stream.handOver(name);
        scheduler.scheduleMs(scheduler.drawLogUniform(1, 500), () -> sendAsSuccessor(successor, stream.mailbox));
    }

    private void sendAsSuccessor(SenderHistory successor, String mailbox) {
        if (!successor.isOpen()) {
            scheduler.scheduleMs(10, () -> sendAsSuccessor(successor, mailbox));
            return;
        }
        SendStream stream = successor.getStream(mailbox);
        for (int remaining = scheduler.getRandom().nextInt(1, 4); remaining > 0; remaining--) {
            stream.sendMessage(profile.drawSize(scheduler));
        }
    }

    private void sendBurst() {
        sendBurst(scheduler.drawElement(profile.mailboxNames()));
    }

    void sendBurst(String mailbox) {
        sendBurst(
                hasOneSenderPerMailbox
                        ? senders.get(Math.floorMod(mailbox.hashCode(), senders.size()))
                        : scheduler.drawElement(senders),
                mailbox);
    }

    private void sendBurst(SenderHistory sender, String mailbox) {
        long gapMicros = scheduler.drawChance(0.4) ? 0 : scheduler.drawLogUniform(100, 10_000);
        for (long remaining = scheduler.drawLogUniform(1, scheduler.drawChance(0.03) ? 200 : 10);
                remaining > 0;
                remaining--) {
            scheduler.scheduleMicros(remaining * gapMicros, () -> {
                if (sender.isOpen() && senders.contains(sender) && !sender.waits.isFlushing()) {
                    SendStream stream = sender.getStream(mailbox);
                    stream.sendMessage(profile.drawSize(scheduler));
                    if (flushProbability > 0 && scheduler.drawChance(flushProbability)) {
                        stream.startFlush();
                    }
                }
            });
        }
    }

    private void rebootDevice() {
        int index = scheduler.getRandom().nextInt(senders.size());
        senders.get(index).client.kill();
        senders.set(index, openSender(addClient(), senders.get(index).name));
    }

    /** Another device may still use the new name, and must then be fenced. */
    private void reopenSender() {
        int index = scheduler.getRandom().nextInt(senders.size());
        SenderHistory previous = senders.get(index);
        if (previous.isOpen() && previous.streams.stream().allMatch(stream -> stream.getUnansweredCount() == 0)) {
            previous.getSession().close(() -> {});
        }
        senders.set(
                index,
                history.openSender(
                        previous.client, scheduler.drawChance(0.3) ? null : scheduler.drawElement(SENDER_NAMES)));
    }
}
