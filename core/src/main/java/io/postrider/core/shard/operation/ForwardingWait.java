package io.postrider.core.shard.operation;

import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.Route;
import io.postrider.core.shard.operation.HeldRequest.Item;
import io.postrider.core.shard.outbox.RouteSender;
import io.postrider.core.shard.scheduling.HandlerScheduler;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.shard.term.ShardClock;
import io.postrider.core.shard.timer.TimerDriver;
import io.postrider.core.shard.timer.UpstreamWatermarks;
import io.postrider.protocol.model.Uncertainty;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates {@link Operation.AwaitForwarding} in three stages: acceptance, handling and delivery.
 *
 * <p>The resume token holds the stage, the start of its timeout, the uncertainty so far and its fixed target, so neither traffic nor a move or failover prolongs the wait.
 */
final class ForwardingWait {
    private static final int STAGE_BITS = 2;
    private static final int UNCERTAINTY_SHIFT = STAGE_BITS + Short.SIZE;
    private static final int TARGET_SHIFT = UNCERTAINTY_SHIFT + 3;
    private static final long UNCERTAINTY_MASK = (1L << TARGET_SHIFT) - (1L << UNCERTAINTY_SHIFT);
    private static final int SECONDS_MASK = 0xffff;

    /** A wider range for the time of a query stems from a fault, and a later query has a better one. */
    private static final int MAX_TIME_RANGE_MS = 1000;

    private static final int ACCEPTANCE = 1;
    private static final int HANDLING = 2;
    private static final int DELIVERY = 3;

    private final Leadership leadership;
    private final HandlerScheduler scheduler;

    ForwardingWait(Leadership leadership, HandlerScheduler scheduler) {
        this.leadership = leadership;
        this.scheduler = scheduler;
    }

    /** Returns null while the item must wait. */
    @Nullable
    OperationResult evaluateItem(Item item, Mailbox relay, Operation.AwaitForwarding operation) {
        if (operation.destination().isEmpty()) {
            return createAnswer(item, relay, operation, null);
        }
        Route route = relay.outbox == null ? null : relay.outbox.findRoute(operation.destination());
        if (getStage(item) == 0) {
            startWait(item, relay, route, operation);
        }
        relay.lastForwardingWaitMs = leadership.clock.getNowMs();
        restartStallTimeout(item, relay);
        if (getStage(item) == ACCEPTANCE && (!operation.awaitsClients() || awaitAcceptance(item, relay, operation))) {
            item.sourcePositions = UpstreamWatermarks.readSourcePositions(relay, operation);
            startStage(item, relay, HANDLING, relay.inbox.getNextOffset());
        }
        if (getStage(item) == HANDLING && (awaitHandlers(item, relay) || abandonWait(item, isStalled(item, relay)))) {
            // The caller must then release the message that ends the silence, because an earlier one is behind it.
            boolean isUnordered = scheduler.timers.forwarder.hasUnorderedSend(relay);
            addUncertainty(item, isUnordered ? Uncertainty.BACKLOG : Uncertainty.NONE);
            startStage(item, relay, DELIVERY, route == null ? 0 : route.findLastSequence(item.sentMs, isUnordered));
        }
        // A delayed query asks about a later time than its caller meant, so it can include a message that waits for
        // that caller.
        if (getStage(item) == ACCEPTANCE
                && item.sentMs == Long.MAX_VALUE
                && scheduler.timers.gate.hasDeferredMessage(relay, getTarget(item) - relay.clockOffsetMs)) {
            return createAnswer(item, relay, operation, null);
        }
        if (getStage(item) != DELIVERY) {
            return null;
        }
        if (route == null || awaitDelivery(item, route)) {
            return createAnswer(
                    item,
                    relay,
                    operation,
                    new OperationResult.ChannelPosition(route == null ? 0 : route.channelId, getTarget(item)));
        }
        // A send that ends a silence may be waiting for the caller, and only a first attempt can exclude it.
        return item.sentMs == Long.MAX_VALUE && route.findSilence(route.deliveredSequence + 1) != null
                ? createAnswer(item, relay, operation, null)
                : null;
    }

    /**
     * The transit of a query makes its time later than the caller meant. In a cycle, that could include a deferred message that
     * waits for the caller, so those are awaited only up to the lower bound.
     */
    private void startWait(Item item, Mailbox relay, @Nullable Route route, Operation.AwaitForwarding operation) {
        long maxSentMs = getClockMs(relay) - Math.max(0, operation.ageMs());
        long targetMs = maxSentMs;
        item.sentMs = maxSentMs;
        if (operation.minSentMs() < maxSentMs && operation.minSentMs() >= maxSentMs - MAX_TIME_RANGE_MS) {
            item.sentMs = operation.minSentMs();
            long deferredMs = scheduler.timers.gate.findFirstDeferredSendMs(relay, item.sentMs - relay.clockOffsetMs);
            targetMs = Math.min(maxSentMs - relay.clockOffsetMs, deferredMs - 1) + relay.clockOffsetMs;
            // The caller asks for half of the tolerance more than its timers need.
            long requiredMs = maxSentMs - ShardClock.TOLERATED_DELAY_MS / 2;
            if (targetMs < requiredMs
                    || (route != null
                            && route.findLastSequence(item.sentMs, false)
                                    < route.findLastSequence(requiredMs, false))) {
                addUncertainty(item, Uncertainty.BUSY_CYCLE);
            }
        }
        startStage(item, relay, ACCEPTANCE, targetMs);
    }

    private OperationResult createAnswer(
            Item item,
            Mailbox relay,
            Operation.AwaitForwarding operation,
            OperationResult.@Nullable ChannelPosition delivered) {
        Map<String, OperationResult.ChannelPosition> handled = item.sourcePositions;
        Map<String, OperationResult.ChannelPosition> sources =
                handled == null ? UpstreamWatermarks.readSourcePositions(relay, operation) : handled;
        return new OperationResult.Forwarded(
                List.copyOf(sources.keySet()),
                handled == null ? List.of() : List.copyOf(handled.values()),
                delivered,
                getUncertainty(item),
                getClockMs(relay));
    }

    private boolean awaitAcceptance(Item item, Mailbox relay, Operation.AwaitForwarding operation) {
        Uncertainty uncertainty = scheduler.timers.awaitAcceptance(relay, operation, getTarget(item));
        if (uncertainty == null) {
            return abandonWait(item, isStalled(item, relay) && scheduler.timers.isRefusingMessages(relay));
        }
        addUncertainty(item, uncertainty);
        return true;
    }

    /** Returns {@code isStalled}, and records it in the answer. */
    private static boolean abandonWait(Item item, boolean isStalled) {
        if (isStalled) {
            addUncertainty(item, Uncertainty.STALLED_RELAY);
        }
        return isStalled;
    }

    private boolean awaitHandlers(Item item, Mailbox relay) {
        long endOffset = Math.min(getTarget(item), relay.inbox.getNextOffset());
        boolean isHandled = true;
        for (Group group : relay.groups) {
            if (!abandonWait(item, group.error != null) && getHandledOffset(group) < endOffset) {
                scheduler.requestCommit(group, endOffset);
                isHandled = false;
            }
        }
        return isHandled;
    }

    /** Uncommitted runs have no sends, unless their commit is in flight. */
    private static long getHandledOffset(Group group) {
        return group.proposedOffset > group.cursor ? group.cursor : group.executedOffset;
    }

    /** Only a faulty handler may end the wait: not a fault of the shard, the pause of a bulk delete, or a backlog that the handlers are consuming. */
    private void restartStallTimeout(Item item, Mailbox relay) {
        long handledOffset = relay.inbox.getNextOffset();
        for (Group group : relay.groups) {
            handledOffset = Math.min(handledOffset, getHandledOffset(group));
        }
        // A group whose runs time out advances too, by making dead letters.
        boolean hasAdvanced = handledOffset > item.handledOffset && relay.getDeadLetterBytes() == 0;
        item.handledOffset = handledOffset;
        if (hasAdvanced || relay.inputPauseCount != 0 || leadership.log.isDiskFull() || leadership.clock.isDelayed()) {
            startStage(item, relay, getStage(item), getTarget(item));
        }
    }

    private boolean isStalled(Item item, Mailbox relay) {
        short elapsedSeconds = (short) (getClockSeconds(relay) - (item.resumeToken >> STAGE_BITS));
        return elapsedSeconds * 1000 > TimerDriver.MAX_STALL_MS;
    }

    private long getClockSeconds(Mailbox relay) {
        return getClockMs(relay) / 1000;
    }

    private long getClockMs(Mailbox relay) {
        return leadership.clock.getNowMs() + relay.clockOffsetMs;
    }

    private static boolean awaitDelivery(Item item, Route route) {
        return route.entries.isEmpty()
                || route.deliveredSequence >= getTarget(item)
                || abandonWait(
                        item,
                        route.sender instanceof RouteSender sender && sender.isRefusedFor(TimerDriver.MAX_STALL_MS));
    }

    private void startStage(Item item, Mailbox relay, int stage, long target) {
        item.resumeToken = (target << TARGET_SHIFT)
                | (item.resumeToken & UNCERTAINTY_MASK)
                | ((getClockSeconds(relay) & SECONDS_MASK) << STAGE_BITS)
                | stage;
    }

    private static void addUncertainty(Item item, Uncertainty uncertainty) {
        long ordinal = getUncertainty(item).mergeWith(uncertainty).ordinal();
        item.resumeToken = (item.resumeToken & ~UNCERTAINTY_MASK) | (ordinal << UNCERTAINTY_SHIFT);
    }

    private static Uncertainty getUncertainty(Item item) {
        Uncertainty[] values = Uncertainty.values();
        return values[(int) Math.min(values.length - 1, (item.resumeToken & UNCERTAINTY_MASK) >> UNCERTAINTY_SHIFT)];
    }

    private static int getStage(Item item) {
        return (int) item.resumeToken & ((1 << STAGE_BITS) - 1);
    }

    private static long getTarget(Item item) {
        return item.resumeToken >> TARGET_SHIFT;
    }
}
