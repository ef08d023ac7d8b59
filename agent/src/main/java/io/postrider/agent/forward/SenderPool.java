package io.postrider.agent.forward;

import io.postrider.client.Sender;
import io.postrider.client.SenderOptions;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** One instance of each sender name, which all its channels share, since a second would fence the first. */
final class SenderPool {
    private final ClusterLink link;
    private final String site;
    private final Map<String, CompletableFuture<Sender>> senders = new HashMap<>();
    private final Map<String, Integer> channelCounts = new HashMap<>();

    SenderPool(ClusterLink link, String site) {
        this.link = link;
        this.site = site;
    }

    CompletableFuture<Sender> getSender(String name) {
        return senders.compute(
                name,
                (_, current) -> current != null && !current.isCompletedExceptionally()
                        ? current
                        : link.startCall(client -> client.openSender(
                                SenderOptions.DEFAULT.withName(name).withSite(site))));
    }

    /** Makes the next {@link #getSender} return a new instance, after whose opening no message of this one can be saved. */
    void discardSender(Sender sender) {
        CompletableFuture<Sender> current = senders.get(sender.getName());
        if (current != null && current.state() == Future.State.SUCCESS && current.resultNow() == sender) {
            closeSender(sender.getName());
        }
    }

    void addChannel(String name) {
        channelCounts.merge(name, 1, Integer::sum);
    }

    void removeChannel(String name) {
        if (channelCounts.computeIfPresent(name, (_, count) -> count == 1 ? null : count - 1) == null) {
            closeSender(name);
        }
    }

    private void closeSender(String name) {
        CompletableFuture<Sender> sender = senders.remove(name);
        if (sender != null) {
            link.runCall(_ -> sender.thenCompose(Sender::close), _ -> {}, _ -> {});
        }
    }
}
