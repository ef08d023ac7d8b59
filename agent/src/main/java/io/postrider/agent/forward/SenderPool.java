package io.postrider.agent.forward;

import io.postrider.client.Sender;
import io.postrider.client.SenderOptions;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** One instance of each sender name, which all its channels share, since a second would fence the first. */
final class SenderPool {
    private final ClusterLink link;
    private final String site;
    private final Map<String, CompletableFuture<Sender>> senders = new HashMap<>();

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
                                        SenderOptions.DEFAULT.withName(name).withSite(site))
                                .thenApply(sender -> {
                                    sender.representDevice();
                                    return sender;
                                })));
    }

    /** Returns the instance if it is open. */
    @Nullable
    Sender findSender(String name) {
        CompletableFuture<Sender> current = senders.get(name);
        return current != null && current.state() == Future.State.SUCCESS ? current.resultNow() : null;
    }

    /** Makes the next {@link #getSender} return a new instance, after whose opening no message of this one can be saved. */
    void discardSender(Sender sender) {
        if (findSender(sender.getName()) == sender) {
            closeSender(sender.getName());
        }
    }

    void closeSender(String name) {
        CompletableFuture<Sender> sender = senders.remove(name);
        if (sender != null) {
            link.runCall(_ -> sender.thenCompose(Sender::close), _ -> {}, _ -> {});
        }
    }
}
