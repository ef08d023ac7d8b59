package io.postrider.protocol.model;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Collections;
import java.util.HexFormat;
import java.util.Map;
import java.util.WeakHashMap;

/**
 * The code of a handler group.
 *
 * @param content the UTF-8 source text (for JavaScript, one object expression), or a jar
 * @param className the handler class of Java code; empty for JavaScript
 * @param handlerMask the {@link Handler#getMask} bits of the handlers that the code defines
 * @param origin maps the lines of JavaScript content to the user's files, or is empty; only stack traces use it
 * @param reference empty, except in a request or log entry, where it can be the key of the code that this value stands for
 */
public record GroupCode(
        Language language, byte[] content, String className, int handlerMask, String origin, String reference) {
    /** Smaller code costs less than the round trips of an upload. */
    private static final int MIN_REFERENCED_BYTES = 4096;

    /** One request uses the same instance for thousands of mailboxes, and SHA-256 has no intrinsic in C1. */
    private static final Map<GroupCode, String> HASHES = Collections.synchronizedMap(new WeakHashMap<>());

    public GroupCode(Language language, byte[] content, String className, int handlerMask, String origin) {
        this(language, content, className, handlerMask, origin, "");
    }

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

    public long getByteCount() {
        return (long) content.length + origin.length();
    }

    /** Returns whether requests and log entries reference this code. */
    public boolean isLarge() {
        return reference.isEmpty() && getByteCount() >= MIN_REFERENCED_BYTES;
    }

    /** Unlike the hash, the key changes with {@code origin}, so that stack traces follow an edited script. */
    public String computeKey() {
        return computeHash() + "-" + Integer.toHexString(origin.hashCode());
    }

    public GroupCode toReference() {
        return new GroupCode(Language.JAVASCRIPT, new byte[0], "", 0, "", computeKey());
    }

    /** Returns the SHA-256 digest of all components except {@code origin}, in hexadecimal. */
    public String computeHash() {
        String hash = HASHES.get(this);
        if (hash == null) {
            // computeIfAbsent would block other event loops during the digest.
            hash = digestComponents();
            HASHES.put(this, hash);
        }
        return hash;
    }

    private String digestComponents() {
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            digest.update((language + ":" + className + ":" + handlerMask + ":").getBytes(StandardCharsets.UTF_8));
            return HexFormat.of().formatHex(digest.digest(content));
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException("every JDK provides SHA-256", exception);
        }
    }
}
