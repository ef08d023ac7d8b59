package io.postrider.core.shard.lifecycle.apply;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.history.state.RetainedHistory;
import io.postrider.core.shard.history.state.Span;
import io.postrider.core.state.ShardState;
import io.postrider.protocol.history.HistoryGap;
import io.postrider.protocol.history.OffsetRange;
import io.postrider.protocol.history.ReplayOptions;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.Failure;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Where a replay begins.
 *
 * @param isSeeking whether the leader has yet to find the requested time, from {@code offset} on
 * @param gap the requested offsets that are not retained
 */
record ReplayStart(long offset, boolean isSeeking, @Nullable HistoryGap gap) {
    /** Allows for a caller whose clock is ahead. */
    private static final long MAX_FUTURE_MS = 60_000;

    /** Returns null if {@link #findStart} can resolve {@code options}. */
    static @Nullable Failure checkOptions(ShardState state, Mailbox mailbox, ReplayOptions options) {
        long endOffset = mailbox.toReaderOffset(mailbox.inbox.getNextOffset());
        String reason = null;
        if (options.start() != ReplayOptions.Start.LIVE && mailbox.history == null) {
            reason = "has no retention, and so no history to replay; use setRetention";
        } else if (options.start() == ReplayOptions.Start.OFFSET && options.position() > endOffset) {
            reason = "cannot replay from offset " + options.position() + ", because its next offset is " + endOffset;
        } else if (options.start() == ReplayOptions.Start.TIME && options.position() > state.timeMs + MAX_FUTURE_MS) {
            reason = "cannot replay from timeMs " + options.position() + ", because its time is " + state.timeMs;
        }
        if (reason != null) {
            return new Failure(ErrorCode.INVALID_ARGUMENT, "mailbox '" + mailbox.name + "' " + reason);
        }
        HistoryGap gap = findStart(state, mailbox, options).gap;
        return gap == null || options.force()
                ? null
                : new Failure(
                        ErrorCode.MISSED_MESSAGES,
                        describeGap(mailbox, gap) + "; start later, or pass force to replay the rest");
    }

    static ReplayStart findStart(ShardState state, Mailbox mailbox, ReplayOptions options) {
        if (options.start() == ReplayOptions.Start.LIVE) {
            return new ReplayStart(mailbox.inbox.getNextOffset(), false, null);
        }
        RetainedHistory.View view = Objects.requireNonNull(mailbox.history).createView(mailbox, state.clockMs);
        if (options.start() == ReplayOptions.Start.OFFSET) {
            long offset = mailbox.readerOffsets.toInboxOffset(options.position());
            return new ReplayStart(Math.max(offset, view.firstOffset()), false, findExpired(mailbox, view, offset));
        }
        long timeMs = options.position();
        HistoryGap gap = timeMs <= view.discardedMaxMs() ? findExpired(mailbox, view, 0) : null;
        long offset = view.firstOffset();
        for (Span span : view.spans()) {
            if (span.maxMs() >= timeMs) {
                return new ReplayStart(offset, span.minMs() < timeMs, gap);
            }
            offset = span.endOffset();
        }
        while (offset < mailbox.inbox.getNextOffset()
                && mailbox.inbox.readEvent(offset).acceptedAtMs() < timeMs) {
            offset++;
        }
        return new ReplayStart(offset, false, gap);
    }

    static String describeGap(Mailbox mailbox, HistoryGap gap) {
        return "the offsets " + gap.offsets().fromOffset() + " to "
                + (gap.offsets().beforeOffset() - 1) + " of '" + mailbox.name
                + (gap.reason() == HistoryGap.Reason.LOST ? "' are lost" : "' are not retained");
    }

    private static @Nullable HistoryGap findExpired(Mailbox mailbox, RetainedHistory.View view, long offset) {
        return offset >= view.firstOffset()
                ? null
                : new HistoryGap(
                        new OffsetRange(
                                mailbox.toReaderOffset(offset), mailbox.toReaderOffset(view.firstOffset() - 1) + 1),
                        HistoryGap.Reason.NOT_RETAINED);
    }
}
