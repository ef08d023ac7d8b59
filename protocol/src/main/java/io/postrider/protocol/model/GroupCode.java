package io.postrider.protocol.model;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/**
 * The code of a handler group.
 *
 * @param content the UTF-8 source text (for JavaScript, one object expression), or a jar
 * @param className the handler class of Java code; empty for JavaScript
 * @param handlerMask the {@link Handler#getMask} bits of the handlers that the code defines
 * @param origin maps the lines of JavaScript content to the user's files, or is empty; only stack traces use it
 */
public record GroupCode(Language language, byte[] content, String className, int handlerMask, String origin) {
    public GroupCode(Language language, byte[] content, String className, int handlerMask) {
        this(language, content, className, handlerMask, "");
    }

    /** The format of {@code content}. */
    public enum Language {
        JAVASCRIPT,
        JAVA_SOURCE,
        JAVA_JAR
    }

    public boolean hasHandler(Handler handler) {
        return (handlerMask & handler.getMask()) != 0;
    }

    /** Returns the SHA-256 digest of all components except {@code origin}, in hexadecimal. */
    public String computeHash() {
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            digest.update((language + ":" + className + ":" + handlerMask + ":").getBytes(StandardCharsets.UTF_8));
            return HexFormat.of().formatHex(digest.digest(content));
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException("every JDK provides SHA-256", exception);
        }
    }
}
