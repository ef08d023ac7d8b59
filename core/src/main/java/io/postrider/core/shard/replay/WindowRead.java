package io.postrider.core.shard.replay;

import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.history.state.RetainedHistory;
import io.postrider.core.shard.history.state.Span;
import io.postrider.protocol.history.BulkScan;
import io.postrider.protocol.history.HistoryGap;
import io.postrider.protocol.history.OffsetRange;
import io.postrider.protocol.model.EventRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** The read of one group's next events, from the shards that have archived them. Its offsets are those of readers. */
final class WindowRead {
    /** The {@code maxBytes} of a read that only asks each shard for its first run, in all the rest of the history. */
    static final int PROBE = Integer.MAX_VALUE;

    /** The events of one part of a span can be larger than their mean. */
    static final int SIZE_MARGIN_FACTOR = 2;

    final Group group;

    /** The inbox offset of the first event. */
    final long cursor;

    final OffsetRange offsets;
    final long estimatedBytes;
    /** The least size for which each scan must allow. */
    final long minScanBytes;

    final boolean isProbe;

    /** Whether the read ends where the inbox begins. */
    final boolean reachesInbox;

    /** What each shard is asked for. */
    final Map<Integer, BulkScan.Range> rangesByShardId = new TreeMap<>();

    /** The expected size of each shard's answer. */
    private final Map<Integer, Long> bytesByShardId = new TreeMap<>();

    private final List<BulkScan.Run> runs = new ArrayList<>(1);
    private int pendingCount;
    private boolean isUncertain;
    private boolean isDeferred;

    /** {@code cursor} must lie within {@code view}. No file is searched whose events were all accepted before {@code minMs}. */
    WindowRead(Group group, long cursor, RetainedHistory.View view, long minMs, int maxBytes, long minScanBytes) {
        this.minScanBytes = minScanBytes;
        this.group = group;
        this.cursor = cursor;
        isProbe = maxBytes == PROBE;
        long limitBytes = isProbe ? Long.MAX_VALUE : maxBytes;
        Mailbox mailbox = group.mailbox;
        long jump = mailbox.toReaderOffset(cursor) - cursor;
        long limitOffset = mailbox.findNextJump(cursor);
        long endOffset = cursor;
        long spanOffset = view.firstOffset();
        long byteCount = 0;
        for (Span span : view.spans()) {
            if (span.endOffset() > endOffset
                    && endOffset < limitOffset
                    && byteCount < limitBytes
                    && spanOffset <= endOffset) {
                long eventBytes = Math.ceilDiv(span.byteCount(), span.endOffset() - spanOffset);
                long count = Math.min(
                        Math.min(span.endOffset(), limitOffset) - endOffset,
                        Math.ceilDiv(limitBytes - byteCount, eventBytes));
                for (int shardId : span.shardIds()) {
                    addRange(
                            shardId,
                            new OffsetRange(endOffset + jump, endOffset + count + jump),
                            Math.max(minMs, span.minMs()),
                            span.maxMs(),
                            isProbe ? 0 : count * eventBytes);
                }
                endOffset += count;
                byteCount += count * eventBytes;
            }
            spanOffset = span.endOffset();
        }
        offsets = new OffsetRange(cursor + jump, endOffset + jump);
        estimatedBytes = isProbe ? 0 : byteCount;
        reachesInbox = !isProbe && endOffset == mailbox.inbox.getFirstOffset();
        pendingCount = rangesByShardId.size();
    }

    /** Adds the answer of one shard, and returns whether it was the last. */
    boolean addRuns(List<BulkScan.Run> added, boolean mayLackRuns, boolean wasDeferred) {
        isDeferred |= wasDeferred;
        runs.addAll(added);
        isUncertain |= mayLackRuns;
        return --pendingCount == 0;
    }

    /** Returns whether a scan has reached its size limit before it had searched for all events of this read. */
    boolean isDeferred() {
        return isDeferred;
    }

    long getScanBytes(int shardId) {
        return Math.max(minScanBytes, Objects.requireNonNull(bytesByShardId.get(shardId)));
    }

    /** Returns the records from the first offset up to the first one that no shard has supplied. */
    List<BulkScan.Run> joinRuns() {
        runs.sort(Comparator.comparingLong(run -> run.offsets().fromOffset()));
        List<BulkScan.Run> joined = new ArrayList<>(runs.size());
        long offset = offsets.fromOffset();
        for (BulkScan.Run run : runs) {
            if (run.offsets().contains(offset)) {
                joined.add(new BulkScan.Run(
                        run.rangeIndex(),
                        new OffsetRange(offset, run.offsets().beforeOffset()),
                        EventRecord.sliceRecords(
                                run.records(), offset - run.offsets().fromOffset(), Long.MAX_VALUE),
                        run.location()));
                offset = run.offsets().beforeOffset();
            }
        }
        return joined;
    }

    /** Returns the offsets at the start that no shard has supplied. */
    HistoryGap findGap() {
        long endOffset =
                runs.stream().mapToLong(run -> run.offsets().fromOffset()).reduce(offsets.beforeOffset(), Math::min);
        return new HistoryGap(
                new OffsetRange(offsets.fromOffset(), endOffset),
                isUncertain ? HistoryGap.Reason.UNREACHABLE : HistoryGap.Reason.LOST);
    }

    private void addRange(int shardId, OffsetRange range, long minMs, long maxMs, long byteCount) {
        long totalBytes = bytesByShardId.merge(shardId, byteCount, Long::sum);
        BulkScan.Range earlier = rangesByShardId.get(shardId);
        rangesByShardId.put(
                shardId,
                new BulkScan.Range(
                        group.mailbox.id,
                        new OffsetRange(
                                earlier == null
                                        ? range.fromOffset()
                                        : earlier.offsets().fromOffset(),
                                range.beforeOffset()),
                        earlier == null ? minMs : Math.min(minMs, earlier.minMs()),
                        earlier == null ? maxMs : Math.max(maxMs, earlier.maxMs()),
                        Math.clamp(SIZE_MARGIN_FACTOR * totalBytes, 1, Integer.MAX_VALUE)));
    }
}
