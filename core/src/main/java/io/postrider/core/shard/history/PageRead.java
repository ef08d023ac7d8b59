package io.postrider.core.shard.history;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.history.state.ExcerptBuilder;
import io.postrider.core.shard.history.state.RetainedHistory;
import io.postrider.core.shard.history.state.Span;
import io.postrider.core.shard.subscription.state.ReaderOffsets;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.history.Excerpt;
import io.postrider.protocol.history.HistoryGap;
import io.postrider.protocol.history.HistoryQuery;
import io.postrider.protocol.history.HistoryScan;
import io.postrider.protocol.history.OffsetRange;
import io.postrider.protocol.history.StoredMessage;
import io.postrider.protocol.rpc.OperationResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One page of a read of a mailbox's history. It asks the shards of the next spans at once, and joins their excerpts with the inbox.
 * The plan is fixed at the start, so the mailbox may move meanwhile.
 */
final class PageRead {
    private static final int MAX_SEGMENT_COUNT = 8;
    private static final int INBOX_RUN_EVENTS = 16;

    private final HistoryQuery query;
    private final int maxBytes;
    private final List<Segment> segments = new ArrayList<>();

    /** Where the segments end, if the page does not reach the end of the query. */
    private long plannedBoundary;

    private final Set<Integer> silentShardIds = new TreeSet<>();
    private final OffsetRange stagedOffsets;
    private int pendingCount;

    /** Reads from one shard. */
    interface Scanner {
        void scanShard(int shardId, HistoryScan scan, Consumer<Excerpt> callback);
    }

    /** Offsets without a jump that have one source: the inbox, a span, or neither if they are not retained. */
    private static final class Segment {
        final HistoryQuery query;
        final @Nullable Span span;
        final boolean isRetained;

        @Nullable
        Excerpt excerpt;

        Segment(HistoryQuery query, @Nullable Span span, boolean isRetained) {
            this.query = query;
            this.span = span;
            this.isRetained = isRetained;
        }
    }

    PageRead(Mailbox mailbox, RetainedHistory.View view, HistoryQuery requested, int maxBytes) {
        this.maxBytes = maxBytes;
        ReaderOffsets offsets = mailbox.readerOffsets;
        long endOffset = offsets.toReaderOffset(mailbox.inbox.getNextOffset());
        query = requested.withOffsets(requested.offsets().intersect(new OffsetRange(0, endOffset)));
        stagedOffsets = new OffsetRange(
                endOffset, endOffset + (requested.offsets().beforeOffset() > endOffset ? mailbox.getStagedCount() : 0));
        List<Segment> all = new ArrayList<>();
        if (query.fromMs() <= view.discardedMaxMs()) {
            addSegments(all, offsets, new OffsetRange(0, view.firstOffset()), null, false);
        }
        long offset = view.firstOffset();
        for (Span span : view.spans()) {
            if (query.overlapsTimes(span.minMs(), span.maxMs())) {
                addSegments(all, offsets, new OffsetRange(offset, span.endOffset()), span, true);
            }
            offset = span.endOffset();
        }
        addSegments(all, offsets, new OffsetRange(offset, mailbox.inbox.getNextOffset()), null, true);
        selectSegments(mailbox, query.isBackward() ? all.reversed() : all);
    }

    /** Runs {@code onDone} once {@link #buildPage} may be called, which can be at once. */
    void start(long mailboxId, Scanner scanner, List<Integer> skippedShardIds, Runnable onDone) {
        Runnable onStepDone = () -> {
            if (--pendingCount == 0) {
                onDone.run();
            }
        };
        pendingCount = 1;
        for (Segment segment : segments) {
            Span span = segment.span;
            if (span != null) {
                HistoryScan scan = new HistoryScan(mailboxId, segment.query, span.minMs(), span.maxMs(), maxBytes);
                for (int shardId : span.shardIds()) {
                    pendingCount++;
                    Consumer<Excerpt> onScanned = excerpt -> {
                        segment.excerpt =
                                segment.excerpt == null ? excerpt : segment.excerpt.merge(excerpt, segment.query);
                        if (excerpt.isUncertain() && excerpt.covered().isEmpty()) {
                            silentShardIds.add(shardId);
                        }
                        onStepDone.run();
                    };
                    if (skippedShardIds.contains(shardId)) {
                        onScanned.accept(Excerpt.createEmpty(segment.query, true));
                    } else {
                        scanner.scanShard(shardId, scan, onScanned);
                    }
                }
            }
        }
        onStepDone.run();
    }

    /** {@code firstOffset} is the first one that the mailbox retains now, because events may have expired during the read. */
    OperationResult.HistoryPage buildPage(long firstOffset) {
        List<StoredMessage> messages = new ArrayList<>();
        List<HistoryGap> gaps = new ArrayList<>();
        long boundary = plannedBoundary;
        long byteCount = 0;
        for (Segment segment : segments) {
            Excerpt excerpt = Objects.requireNonNullElse(segment.excerpt, Excerpt.createEmpty(segment.query, false));
            long segmentBoundary = excerpt.boundary();
            boolean isFull = false;
            for (int index = 0; index < excerpt.messages().size() && !isFull; index++) {
                StoredMessage message = excerpt.messages().get(index);
                messages.add(message);
                byteCount += message.record().length();
                isFull = messages.size() >= query.limit() || byteCount >= maxBytes;
                segmentBoundary = isFull ? message.offset() + (query.isBackward() ? 0 : 1) : segmentBoundary;
            }
            for (OffsetRange missing :
                    segment.query.getOffsetsUpTo(segmentBoundary).subtract(excerpt.covered())) {
                boolean isRetained = segment.isRetained && missing.beforeOffset() > firstOffset;
                HistoryGap.Reason reason =
                        excerpt.isUncertain() ? HistoryGap.Reason.UNREACHABLE : HistoryGap.Reason.LOST;
                gaps.add(new HistoryGap(missing, isRetained ? reason : HistoryGap.Reason.NOT_RETAINED));
            }
            if (isFull || segmentBoundary != segment.query.getFinalBoundary()) {
                boundary = segmentBoundary;
                break;
            }
        }
        if (!stagedOffsets.isEmpty()) {
            gaps.add(new HistoryGap(stagedOffsets, HistoryGap.Reason.PENDING));
        }
        OffsetRange remainder = query.getOffsetsAfter(boundary);
        return new OperationResult.HistoryPage(
                query.isBackward() ? messages.reversed() : messages,
                gaps,
                remainder.isEmpty() ? null : remainder,
                List.copyOf(silentShardIds));
    }

    private void addSegments(
            List<Segment> target,
            ReaderOffsets offsets,
            OffsetRange inboxOffsets,
            @Nullable Span span,
            boolean isRetained) {
        for (long offset = inboxOffsets.fromOffset(); offset < inboxOffsets.beforeOffset(); ) {
            long endOffset = Math.min(inboxOffsets.beforeOffset(), offsets.findNextJump(offset));
            long readerOffset = offsets.toReaderOffset(offset);
            OffsetRange range =
                    query.offsets().intersect(new OffsetRange(readerOffset, readerOffset + endOffset - offset));
            if (!range.isEmpty()) {
                target.add(new Segment(query.withOffsets(range), span, isRetained));
            }
            offset = endOffset;
        }
    }

    /** Takes segments until they probably fill the page, and reads those of the inbox. */
    private void selectSegments(Mailbox mailbox, List<Segment> candidates) {
        plannedBoundary = query.getFinalBoundary();
        long eventCount = 0;
        long byteCount = 0;
        for (Segment segment : candidates) {
            if (segments.size() == MAX_SEGMENT_COUNT || eventCount >= query.limit() || byteCount >= maxBytes) {
                plannedBoundary = segments.getLast().query.getFinalBoundary();
                return;
            }
            segments.add(segment);
            OffsetRange range = segment.query.offsets();
            if (segment.span != null) {
                eventCount += range.beforeOffset() - range.fromOffset();
                byteCount += segment.span.byteCount();
            } else if (segment.isRetained) {
                segment.excerpt = scanInbox(mailbox, segment.query);
                eventCount += segment.excerpt.messages().size();
            }
        }
    }

    private Excerpt scanInbox(Mailbox mailbox, HistoryQuery segmentQuery) {
        long readerOffset = segmentQuery.offsets().fromOffset();
        long jump = readerOffset - mailbox.readerOffsets.toInboxOffset(readerOffset);
        ExcerptBuilder builder = new ExcerptBuilder(segmentQuery, maxBytes);
        while (!builder.isFinished()) {
            OffsetRange remaining = builder.getRemainingOffsets();
            long count = Math.min(INBOX_RUN_EVENTS, remaining.beforeOffset() - remaining.fromOffset());
            long firstOffset = query.isBackward() ? remaining.beforeOffset() - count : remaining.fromOffset();
            ByteWriter records = new ByteWriter();
            mailbox.inbox.copyEvents(firstOffset - jump, firstOffset - jump + count, Integer.MAX_VALUE, records);
            builder.addRun(firstOffset, records.toSlice());
        }
        return builder.buildExcerpt();
    }
}
