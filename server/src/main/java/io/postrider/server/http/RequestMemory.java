package io.postrider.server.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.postrider.core.heap.ProcessHeap;
import io.postrider.core.policy.NodeLimits;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.value.JsonValues;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/** Bounds the heap that HTTP requests take from the node: an eighth each for bodies and large replies, and a quarter each for JSON trees and running calls. They get less while the node's state leaves less. */
final class RequestMemory {
    private static final int TREE_BYTES_PER_BYTE = 4;
    private static final int TREE_BYTES_PER_VALUE = 120;
    private static final int CALL_BYTES_PER_BYTE = 2;
    private static final int CALL_BYTES_PER_VALUE = 48;
    private static final int CALL_BYTES_PER_ITEM = 2048;
    private static final int MAX_SMALL_CALL_BYTES = 64 << 10;
    private static final int MAX_UNCHECKED_BYTES = 1 << 20;

    /** A listing holds pages of all directory shards, whatever its limit. For 200,000 names that is about a sixth of this. */
    private static final int HEAP_BYTES_PER_LISTING = 256 << 20;

    private final NodeLimits limits;
    private final int bodyBudgetBytes;
    private final int treeBudgetBytes;
    private final Semaphore bodyBudget;
    private final Semaphore treeBudget;
    private final int largeCallBudgetBytes;
    private final Semaphore largeCallBudget;

    /** Separate, so that large sends to a stalled mailbox do not keep devices from answering the queries of timers. */
    private final Semaphore smallCallBudget;

    private final Semaphore listingBudget;
    private final ReplyPool smallReplies;
    private final ReplyPool largeReplies;

    RequestMemory(NodeLimits limits, long heapBytes) {
        this.limits = limits;
        bodyBudgetBytes = (int) Math.min(heapBytes / 8, 1 << 30);
        treeBudgetBytes = (int) Math.min(heapBytes / 4, 1 << 30);
        smallReplies = new ReplyPool(heapBytes / 32);
        largeReplies = new ReplyPool(heapBytes / 8);
        bodyBudget = new Semaphore(bodyBudgetBytes);
        treeBudget = new Semaphore(treeBudgetBytes, true);
        largeCallBudgetBytes = treeBudgetBytes / 4 * 3;
        largeCallBudget = new Semaphore(largeCallBudgetBytes);
        smallCallBudget = new Semaphore(treeBudgetBytes / 4);
        listingBudget = new Semaphore(Math.clamp(heapBytes / HEAP_BYTES_PER_LISTING, 1, Integer.MAX_VALUE), true);
    }

    int getMaxRequestBytes() {
        // Escapes and base64 make JSON longer than the encoded message.
        return (int) Math.min(bodyBudgetBytes, 3L * limits.getLimits().maxMessageBytes() + (8 << 20));
    }

    void checkRequestSize(long byteCount) {
        int maxRequestBytes = getMaxRequestBytes();
        if (byteCount > maxRequestBytes) {
            throw new PostriderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the request has " + byteCount + " bytes; maxRequestBytes is " + maxRequestBytes);
        }
    }

    void reserveBytes(int byteCount) {
        reserveBytes(bodyBudget, byteCount);
    }

    private void reserveBytes(Semaphore budget, int byteCount) {
        if (!hasHeap(budget == smallCallBudget ? 0 : byteCount) || !budget.tryAcquire(byteCount)) {
            throw createShortage();
        }
        ProcessHeap.BUDGET.addRequestBytes(byteCount);
    }

    private static void releaseBytes(Semaphore budget, int byteCount) {
        ProcessHeap.BUDGET.addRequestBytes(-byteCount);
        budget.release(byteCount);
    }

    private static boolean hasHeap(long byteCount) {
        return byteCount == 0 || ProcessHeap.BUDGET.hasTransientSpace(byteCount);
    }

    private static PostriderException createShortage() {
        return new PostriderException(ErrorCode.UNAVAILABLE, "the node's memory for HTTP requests is in use");
    }

    void releaseBytes(int byteCount) {
        releaseBytes(bodyBudget, byteCount);
    }

    /** Passes the parsed body to {@code starter}, and waits for the result. The heap of the started calls is reserved until then. */
    Object serveBody(Slice body, Function<JsonNode, Supplier<?>> starter) {
        if (body.length() == 0) {
            return starter.apply(MissingNode.getInstance()).get();
        }
        long valueCount = countValues(body);
        Runnable[] release = {() -> {}};
        try {
            return parseBody(body, valueCount, tree -> {
                        release[0] = reserveCallBytes((long) body.length() * CALL_BYTES_PER_BYTE
                                + valueCount * CALL_BYTES_PER_VALUE
                                + (tree.isArray() ? (long) tree.size() * CALL_BYTES_PER_ITEM : 0));
                        return starter.apply(tree);
                    })
                    .get();
        } finally {
            release[0].run();
        }
    }

    /** Returns the release. A request that exceeds the budget runs without another large one. */
    private Runnable reserveCallBytes(long byteCount) {
        Semaphore budget = byteCount <= MAX_SMALL_CALL_BYTES ? smallCallBudget : largeCallBudget;
        int permitCount = (int) Math.min(byteCount, largeCallBudgetBytes);
        reserveBytes(budget, permitCount);
        return () -> releaseBytes(budget, permitCount);
    }

    /** Waits for memory, and passes the parsed body to {@code consumer}, which must not retain it. */
    private <T> T parseBody(Slice body, long valueCount, Function<JsonNode, T> consumer) {
        long treeBytes = valueCount * TREE_BYTES_PER_VALUE + (long) body.length() * TREE_BYTES_PER_BYTE;
        if (treeBytes > treeBudgetBytes) {
            throw new PostriderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "parsing the request needs about " + treeBytes + " bytes of heap; this node allows "
                            + treeBudgetBytes);
        }
        treeBudget.acquireUninterruptibly((int) treeBytes);
        boolean hasSpace = treeBytes <= MAX_SMALL_CALL_BYTES || hasHeap(treeBytes);
        ProcessHeap.BUDGET.addRequestBytes(treeBytes);
        try {
            if (!hasSpace) {
                throw createShortage();
            }
            return consumer.apply(JsonValues.createReader().readTree(body.array(), body.offset(), body.length()));
        } catch (IOException exception) {
            throw Parameters.createInvalidArgument(JsonValues.describeSyntaxError(exception.getMessage()));
        } finally {
            releaseBytes(treeBudget, (int) treeBytes);
        }
    }

    /** Waits up to {@code timeoutMs} for the memory of a listing of names. */
    <T> T runListing(long timeoutMs, Supplier<T> listing) {
        try {
            if (listingBudget.tryAcquire(timeoutMs, TimeUnit.MILLISECONDS)) {
                try {
                    return listing.get();
                } finally {
                    listingBudget.release();
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        throw new PostriderException(ErrorCode.UNAVAILABLE, "the node's memory for listings of names is in use");
    }

    ReplyLease createLease() {
        return new ReplyLease(this, smallReplies, largeReplies);
    }

    /** Waits for memory, and returns the JSON text of {@code value} after {@code wrapper} has been applied to its tree. */
    byte[] convertToJson(String subject, Slice value, Function<JsonNode, Object> wrapper) {
        long heapBytes = JsonValues.estimateHeapBytes(value);
        int permitCount = heapBytes <= MAX_UNCHECKED_BYTES ? 0 : (int) Math.min(heapBytes, treeBudgetBytes);
        if (permitCount > 0) {
            treeBudget.acquireUninterruptibly(permitCount);
        }
        try {
            requireHeap(subject, heapBytes);
            ByteArrayOutputStream text = new ByteArrayOutputStream() {
                @Override
                public synchronized void write(byte[] source, int offset, int length) {
                    // References can expand beyond the estimate.
                    if (length > buf.length - count && 3L * count > heapBytes) {
                        requireHeap(subject, 4L * count);
                    }
                    super.write(source, offset, length);
                }
            };
            Reply.MAPPER
                    .writer()
                    .without(SerializationFeature.WRAP_EXCEPTIONS)
                    .writeValue(text, wrapper.apply(JsonValues.toJson(value)));
            return text.toByteArray();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        } finally {
            treeBudget.release(permitCount);
        }
    }

    /** The refusal is retryable if {@code byteCount} is within the budget for trees. */
    void requireHeap(String subject, long byteCount) {
        if (byteCount > MAX_UNCHECKED_BYTES && !ProcessHeap.BUDGET.hasTransientSpace(byteCount)) {
            throw new PostriderException(
                    byteCount <= treeBudgetBytes ? ErrorCode.UNAVAILABLE : ErrorCode.LIMIT_EXCEEDED,
                    "the JSON form of " + subject + " needs about " + byteCount
                            + " bytes of heap, which this node does not have; a script or the Java client can read it");
        }
    }

    private static long countValues(Slice body) {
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
        return valueCount;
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
