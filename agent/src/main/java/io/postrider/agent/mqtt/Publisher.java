package io.postrider.agent.mqtt;

import io.postrider.agent.forward.ClusterLink;
import io.postrider.agent.forward.Forwarder;
import io.postrider.agent.forward.SpooledChannel;
import io.postrider.agent.support.Payloads;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.DeviceAccess;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Refusals;
import io.postrider.protocol.runtime.Principal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Turns publications into messages. */
final class Publisher {
    private static final int MAX_CACHED_TOPIC_COUNT = 256;

    private final Forwarder forwarder;
    private final ClusterLink link;
    private final List<Route> routes;
    private final Payloads payloads = new Payloads();

    sealed interface Outcome {}

    record Appended(SpooledChannel channel, long index) implements Outcome {}

    record Refused(Failure failure) implements Outcome {}

    /** A client, with the channels of its recent topics. */
    record Origin(String sender, Principal principal, Map<String, SpooledChannel> channelsByTopic) {
        Origin(String sender, Principal principal) {
            this(sender, principal, new HashMap<>());
        }
    }

    Publisher(Forwarder forwarder, ClusterLink link, List<Route> routes) {
        this.forwarder = forwarder;
        this.link = link;
        this.routes = routes;
    }

    /** Returns the mailbox of the first matching route, or null if there is none or the name is invalid. */
    @Nullable
    String findMailbox(String topic) {
        return routes.stream()
                .map(route -> route.findMailbox(topic))
                .filter(Objects::nonNull)
                .findFirst()
                .filter(name -> !Selector.isGlob(name) && Refusals.checkName("mailbox", name, link.getLimits()) == null)
                .orElse(null);
    }

    static Failure describeMissingRoute() {
        return new Failure(ErrorCode.NO_MATCH, "no --route maps the topic to a valid mailbox name");
    }

    Outcome appendPublication(Origin origin, String topic, byte[] payload, String contentType) {
        SpooledChannel channel = origin.channelsByTopic().get(topic);
        if (channel == null || channel.isRemoved()) {
            String mailbox = findMailbox(topic);
            if (mailbox == null) {
                return new Refused(describeMissingRoute());
            }
            Failure denial = DeviceAccess.checkSend(origin.principal(), mailbox);
            if (denial != null) {
                return new Refused(denial);
            }
            if (origin.channelsByTopic().size() >= MAX_CACHED_TOPIC_COUNT) {
                origin.channelsByTopic().clear();
            }
            channel = forwarder.getChannel(origin.sender(), mailbox);
            origin.channelsByTopic().put(topic, channel);
        }
        byte[] body;
        try {
            body = payloads.encodeBody(payload, contentType);
        } catch (IllegalArgumentException exception) {
            return new Refused(new Failure(ErrorCode.INVALID_ARGUMENT, String.valueOf(exception.getMessage())));
        }
        Failure refusal = channel.checkMessage(body);
        return refusal == null ? new Appended(channel, channel.appendMessage(body, false)) : new Refused(refusal);
    }
}
