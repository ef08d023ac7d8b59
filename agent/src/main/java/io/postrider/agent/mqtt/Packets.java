package io.postrider.agent.mqtt;

import io.netty.handler.codec.mqtt.MqttFixedHeader;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttPubReplyMessageVariableHeader;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.postrider.protocol.rpc.Failure;

/** Creates packets and reads their properties. Netty's encoder omits what MQTT 3.1.1 lacks. */
final class Packets {
    // The reason codes of MQTT 5, section 2.4, which most types of packets share.
    static final int SUCCESS = 0x00;
    static final int NO_SUBSCRIPTION_EXISTED = 0x11;
    static final int UNSPECIFIED_ERROR = 0x80;
    static final int MALFORMED_PACKET = 0x81;
    static final int PROTOCOL_ERROR = 0x82;
    static final int IMPLEMENTATION_SPECIFIC_ERROR = 0x83;
    static final int UNSUPPORTED_PROTOCOL_VERSION = 0x84;
    static final int CLIENT_IDENTIFIER_NOT_VALID = 0x85;
    static final int BAD_PASSWORD = 0x86;
    static final int NOT_AUTHORIZED = 0x87;
    static final int SERVER_UNAVAILABLE = 0x88;
    static final int SERVER_SHUTTING_DOWN = 0x8B;
    static final int BAD_AUTHENTICATION_METHOD = 0x8C;
    static final int KEEP_ALIVE_TIMEOUT = 0x8D;
    static final int SESSION_TAKEN_OVER = 0x8E;
    static final int TOPIC_FILTER_INVALID = 0x8F;
    static final int TOPIC_NAME_INVALID = 0x90;
    static final int PACKET_IDENTIFIER_NOT_FOUND = 0x92;
    static final int TOPIC_ALIAS_INVALID = 0x94;
    static final int PACKET_TOO_LARGE = 0x95;
    static final int QUOTA_EXCEEDED = 0x97;
    static final int PAYLOAD_FORMAT_INVALID = 0x99;
    static final int RETAIN_NOT_SUPPORTED = 0x9A;
    static final int SHARED_SUBSCRIPTIONS_NOT_SUPPORTED = 0x9E;
    static final int SUBSCRIPTION_IDENTIFIERS_NOT_SUPPORTED = 0xA1;
    static final int WILDCARD_SUBSCRIPTIONS_NOT_SUPPORTED = 0xA2;

    private Packets() {}

    static MqttFixedHeader createHeader(MqttMessageType type) {
        return new MqttFixedHeader(
                type, false, type == MqttMessageType.PUBREL ? MqttQoS.AT_LEAST_ONCE : MqttQoS.AT_MOST_ONCE, false, 0);
    }

    /** Returns a PUBACK, PUBREC, PUBREL or PUBCOMP. */
    static MqttMessage createReply(MqttMessageType type, int packetId, int reasonCode, MqttProperties properties) {
        return new MqttMessage(
                createHeader(type), new MqttPubReplyMessageVariableHeader(packetId, (byte) reasonCode, properties));
    }

    static MqttMessage createReply(MqttMessageType type, int packetId) {
        return createReply(type, packetId, SUCCESS, MqttProperties.NO_PROPERTIES);
    }

    /** Returns the reason code for a refused publication. */
    static int getReasonCode(Failure refusal) {
        return switch (refusal.code()) {
            case NO_MATCH, MAILBOX_NOT_FOUND -> TOPIC_NAME_INVALID;
            case UNAUTHORIZED, VETOED -> NOT_AUTHORIZED;
            case DISK_FULL -> QUOTA_EXCEEDED;
            case INVALID_ARGUMENT -> PAYLOAD_FORMAT_INVALID;
            default -> IMPLEMENTATION_SPECIFIC_ERROR;
        };
    }

    /** Returns the return code of MQTT 3.1.1 for the reason code of a CONNACK. */
    static int getLegacyReturnCode(int reasonCode) {
        return switch (reasonCode) {
            case UNSUPPORTED_PROTOCOL_VERSION -> 1;
            case CLIENT_IDENTIFIER_NOT_VALID -> 2;
            case BAD_PASSWORD -> 4;
            case NOT_AUTHORIZED -> 5;
            default -> 3;
        };
    }

    /** Returns an unsigned integer property. */
    static long getNumber(MqttProperties properties, int id, long defaultValue) {
        return properties.getProperty(id) instanceof MqttProperties.IntegerProperty property
                ? Integer.toUnsignedLong(property.value())
                : defaultValue;
    }

    static String getContentType(MqttProperties properties) {
        return properties.getProperty(MqttProperties.CONTENT_TYPE) instanceof MqttProperties.StringProperty property
                ? property.value()
                : "";
    }
}
