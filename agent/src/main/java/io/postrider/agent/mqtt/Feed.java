package io.postrider.agent.mqtt;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.mqtt.MqttFixedHeader;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttPublishVariableHeader;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.postrider.protocol.client.Message;
import io.postrider.protocol.client.Subscription;
import io.postrider.protocol.codec.Field;
import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.Failure;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One MQTT subscription, which reads the durable subscription {@code CLIENT_ID:TOPIC} of the topic's mailbox. At most one
 * publication is in flight, and its packet id is durable before it is sent, so a repeat after a restart has the same one.
 */
final class Feed {
    private static final long POLL_TIMEOUT_MS = 30_000;

    /** The largest Remaining Length that MQTT can encode. */
    private static final int MAX_PACKET_BYTES = (1 << 28) - 1;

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
    private boolean isCreated;
    private Publication last;

    /** Completing it cancels the pending opening. */
    private CompletableFuture<Void> openingAbort = new CompletableFuture<>();

    /** Whether the first message needs more heap than the agent has. */
    private boolean isStalled;

    /** Whether the current connection has had a packet of the publication in flight. */
    private boolean isSent;

    private boolean isCalling;
    private boolean isPolling;
    private boolean awaitsRetry;
    private boolean hasReportedFailure;

    /**
     * @param needsDeletion whether the durable subscription belongs to an earlier MQTT subscription
     * @param isCreated whether the cluster has confirmed the durable subscription
     */
    record State(
            String clientId,
            String topic,
            String mailbox,
            boolean isActive,
            boolean needsDeletion,
            int qos,
            boolean skipsOwnMessages,
            Publication last,
            @Field(8) boolean isCreated) {
        static State create(String clientId, String topic, String mailbox) {
            return new State(clientId, topic, mailbox, false, false, 0, false, Publication.NONE, false);
        }

        String getKey() {
            return String.join("\0", clientId, topic, mailbox);
        }
    }

    /**
     * The last message that was sent.
     *
     * @param packetId 0 once the client has acknowledged it
     * @param isReleased whether the client has answered it with PUBREC
     * @param mailboxId distinguishes it from the messages of a later mailbox of the same name. Release 0.7.0 stored only {@code acceptedAtMs} for that.
     */
    record Publication(
            long offset,
            long acceptedAtMs,
            int qos,
            int packetId,
            boolean isReleased,
            @Field(5) long mailboxId) {
        static final Publication NONE = new Publication(-1, 0, 0, 0, false, 0);

        /** Returns whether {@code message} is this one or an earlier one. */
        boolean coversMessage(Subscription source, Message message) {
            return message.offset() <= offset
                    && (mailboxId == 0 ? message.acceptedAtMs() <= acceptedAtMs : mailboxId == source.getMailboxId());
        }

        Publication withProgress(int newPacketId, boolean newIsReleased) {
            return new Publication(offset, acceptedAtMs, qos, newPacketId, newIsReleased, mailboxId);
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
        isCreated = state.isCreated();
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
        if (isCreated) {
            onOpened.accept(null);
        } else {
            openingListeners.add(onOpened);
        }
        awaitsRetry = false;
        advance();
    }

    void endFeed() {
        notifyListeners(null);
        detachConnection();
        session = null;
        needsDeletion = true;
        isCreated = false;
        last = Publication.NONE;
        saveState();
        advance();
    }

    /** A late opening would take the durable subscription from the agent to which the device has moved. */
    void detachConnection() {
        openingAbort.complete(null);
        openingListeners.clear();
        closeSubscription();
    }

    /** Stops reading, and keeps the cursor. */
    private void closeSubscription() {
        isStalled = false;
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
        while (!messages.isEmpty() && !isStalled) {
            Message message = messages.getFirst();
            boolean wasSent = last.coversMessage(source, message);
            boolean isLast =
                    wasSent && message.offset() == last.offset() && message.acceptedAtMs() == last.acceptedAtMs();
            if (isLast && last.packetId() != 0 && !last.isReleased()) {
                if (!isSent && connection.canPublish()) {
                    sendPublication(connection, message, last, true);
                }
                break;
            }
            if (!wasSent && !(skipsOwnMessages && message.sender().equals(owner.getSender()))) {
                if (isSent || !connection.canPublish()) {
                    break;
                }
                int packetId = qos == 0 ? 0 : owner.allocatePacketId();
                Publication next = new Publication(
                        message.offset(), message.acceptedAtMs(), qos, packetId, false, source.getMailboxId());
                sendPublication(connection, message, next, false);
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

    private void sendPublication(Connection connection, Message message, Publication publication, boolean isDuplicate) {
        long maxPacketBytes = Math.min(connection.getMaxPacketBytes(), MAX_PACKET_BYTES);
        byte[] payload;
        try {
            payload = PayloadWriter.writePayload(
                    message.body().bytes(),
                    maxPacketBytes - MAX_PACKET_OVERHEAD_BYTES - topic.getBytes(StandardCharsets.UTF_8).length);
        } catch (PayloadWriter.HeapShortageException exception) {
            isStalled = true;
            server.log.printLine("client '" + clientId + "' waits at offset " + message.offset() + " of '" + mailbox
                    + "': " + exception.getMessage());
            return;
        } catch (MalformedDataException exception) {
            skipMessage(publication, String.valueOf(exception.getMessage()));
            return;
        }
        if (payload == null) {
            // MQTT-3.1.2-25
            skipMessage(publication, "it exceeds the client's Maximum Packet Size of " + maxPacketBytes);
            return;
        }
        last = publication;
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

    private void skipMessage(Publication publication, String reason) {
        last = publication;
        server.log.printLine("skipped offset " + publication.offset() + " of '" + mailbox + "' for client '" + clientId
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
        CompletableFuture<Void> abort = new CompletableFuture<>();
        openingAbort = abort;
        server.spool.runAfterSync(() -> server.link.runCall(
                client -> {
                    if (abort.isDone()) {
                        return CompletableFuture.<Subscription>failedFuture(new CancellationException());
                    }
                    CompletableFuture<Subscription> opening =
                            client.openHeldSubscription(mailbox, getSubscriptionName(), server.holderId);
                    var _ = abort.thenRun(() -> opening.cancel(false));
                    return opening;
                },
                opened -> {
                    isCalling = false;
                    hasReportedFailure = false;
                    subscription = opened;
                    if (needsDeletion || session == null || session.getConnection() == null) {
                        closeSubscription();
                    }
                    if (!needsDeletion && !isCreated) {
                        isCreated = true;
                        saveState();
                        notifyListeners(null);
                    }
                    advance();
                },
                failure -> {
                    isCalling = false;
                    if (abort.isDone()) {
                        advance();
                    } else if (failure.code().isRetryable() || openingListeners.isEmpty() || session == null) {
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
                client -> client.deleteHeldSubscription(mailbox, getSubscriptionName(), server.holderId),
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
                key,
                new State(
                        clientId,
                        topic,
                        mailbox,
                        session != null,
                        needsDeletion,
                        qos,
                        skipsOwnMessages,
                        last,
                        isCreated));
    }
}
