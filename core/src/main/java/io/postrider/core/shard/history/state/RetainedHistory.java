package io.postrider.core.shard.history.state;

import io.postrider.core.log.StateSampler;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.Field;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.history.HistoryDescription;
import io.postrider.protocol.history.HistoryTrim;
import io.postrider.protocol.history.Retention;
import io.postrider.protocol.model.EventRecord;
import io.postrider.protocol.model.Handler;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which released events a mailbox retains, and which shards have them. This is replicated and travels with a move; the events do not.
 *
 * <p>Invariant: the spans cover the offsets from {@link #firstOffset} to the first one of the inbox. The last span is open: it belongs
 * to the serving shard, and grows.
 */
public final class RetainedHistory {
    /** A span takes at most this part of a limit, which is therefore exceeded by at most two such parts. */
    private static final int SPANS_PER_LIMIT = 8;

    /** Bounds what a mailbox that keeps moving carries along. */
    static final int MAX_SPAN_COUNT = 48;

    private static final int MAX_RUN_BYTES = 64 << 10;
    private static final int OBJECT_BYTES = 160;
    private static final int CARRIED_RANGE_BYTES = 320;
    private static final int MAX_CARRIED_RANGE_COUNT = 48;

    private final @Nullable Retention initialRetention;
    private Retention retention;
    private long firstOffset;

    /** No event before {@link #firstOffset} was accepted later. */
    private long discardedMaxMs;

    private byte[] closedSpans = Slice.EMPTY.array();
    private long openBytes;
    private long openMessageBytes;
    private long openMinMs;
    private long openMaxMs;
    private long openStartClockMs;
    private long openLastClockMs;

    /** The retained bytes that the serving shard has archived since the mailbox's arrival. */
    private long localBytes;

    /**
     * The history's clock minus the shard's, or between two shards the clock itself. Ages count on this clock, so neither a wrong wall
     * clock nor the time between a backup and its restore discards history.
     */
    private long clockOffsetMs;

    private boolean isBetweenShards;
    private List<CarriedRange> carriedRanges = List.of();
    private @Nullable ShardHistory shard;

    /** The components are the fields of the history. */
    public record Image(
            @Nullable Retention initialRetention,
            Retention retention,
            long firstOffset,
            long discardedMaxMs,
            byte[] closedSpans,
            long openBytes,
            long openMinMs,
            long openMaxMs,
            long openStartClockMs,
            long openLastClockMs,
            long localBytes,
            long clockOffsetMs,
            boolean isBetweenShards,
            long openMessageBytes,
            @Field(14) List<CarriedRange> carriedRanges) {}

    /** The spans that a read finds, from {@code firstOffset} on. */
    public record View(long firstOffset, long discardedMaxMs, List<Span> spans) {}

    RetainedHistory(ShardHistory shard, Retention retention, boolean isInitial, long firstOffset, long discardedMaxMs) {
        this.shard = shard;
        this.retention = retention;
        this.firstOffset = firstOffset;
        this.discardedMaxMs = discardedMaxMs;
        initialRetention = isInitial ? retention : null;
    }

    public RetainedHistory(Image image) {
        initialRetention = image.initialRetention;
        retention = image.retention;
        firstOffset = image.firstOffset;
        discardedMaxMs = image.discardedMaxMs;
        closedSpans = image.closedSpans;
        openBytes = image.openBytes;
        openMessageBytes = image.openMessageBytes;
        openMinMs = image.openMinMs;
        openMaxMs = image.openMaxMs;
        openStartClockMs = image.openStartClockMs;
        openLastClockMs = image.openLastClockMs;
        localBytes = image.localBytes;
        clockOffsetMs = image.clockOffsetMs;
        isBetweenShards = image.isBetweenShards;
        carriedRanges = image.carriedRanges;
    }

    public Image toImage() {
        return new Image(
                initialRetention,
                retention,
                firstOffset,
                discardedMaxMs,
                closedSpans,
                openBytes,
                openMinMs,
                openMaxMs,
                openStartClockMs,
                openLastClockMs,
                localBytes,
                clockOffsetMs,
                isBetweenShards,
                openMessageBytes,
                carriedRanges);
    }

    /** Returns whether {@code expected} is the current retention, or that of the mailbox's creation. */
    public boolean hasRetention(Retention expected) {
        return expected.equals(retention) || expected.equals(initialRetention);
    }

    public long getHeapBytes() {
        return (long) OBJECT_BYTES + closedSpans.length + (long) CARRIED_RANGE_BYTES * carriedRanges.size();
    }

    /** Returns a hash by which replicas compare their states. */
    public long computeHash() {
        return StateSampler.combineHash(StateSampler.combineHash(firstOffset, openBytes), Arrays.hashCode(closedSpans));
    }

    public HistoryDescription describeHistory(HistorySource mailbox, long shardClockMs) {
        View view = createView(mailbox, shardClockMs);
        return new HistoryDescription(retention, mailbox.toReaderOffset(view.firstOffset), sumMessageBytes(view.spans));
    }

    /** Archives the events before {@code endOffset} and releases them from the inbox, so that a large backlog is not held twice. */
    public void archiveEvents(HistorySource mailbox, long endOffset) {
        ShardHistory serving = Objects.requireNonNull(shard);
        for (long offset = mailbox.getFirstOffset(); offset < endOffset; offset = mailbox.getFirstOffset()) {
            long clockMs = serving.getClockMs() + clockOffsetMs;
            if (isOpenSpanOld(clockMs)) {
                expireSpans(mailbox, true);
            }
            long spanBytes = retention.maxBytes() > 0 ? retention.maxBytes() / SPANS_PER_LIMIT : Long.MAX_VALUE;
            ByteWriter records = serving.getEmptyBuffer();
            long runEndOffset = mailbox.copyEvents(
                    offset,
                    Math.min(endOffset, mailbox.findNextJump(offset)),
                    Math.clamp(spanBytes - openMessageBytes, 1, MAX_RUN_BYTES),
                    records);
            extendOpenSpan(records, clockMs);
            serving.appendEvents(mailbox.getId(), mailbox.toReaderOffset(offset), records);
            mailbox.releaseBefore(runEndOffset);
            if (openMessageBytes > 0 && openMessageBytes >= spanBytes) {
                expireSpans(mailbox, true);
            }
        }
    }

    /** Records that the unreleased events before {@code endOffset} were handled at {@code location}, which the mailbox is leaving. */
    public void recordCarriedEvents(HistorySource mailbox, long endOffset, NodeInfo location) {
        long fromOffset = Math.max(
                mailbox.getFirstOffset(),
                carriedRanges.isEmpty() ? 0 : carriedRanges.getLast().endOffset());
        if (fromOffset < endOffset) {
            carriedRanges = Stream.concat(
                            carriedRanges.stream()
                                    .skip(carriedRanges.size() < MAX_CARRIED_RANGE_COUNT ? 0 : 1)
                                    .filter(range -> range.endOffset() > firstOffset),
                            Stream.of(new CarriedRange(fromOffset, endOffset, location)))
                    .toList();
        }
    }

    /** Returns the first range that ends after {@code offset}, or null. */
    public @Nullable CarriedRange findCarriedRange(long offset) {
        for (CarriedRange range : carriedRanges) {
            if (range.endOffset() > offset) {
                return range;
            }
        }
        return null;
    }

    /** Discards the spans that are beyond the retention. */
    public void expireSpans(HistorySource mailbox) {
        long clockMs = Objects.requireNonNull(shard).getClockMs() + clockOffsetMs;
        expireSpans(mailbox, isOpenSpanOld(clockMs));
    }

    void setRetention(HistorySource mailbox, Retention newRetention) {
        if (!newRetention.equals(retention)) {
            // What a read has already reported as expired must not return.
            expireSpans(mailbox, true);
            retention = newRetention;
            expireSpans(mailbox, false);
        }
    }

    /** Returns the ids of the shards that have events of the mailbox. */
    List<Integer> listShardIds(HistorySource mailbox) {
        return listSpans(mailbox, true).stream()
                .flatMap(span -> span.shardIds().stream())
                .distinct()
                .toList();
    }

    public long getFirstOffset() {
        return firstOffset;
    }

    boolean isBetweenShards() {
        return isBetweenShards;
    }

    long getLocalBytes() {
        return localBytes;
    }

    void enterShard(ShardHistory serving) {
        shard = serving;
        clockOffsetMs -= isBetweenShards ? serving.getClockMs() : 0;
        isBetweenShards = false;
    }

    /** Closes the open span, and returns the bytes that stay behind. */
    long leaveShard(HistorySource mailbox) {
        expireSpans(mailbox, true);
        clockOffsetMs += Objects.requireNonNull(shard).getClockMs();
        isBetweenShards = true;
        shard = null;
        long byteCount = localBytes;
        localBytes = 0;
        return byteCount;
    }

    /** Omits the spans that have expired by {@code shardClockMs}, although the next sweep has yet to discard them. */
    public View createView(HistorySource mailbox, long shardClockMs) {
        List<Span> spans = listSpans(mailbox, true);
        int expiredCount = countExpired(spans, sumMessageBytes(spans), shardClockMs + clockOffsetMs);
        return new View(
                expiredCount == 0 ? firstOffset : spans.get(expiredCount - 1).endOffset(),
                spans.stream().limit(expiredCount).mapToLong(Span::maxMs).reduce(discardedMaxMs, Math::max),
                spans.subList(expiredCount, spans.size()));
    }

    private boolean isOpenSpanOld(long clockMs) {
        return openBytes > 0
                && retention.maxAgeMs() > 0
                && clockMs - openStartClockMs > retention.maxAgeMs() / SPANS_PER_LIMIT;
    }

    private void extendOpenSpan(ByteWriter records, long clockMs) {
        if (openBytes == 0) {
            openMinMs = Long.MAX_VALUE;
            openStartClockMs = clockMs;
        }
        byte[] array = records.getArray();
        for (int position = 0;
                position < records.getSize();
                position += LittleEndian.getInt(array, position + EventRecord.LENGTH)) {
            long timeMs = LittleEndian.getLong(array, position + EventRecord.ACCEPTED_AT_MS);
            openMinMs = Math.min(openMinMs, timeMs);
            openMaxMs = Math.max(openMaxMs, timeMs);
            // The ticks of a silent rig's watchdog must not displace its last readings.
            if (array[position + EventRecord.KIND] == Handler.MESSAGE.ordinal()) {
                openMessageBytes += LittleEndian.getInt(array, position + EventRecord.LENGTH);
            }
        }
        openLastClockMs = clockMs;
        openBytes += records.getSize();
        localBytes += records.getSize();
    }

    private List<Span> listSpans(HistorySource mailbox, boolean includesOpenSpan) {
        List<Span> spans = Span.decodeSpans(closedSpans);
        if (includesOpenSpan && openBytes > 0) {
            spans.add(new Span(
                    mailbox.getFirstOffset(),
                    openBytes,
                    openMinMs,
                    openMaxMs,
                    openLastClockMs,
                    List.of(Objects.requireNonNull(shard).getShardId()),
                    openMessageBytes));
        }
        return spans;
    }

    private void expireSpans(HistorySource mailbox, boolean closesOpenSpan) {
        ShardHistory serving = Objects.requireNonNull(shard);
        List<Span> spans = listSpans(mailbox, closesOpenSpan);
        if (closesOpenSpan) {
            openBytes = 0;
            openMessageBytes = 0;
            openMinMs = 0;
            openMaxMs = 0;
            openStartClockMs = 0;
            openLastClockMs = 0;
        }
        List<Span> expired = spans.subList(
                0,
                countExpired(spans, sumMessageBytes(spans) + openMessageBytes, serving.getClockMs() + clockOffsetMs));
        if (expired.isEmpty() && !closesOpenSpan) {
            return;
        }
        for (Span span : expired) {
            firstOffset = span.endOffset();
            discardedMaxMs = Math.max(discardedMaxMs, span.maxMs());
            serving.trimShards(span.shardIds(), new HistoryTrim(mailbox.getId(), mailbox.toReaderOffset(firstOffset)));
        }
        expired.clear();
        if (spans.size() > MAX_SPAN_COUNT) {
            joinSmallestSpans(spans);
        }
        localBytes = Math.min(localBytes, sumBytes(spans) + openBytes);
        closedSpans = Span.encodeSpans(spans);
    }

    private int countExpired(List<Span> spans, long totalBytes, long clockMs) {
        int count = 0;
        for (long laterBytes = totalBytes; count < spans.size(); count++) {
            Span span = spans.get(count);
            laterBytes -= span.messageBytes();
            boolean isOld = retention.maxAgeMs() > 0 && clockMs - span.lastClockMs() > retention.maxAgeMs();
            if (!isOld && (retention.maxBytes() <= 0 || laterBytes < retention.maxBytes())) {
                break;
            }
        }
        return count;
    }

    /** Joins the neighbours that together take the least part of both limits, which keeps expiry precise. */
    private static void joinSmallestSpans(List<Span> spans) {
        double totalBytes = sumBytes(spans);
        double totalMs = spans.getLast().lastClockMs() - spans.getFirst().lastClockMs() + 1.0;
        int bestIndex = 0;
        double bestShare = Double.MAX_VALUE;
        for (int index = 0; index + 1 < spans.size(); index++) {
            Span next = spans.get(index + 1);
            double share = (spans.get(index).byteCount() + next.byteCount()) / totalBytes
                    + (next.lastClockMs() - spans.get(Math.max(0, index - 1)).lastClockMs()) / totalMs;
            if (share < bestShare) {
                bestIndex = index;
                bestShare = share;
            }
        }
        spans.set(bestIndex, spans.get(bestIndex).join(spans.remove(bestIndex + 1)));
    }

    private static long sumMessageBytes(List<Span> spans) {
        return spans.stream().mapToLong(Span::messageBytes).sum();
    }

    private static long sumBytes(List<Span> spans) {
        long byteCount = 0;
        for (Span span : spans) {
            byteCount += span.byteCount();
        }
        return byteCount;
    }
}
