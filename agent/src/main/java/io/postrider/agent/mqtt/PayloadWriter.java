package io.postrider.agent.mqtt;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.value.JsonValues;
import io.postrider.protocol.value.ValueReader;
import io.postrider.protocol.value.ValueType;
import io.postrider.protocol.value.Values;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Converts a message body to the payload of a publication, in bounded memory. References can expand a few KiB to 100 MiB. */
final class PayloadWriter {
    private static final ObjectWriter JSON_WRITER =
            new ObjectMapper().writer().without(SerializationFeature.WRAP_EXCEPTIONS);

    /** The text is copied when its buffer grows, for the result, and for the socket. */
    private static final int HEAP_BYTES_PER_TEXT_BYTE = 4;

    private PayloadWriter() {}

    static final class HeapShortageException extends Exception {
        private static final long serialVersionUID = 1;

        HeapShortageException(long neededBytes, long heapBytes) {
            super("its JSON form needs about " + neededBytes + " bytes of heap, and a message may use " + heapBytes
                    + "; start the agent with a larger heap, or end the subscription");
        }
    }

    /** Counts all bytes, and keeps them only up to {@code maxKeptBytes}. It throws above {@code maxBytes}. */
    private static final class BoundedOutput extends OutputStream {
        final ByteArrayOutputStream kept = new ByteArrayOutputStream();
        final long maxKeptBytes;
        final long maxBytes;
        long byteCount;

        BoundedOutput(long maxKeptBytes, long maxBytes) {
            this.maxKeptBytes = maxKeptBytes;
            this.maxBytes = maxBytes;
        }

        @Override
        public void write(int value) throws IOException {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            byteCount += length;
            if (byteCount > maxBytes) {
                throw new IOException("the text exceeds " + maxBytes + " bytes");
            }
            if (byteCount <= maxKeptBytes) {
                kept.write(bytes, offset, length);
            }
        }
    }

    /** Returns a string as its text, a {@code Uint8Array} as its bytes, and any other value as JSON; or null above {@code maxBytes}. */
    static byte @Nullable [] writePayload(Slice body, long maxBytes) throws HeapShortageException {
        ValueType type = new ValueReader().reset(body).peekType();
        Object value = type == ValueType.STRING || type == ValueType.BYTES ? Values.decode(body) : null;
        byte[] payload = value instanceof byte[] bytes
                ? bytes
                : value instanceof String text ? text.getBytes(StandardCharsets.UTF_8) : writeJson(body, maxBytes);
        return payload == null || payload.length > maxBytes ? null : payload;
    }

    private static byte @Nullable [] writeJson(Slice body, long maxBytes) throws HeapShortageException {
        long heapBytes = Runtime.getRuntime().maxMemory() / 4;
        long treeBytes = JsonValues.estimateHeapBytes(body);
        if (treeBytes > heapBytes) {
            throw new HeapShortageException(treeBytes, heapBytes);
        }
        BoundedOutput output = new BoundedOutput(heapBytes / HEAP_BYTES_PER_TEXT_BYTE, maxBytes);
        try {
            JSON_WRITER.writeValue(new OutputStreamWriter(output, StandardCharsets.UTF_8), JsonValues.toJson(body));
        } catch (IOException exception) {
            if (output.byteCount > maxBytes) {
                return null;
            }
            throw new MalformedDataException("the body has no JSON form: " + exception.getMessage());
        }
        if (output.byteCount > output.maxKeptBytes) {
            throw new HeapShortageException(output.byteCount * HEAP_BYTES_PER_TEXT_BYTE, heapBytes);
        }
        return output.kept.toByteArray();
    }
}
