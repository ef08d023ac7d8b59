package io.postrider.transport;

import io.postrider.protocol.codec.Codec;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.runtime.DeviceToken;
import io.postrider.protocol.runtime.Principal;
import io.postrider.protocol.runtime.Role;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/** Signs and verifies with the operator's secret. A device token carries its own permissions, so any node can check it. */
public final class TokenSigner {
    /** A token must fit in a handshake and in an HTTP header. */
    public static final int MAX_TOKEN_LENGTH = 4000;

    private static final Codec<DeviceToken> CODEC = Codec.of(DeviceToken.class);
    private static final Base64.Encoder ENCODER = Base64.getUrlEncoder().withoutPadding();

    private final String key;
    private final String sharedToken;

    /** {@code cluster} must have the operator or node role. */
    public TokenSigner(ClusterFile cluster) {
        key = cluster.deriveToken(Role.OPERATOR);
        sharedToken = cluster.deriveToken(Role.DEVICE);
    }

    /** Compares two secrets in constant time. */
    public static boolean areEqual(String expected, String actual) {
        return MessageDigest.isEqual(
                expected.getBytes(StandardCharsets.UTF_8), actual.getBytes(StandardCharsets.UTF_8));
    }

    public String computeSignature(String purpose, Slice content) {
        return ENCODER.encodeToString(Arrays.copyOf(Handshake.computeMac(key, purpose, content), 16));
    }

    /** Returns the secret text that a device presents. */
    public String signToken(DeviceToken token) {
        return appendSignature(ENCODER.encodeToString(CODEC.encode(token).copyBytes()));
    }

    /** Returns the holder of the shared or a signed token, which may be revoked, or null for any other text. */
    public @Nullable Principal identifyDevice(String text) {
        if (areEqual(sharedToken, text)) {
            return Principal.SHARED_DEVICE;
        }
        String payload = text.substring(0, Math.max(0, text.indexOf('.')));
        return areEqual(appendSignature(payload), text) ? new Principal(Role.DEVICE, readUnverifiedToken(text)) : null;
    }

    /** Returns the permissions in {@code text}, which is the shared or a signed token. It does not check that. */
    public static DeviceToken readUnverifiedToken(String text) {
        int separator = text.indexOf('.');
        return separator < 0
                ? DeviceToken.SHARED
                : CODEC.decode(Slice.of(Base64.getUrlDecoder().decode(text.substring(0, separator))));
    }

    private String appendSignature(String payload) {
        return payload + "." + computeSignature("TOKEN", Slice.of(payload.getBytes(StandardCharsets.UTF_8)));
    }
}
