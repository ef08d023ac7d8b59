package io.postrider.core.shard.group;

import io.postrider.core.handler.WorkBatch;
import io.postrider.core.mailbox.Group;
import io.postrider.core.shard.history.state.CarriedRange;
import io.postrider.core.shard.inbox.state.Inbox;
import io.postrider.core.shard.replay.state.Replay;
import io.postrider.core.shard.replay.state.ReplayWindow;
import io.postrider.core.shard.term.Leadership;
import io.postrider.protocol.history.ReplayOptions;
import io.postrider.protocol.log.HeapUsage;
import io.postrider.protocol.model.EventRecord;
import io.postrider.protocol.model.Handler;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Keeps the replayed runs of a group apart from its live ones, and gives them the times and locations of the past. */
final class ReplayedTasks {
    private ReplayedTasks() {}

    /** Returns the offset at which the next task must end, which is at most {@code endOffset}. */
    static long limitEndOffset(Group group, Replay replay, long endOffset) {
        return replay.predecessorId != 0 || group.executedOffset < replay.liveOffset
                ? Math.min(endOffset, replay.liveOffset)
                : endOffset;
    }

    /** Returns whether a task that ends at {@code endOffset} must commit, because nothing else lets the replay continue or finish. */
    static boolean isCommitDue(Group group, long endOffset) {
        Replay replay = Objects.requireNonNull(group.replay);
        return (endOffset >= replay.liveOffset && findReplayEndMs(group) != Long.MIN_VALUE)
                || endOffset >= Objects.requireNonNull(group.findEvents()).getNextOffset();
    }

    /** Returns the time before which the expirations that precede the group's next event are replayed. */
    static long findReplayEndMs(Group group) {
        return group.replay == null
                ? Long.MIN_VALUE
                : group.replay.findReplayEndMs(group.mailbox.inbox, group.executedOffset);
    }

    /** Returns the failed event for the log. A dead letter needs all of it, and is admitted as such. A suspension keeps all only in a nearly empty heap. */
    static byte[] readDueRecord(Leadership leadership, Group group, ReplayWindow window) {
        byte[] record = window.readRecord(group.executedOffset);
        HeapUsage usage = leadership.growth.budget.getUsage();
        return group.skipsFailingEvents() || usage.usedBytes() + record.length < usage.maxBytes() / 4
                ? record
                : Replay.limitDueRecord(record, leadership.state.getMailboxes().size());
    }

    /** Returns an offset up to which the group's next events were handled at one location. */
    static long findLocationEnd(Group group) {
        long offset = group.executedOffset;
        CarriedRange carried = findCarriedRange(group);
        if (carried != null && carried.fromOffset() <= offset) {
            return carried.endOffset();
        }
        return Math.min(
                carried == null ? Long.MAX_VALUE : carried.fromOffset(),
                group.findEvents() instanceof ReplayWindow window ? window.findLocationEnd(offset) : Long.MAX_VALUE);
    }

    private static @Nullable CarriedRange findCarriedRange(Group group) {
        return group.mailbox.history == null || !group.isReplaying()
                ? null
                : group.mailbox.history.findCarriedRange(group.executedOffset);
    }

    /** Marks {@code task} if it is replayed. The attach handler runs at the time of the first event. */
    static void setReplayedTimes(Leadership leadership, Group group, Replay replay, WorkBatch.Task task) {
        boolean isAttach = task.handler == Handler.ATTACH && replay.options.start() != ReplayOptions.Start.LIVE;
        if (!isAttach && (!task.handler.consumesEvent() || group.executedOffset >= replay.liveOffset)) {
            return;
        }
        Inbox events = Objects.requireNonNull(group.findEvents());
        long wallClockMs = leadership.context.loop().getWallClockMs();
        long offset = group.executedOffset;
        CarriedRange carried = findCarriedRange(group);
        if (carried != null && carried.fromOffset() <= offset) {
            task.location = carried.location();
        } else {
            task.location = events instanceof ReplayWindow window ? window.findLocation(offset) : null;
        }
        task.nowMs = offset < events.getNextOffset() ? EventRecord.getNowMs(events.readHeader(offset), 0) : wallClockMs;
        long presentMs = leadership.clock.getNowMs() + group.mailbox.clockOffsetMs;
        task.replayedTimeMs = Math.max(1, task.nowMs - findWallOffsetMs(events, offset, wallClockMs - presentMs));
    }

    /**
     * Returns the wall clock minus the mailbox's clock at {@code offset}. Outages and moves change that difference, so an event without
     * a stamp takes it from a near successor, and only without one from the present.
     */
    private static long findWallOffsetMs(Inbox events, long offset, long presentOffsetMs) {
        long lastOffset = events.getNextOffset() - 1;
        for (long probeOffset = offset; probeOffset <= lastOffset; ) {
            byte[] header = events.readHeader(probeOffset);
            long timeMs = EventRecord.getClockTimeMs(header, 0);
            if (timeMs != EventRecord.UNSTAMPED) {
                return EventRecord.getNowMs(header, 0) - timeMs;
            }
            probeOffset = Math.max(probeOffset + 1, Math.min(lastOffset, 2 * probeOffset - offset));
        }
        return presentOffsetMs;
    }
}
