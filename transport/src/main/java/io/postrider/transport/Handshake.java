package io.postrider.transport;

import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.Codec;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.codec.Tag;
import io.postrider.protocol.runtime.Role;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * The messages that authenticate a connection.
 *
 * <p>TLS authenticates the server, so the client sends {@link Hello} with its token and then frames without waiting.
 * Without TLS the token is never sent: {@link Hello}, {@link Challenge} and {@link Proof} show that both ends hold it.
 */
sealed interface Handshake {
    Codec<Handshake> CODEC = new HandshakeCodec();
    SecureRandom RANDOM = new SecureRandom();
    int NONCE_BYTES = 16;

    /**
     * The client's first message.
     *
     * @param nodeId the client's node id, or 0 if it is not a node
     * @param targetNodeId the required id of the server, or 0 for any
     * @param targetPort the advertised port; without TLS it stops a listener on another port from relaying the handshake
     */
    @Tag(1)
    record Hello(
            String clusterId,
            Role role,
            long nodeId,
            int loopIndex,
            long targetNodeId,
            int targetPort,
            byte[] nonce,
            String token)
            implements Handshake {}

    @Tag(2)
    record Challenge(byte[] nonce, byte[] mac) implements Handshake {}

    @Tag(3)
    record Proof(byte[] mac) implements Handshake {}

    @Tag(4)
    record Accepted(long nodeId) implements Handshake {}

    /** The server's last message. {@code permanent} means that the cluster file does not fit this server. */
    @Tag(5)
    record Rejected(String reason, boolean permanent) implements Handshake {}

    /** Returns the MAC with which {@code side} proves that it holds {@code token}. */
    static byte[] computeProof(String token, String side, Hello hello, byte[] serverNonce) {
        ByteWriter transcript = new ByteWriter();
        CODEC.write(transcript, hello);
        transcript.writeBytes(serverNonce);
        return computeMac(token, side, transcript.toSlice());
    }

    static byte[] computeMac(String key, String purpose, Slice content) {
        try {
            Mac mac = Mac.getInstance("HmacSHA256");
            mac.init(new SecretKeySpec(key.getBytes(StandardCharsets.UTF_8), "HmacSHA256"));
            mac.update((purpose + "\0").getBytes(StandardCharsets.UTF_8));
            mac.update(content.array(), content.offset(), content.length());
            return mac.doFinal();
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException("HmacSHA256 is unavailable", exception);
        }
    }

    static byte[] generateRandomBytes(int byteCount) {
        byte[] bytes = new byte[byteCount];
        RANDOM.nextBytes(bytes);
        return bytes;
    }
}
