package io.postrider.agent.mqtt;

import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageIdVariableHeader;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttSubAckMessage;
import io.netty.handler.codec.mqtt.MqttSubAckPayload;
import io.netty.handler.codec.mqtt.MqttSubscribeMessage;
import io.netty.handler.codec.mqtt.MqttTopicSubscription;
import io.postrider.protocol.rpc.DeviceAccess;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.runtime.Principal;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Answers one SUBSCRIBE, once its durable subscriptions exist. That can take as long as an outage. */
record SubscribeCall(
        MqttServer server, Session session, Principal principal, boolean isVersion5, Consumer<MqttMessage> reply) {
    private static final int MAX_SUBSCRIPTION_COUNT = 1024;

    void subscribeTopics(MqttSubscribeMessage packet) {
        int packetId = packet.variableHeader().messageId();
        List<CompletableFuture<Integer>> codes = packet.payload().topicSubscriptions().stream()
                .map(this::subscribeTopic)
                .toList();
        var _ = CompletableFuture.allOf(codes.toArray(CompletableFuture<?>[]::new))
                .thenRun(() -> server.spool.runAfterSync(() -> reply.accept(new MqttSubAckMessage(
                        Packets.createHeader(MqttMessageType.SUBACK),
                        MqttMessageIdVariableHeader.from(packetId),
                        new MqttSubAckPayload(
                                codes.stream().map(CompletableFuture::join).toList())))));
    }

    private CompletableFuture<Integer> subscribeTopic(MqttTopicSubscription request) {
        String topic = request.topicFilter();
        CompletableFuture<Integer> code = new CompletableFuture<>();
        String mailbox = server.publisher.findMailbox(topic);
        Failure denial = mailbox == null ? null : DeviceAccess.checkSubscribe(principal, mailbox);
        if (topic.startsWith("$share/")) {
            code.complete(refuseTopic(topic, Packets.SHARED_SUBSCRIPTIONS_NOT_SUPPORTED, "it is shared"));
        } else if (Route.hasWildcard(topic)) {
            code.complete(refuseTopic(topic, Packets.WILDCARD_SUBSCRIPTIONS_NOT_SUPPORTED, "it has a wildcard"));
        } else if (mailbox == null) {
            code.complete(refuseTopic(topic, Publisher.describeMissingRoute()));
        } else if (denial != null) {
            code.complete(refuseTopic(topic, denial));
        } else if (session.listFeeds().size() >= MAX_SUBSCRIPTION_COUNT) {
            code.complete(refuseTopic(topic, Packets.QUOTA_EXCEEDED, "its session has " + MAX_SUBSCRIPTION_COUNT));
        } else {
            int qos = request.qualityOfService().value();
            session.addFeed(
                    topic,
                    mailbox,
                    qos,
                    request.option().isNoLocal(),
                    refusal -> code.complete(refusal == null ? qos : refuseTopic(topic, refusal)));
        }
        return code;
    }

    private int refuseTopic(String topic, Failure refusal) {
        int reasonCode = Packets.getReasonCode(refusal) == Packets.NOT_AUTHORIZED
                ? Packets.NOT_AUTHORIZED
                : Packets.TOPIC_FILTER_INVALID;
        return refuseTopic(topic, reasonCode, refusal.code() + ": " + refusal.message());
    }

    private int refuseTopic(String topic, int reasonCode, String reason) {
        server.log.printLine(
                "refused a subscription of client '" + session.getClientId() + "' to topic '" + topic + "': " + reason);
        return isVersion5 ? reasonCode : Packets.UNSPECIFIED_ERROR;
    }
}
