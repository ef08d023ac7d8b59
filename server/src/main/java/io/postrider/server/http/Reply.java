package io.postrider.server.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.UncheckedIOException;

/** A complete HTTP response. */
record Reply(int status, String contentType, byte[] content) {
    static final ObjectMapper MAPPER = new ObjectMapper();

    static Reply ofJson(int status, Object value) {
        try {
            return new Reply(status, "application/json", MAPPER.writeValueAsBytes(value));
        } catch (JsonProcessingException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
