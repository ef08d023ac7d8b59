package io.postrider.agent.mqtt;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.mqtt.MqttConnectMessage;
import io.netty.handler.codec.mqtt.MqttDecoder;
import io.netty.handler.codec.mqtt.MqttIdentifierRejectedException;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageIdVariableHeader;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttPubReplyMessageVariableHeader;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttReasonCodeAndPropertiesVariableHeader;
import io.netty.handler.codec.mqtt.MqttSubscribeMessage;
import io.netty.handler.codec.mqtt.MqttUnacceptableProtocolVersionException;
import io.netty.handler.codec.mqtt.MqttUnsubscribeMessage;
import io.netty.util.ReferenceCountUtil;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.runtime.DeviceToken;
import io.postrider.protocol.runtime.Principal;
import io.postrider.protocol.runtime.Role;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The server's side of one MQTT connection. Comments cite the normative statements of MQTT 5. */
final class Connection extends ChannelInboundHandlerAdapter {
    /** Also the Receive Maximum. A client that exceeds it is only paused. */
    static final int MAX_PENDING_REPLY_COUNT = 1024;

    private static final long CONNECT_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(20);
    private static final long TOKEN_CHECK_INTERVAL_NS = TimeUnit.SECONDS.toNanos(5);

    private final MqttServer server;
    private final Channel channel;
    private final MqttDecoder decoder;
    private final ReplyQueue replies;
    private final ConnectionWaits waits = new ConnectionWaits();

    /** The packets that followed CONNECT before its token was checked. */
    private final ArrayDeque<MqttMessage> earlyPackets = new ArrayDeque<>(0);

    private ConnectRequest request = ConnectRequest.NONE;
    private @Nullable Session session;
    private Publisher.@Nullable Origin origin;
    private long lastReadNs = System.nanoTime();
    private long lastTokenCheckNs = lastReadNs;
    private long unwrittenBytes;
    private boolean hasReadPacket;
    private boolean isClosing;
    private boolean awaitsSpool;

    Connection(MqttServer server, Channel channel, MqttDecoder decoder) {
        this.server = server;
        this.channel = channel;
        this.decoder = decoder;
        replies = new ReplyQueue(server.loop, channel, waits, this::resumeTraffic);
        server.connections.add(this);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        MqttMessage packet = (MqttMessage) message;
        hasReadPacket = true;
        if (session == null && request != ConnectRequest.NONE && !isClosing) {
            earlyPackets.add(packet);
        } else {
            handlePacket(packet);
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        updateReading();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        server.loop.execute(this::resumeTraffic);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        server.connections.remove(this);
        waits.recordClose();
        detachSession(true);
        earlyPackets.forEach(ReferenceCountUtil::release);
        earlyPackets.clear();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof DecoderException) {
            server.log.printLine("closed " + describeClient() + ": "
                    + Objects.requireNonNullElse(cause.getCause(), cause).getMessage());
        } else if (!(cause instanceof IOException)) {
            // The state may be half changed.
            server.loop.getTermination().completeExceptionally(cause);
        }
        var _ = channel.close();
    }

    long getMaxPacketBytes() {
        return request.maxPacketBytes();
    }

    boolean canPublish() {
        return session != null
                && channel.isWritable()
                && session.listFeeds().stream().filter(Feed::isSent).count() < request.receiveMaximum();
    }

    /** A command must not wait behind the replies to a stalled mailbox. */
    void sendDelivery(MqttMessage packet) {
        server.spool.runAfterSync(() -> server.loop.execute(() -> replies.sendEarly(packet)));
    }

    /** Sends {@code packet} once the state that it reports is durable. */
    private void sendAfterSync(MqttMessage packet) {
        ReplyQueue.Reply reply = replies.addReply();
        server.spool.runAfterSync(() -> reply.complete(packet));
    }

    void runTick() {
        long nowNs = System.nanoTime();
        if (session == null) {
            if (nowNs - lastReadNs > CONNECT_TIMEOUT_NS) {
                var _ = channel.close();
            }
            return;
        }
        // While the agent does not read, only a client that does not read either can count as silent.
        if (hasReadPacket || (!channel.config().isAutoRead() && (channel.isWritable() || checkWriteProgress()))) {
            hasReadPacket = false;
            lastReadNs = nowNs;
        }
        long keepAliveNs = TimeUnit.SECONDS.toNanos(request.keepAliveSeconds());
        if (keepAliveNs > 0 && nowNs - lastReadNs > keepAliveNs * 3 / 2) {
            // MQTT-3.1.2-22
            closeConnection(Packets.KEEP_ALIVE_TIMEOUT, "no packet arrived for 1.5 times its keep alive");
        } else if (request.password() != null && nowNs - lastTokenCheckNs > TOKEN_CHECK_INTERVAL_NS) {
            lastTokenCheckNs = nowNs;
            server.authenticator.recheckToken(request.password());
        }
    }

    /** Returns whether the socket has taken bytes since the last call. */
    private boolean checkWriteProgress() {
        ChannelOutboundBuffer buffer = channel.unsafe().outboundBuffer();
        long previousBytes = unwrittenBytes;
        unwrittenBytes = buffer == null ? 0 : buffer.totalPendingWriteBytes() - buffer.currentProgress();
        return unwrittenBytes != previousBytes;
    }

    void revokeToken(DeviceToken token, Failure refusal) {
        if (origin != null && token.equals(origin.principal().token())) {
            closeConnection(Packets.NOT_AUTHORIZED, refusal.message());
        }
    }

    /** The device has not failed, so its will is not published. */
    void shutDown() {
        MqttMessage packet = createDisconnect(Packets.SERVER_SHUTTING_DOWN, "the agent is stopping");
        detachSession(false);
        replies.addReply(false).completeAndClose(packet);
    }

    private void handlePacket(MqttMessage packet) {
        try {
            if (isClosing) {
                return;
            }
            if (packet.decoderResult().isFailure()) {
                refuseMalformedPacket(packet.decoderResult().cause());
            } else if (session != null && origin != null) {
                handleSessionPacket(session, origin, packet);
            } else if (packet instanceof MqttConnectMessage connect) {
                handleConnect(connect);
            } else {
                closeConnection(Packets.PROTOCOL_ERROR, "the first packet is not CONNECT");
            }
        } finally {
            ReferenceCountUtil.release(packet);
        }
    }

    private void refuseMalformedPacket(Throwable cause) {
        String message = String.valueOf(cause.getMessage());
        switch (cause) {
            case MqttUnacceptableProtocolVersionException _
            when session == null -> refuseConnection(Packets.UNSUPPORTED_PROTOCOL_VERSION, message);
            case MqttIdentifierRejectedException _
            when session == null -> refuseConnection(Packets.CLIENT_IDENTIFIER_NOT_VALID, message);
            case TooLongFrameException _ -> closeConnection(Packets.PACKET_TOO_LARGE, message);
            default -> closeConnection(Packets.MALFORMED_PACKET, "malformed packet: " + message);
        }
    }

    private void handleConnect(MqttConnectMessage connect) {
        request = ConnectRequest.of(connect);
        lastReadNs = System.nanoTime();
        ConnectRequest.Refusal refusal = request.findRefusal(connect, server.link.getLimits());
        String password = request.password();
        if (refusal != null) {
            refuseConnection(refusal.reasonCode(), refusal.message());
        } else if (password != null) {
            var _ = server.authenticator
                    .checkToken(password)
                    .thenAccept(verdict -> server.loop.execute(() -> {
                        Failure failure = verdict.refusal();
                        if (failure == null) {
                            acceptConnection(connect, new Principal(Role.DEVICE, verdict.token()));
                        } else {
                            boolean isInvalid = failure.code() == ErrorCode.UNAUTHORIZED;
                            refuseConnection(
                                    isInvalid ? Packets.BAD_PASSWORD : Packets.SERVER_UNAVAILABLE, failure.message());
                        }
                    }));
        } else if (server.tls != null) {
            refuseConnection(Packets.NOT_AUTHORIZED, "the password must be a device token");
        } else {
            acceptConnection(connect, Principal.SHARED_DEVICE);
        }
    }

    private void acceptConnection(MqttConnectMessage connect, Principal principal) {
        if (isClosing) {
            return;
        }
        Session previous = server.sessions.findSession(request.clientId());
        if (previous != null
                && !previous.getOwner().equals(principal.getName())
                && !previous.getOwner().equals(DeviceToken.SHARED.name())) {
            refuseConnection(Packets.NOT_AUTHORIZED, "the session belongs to token '" + previous.getOwner() + "'");
            return;
        }
        Connection other = previous == null ? null : previous.getConnection();
        if (other != null) {
            other.closeConnection(Packets.SESSION_TAKEN_OVER, "another connection has the same client id");
        }
        boolean isResumed =
                previous != null && previous.isPersistent() && !request.startsClean() && previous.mayResume(principal);
        if (previous != null && !isResumed) {
            previous.endSession();
        }
        Session current = previous != null && isResumed
                ? previous
                : server.sessions.createSession(request.clientId(), request.isAnonymous());
        session = current;
        origin = new Publisher.Origin(current.getSender(), principal);
        waits.attachDevice(
                server.forwarder.getDevice(current.getSender()),
                TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - lastReadNs));
        current.updateState(principal.getName(), request.expirySeconds());
        current.attachConnection(this, request.createWill(connect, origin));
        decoder.setMaxBytesInMessage(server.getMaxPacketBytes());
        sendAfterSync(request.createAcknowledgement(isResumed, server.getMaxPacketBytes()));
        while (!earlyPackets.isEmpty()) {
            handlePacket(earlyPackets.removeFirst());
        }
        resumeTraffic();
    }

    private void handleSessionPacket(Session current, Publisher.Origin client, MqttMessage packet) {
        MqttMessageType type = packet.fixedHeader().messageType();
        switch (type) {
            case PUBLISH -> handlePublish(current, client, (MqttPublishMessage) packet);
            case PUBREL -> {
                int packetId = getPacketId(packet);
                int reasonCode =
                        current.releasePacket(packetId) ? Packets.SUCCESS : Packets.PACKET_IDENTIFIER_NOT_FOUND;
                // After PUBCOMP the client reuses the id, which a restart must not take for a repeat.
                sendAfterSync(Packets.createReply(
                        MqttMessageType.PUBCOMP, packetId, reasonCode, MqttProperties.NO_PROPERTIES));
            }
            case PUBACK, PUBREC, PUBCOMP -> handleAcknowledgement(current, type, packet);
            case SUBSCRIBE -> {
                MqttSubscribeMessage subscribe = (MqttSubscribeMessage) packet;
                if (subscribe.payload().topicSubscriptions().isEmpty()) {
                    closeConnection(Packets.PROTOCOL_ERROR, "SUBSCRIBE has no topic filter");
                } else if (subscribe
                                .idAndPropertiesVariableHeader()
                                .properties()
                                .getProperty(MqttProperties.SUBSCRIPTION_IDENTIFIER)
                        != null) {
                    closeConnection(
                            Packets.SUBSCRIPTION_IDENTIFIERS_NOT_SUPPORTED, "SUBSCRIBE has a Subscription Identifier");
                } else {
                    new SubscribeCall(
                                    server,
                                    current,
                                    client.principal(),
                                    request.isVersion5(),
                                    replies.addUnorderedReply())
                            .subscribeTopics(subscribe);
                }
            }
            case UNSUBSCRIBE -> {
                if (((MqttUnsubscribeMessage) packet).payload().topics().isEmpty()) {
                    closeConnection(Packets.PROTOCOL_ERROR, "UNSUBSCRIBE has no topic filter");
                    return;
                }
                MqttMessageBuilders.UnsubAckBuilder reply =
                        MqttMessageBuilders.unsubAck().packetId(getPacketId(packet));
                for (String topic : ((MqttUnsubscribeMessage) packet).payload().topics()) {
                    reply.addReasonCode(
                            (short) (current.removeFeed(topic) ? Packets.SUCCESS : Packets.NO_SUBSCRIPTION_EXISTED));
                }
                sendAfterSync(reply.build());
            }
            // It must not wait behind the replies that wait for the cluster.
            case PINGREQ -> replies.sendEarly(MqttMessage.PINGRESP);
            case DISCONNECT -> handleDisconnect(current, packet);
            default -> closeConnection(Packets.PROTOCOL_ERROR, "unexpected " + type);
        }
    }

    private void handlePublish(Session current, Publisher.Origin client, MqttPublishMessage packet) {
        MqttProperties properties = packet.variableHeader().properties();
        if (properties.getProperty(MqttProperties.TOPIC_ALIAS) != null) {
            closeConnection(Packets.TOPIC_ALIAS_INVALID, "the Topic Alias Maximum is 0");
            return;
        }
        if (packet.variableHeader().topicName().isEmpty()) {
            closeConnection(Packets.PROTOCOL_ERROR, "the topic is empty");
            return;
        }
        if (request.isVersion5() && packet.fixedHeader().isRetain()) {
            closeConnection(Packets.RETAIN_NOT_SUPPORTED, "the agent does not retain publications");
            return;
        }
        String topic = packet.variableHeader().topicName();
        int packetId = packet.variableHeader().packetId();
        MqttQoS qos = packet.fixedHeader().qosLevel();
        byte[] payload = ByteBufUtil.getBytes(packet.payload());
        waits.recordPublication();
        ReplyQueue.Reply reply = replies.addReply(qos != MqttQoS.AT_MOST_ONCE);
        int contentHash = qos == MqttQoS.EXACTLY_ONCE ? 31 * topic.hashCode() + Arrays.hashCode(payload) : 0;
        CompletableFuture<@Nullable Failure> settlement =
                qos == MqttQoS.EXACTLY_ONCE ? current.findSettlement(packetId, contentHash) : null;
        if (settlement == null) {
            switch (server.publisher.appendPublication(client, topic, payload, Packets.getContentType(properties))) {
                case Publisher.Refused refused -> answerPublication(reply, topic, qos, packetId, refused.failure());
                case Publisher.Appended message
                when qos == MqttQoS.EXACTLY_ONCE -> settlement = current.holdPacket(packetId, contentHash, message);
                case Publisher.Appended message ->
                    message.channel()
                            .awaitSettlement(
                                    message.index(),
                                    refusal -> answerPublication(reply, topic, qos, packetId, refusal));
            }
        }
        if (settlement != null) {
            var _ = settlement.thenAccept(refusal -> answerPublication(reply, topic, qos, packetId, refusal));
        }
    }

    private void answerPublication(
            ReplyQueue.Reply reply, String topic, MqttQoS qos, int packetId, @Nullable Failure refusal) {
        MqttMessageType type = qos == MqttQoS.EXACTLY_ONCE ? MqttMessageType.PUBREC : MqttMessageType.PUBACK;
        if (refusal == null) {
            reply.complete(qos == MqttQoS.AT_MOST_ONCE ? null : Packets.createReply(type, packetId));
            return;
        }
        String reason = refusal.code() + ": " + refusal.message();
        server.log.printLine("refused a publication of " + describeClient() + " to topic '" + topic + "': " + reason);
        int reasonCode = Packets.getReasonCode(refusal);
        if (request.isVersion5() && qos != MqttQoS.AT_MOST_ONCE) {
            MqttMessage packet = Packets.createReply(type, packetId, reasonCode, request.describeProblem(reason));
            server.spool.runAfterSync(() -> reply.complete(packet));
        } else {
            MqttMessage packet = createDisconnect(reasonCode, reason);
            isClosing = true;
            // The will must not be appended while its channel is settling.
            server.loop.execute(() -> detachSession(true));
            server.spool.runAfterSync(() -> reply.completeAndClose(packet));
        }
    }

    private void handleAcknowledgement(Session current, MqttMessageType type, MqttMessage packet) {
        Feed feed = current.findFeed(getPacketId(packet));
        boolean isRefusal = packet.variableHeader() instanceof MqttPubReplyMessageVariableHeader header
                && Byte.toUnsignedInt(header.reasonCode()) >= Packets.UNSPECIFIED_ERROR;
        if (type == MqttMessageType.PUBREC && !isRefusal) {
            if (feed == null) {
                sendAfterSync(Packets.createReply(MqttMessageType.PUBREL, getPacketId(packet)));
            } else {
                feed.releasePublication();
            }
        } else if (feed != null) {
            if (isRefusal && type != MqttMessageType.PUBCOMP) {
                server.log.printLine(describeClient() + " has refused a message of '" + feed.getMailbox() + "'");
            }
            feed.completePublication();
        }
        resumeTraffic();
    }

    private void handleDisconnect(Session current, MqttMessage packet) {
        int reasonCode = Packets.SUCCESS;
        if (packet.variableHeader() instanceof MqttReasonCodeAndPropertiesVariableHeader header) {
            reasonCode = Byte.toUnsignedInt(header.reasonCode());
            long expirySeconds = Packets.getNumber(
                    header.properties(), MqttProperties.SESSION_EXPIRY_INTERVAL, request.expirySeconds());
            if (expirySeconds > 0 && !current.isPersistent()) {
                closeConnection(
                        Packets.PROTOCOL_ERROR, "DISCONNECT has a Session Expiry Interval, but CONNECT had none");
                return;
            }
            current.updateState(current.getOwner(), expirySeconds);
        }
        detachSession(reasonCode != Packets.SUCCESS);
        var _ = channel.close();
    }

    private void resumeTraffic() {
        updateReading();
        if (session != null) {
            session.advanceFeeds();
        }
    }

    private void updateReading() {
        if (server.spool.isCongested() && !awaitsSpool) {
            awaitsSpool = true;
            server.spool.runAfterSync(() -> {
                awaitsSpool = false;
                updateReading();
            });
        }
        boolean isAuthenticating = session == null && request != ConnectRequest.NONE;
        // A closing connection discards its input until the client closes too.
        boolean isPaused =
                !isClosing && (isAuthenticating || awaitsSpool || replies.getSize() > MAX_PENDING_REPLY_COUNT);
        channel.config().setAutoRead(!isPaused);
        // A client that does not read its replies blocks itself.
        waits.setPaused(isPaused && channel.isWritable());
    }

    private void refuseConnection(int reasonCode, String reason) {
        server.log.printLine("refused " + describeClient() + ": " + reason);
        isClosing = true;
        replies.addReply(false).completeAndClose(request.createRefusal(reasonCode));
    }

    private void closeConnection(int reasonCode, String reason) {
        if (!isClosing) {
            server.log.printLine("closed " + describeClient() + ": " + reason);
            replies.addReply(false).completeAndClose(createDisconnect(reasonCode, reason));
        }
        detachSession(true);
    }

    /** Only MQTT 5 lets a server send DISCONNECT, and only after CONNACK. */
    private @Nullable MqttMessage createDisconnect(int reasonCode, String reason) {
        return request.isVersion5() && session != null
                ? MqttMessageBuilders.disconnect()
                        .reasonCode((byte) reasonCode)
                        .properties(request.describeProblem(reason))
                        .build()
                : null;
    }

    private void detachSession(boolean publishesWill) {
        Session detached = session;
        isClosing = true;
        session = null;
        lastReadNs = System.nanoTime();
        if (detached != null) {
            detached.detachConnection(publishesWill);
        }
    }

    private String describeClient() {
        return (request == ConnectRequest.NONE ? "a client" : "client '" + request.clientId() + "'") + " at "
                + String.valueOf(channel.remoteAddress()).replace("/", "");
    }

    private static int getPacketId(MqttMessage packet) {
        return ((MqttMessageIdVariableHeader) packet.variableHeader()).messageId();
    }
}
