package io.postrider.bench.remote;

import io.postrider.bench.device.SiteRange;
import io.postrider.bench.load.Futures;
import io.postrider.client.PostriderClient;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.client.Subscription;
import io.postrider.protocol.codec.Codec;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.value.ValueReader;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The mailboxes of one named run: one for the coordinator, and one for each device process. */
final class RunMailboxes {
    private static final Codec<RunMessage> CODEC = Codec.of(RunMessage.class);
    private static final int POLL_TIMEOUT_MS = 5000;

    private final PostriderClient client;
    private final String prefix;
    private final Subscription subscription;

    /** Creates and subscribes to the mailbox of {@code ownSites}, or the coordinator's if that is null. */
    RunMailboxes(PostriderClient client, String runName, @Nullable SiteRange ownSites) {
        this.client = client;
        prefix = "bench-run/" + runName + "/";
        // Whichever side starts first creates the coordinator's mailbox, which retains messages until it subscribes.
        client.createMailbox(getMailbox(null)).join();
        client.createMailbox(getMailbox(ownSites)).join();
        subscription = client.openSubscription(getMailbox(ownSites), "reader").join();
    }

    void sendToCoordinator(RunMessage message) {
        client.sendMessage(getMailbox(null), CODEC.encode(message).copyBytes()).join();
    }

    void sendToProcesses(Collection<SiteRange> processes, RunMessage message) {
        byte[] body = CODEC.encode(message).copyBytes();
        Futures.joinAll(processes.stream().map(sites -> client.sendMessage(getMailbox(sites), body)));
    }

    /** Returns the next messages, or none after a few seconds. */
    List<RunMessage> pollMessages() {
        return subscription.poll(POLL_TIMEOUT_MS).join().stream()
                .map(message -> CODEC.decode(
                        Slice.of(new ValueReader().reset(message.body().bytes()).readBytes())))
                .toList();
    }

    void deleteMailboxes() {
        client.deleteMailbox(Selector.of(prefix + "*"), true).join();
    }

    private String getMailbox(@Nullable SiteRange sites) {
        return prefix + (sites == null ? "coordinator" : "sites-" + sites);
    }
}
