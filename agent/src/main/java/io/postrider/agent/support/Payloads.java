package io.postrider.agent.support;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.databind.ObjectReader;
import io.postrider.protocol.value.JsonValues;
import io.postrider.protocol.value.Values;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Converts the bytes of a device to message bodies. It is not thread-safe. */
public final class Payloads {
    /** A reader retains the keys that it has read. */
    private static final int MAX_READER_INPUT_LENGTH = 1 << 20;

    private static final String JSON_FIRST_CHARACTERS = "{[\"-0123456789tfn";
    private static final String JSON_LAST_CHARACTERS = "}]\"0123456789el";

    private final CharsetDecoder decoder = StandardCharsets.UTF_8.newDecoder();
    private ObjectReader reader = JsonValues.createReader();
    private long readerInputLength;

    /** Returns null unless the bytes are UTF-8. It drops a byte order mark. */
    public @Nullable String decodeText(byte[] bytes) {
        try {
            String text = decoder.decode(ByteBuffer.wrap(bytes)).toString();
            return text.startsWith("\uFEFF") ? text.substring(1) : text;
        } catch (CharacterCodingException _) {
            return null;
        }
    }

    /** Throws {@link IllegalArgumentException} for JSON that has no encoding. {@code contentType} may be empty. */
    public byte[] encodeBody(byte[] payload, String contentType) {
        String text = contentType.startsWith("application/octet-stream") ? null : decodeText(payload);
        if (text == null) {
            return Values.encode(payload);
        }
        if (contentType.startsWith("text/plain") || !mayBeJson(text.strip())) {
            return Values.encode(text);
        }
        readerInputLength += text.length();
        if (readerInputLength > MAX_READER_INPUT_LENGTH) {
            reader = JsonValues.createReader();
            readerInputLength = text.length();
        }
        try {
            return JsonValues.fromJson(reader.readTree(text));
        } catch (StreamConstraintsException exception) {
            throw new IllegalArgumentException(
                    JsonValues.describeSyntaxError(exception.getOriginalMessage()), exception);
        } catch (JsonProcessingException _) {
            return Values.encode(text);
        }
    }

    /** Saves most plain text the cost of an exception. */
    private static boolean mayBeJson(String text) {
        return !text.isEmpty()
                && JSON_FIRST_CHARACTERS.indexOf(text.charAt(0)) >= 0
                && JSON_LAST_CHARACTERS.indexOf(text.charAt(text.length() - 1)) >= 0;
    }
}
