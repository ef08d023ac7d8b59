package io.postrider.agent.mqtt;

import io.netty.handler.codec.mqtt.MqttConnectMessage;
import io.netty.handler.codec.mqtt.MqttConnectReturnCode;
import io.netty.handler.codec.mqtt.MqttConnectVariableHeader;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttVersion;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Refusals;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** What a CONNECT has asked for, in the terms of MQTT 5. */
record ConnectRequest(
        boolean isVersion5,
        String clientId,
        boolean isAnonymous,
        @Nullable String password,
        boolean startsClean,
        long expirySeconds,
        int keepAliveSeconds,
        long receiveMaximum,
        long maxPacketBytes,
        boolean acceptsReasonStrings) {
    static final ConnectRequest NONE = new ConnectRequest(false, "", true, null, true, 0, 0, 0, 0, false);

    private static final int DEFAULT_RECEIVE_MAXIMUM = 65_535;
    private static final int MAX_REASON_LENGTH = 300;

    /** Fits a reply with the longest reason string. */
    private static final int MIN_PACKET_BYTES_FOR_REASON = 1024;

    record Refusal(int reasonCode, String message) {}

    static ConnectRequest of(MqttConnectMessage packet) {
        MqttConnectVariableHeader header = packet.variableHeader();
        MqttProperties properties = header.properties();
        boolean isVersion5 = header.version() == MqttVersion.MQTT_5.protocolLevel();
        String clientId = packet.payload().clientIdentifier();
        byte[] password = packet.payload().passwordInBytes();
        long maxPacketBytes = Packets.getNumber(properties, MqttProperties.MAXIMUM_PACKET_SIZE, Integer.MAX_VALUE);
        return new ConnectRequest(
                isVersion5,
                clientId.isEmpty()
                        ? "auto-"
                                + HexFormat.of()
                                        .toHexDigits(ThreadLocalRandom.current().nextLong())
                        : clientId,
                clientId.isEmpty(),
                password == null || password.length == 0 ? null : new String(password, StandardCharsets.UTF_8),
                header.isCleanSession(),
                Packets.getNumber(
                        properties,
                        MqttProperties.SESSION_EXPIRY_INTERVAL,
                        isVersion5 || header.isCleanSession() ? 0 : Session.NEVER_EXPIRES),
                header.keepAliveTimeSeconds(),
                Packets.getNumber(properties, MqttProperties.RECEIVE_MAXIMUM, DEFAULT_RECEIVE_MAXIMUM),
                maxPacketBytes,
                maxPacketBytes >= MIN_PACKET_BYTES_FOR_REASON
                        && Packets.getNumber(properties, MqttProperties.REQUEST_PROBLEM_INFORMATION, 1) == 1);
    }

    @Nullable
    Refusal findRefusal(MqttConnectMessage packet, Limits limits) {
        MqttConnectVariableHeader header = packet.variableHeader();
        Failure failure = Refusals.checkName("sender", clientId, limits);
        if (failure != null) {
            return new Refusal(Packets.CLIENT_IDENTIFIER_NOT_VALID, failure.message());
        } else if (isAnonymous && !isVersion5 && !startsClean) {
            return new Refusal(Packets.CLIENT_IDENTIFIER_NOT_VALID, "a persistent session needs a client id");
        } else if (header.properties().getProperty(MqttProperties.AUTHENTICATION_METHOD) != null) {
            return new Refusal(Packets.BAD_AUTHENTICATION_METHOD, "the agent has no Authentication Method");
        } else if (receiveMaximum == 0 || maxPacketBytes == 0) {
            return new Refusal(Packets.PROTOCOL_ERROR, "Receive Maximum or Maximum Packet Size is 0");
        } else if (header.isWillFlag()
                ? header.willQos() > 2
                        || packet.payload().willTopic() == null
                        || Route.hasWildcard(packet.payload().willTopic())
                : header.willQos() > 0 || header.isWillRetain()) {
            return new Refusal(Packets.MALFORMED_PACKET, "the will's topic or flags are invalid");
        } else if (isVersion5 && header.isWillRetain()) {
            return new Refusal(Packets.RETAIN_NOT_SUPPORTED, "the agent does not retain a will");
        }
        return null;
    }

    Session.@Nullable Will createWill(MqttConnectMessage packet, Publisher.Origin origin) {
        MqttProperties properties = packet.payload().willProperties();
        return packet.variableHeader().isWillFlag()
                ? new Session.Will(
                        Objects.requireNonNull(origin.principal().token()),
                        packet.payload().willTopic(),
                        packet.payload().willMessageInBytes(),
                        Packets.getContentType(properties),
                        Packets.getNumber(properties, MqttProperties.WILL_DELAY_INTERVAL, 0))
                : null;
    }

    MqttMessage createAcknowledgement(boolean isSessionPresent, int serverMaxPacketBytes) {
        MqttProperties properties = new MqttProperties();
        properties.add(
                new MqttProperties.IntegerProperty(MqttProperties.RECEIVE_MAXIMUM, Connection.MAX_PENDING_REPLY_COUNT));
        properties.add(new MqttProperties.IntegerProperty(MqttProperties.MAXIMUM_PACKET_SIZE, serverMaxPacketBytes));
        for (int feature : new int[] {
            MqttProperties.RETAIN_AVAILABLE,
            MqttProperties.WILDCARD_SUBSCRIPTION_AVAILABLE,
            MqttProperties.SUBSCRIPTION_IDENTIFIER_AVAILABLE,
            MqttProperties.SHARED_SUBSCRIPTION_AVAILABLE
        }) {
            properties.add(new MqttProperties.IntegerProperty(feature, 0));
        }
        if (isAnonymous) {
            properties.add(new MqttProperties.StringProperty(MqttProperties.ASSIGNED_CLIENT_IDENTIFIER, clientId));
        }
        return MqttMessageBuilders.connAck()
                .returnCode(MqttConnectReturnCode.CONNECTION_ACCEPTED)
                .sessionPresent(isSessionPresent)
                .properties(properties)
                .build();
    }

    /** Returns null for a protocol violation in MQTT 3.1.1, which only closes the connection. */
    @Nullable
    MqttMessage createRefusal(int reasonCode) {
        return !isVersion5 && reasonCode == Packets.MALFORMED_PACKET
                ? null
                : MqttMessageBuilders.connAck()
                        .returnCode(MqttConnectReturnCode.valueOf(
                                (byte) (isVersion5 ? reasonCode : Packets.getLegacyReturnCode(reasonCode))))
                        .build();
    }

    MqttProperties describeProblem(String reason) {
        MqttProperties properties = new MqttProperties();
        if (acceptsReasonStrings) {
            // A client may treat a control character or half of a surrogate pair as a malformed packet.
            String text = reason.substring(0, Math.min(reason.length(), MAX_REASON_LENGTH));
            properties.add(
                    new MqttProperties.StringProperty(MqttProperties.REASON_STRING, text.replaceAll("\\p{C}", "?")));
        }
        return properties;
    }
}
