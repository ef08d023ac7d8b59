package io.postrider.server.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.UncheckedIOException;
import java.util.Map;

/** A complete HTTP response. */
record Reply(int status, String contentType, byte[] content, Map<String, String> headers) {
    static final ObjectMapper MAPPER = new ObjectMapper();

    Reply(int status, String contentType, byte[] content) {
        this(status, contentType, content, Map.of());
    }

    Reply withHeaders(Map<String, String> newHeaders) {
        return new Reply(status, contentType, content, newHeaders);
    }

    static Reply ofJson(int status, Object value) {
        return new Reply(status, "application/json", encodeJson(value));
    }

    static byte[] encodeJson(Object value) {
        try {
            return MAPPER.writeValueAsBytes(value);
        } catch (JsonProcessingException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
