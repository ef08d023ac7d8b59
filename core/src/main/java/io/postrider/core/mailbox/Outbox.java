package io.postrider.core.mailbox;

import io.postrider.core.collection.ImmutableLists;
import io.postrider.core.handler.Effect;
import io.postrider.core.heap.ProcessHeap;
import io.postrider.core.shard.outbox.state.EffectOrder;
import io.postrider.core.shard.outbox.state.OutboxEntry;
import io.postrider.core.shard.outbox.state.RepeatCounts;
import io.postrider.core.shard.outbox.state.Route;
import io.postrider.core.shard.outbox.state.RunningControl;
import io.postrider.protocol.model.RequestId;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The undelivered effects of a mailbox's groups.
 *
 * <p>Sends to different destinations proceed independently. Control effects start in their {@link EffectOrder},
 * so a handler can create a mailbox, send to it and delete it. A slow one continues in the background, so that those of other groups can start.
 */
public final class Outbox {
    /** A power of two. */
    public static final int MAX_UNCHARGED_BYTES = 2048;

    static final int PREFETCH_DEPTH = 6;
    static final int ROUTE_PREFETCH_DEPTH = 4;
    private static final int MAX_BACKGROUND_CONTROL_COUNT = 16;
    private static final long REQUESTS_PER_RECOVERY = 1 << 28;

    final NavigableMap<String, Route> routes = new TreeMap<>();

    /** Whether the forced deletion of its own mailbox has let later effects pass, to wait for a detach. */
    public boolean isDeletionRequeued;

    /** The announced control effects on this recovered mailbox that may repeat one of its lost history, at most one of each session. */
    public List<RequestId> announcedControls = List.of();

    /** Whether a sender of this recovered mailbox has mixed the repeats of one source with other messages. */
    public boolean hasMixedInput;

    /** The group and source of the sends since a recovery: empty before the first, and {@code MIXED} once they differ or one is new. */
    private String sendSource;

    /** The id of the mailbox on which the first control effect acts, or 0 until it is committed. */
    private long controlTargetId;

    /** The destination whose existence the leader checked last. Not replicated. */
    private String probedDestination = "";

    private final ArrayDeque<OutboxEntry> controls = new ArrayDeque<>(0);
    /** The running control effects that have left {@link #controls}. They count in {@link #completedControlCount}. */
    private List<RunningControl> backgroundControls;

    private final Mailbox mailbox;
    /** What the collector needs beyond the sizes of large bodies. Not replicated. */
    private long paddingBytes;

    private long routeCount;
    private long sendCount;
    private long completedSendCount;
    private long completedControlCount;
    private @Nullable RequestOffsets requestOffsets;
    private @Nullable Route lastUsedRoute;

    /** Exists from the first query until the outbox is empty, so that ordinary sends do not pay for it. Not replicated. */
    private @Nullable Object2LongOpenHashMap<String> bytesByGroup;

    /** Exists from the first query until the entries that remained after the last control effect have left. Not replicated. */
    private @Nullable EffectOrder order;

    private long orderExpirySendCount;

    /** The numbers of effects that had been queued at some moment. */
    public record Position(long sendCount, long controlCount) {}

    /** The stored form, without routes and entries. */
    public record Counters(
            long routeCount,
            long sendCount,
            long completedSendCount,
            long completedControlCount,
            long controlTargetId,
            @Nullable RequestOffsets requestOffsets,
            List<RunningControl> backgroundControls,
            boolean isDeletionRequeued,
            List<RequestId> announcedControls,
            boolean hasMixedInput,
            String sendSource) {
        static final Counters EMPTY = new Counters(0, 0, 0, 0, 0, null, List.of(), false, List.of(), false, "");
    }

    /**
     * Separates the request ids of control effects from those of a history that a forced recovery has lost.
     *
     * @param lastKnownSequence the last effect that both histories have, which keeps {@code previousOffset}
     * @param lostOffset what the lost history added to the sequences after {@code lastKnownSequence}
     * @param survivorEndOffset the end of the events at the recovery
     * @param endOffset the end of the events that may have run in the lost history: those at the recovery, and those that their effects cause again
     * @param repeatedControls the completed control effects of the events before {@code endOffset}
     * @param lostDurationMs an upper bound for the duration of the lost history
     */
    public record RequestOffsets(
            long lastKnownSequence,
            long previousOffset,
            long offset,
            long lostOffset,
            long survivorEndOffset,
            long endOffset,
            RepeatCounts repeatedControls,
            long lostDurationMs) {
        RequestOffsets withRepeats(long newEndOffset, RepeatCounts newRepeatedControls) {
            return new RequestOffsets(
                    lastKnownSequence,
                    previousOffset,
                    offset,
                    lostOffset,
                    survivorEndOffset,
                    newEndOffset,
                    newRepeatedControls,
                    lostDurationMs);
        }
    }

    Outbox(Mailbox mailbox, Counters counters, UnaryOperator<OutboxEntry> entryInterner) {
        this.mailbox = mailbox;
        mailbox.outboxBytes = 0;
        routeCount = counters.routeCount();
        sendCount = counters.sendCount();
        completedSendCount = counters.completedSendCount();
        completedControlCount = counters.completedControlCount();
        controlTargetId = counters.controlTargetId();
        requestOffsets = counters.requestOffsets();
        isDeletionRequeued = counters.isDeletionRequeued();
        announcedControls = List.copyOf(counters.announcedControls());
        hasMixedInput = counters.hasMixedInput();
        sendSource = counters.sendSource();
        backgroundControls = List.copyOf(counters.backgroundControls().stream()
                .map(control -> new RunningControl(
                        entryInterner.apply(control.entry()), control.sequence(), control.targetId()))
                .toList());
        backgroundControls.forEach(control -> countBytes(control.entry(), 1));
    }

    Counters getCounters() {
        return new Counters(
                routeCount,
                sendCount,
                completedSendCount,
                completedControlCount,
                controlTargetId,
                requestOffsets,
                backgroundControls,
                isDeletionRequeued,
                announcedControls,
                hasMixedInput,
                sendSource);
    }

    Collection<OutboxEntry> getControls() {
        return controls;
    }

    /** Reads the objects at {@code depth} on the way to the last used route's entries. The result has no meaning. */
    long prefetchState(int depth) {
        Route route = lastUsedRoute;
        if (depth == 0 || route == null) {
            return controlTargetId;
        }
        return switch (depth) {
            case 1 -> route.id + (route.sender == null ? 0 : 1) + controls.size();
            case 2 -> route.entries.size() + route.destination.hashCode();
            case 3 -> route.destination.length() + (route.entries.peekFirst() == null ? 0 : 1);
            case 4 -> route.entries.isEmpty() ? 0 : route.entries.getFirst().sendIndex();
            default -> route.entries.isEmpty() ? 0 : route.entries.getFirst().getByteCount();
        };
    }

    /** Reads the objects at {@code depth} that a snapshot needs of an outbox with one route. The result has no meaning. */
    long prefetchFirstRoute(int depth) {
        Route route = lastUsedRoute;
        if (depth == 0 || route == null || routes.isEmpty()) {
            return controlTargetId + (route == null ? 0 : 1);
        }
        return switch (depth) {
            case 1 -> route.id + (route.sender == null ? 0 : 1);
            case 2 -> (long) route.destination.hashCode() + routes.firstKey().hashCode();
            default -> route.destination.length();
        };
    }

    public @Nullable Route findRoute(String destination) {
        if (lastUsedRoute == null || !lastUsedRoute.destination.equals(destination)) {
            lastUsedRoute = routes.get(destination);
        }
        return lastUsedRoute;
    }

    public Route getOrCreateRoute(String destination) {
        Route route = findRoute(destination);
        if (route == null) {
            route = new Route(new Route.Image(destination, 0, 0, 0, 0, 0, 0, List.of(), 0, null, null));
            resetRoute(route);
            routes.put(destination, route);
            mailbox.isResized = true;
        }
        return route;
    }

    public void removeRoute(Route route) {
        routes.remove(route.destination);
        lastUsedRoute = null;
    }

    long getPaddingBytes() {
        return paddingBytes;
    }

    public int getEntryCount() {
        return (int) (sendCount - completedSendCount) + controls.size() + backgroundControls.size();
    }

    /** Queues an effect, and returns its route if it is a send. */
    public @Nullable Route add(long causeOffset, String group, Effect effect) {
        return add(causeOffset, group, effect, RepeatCounts.SURVIVOR);
    }

    public @Nullable Route add(long causeOffset, String group, Effect effect, String repeatSource) {
        OutboxEntry entry = new OutboxEntry(sendCount, causeOffset, group, effect, repeatSource);
        Route route = restore(entry);
        if (route != null) {
            if (isRecovered()) {
                recordSendSource(entry);
            }
            sendCount++;
            route.idleMinutes = 0;
        }
        return route;
    }

    @Nullable
    Route restore(OutboxEntry entry) {
        countBytes(entry, 1);
        if (order != null) {
            order.addEntry(entry);
        }
        if (!(entry.effect() instanceof Effect.Send send)) {
            controls.add(entry);
            return null;
        }
        Route route = getOrCreateRoute(send.mailbox());
        route.entries.add(entry);
        return route;
    }

    /** Returns each route in turn. There must be at least one. */
    public Route selectRouteToProbe() {
        Route route = Objects.requireNonNullElse(routes.higherEntry(probedDestination), routes.firstEntry())
                .getValue();
        probedDestination = route.destination;
        return route;
    }

    /** Returns whether a send may start once the earlier ones of its route have. */
    public boolean isReleased(OutboxEntry send) {
        return findBlockingControl(send) == null;
    }

    public @Nullable OutboxEntry findBlockingControl(OutboxEntry send) {
        return hasControls() ? getOrBuildOrder().findBlockingControl(send) : null;
    }

    public OutboxEntry completeSend(Route route) {
        OutboxEntry entry = route.entries.removeFirst();
        route.deliveredSequence++;
        completedSendCount++;
        removeEntry(entry);
        return entry;
    }

    /** Gives a route of a recovered mailbox a channel that no other history has. Another copy of the mailbox may return, and continue the old one. */
    public void leaveLostChannel(Route route) {
        if (route.id < getRequestOffset(Long.MAX_VALUE)) {
            resetRoute(route);
            route.firstUncertainSequence = 0;
        }
    }

    /** Makes the route open a new channel for its remaining entries. After a recovery, it must first count what the lost history has delivered. */
    public void resetRoute(Route route) {
        if (mailbox.formatVersion >= 3) {
            route.recordKnownChannel();
        }

        route.id = ++routeCount + getRequestOffset(Long.MAX_VALUE);
        route.destinationId = 0;
        route.channelId = 0;
        route.deliveredSequence = 0;
        route.firstUncertainSequence = isRecovered() ? 1 : 0;
    }

    /** Returns the first control effect once the sends on which it depends are complete. */
    public @Nullable OutboxEntry findReleasedControl() {
        OutboxEntry first = controls.peekFirst();
        return first != null
                        && (backgroundControls.isEmpty() || !first.isDeletionOf(mailbox.name))
                        && getOrBuildOrder().isControlReleased(first)
                ? first
                : null;
    }

    public List<RunningControl> listRunningControls() {
        OutboxEntry first = findReleasedControl();
        return first == null
                ? backgroundControls
                : ImmutableLists.append(
                        backgroundControls, new RunningControl(first, getControlSequence(), controlTargetId));
    }

    public @Nullable RunningControl findRunningControl(long sequence) {
        if (sequence == getControlSequence() && !controls.isEmpty()) {
            return new RunningControl(controls.getFirst(), sequence, controlTargetId);
        }
        return backgroundControls.stream()
                .filter(control -> control.sequence() == sequence)
                .findFirst()
                .orElse(null);
    }

    public void bindControl(long sequence, long targetId) {
        if (sequence == getControlSequence()) {
            controlTargetId = targetId;
        } else {
            backgroundControls = List.copyOf(backgroundControls.stream()
                    .map(control -> control.sequence() == sequence
                            ? new RunningControl(control.entry(), sequence, targetId)
                            : control)
                    .toList());
        }
    }

    /** Returns whether the first control effect is running, and delays one that does not depend on it. */
    public boolean canRunFirstControlInBackground() {
        OutboxEntry first = findReleasedControl();
        // An effect that a forced recovery may repeat must be first until its target has been checked.
        return first != null
                && backgroundControls.size() < MAX_BACKGROUND_CONTROL_COUNT
                && (requestOffsets == null
                        || (getControlSequence() > requestOffsets.lastKnownSequence()
                                && (controlTargetId != 0 || !isFirstControlRepeated(requestOffsets))))
                && getOrBuildOrder().findIndependentControl(control -> control != first && !isInBackground(control))
                        != null;
    }

    public void runFirstControlInBackground() {
        if (canRunFirstControlInBackground()) {
            backgroundControls = listRunningControls();
            removeFirstControl();
        }
    }

    private boolean isInBackground(OutboxEntry entry) {
        return backgroundControls.stream().anyMatch(control -> control.entry() == entry);
    }

    /** Returns null if the first control effect is released, because a leader may then have used its request id. */
    public @Nullable OutboxEntry findPromotableControl() {
        OutboxEntry control = controls.size() < 2 || findReleasedControl() != null
                ? null
                : getOrBuildOrder().findIndependentControl(entry -> !isInBackground(entry));
        // A new effect must not take the request id of one that preceded a forced recovery.
        long knownCount = requestOffsets == null ? 0 : requestOffsets.lastKnownSequence() - completedControlCount;
        return knownCount <= 0 || controls.stream().limit(knownCount).anyMatch(known -> known == control)
                ? control
                : null;
    }

    public void promoteControl() {
        OutboxEntry control = findPromotableControl();
        if (control != null) {
            controls.removeFirstOccurrence(control);
            controls.addFirst(control);
        }
    }

    /** Returns the request sequence number of the first control effect. */
    public long getControlSequence() {
        return completedControlCount + 1;
    }

    /**
     * Returns the id of the control effect with {@code sequence}. Each history has a session of its own, so that a target keeps the last request of
     * a lost one.
     */
    public RequestId getRequestId(long sequence) {
        return createRequestId(sequence, getRequestOffset(sequence));
    }

    /** Returns the lowest id that a lost history can have given to the control effect with {@code sequence}, or null if it cannot have run that. */
    public @Nullable RequestId findLostRequestId(long sequence) {
        RequestOffsets offsets = requestOffsets;
        return offsets == null || sequence != getControlSequence() || !isFirstControlRepeated(offsets)
                ? null
                : createRequestId(
                        offsets.lastKnownSequence()
                                + offsets.repeatedControls().countPredecessors(controls.getFirst())
                                + 1,
                        offsets.lostOffset());
    }

    /** Returns the offset before which events may have run in a history that a forced recovery has lost, or 0. */
    public long getRecoveryEndOffset() {
        return requestOffsets == null ? 0 : requestOffsets.endOffset();
    }

    public boolean isRecovered() {
        return requestOffsets != null;
    }

    /** Returns whether the event at {@code causeOffset} may have run in a history that a forced recovery has lost. */
    public boolean isInDoubt(long causeOffset) {
        return requestOffsets != null && causeOffset < requestOffsets.endOffset();
    }

    /** Returns whether the control effect with {@code sequence} was queued at the latest recovery, so that the lost history had its id too. */
    public boolean precedesRecovery(long sequence) {
        return requestOffsets != null && sequence <= requestOffsets.lastKnownSequence();
    }

    /** Returns whether a lost history may have run the control effect with {@code sequence}. */
    public boolean mayRepeatControl(long sequence) {
        return precedesRecovery(sequence) || findLostRequestId(sequence) != null;
    }

    public boolean hasEarlierRecovery() {
        return requestOffsets != null && requestOffsets.lostOffset() != 0;
    }

    /** Returns the end of the events that the mailbox had at its latest forced recovery. */
    public long getSurvivorEndOffset() {
        return requestOffsets == null ? 0 : requestOffsets.survivorEndOffset();
    }

    public long getLostDurationMs() {
        return requestOffsets == null ? 0 : requestOffsets.lostDurationMs();
    }

    /** Returns whether a lost history may have had its sends in another order, or without some of them. */
    public boolean hasMixedSends() {
        return sendSource.equals(RepeatCounts.MIXED);
    }

    /** The events of the survivor precede all others in both histories. */
    private void recordSendSource(OutboxEntry send) {
        if (!isInDoubt(send.causeOffset()) || send.repeatSource().equals(RepeatCounts.MIXED)) {
            sendSource = RepeatCounts.MIXED;
        } else if (!hasMixedSends()) {
            String survivorSource = send.group() + "\n";
            String source = survivorSource + send.repeatSource();
            boolean isOrdered = sendSource.isEmpty() || sendSource.equals(survivorSource) || sendSource.equals(source);
            sendSource = isOrdered ? source : RepeatCounts.MIXED;
        }
    }

    /** Puts all events that a recovered mailbox has now in doubt. */
    public void extendDoubt() {
        if (requestOffsets != null) {
            requestOffsets =
                    requestOffsets.withRepeats(mailbox.inbox.getNextOffset(), requestOffsets.repeatedControls());
        }
    }

    private boolean isFirstControlRepeated(RequestOffsets offsets) {
        return getControlSequence() > offsets.lastKnownSequence()
                && controls.getFirst().causeOffset() < offsets.endOffset();
    }

    private RequestId createRequestId(long sequence, long offset) {
        long sessionId = offset == 0
                ? -mailbox.id
                : HashCommon.murmurHash3(mailbox.id + HashCommon.murmurHash3(offset)) | Long.MIN_VALUE;
        return new RequestId(sessionId, sequence + offset);
    }

    private long getRequestOffset(long sequence) {
        if (requestOffsets == null) {
            return 0;
        }
        return sequence <= requestOffsets.lastKnownSequence()
                ? requestOffsets.previousOffset()
                : requestOffsets.offset();
    }

    /** Removes and returns the queued sends of {@code route} that match {@code filter}, none of which may have been sent. */
    public List<OutboxEntry> removeSends(Route route, Predicate<OutboxEntry> filter) {
        List<OutboxEntry> removed = new ArrayList<>();
        order = null;
        for (int count = route.entries.size(); count > 0; count--) {
            OutboxEntry entry = route.entries.removeFirst();
            if (filter.test(entry)) {
                removed.add(entry);
                completedSendCount++;
                removeEntry(entry);
            } else {
                route.entries.add(entry);
            }
        }
        return removed;
    }

    /** The queued effects keep their identities, because the lost history may have delivered them. */
    public void recordRecovery(int recoveryCount, long lostDurationMs) {
        hasMixedInput = false;
        sendSource = "";
        for (Route route : routes.values()) {
            route.recordKnownChannel();
            if (route.firstUncertainSequence == 0) {
                route.firstUncertainSequence = route.deliveredSequence + route.entries.size() + 1;
            }
        }
        requestOffsets = new RequestOffsets(
                completedControlCount + controls.size(),
                getRequestOffset(getControlSequence()),
                Math.max(
                        getRequestOffset(Long.MAX_VALUE) + REQUESTS_PER_RECOVERY,
                        recoveryCount * REQUESTS_PER_RECOVERY),
                getRequestOffset(Long.MAX_VALUE),
                mailbox.inbox.getNextOffset(),
                mailbox.inbox.getNextOffset(),
                RepeatCounts.NONE,
                Math.max(lostDurationMs, getLostDurationMs()));
    }

    public void completeControl(RunningControl control) {
        if (control.sequence() == getControlSequence()) {
            removeFirstControl();
        } else {
            backgroundControls = ImmutableLists.remove(backgroundControls, control);
        }
        orderExpirySendCount = sendCount;
        isDeletionRequeued &= !control.entry().isDeletionOf(mailbox.name);
        removeEntry(control.entry());
    }

    private void removeFirstControl() {
        RequestOffsets offsets = requestOffsets;
        if (offsets != null && isFirstControlRepeated(offsets)) {
            requestOffsets = offsets.withRepeats(
                    offsets.endOffset(), offsets.repeatedControls().addEffect(controls.getFirst()));
        }
        controls.removeFirst();
        completedControlCount++;
        controlTargetId = 0;
    }

    /** Removes the control effects that match {@code filter}. None of them may have started. */
    public void removeControls(Predicate<OutboxEntry> filter) {
        order = null;
        for (int count = controls.size(); count > 0; count--) {
            OutboxEntry entry = controls.removeFirst();
            if (filter.test(entry)) {
                completedControlCount++;
                removeEntry(entry);
            } else {
                controls.add(entry);
            }
        }
    }

    public Position getEndPosition() {
        return new Position(sendCount, completedControlCount + controls.size());
    }

    /** Returns whether an effect that was queued before {@code position} is undelivered. */
    public boolean hasEffectBefore(Position position) {
        return completedControlCount < position.controlCount()
                || backgroundControls.stream().anyMatch(control -> control.sequence() <= position.controlCount())
                || routes.values().stream()
                        .anyMatch(route -> !route.entries.isEmpty()
                                && route.entries.getFirst().sendIndex() < position.sendCount());
    }

    public boolean hasControls() {
        return !controls.isEmpty() || !backgroundControls.isEmpty();
    }

    public long getCompletedCount() {
        return completedSendCount + completedControlCount - backgroundControls.size();
    }

    public boolean hasEffectCausedBefore(long offset) {
        if (mailbox.outboxBytes == 0) {
            return false;
        }
        return streamEntries().anyMatch(entry -> entry.causeOffset() < offset);
    }

    /** Returns the size of the effects of the group named {@code group}. */
    public long getByteCount(String group) {
        if (bytesByGroup == null && mailbox.outboxBytes != 0) {
            Object2LongOpenHashMap<String> sums = new Object2LongOpenHashMap<>();
            streamEntries().forEach(entry -> sums.addTo(entry.group(), entry.getByteCount()));
            bytesByGroup = sums;
        }
        return bytesByGroup == null ? 0 : bytesByGroup.getLong(group);
    }

    Stream<OutboxEntry> streamEntries() {
        return Stream.concat(
                Stream.concat(backgroundControls.stream().map(RunningControl::entry), controls.stream()),
                routes.values().stream().flatMap(route -> route.entries.stream()));
    }

    private EffectOrder getOrBuildOrder() {
        if (order == null) {
            order = new EffectOrder(mailbox.name);
            // The sort is stable, so a control effect precedes the send with its index.
            streamEntries()
                    .sorted(Comparator.comparingLong(OutboxEntry::sendIndex))
                    .forEachOrdered(order::addEntry);
        }
        return order;
    }

    private void removeEntry(OutboxEntry entry) {
        countBytes(entry, -1);
        if (order != null) {
            order.removeEntry(entry);
            order = !hasControls() && completedSendCount >= orderExpirySendCount ? null : order;
        }
    }

    private void countBytes(OutboxEntry entry, int sign) {
        long byteCount = sign * entry.getByteCount();
        // The few entries of an outbox that keeps up are not worth a measurement.
        mailbox.isResized |= (mailbox.outboxBytes ^ (mailbox.outboxBytes + byteCount)) >= MAX_UNCHARGED_BYTES;
        mailbox.outboxBytes += byteCount;
        if (entry.effect() instanceof Effect.Send send) {
            paddingBytes += sign * ProcessHeap.measurePadding(send.body().length);
        }
        if (bytesByGroup != null) {
            bytesByGroup.addTo(entry.group(), byteCount);
            bytesByGroup = mailbox.outboxBytes == 0 ? null : bytesByGroup;
        }
    }
}
