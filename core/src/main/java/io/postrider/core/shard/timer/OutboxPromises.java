package io.postrider.core.shard.timer;

import io.postrider.core.handler.Effect;
import io.postrider.core.handler.SendStamp;
import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.outbox.RouteSender;
import io.postrider.core.shard.outbox.state.Route;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.shard.timer.apply.RunStamper;
import io.postrider.protocol.model.EventRecord;
import io.postrider.protocol.model.TimeFlags;
import io.postrider.protocol.model.Uncertainty;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;

/** Answers a mailbox downstream with the least stamp that a relay can still send to it. It never waits, so cycles cannot deadlock. */
public final class OutboxPromises {
    private static final int STALLED_MARK = TimeFlags.createMark(Uncertainty.STALLED_RELAY);

    private final Leadership leadership;
    private final InputTracker inputs;
    private final TimeoutAnnouncer announcer;
    private final int stallTimeoutMs;
    private final long termStartMs;

    OutboxPromises(Leadership leadership, InputTracker inputs, TimeoutAnnouncer announcer) {
        this.leadership = leadership;
        this.inputs = inputs;
        this.announcer = announcer;
        stallTimeoutMs = leadership.context.settings().time().stallTimeoutMs();
        termStartMs = leadership.clock.getNowMs();
    }

    public OperationResult answerQuery(Mailbox relay, Operation.GetPromise query) {
        Route route = relay.outbox == null ? null : relay.outbox.findRoute(query.destination());
        if (route == null || (route.destinationId != 0 && route.channelId != query.channelId())) {
            return OperationResult.COMPLETED;
        }
        announcer.awaitRecord(relay, query.timeoutMs());
        long presentMs = leadership.clock.getNowMs() + relay.clockOffsetMs;

        long targetMs = Math.min(query.targetMs(), presentMs);
        int toleranceMs = relay.getToleranceMs();
        // The answers of the inputs serve only the next query, whose target will be later.
        long nextTargetMs = Math.min(targetMs + toleranceMs, presentMs - toleranceMs / 2);
        Frontier frontier = inputs.computeFrontier(relay, Math.max(targetMs, nextTargetMs), 0);
        int mark = Math.max(frontier.mark, relay.getBlockMark(targetMs - toleranceMs));
        long pendingMs = presentMs;
        boolean awaitsInputs = awaitsInputs(relay, frontier, presentMs);
        if (relay.stage != null && awaitsInputs) {
            pendingMs = Math.min(pendingMs, relay.stage.getFirstTimeMs());
            mark = Math.max(mark, TimeFlags.getMark(relay.stage.getFirstEvent().flags()));
        }
        if (!route.entries.isEmpty()) {
            SendStamp stamp = ((Effect.Send) route.entries.getFirst().effect()).stamp();
            pendingMs = Math.min(pendingMs, stamp == null ? EventRecord.UNSTAMPED : stamp.timeMs());
            mark = Math.max(mark, stamp == null ? TimeFlags.NO_MARK : TimeFlags.getMark(stamp.flags()));
        }
        boolean isIdle = route.entries.isEmpty();
        for (Group group : relay.groups) {
            if (!group.sendsInOrder()) {
                continue;
            }
            if (isStalled(group)) {
                mark = Math.max(mark, STALLED_MARK);
            } else {
                long sendMs = group.findProposedSendMs();
                pendingMs = Math.min(pendingMs, Math.min(group.findPendingTimeMs(), sendMs));
                boolean hasEvent = group.executedOffset < relay.inbox.getNextOffset() && !group.isAtReleasedEvent();
                isIdle &= sendMs == Long.MAX_VALUE && !hasEvent;
                if (hasEvent) {
                    // The time of a marked message may be later than that of its cause.
                    mark = Math.max(
                            mark,
                            TimeFlags.getMark(EventRecord.getFlags(relay.inbox.readHeader(group.executedOffset), 0)));
                }
            }
        }
        // An offset can make an early time negative. A promise of 0 means none, and would never advance along a cycle.
        long promiseMs = relay.feedsTimers()
                ? Math.max(RunStamper.MIN_TIME_MS, awaitsInputs ? Math.min(pendingMs, frontier.timeMs) : pendingMs)
                : 0;
        if (isRefused(route) || (awaitsControl(relay, route) && hasRefusedRoute(relay))) {
            // A full backlog may drain only after this promise, and must not stop the caller's other inputs.
            promiseMs = presentMs;
            mark = Math.max(mark, STALLED_MARK);
        }
        // A promise from before this term cannot show that the clock has stood still since.
        boolean isClockCurrent = !frontier.awaitsAlignment
                && frontier.timeMs
                        >= Math.max(
                                presentMs - toleranceMs, termStartMs + relay.clockOffsetMs + relay.getLookaheadMs());
        long wallLeadMs = leadership.context.loop().getWallClockMs() - presentMs - relay.wallOffsetMs;
        return new OperationResult.Promised(
                presentMs,
                isClockCurrent ? 0 : Math.max(0, wallLeadMs),
                promiseMs,
                isIdle,
                LinkPromises.listTentativeLeads(
                        frontier, promiseMs, relay.feedsTimers() ? Math.min(pendingMs, frontier.tentativeMs) : 0),
                LinkPromises.computeUpstreamMask(relay, frontier),
                mark,
                relay.lagMs,
                relay.passedMarks
                        .addIntervals(relay.pendingMarks.intervals(), 0)
                        .addIntervals(frontier.marks.intervals(), 0)
                        .intervals(),
                relay.awaitedInput != null && frontier.timeMs <= pendingMs ? relay.awaitedInput : "");
    }

    /** Returns false if no group could pass their messages on, or if the backlog of a stalled group has long kept those out. */
    private boolean awaitsInputs(Mailbox relay, Frontier frontier, long presentMs) {
        boolean hasStalledGroup = false;
        boolean hasRunningGroup = false;
        for (Group group : relay.groups) {
            if (group.sendsInOrder()) {
                boolean isStalled = isStalled(group);
                hasStalledGroup |= isStalled;
                hasRunningGroup |= !isStalled;
            }
        }
        return !hasStalledGroup
                || (hasRunningGroup
                        && !(frontier.timeMs < presentMs - stallTimeoutMs
                                && TimerHolds.isRefusing(leadership.clock, relay)));
    }

    private boolean isRefused(Route route) {
        return route.sender instanceof RouteSender sender && sender.isRefusedFor(stallTimeoutMs);
    }

    private boolean hasRefusedRoute(Mailbox relay) {
        return relay.getRoutes().stream().anyMatch(this::isRefused);
    }

    private static boolean awaitsControl(Mailbox relay, Route route) {
        return !route.entries.isEmpty() && !relay.getOrCreateOutbox().isReleased(route.entries.getFirst());
    }

    /**
     * A faulty handler must not stop the timers of other mailboxes, nor one that a full backlog or heap has paused. One whose runs time out
     * advances too, by making dead letters.
     */
    private boolean isStalled(Group group) {
        Mailbox relay = group.mailbox;
        return group.error != null
                || (leadership.growth.isPaused(group) && hasRefusedRoute(relay))
                || ((group.awaitsHeapSpace || !leadership.messages.hasSpaceForTick(relay))
                        && group.findPendingTimeMs()
                                < leadership.clock.getNowMs() + relay.clockOffsetMs - stallTimeoutMs)
                || (relay.getDeadLetterBytes() > 0
                        && group.executedOffset < relay.inbox.getNextOffset()
                        && !group.isAtReleasedEvent()
                        && relay.inbox.readEvent(group.executedOffset).acceptedAtMs()
                                < leadership.context.loop().getWallClockMs() - stallTimeoutMs);
    }
}
