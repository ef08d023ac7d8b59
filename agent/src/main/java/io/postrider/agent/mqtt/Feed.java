package io.postrider.agent.mqtt;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.mqtt.MqttFixedHeader;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttPublishVariableHeader;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.postrider.agent.support.Payloads;
import io.postrider.protocol.client.Message;
import io.postrider.protocol.client.Subscription;
import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.Failure;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One MQTT subscription, which reads the durable subscription {@code CLIENT_ID:TOPIC} of the topic's mailbox. At most one
 * publication is in flight, and its packet id is durable before it is sent, so a repeat after a restart has the same one.
 */
final class Feed {
    private static final long POLL_TIMEOUT_MS = 30_000;

    /** A subscription is then granted, and opened when the cluster is reachable. */
    private static final long OPEN_TIMEOUT_MS = 2000;

    /** The fixed header, the length of the topic, the packet id and the length of the properties. */
    private static final int MAX_PACKET_OVERHEAD_BYTES = 10;

    private final MqttServer server;
    private final String key;
    private final String clientId;
    private final String topic;
    private final String mailbox;
    private final ArrayDeque<Message> messages = new ArrayDeque<>();
    private final List<Consumer<@Nullable Failure>> openingListeners = new ArrayList<>();
    private @Nullable Session session;
    private @Nullable Subscription subscription;
    private int qos;
    private boolean skipsOwnMessages;
    private boolean needsDeletion;
    private Publication last;

    /** Whether the current connection has had a packet of the publication in flight. */
    private boolean isSent;

    private boolean isCalling;
    private boolean isPolling;
    private boolean awaitsRetry;
    private boolean hasReportedFailure;

    /** {@code needsDeletion} means that the durable subscription belongs to an earlier MQTT subscription. */
    record State(
            String clientId,
            String topic,
            String mailbox,
            boolean isActive,
            boolean needsDeletion,
            int qos,
            boolean skipsOwnMessages,
            Publication last) {
        static State create(String clientId, String topic, String mailbox) {
            return new State(clientId, topic, mailbox, false, false, 0, false, Publication.NONE);
        }

        String getKey() {
            return String.join("\0", clientId, topic, mailbox);
        }
    }

    /**
     * The last message that was sent. {@code acceptedAtMs} distinguishes it from those of a later mailbox of the same name.
     *
     * @param packetId 0 once the client has acknowledged it
     * @param isReleased whether the client has answered it with PUBREC
     */
    record Publication(long offset, long acceptedAtMs, int qos, int packetId, boolean isReleased) {
        static final Publication NONE = new Publication(-1, 0, 0, 0, false);

        Publication withProgress(int newPacketId, boolean newIsReleased) {
            return new Publication(offset, acceptedAtMs, qos, newPacketId, newIsReleased);
        }
    }

    Feed(MqttServer server, State state) {
        this.server = server;
        key = state.getKey();
        clientId = state.clientId();
        topic = state.topic();
        mailbox = state.mailbox();
        qos = state.qos();
        skipsOwnMessages = state.skipsOwnMessages();
        needsDeletion = state.needsDeletion();
        last = state.last();
    }

    String getTopic() {
        return topic;
    }

    String getMailbox() {
        return mailbox;
    }

    int getPacketId() {
        return last.packetId();
    }

    boolean isSent() {
        return isSent;
    }

    void setSession(Session newSession) {
        session = newSession;
    }

    void startFeed(Session newSession, int newQos, boolean newSkipsOwnMessages, Consumer<@Nullable Failure> onOpened) {
        session = newSession;
        qos = newQos;
        skipsOwnMessages = newSkipsOwnMessages;
        saveState();
        if (subscription != null) {
            onOpened.accept(null);
            return;
        }
        openingListeners.add(onOpened);
        var _ = server.loop.schedule(OPEN_TIMEOUT_MS, () -> {
            if (openingListeners.remove(onOpened)) {
                onOpened.accept(null);
            }
        });
        awaitsRetry = false;
        advance();
    }

    void endFeed() {
        closeSubscription();
        notifyListeners(null);
        session = null;
        needsDeletion = true;
        last = Publication.NONE;
        saveState();
        advance();
    }

    /** Stops reading, and keeps the cursor. */
    void closeSubscription() {
        Subscription closing = subscription;
        if (closing != null) {
            server.spool.runAfterSync(() -> server.link.runCall(_ -> closing.close(), _ -> {}, _ -> {}));
        }
        subscription = null;
        messages.clear();
        isPolling = false;
        isSent = false;
    }

    void retryCalls() {
        awaitsRetry = false;
        advance();
    }

    /** Handles a PUBREC without an error. */
    void releasePublication() {
        last = last.withProgress(last.packetId(), true);
        saveState();
        sendRelease();
    }

    void completePublication() {
        last = last.withProgress(0, false);
        isSent = false;
        saveState();
    }

    /** Takes the next steps that need no wait. */
    void advance() {
        Connection connection = session == null ? null : session.getConnection();
        if (connection != null && last.isReleased() && !isSent) {
            sendRelease();
        }
        if (isCalling || awaitsRetry) {
            return;
        }
        if (needsDeletion) {
            deleteSubscription();
        } else if (session != null && connection != null) {
            if (subscription == null) {
                openSubscription();
            } else {
                sendMessages(session, connection, subscription);
            }
        }
    }

    private void sendMessages(Session owner, Connection connection, Subscription source) {
        long handledOffset = -1;
        while (!messages.isEmpty()) {
            Message message = messages.getFirst();
            boolean isLast = message.offset() == last.offset() && message.acceptedAtMs() == last.acceptedAtMs();
            if (isLast && last.packetId() != 0 && !last.isReleased()) {
                if (!isSent && connection.canPublish()) {
                    sendPublication(connection, message, true);
                }
                break;
            }
            boolean wasSent = message.offset() <= last.offset() && message.acceptedAtMs() <= last.acceptedAtMs();
            if (!wasSent && !(skipsOwnMessages && message.sender().equals(owner.getSender()))) {
                if (isSent || !connection.canPublish()) {
                    break;
                }
                int packetId = qos == 0 ? 0 : owner.allocatePacketId();
                last = new Publication(message.offset(), message.acceptedAtMs(), qos, packetId, false);
                sendPublication(connection, message, false);
            } else {
                handledOffset = messages.removeFirst().offset();
            }
        }
        if (handledOffset >= 0) {
            // A PUBREC must be durable first, or a restart could repeat neither PUBLISH nor PUBREL.
            long offset = handledOffset;
            server.spool.runAfterSync(() -> {
                // After a failure the messages are read again, and skipped.
                server.link.runCall(_ -> source.acknowledge(offset), _ -> {}, _ -> {});
            });
        }
        if (messages.isEmpty() && !isPolling) {
            pollMessages(source);
        }
    }

    private void sendPublication(Connection connection, Message message, boolean isDuplicate) {
        byte[] payload;
        try {
            payload = Payloads.decodeBody(message.body().bytes());
        } catch (MalformedDataException exception) {
            skipMessage(message, String.valueOf(exception.getMessage()));
            return;
        }
        long packetBytes =
                (long) MAX_PACKET_OVERHEAD_BYTES + topic.getBytes(StandardCharsets.UTF_8).length + payload.length;
        if (packetBytes > connection.getMaxPacketBytes()) {
            // MQTT-3.1.2-25
            skipMessage(message, "it exceeds the client's Maximum Packet Size of " + connection.getMaxPacketBytes());
            return;
        }
        MqttPublishMessage packet = new MqttPublishMessage(
                new MqttFixedHeader(MqttMessageType.PUBLISH, isDuplicate, MqttQoS.valueOf(last.qos()), false, 0),
                new MqttPublishVariableHeader(topic, last.packetId()),
                Unpooled.wrappedBuffer(payload));
        isSent = last.qos() > 0;
        if (isSent) {
            saveState();
        }
        connection.sendDelivery(packet);
    }

    private void skipMessage(Message message, String reason) {
        server.log.printLine("skipped offset " + message.offset() + " of '" + mailbox + "' for client '" + clientId
                + "': " + reason);
        completePublication();
    }

    private void sendRelease() {
        Connection connection = session == null ? null : session.getConnection();
        if (connection != null) {
            isSent = true;
            connection.sendDelivery(Packets.createReply(MqttMessageType.PUBREL, last.packetId()));
        }
    }

    private void pollMessages(Subscription source) {
        isPolling = true;
        server.link.runCall(
                _ -> source.poll(POLL_TIMEOUT_MS),
                page -> {
                    if (subscription == source) {
                        isPolling = false;
                        messages.addAll(page);
                        advance();
                    }
                },
                failure -> {
                    if (subscription == source) {
                        boolean wasSent = isSent;
                        closeSubscription();
                        isSent = wasSent;
                        reportFailure(failure);
                    }
                });
    }

    /** The state is durable first, so that a restart deletes the subscription of a clean session. */
    private void openSubscription() {
        isCalling = true;
        server.spool.runAfterSync(() -> server.link.runCall(
                client -> client.openSubscription(mailbox, getSubscriptionName()),
                opened -> {
                    isCalling = false;
                    hasReportedFailure = false;
                    subscription = opened;
                    if (needsDeletion || session == null || session.getConnection() == null) {
                        closeSubscription();
                    }
                    if (!needsDeletion) {
                        notifyListeners(null);
                    }
                    advance();
                },
                failure -> {
                    isCalling = false;
                    if (failure.code().isRetryable() || openingListeners.isEmpty() || session == null) {
                        reportFailure(failure);
                    } else {
                        notifyListeners(failure);
                        session.removeFeed(topic);
                    }
                }));
    }

    private void deleteSubscription() {
        isCalling = true;
        server.spool.runAfterSync(() -> server.link.runCall(
                client ->
                        client.openSubscription(mailbox, getSubscriptionName()).thenCompose(Subscription::delete),
                _ -> finishDeletion(),
                failure -> {
                    if (failure.code().isRetryable() || failure.code() == ErrorCode.CANCELLED) {
                        isCalling = false;
                        awaitsRetry = true;
                    } else {
                        finishDeletion();
                    }
                }));
    }

    private void finishDeletion() {
        isCalling = false;
        needsDeletion = false;
        if (session == null) {
            server.sessions.feeds.remove(key);
            server.sessions.feedStates.remove(key);
        } else {
            saveState();
            advance();
        }
    }

    private void reportFailure(Failure failure) {
        awaitsRetry = true;
        if (!hasReportedFailure) {
            hasReportedFailure = true;
            server.log.printLine("cannot read '" + mailbox + "' for client '" + clientId + "', and keeps trying: "
                    + failure.code() + ": " + failure.message());
        }
    }

    private void notifyListeners(@Nullable Failure failure) {
        List<Consumer<@Nullable Failure>> listeners = List.copyOf(openingListeners);
        openingListeners.clear();
        listeners.forEach(listener -> listener.accept(failure));
    }

    private String getSubscriptionName() {
        return clientId + ":" + topic;
    }

    private void saveState() {
        server.sessions.feedStates.put(
                key, new State(clientId, topic, mailbox, session != null, needsDeletion, qos, skipsOwnMessages, last));
    }
}
