package io.postrider.core.shard.history.state;

import io.postrider.protocol.codec.Codec;
import io.postrider.protocol.codec.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Consecutive archived events of a mailbox, which expire together. They begin where the previous span ends.
 *
 * @param endOffset an inbox offset
 * @param minMs with {@code maxMs}, the range of their times of acceptance
 * @param lastClockMs when the last one was archived, on the history's clock
 * @param shardIds the shards that have archived them. There are several only after spans were joined.
 * @param messageBytes the part of {@code byteCount} that counts for the retention, which excludes ticks and other events
 */
public record Span(
        long endOffset,
        long byteCount,
        long minMs,
        long maxMs,
        long lastClockMs,
        List<Integer> shardIds,
        long messageBytes) {
    private static final Codec<Spans> CODEC = Codec.ofStored(Spans.class);

    record Spans(List<Span> spans) {}

    /** Encoded spans take a quarter of the heap, and snapshots and moves only copy them. */
    static byte[] encodeSpans(List<Span> spans) {
        return spans.isEmpty()
                ? Slice.EMPTY.array()
                : CODEC.encode(new Spans(spans)).copyBytes();
    }

    static List<Span> decodeSpans(byte[] encoded) {
        return new ArrayList<>(
                encoded.length == 0
                        ? List.of()
                        : CODEC.decode(Slice.of(encoded)).spans());
    }

    Span join(Span next) {
        return new Span(
                next.endOffset,
                byteCount + next.byteCount,
                Math.min(minMs, next.minMs),
                Math.max(maxMs, next.maxMs),
                next.lastClockMs,
                Stream.concat(shardIds.stream(), next.shardIds.stream())
                        .distinct()
                        .toList(),
                messageBytes + next.messageBytes);
    }
}
