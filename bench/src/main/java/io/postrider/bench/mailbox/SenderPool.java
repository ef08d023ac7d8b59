package io.postrider.bench.mailbox;

import io.postrider.client.Channel;
import io.postrider.client.PostriderClient;
import io.postrider.client.Sender;
import io.postrider.client.SenderOptions;
import io.postrider.protocol.value.ValueWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The client of one sender thread. It has one sender per site and slot, so that each device has its own channel. */
final class SenderPool implements AutoCloseable {
    private final PostriderClient client;
    private final Layout layout;
    private final SplittableRandom random;
    private final ValueWriter writer = new ValueWriter();
    private final Map<Key, Entry> entries = new HashMap<>();

    private record Key(int siteIndex, int slot, @Nullable String name) {}

    private record Entry(Sender sender, List<String> initialMailboxes) {}

    SenderPool(Path clusterFile, Layout layout, long seed) {
        client = PostriderClient.connect(clusterFile);
        this.layout = layout;
        random = new SplittableRandom(seed);
    }

    <C extends MailboxChannel> C createChannel(int mailboxIndex, DeviceSpec device, Workload<C> workload) {
        String name = workload.isSuccessor(device) ? device.getSenderName() : null;
        Entry entry = entries.computeIfAbsent(new Key(device.siteIndex(), device.slot(), name), this::openSender);
        Channel handle = entry.sender().getChannel(layout.getStagePrefix(0) + mailboxIndex);
        C channel = workload.createChannel(new MailboxChannel.Context(
                layout.getDevice(mailboxIndex, device.slot()),
                mailboxIndex,
                device,
                entry.sender(),
                handle,
                writer,
                random));
        handle.setListener(channel);
        if (device.activity().startOffset() == 0) {
            entry.initialMailboxes().add(handle.getMailbox());
        }
        return channel;
    }

    Stream<CompletableFuture<Void>> openInitialChannels() {
        return entries.values().stream().map(entry -> entry.sender().openChannels(entry.initialMailboxes()));
    }

    Stream<CompletableFuture<Void>> flushSenders() {
        return entries.values().stream().map(entry -> entry.sender().flush());
    }

    @Override
    public void close() {
        client.abort();
    }

    private Entry openSender(Key key) {
        String site = Objects.requireNonNullElse(
                layout.getLocation(key.siteIndex(), 0).site(), "");
        SenderOptions options = SenderOptions.DEFAULT.withSite(site);
        return new Entry(
                client.openSender(key.name() == null ? options : options.withName(key.name()))
                        .join(),
                new ArrayList<>());
    }
}
