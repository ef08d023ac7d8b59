package io.postrider.cli.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;

/** Writes MQTT packets byte by byte, so that a test can stop at any step. Replies are in hexadecimal, without their length. */
final class RawClient implements AutoCloseable {
    static final String CLOSED = "closed";

    private final Socket socket;
    private final int version;

    /** {@code version} is the protocol level: 4 for MQTT 3.1.1, or 5. */
    RawClient(int port, int version) throws IOException {
        this.version = version;
        socket = new Socket(InetAddress.getLoopbackAddress(), port);
        socket.setTcpNoDelay(true);
        socket.setSoTimeout(90_000);
    }

    /** Returns whether the session was present. */
    boolean connectSession(String clientId, boolean isPersistent) throws IOException {
        byte[] properties = HexFormat.of().parseHex(version < 5 ? "" : isPersistent ? "0511ffffffff" : "00");
        writePacket(0x10, "MQTT", new byte[] {(byte) version, (byte) (isPersistent ? 0 : 2)}, 0, properties, clientId);
        String reply = readPacket();
        assertThat(reply).matches("200[01]00.*");
        return reply.startsWith("2001");
    }

    /** Returns the reply, except at QoS 0. */
    String publishText(String topic, int qos, int packetId, String payload) throws IOException {
        writePublication(topic, qos, packetId, payload);
        return qos == 0 ? "" : readPacket();
    }

    void writePublication(String topic, int qos, int packetId, String payload) throws IOException {
        writePacket(
                0x30 | qos << 1,
                topic,
                qos == 0 ? new byte[0] : packetId,
                getNoProperties(),
                payload.getBytes(StandardCharsets.UTF_8));
    }

    String releasePacket(int packetId) throws IOException {
        writePacket(0x62, packetId);
        return readPacket();
    }

    /** Returns the reason code. */
    String subscribeTopic(String topic, int qos) throws IOException {
        writePacket(0x82, 1, getNoProperties(), topic, new byte[] {(byte) qos});
        String reply = readPacket();
        assertThat(reply).startsWith("900001");
        return reply.substring(reply.length() - 2);
    }

    /** A field is a string with its length, an integer of two bytes, or raw bytes. */
    void writePacket(int firstByte, Object... fields) throws IOException {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        for (Object field : fields) {
            byte[] bytes = field instanceof String text
                    ? text.getBytes(StandardCharsets.UTF_8)
                    : field instanceof byte[] raw ? raw : new byte[0];
            if (!(field instanceof byte[])) {
                int number = field instanceof Integer value ? value : bytes.length;
                body.write(number >> 8);
                body.write(number);
            }
            body.writeBytes(bytes);
        }
        ByteArrayOutputStream packet = new ByteArrayOutputStream();
        packet.write(firstByte);
        int length = body.size();
        for (; length > 127; length >>= 7) {
            packet.write(length | 128);
        }
        packet.write(length);
        body.writeTo(packet);
        packet.writeTo(socket.getOutputStream());
    }

    String readPacket() throws IOException {
        InputStream input = socket.getInputStream();
        int firstByte = input.read();
        if (firstByte < 0) {
            return CLOSED;
        }
        int length = 0;
        for (int shift = 0, digit = 128; digit >= 128; shift += 7) {
            digit = input.read();
            length |= (digit & 127) << shift;
        }
        return "%02x".formatted(firstByte) + HexFormat.of().formatHex(input.readNBytes(length));
    }

    /** Returns the next packet after a PINGREQ, which is PINGRESP if no other was waiting. */
    String pingServer() throws IOException {
        writePacket(0xC0);
        return readPacket();
    }

    static String formatHex(String text) {
        return HexFormat.of().formatHex(text.getBytes(StandardCharsets.UTF_8));
    }

    private byte[] getNoProperties() {
        return new byte[version < 5 ? 0 : 1];
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
