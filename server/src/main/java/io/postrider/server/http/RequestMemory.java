package io.postrider.server.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.value.JsonValues;
import java.io.IOException;
import java.util.concurrent.Semaphore;
import java.util.function.Function;

/** Bounds the heap that HTTP requests take from the node: an eighth for bodies and a quarter for parse trees. */
final class RequestMemory {
    private static final int TREE_BYTES_PER_BYTE = 4;
    private static final int TREE_BYTES_PER_VALUE = 120;

    private final int maxRequestBytes;
    private final int treeBudgetBytes;
    private final Semaphore bodyBudget;
    private final Semaphore treeBudget;
    private final ObjectMapper parser;

    RequestMemory(Limits limits, long heapBytes) {
        int bodyBudgetBytes = (int) Math.min(heapBytes / 8, 1 << 30);
        // Escapes and base64 make JSON longer than the encoded message.
        maxRequestBytes = (int) Math.min(bodyBudgetBytes, 3L * limits.maxMessageBytes() + (8 << 20));
        treeBudgetBytes = (int) Math.min(heapBytes / 4, 1 << 30);
        bodyBudget = new Semaphore(bodyBudgetBytes);
        treeBudget = new Semaphore(treeBudgetBytes, true);
        StreamReadConstraints constraints =
                StreamReadConstraints.builder().maxStringLength(maxRequestBytes).build();
        parser = new ObjectMapper(JsonFactory.builder()
                        .streamReadConstraints(constraints)
                        .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
                        .build())
                .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
    }

    int getMaxRequestBytes() {
        return maxRequestBytes;
    }

    void checkRequestSize(long byteCount) {
        if (byteCount > maxRequestBytes) {
            throw new PostriderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the request has " + byteCount + " bytes; maxRequestBytes is " + maxRequestBytes);
        }
    }

    void reserveBytes(int byteCount) {
        if (!bodyBudget.tryAcquire(byteCount)) {
            throw new PostriderException(ErrorCode.UNAVAILABLE, "the node's memory for HTTP requests is in use");
        }
    }

    void releaseBytes(int byteCount) {
        bodyBudget.release(byteCount);
    }

    /** Waits for memory, and passes the parsed body to {@code consumer}, which must not retain it. */
    <T> T parseBody(Slice body, Function<JsonNode, T> consumer) {
        if (body.length() == 0) {
            return consumer.apply(parser.missingNode());
        }
        long treeBytes = estimateTreeBytes(body);
        if (treeBytes > treeBudgetBytes) {
            throw new PostriderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "parsing the request needs about " + treeBytes + " bytes of heap; this node allows "
                            + treeBudgetBytes);
        }
        treeBudget.acquireUninterruptibly((int) treeBytes);
        try {
            return consumer.apply(parser.readTree(body.array(), body.offset(), body.length()));
        } catch (IOException exception) {
            throw Parameters.createInvalidArgument(JsonValues.describeSyntaxError(exception.getMessage()));
        } finally {
            treeBudget.release((int) treeBytes);
        }
    }

    private static long estimateTreeBytes(Slice body) {
        long valueCount = 0;
        boolean inString = false;
        int end = body.offset() + body.length();
        for (int index = body.offset(); index < end; index++) {
            if (inString) {
                index = skipPlainText(body.array(), index, end);
            }
            byte next = body.array()[index];
            if (next == '\\') {
                index++;
            } else if (next == '"') {
                inString = !inString;
            } else if (next == 0 || (!inString && (next == ',' || next == '[' || next == '{'))) {
                // Zero bytes mean UTF-16 or UTF-32, where this scan cannot find the strings.
                valueCount++;
            }
        }
        return valueCount * TREE_BYTES_PER_VALUE + (long) body.length() * TREE_BYTES_PER_BYTE;
    }

    /** Skips groups of 8 bytes without a quote, backslash or zero byte. The result is below {@code end}. */
    private static int skipPlainText(byte[] array, int start, int end) {
        int index = start;
        for (; index < end - Long.BYTES; index += Long.BYTES) {
            long word = LittleEndian.getLong(array, index);
            if (containsByte(word, '"') || containsByte(word, '\\') || containsByte(word, 0)) {
                break;
            }
        }
        return index;
    }

    private static boolean containsByte(long word, int value) {
        long difference = word ^ (value * 0x0101010101010101L);
        return ((difference - 0x0101010101010101L) & ~difference & 0x8080808080808080L) != 0;
    }
}
