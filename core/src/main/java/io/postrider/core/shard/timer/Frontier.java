package io.postrider.core.shard.timer;

import io.postrider.core.mailbox.Channel;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.timer.state.Marks;
import io.postrider.protocol.model.MarkInterval;
import io.postrider.protocol.model.TimeFlags;
import io.postrider.protocol.rpc.OperationResult;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The least event time that the inputs of a mailbox can still deliver, and the demand for which it is computed. */
final class Frontier {
    /** The time of an input that is not awaited. */
    static final long EXCLUDED = Long.MAX_VALUE;

    /** Inputs whose promises are below this are asked. */
    final long targetMs;

    /** A client whose batches are at most this far apart is not asked yet. */
    final long graceMs;

    /** At most the mailbox's present. */
    long timeMs;

    /** The channel whose promise is {@link #timeMs}, if any. */
    @Nullable
    Channel slowestChannel;

    /** Why an input is not awaited, here or upstream. */
    int mark = TimeFlags.NO_MARK;

    /** The intervals that the relays upstream have reported, and that the mailbox's events have not passed. */
    Marks marks = Marks.NONE;

    /** Whether the wall clock contradicts the mailbox's, which may have stood still. Each input is then asked for a reading of its clock. */
    boolean hasWallError;

    /** Whether the mailbox's clock is about to be corrected, or a client has yet to show that it is current. */
    boolean awaitsAlignment;

    /** Whether a relay has yet to show that. */
    boolean awaitsRelayClock;

    /** Whether a client may have to be asked soon, unless another one's answer brings its promise. */
    boolean hasDeferredQuery;

    /** The blocked time of an only input by which {@link #timeMs} is reduced, because it has postponed no timer yet. */
    long blockedMs;

    /** Like {@link #timeMs}, without {@link #laggingLinks}. */
    long tentativeMs;

    /** The links whose promises are below {@link #targetMs}. */
    List<LaggingLink> laggingLinks = List.of();

    /** {@code timeMs} is its certain promise, and {@code answeredMs} that of {@code answer}, both on the mailbox's clock. */
    record LaggingLink(long timeMs, long answeredMs, OperationResult.@Nullable Promised answer) {}

    int remainingQueryCount;

    Frontier(long presentMs, long targetMs, long graceMs, int maxQueryCount) {
        this.targetMs = targetMs;
        this.graceMs = graceMs;
        timeMs = presentMs;
        tentativeMs = presentMs;
        remainingQueryCount = maxQueryCount;
    }

    void addMark(int added) {
        mark = Math.max(mark, added);
    }

    /** Returns the intervals that the log must have before events up to {@code limitMs} get {@link #mark}. */
    List<MarkInterval> listNewMarks(Mailbox mailbox, long limitMs) {
        return marks.listIntervals(interval -> interval.fromMs() < limitMs
                && !(Marks.hasSameReason(interval.mark(), mark) && interval.untilMs() <= limitMs)
                && !mailbox.pendingMarks.coversInterval(interval));
    }

    void addLaggingLink(LaggingLink link) {
        laggingLinks = laggingLinks.isEmpty() ? new ArrayList<>() : laggingLinks;
        laggingLinks.add(link);
    }
}
