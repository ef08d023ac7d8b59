package io.postrider.bench.device;

import io.postrider.bench.load.Futures;
import io.postrider.bench.load.RunClock;
import io.postrider.client.PostriderClient;
import io.postrider.client.Sender;
import io.postrider.client.SenderOptions;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Sends the messages of a {@link DeviceFleet} on a background thread, with one sender per site. */
public final class FleetRun {
    private final DeviceFleet fleet;
    private final int[] rigs;
    private final AtomicLong sentCount = new AtomicLong();
    private final CompletableFuture<Void> completion;

    private FleetRun(PostriderClient client, DeviceFleet fleet, SiteRange sites, int messagesPerSecond) {
        this.fleet = fleet;
        rigs = IntStream.range(0, fleet.rigCount())
                .filter(rig -> sites.containsSite(fleet.getSiteIndex(rig)))
                .toArray();
        completion = CompletableFuture.runAsync(
                () -> sendMessages(client, messagesPerSecond),
                Thread.ofPlatform().name("devices").daemon()::start);
    }

    public static FleetRun start(PostriderClient client, DeviceFleet fleet, int messagesPerSecond) {
        return start(client, fleet, SiteRange.ofCount(fleet.siteCount()), messagesPerSecond);
    }

    public static FleetRun start(PostriderClient client, DeviceFleet fleet, SiteRange sites, int messagesPerSecond) {
        return new FleetRun(client, fleet, sites, messagesPerSecond);
    }

    public long getSentCount() {
        return sentCount.get();
    }

    public long getTotalCount() {
        return Arrays.stream(rigs).mapToLong(fleet::getMessageCount).sum();
    }

    /** Blocks until every message is saved. Throws a {@code CompletionException} if a send failed. */
    public void awaitAcknowledged() {
        completion.join();
    }

    private void sendMessages(PostriderClient client, int messagesPerSecond) {
        Map<Integer, Sender> senders = new HashMap<>();
        Function<Integer, Sender> openSender = site -> client.openSender(SenderOptions.DEFAULT.withSite("site-" + site))
                .join();
        long startMicros = RunClock.getMicros();
        for (int sequence = 1; sequence <= fleet.messagesPerRig(); sequence++) {
            for (int rig : rigs) {
                if (sequence <= fleet.getMessageCount(rig)) {
                    RunClock.sleepUntil(startMicros + sentCount.get() * RunClock.SECOND / messagesPerSecond);
                    senders.computeIfAbsent(fleet.getSiteIndex(rig), openSender)
                            .send(fleet.getMailbox(rig), fleet.createBody(rig, sequence));
                    sentCount.incrementAndGet();
                }
            }
        }
        Futures.joinAll(senders.values().stream().map(Sender::close));
    }
}
