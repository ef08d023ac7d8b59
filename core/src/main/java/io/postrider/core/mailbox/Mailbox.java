package io.postrider.core.mailbox;

import io.postrider.core.collection.ImmutableLists;
import io.postrider.core.shard.group.state.Diagnostics;
import io.postrider.core.shard.history.state.HistorySource;
import io.postrider.core.shard.history.state.RetainedHistory;
import io.postrider.core.shard.inbox.state.Event;
import io.postrider.core.shard.inbox.state.MessageStore;
import io.postrider.core.shard.operation.state.RequestLog;
import io.postrider.core.shard.outbox.state.Route;
import io.postrider.core.shard.subscription.state.ReaderOffsets;
import io.postrider.core.shard.subscription.state.Subscription;
import io.postrider.core.shard.timer.state.HandOver;
import io.postrider.core.shard.timer.state.Marks;
import io.postrider.core.shard.timer.state.Stage;
import io.postrider.core.shard.timer.state.StagedEvent;
import io.postrider.core.shard.timer.state.TimerHold;
import io.postrider.core.shard.timer.state.TimerUsage;
import io.postrider.protocol.model.DeadLetter;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.TimeFlags;
import io.postrider.protocol.model.Uncertainty;
import io.postrider.protocol.rpc.Operation;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The state of one mailbox. All but its {@link MailboxExecution} and {@link MailboxLeaderFields} is replicated and travels with a move. */
public final class Mailbox extends MailboxLeaderFields implements HistorySource {
    /** The timeout of a mailbox that may run timers, but has set none yet. */
    private static final long UNKNOWN_TIMEOUT_MS = Integer.MAX_VALUE;

    /** A smaller tolerance makes ordinary latency delay messages, so only short timers get one. */
    private static final int USUAL_TOLERANCE_MS = 100;

    private static final int SHORT_TOLERANCE_DIVISOR = 10;
    private static final int MIN_TOLERANCE_MS = 20;
    public static final int MAX_TOLERANCE_MS = 1000;
    private static final int TOLERANCE_DIVISOR = 20;
    private static final int TEMPORARY_SUBSCRIPTION_MINUTES = 2;
    private static final long PASSED_MARK_LIFETIME_MS = TimeUnit.HOURS.toMillis(1);

    private static final int RECOVERY_CHANNEL_ID_GAP = 1 << 22;

    public final String name;
    public final RequestLog requests = new RequestLog();

    /** Increases with each move. */
    public long epoch = 1;

    /** The first move is in progress and has the id {@link #moveId}. */
    public List<PendingMove> moves = List.of();

    public long moveId;

    /** Whether its last creation or move named no machine, so that it may be moved within its site. False before format 4. */
    public boolean isRelocatable;

    /** While the mailbox has no group, it retains the events from this offset, which no reader has acknowledged. */
    public long retainedOffset;

    public ReleasedMessages released = ReleasedMessages.NONE;

    /** The released messages that were discarded before the latest first group was attached. */
    public long missedMessageCount;

    public int lastChannelId;
    public int lastGroupId;
    public long lastTimerGeneration;

    /** The sum of the clock's steps forward, each of which has postponed the timers that count from a run. */
    public long clockJumpMs;

    /** Lets plain HTTP devices follow the last moves before timers expire. */
    public @Nullable TimerHold moveHold;

    /** The mailbox's clock at its last arrival, or 0. */
    public long arrivalMs;

    /** With several inputs, a message with a later event time is staged. */
    public long releaseLimitMs;

    /** The mark of the events up to that limit. */
    public int releaseMark;

    /** Only entries of format 4 set it. A blocked sender might have reset the timers that are due before this time. */
    public long blockedUntilMs;

    /** The intervals in which a relay's events had marks, for the mailboxes downstream that lag. No event depends on them. */
    public Marks passedMarks = Marks.NONE;

    /** The channel that has first added to {@link #lagMs}, or 0. */
    public int firstLagChannelId;

    /** The shortest delay with which a handler has set a timer, or 0 if none has. */
    public long shortestTimeoutMs;

    /** Only entries of format 2 change it. It remains because their digests include it. */
    public TimerUsage timerUsage = TimerUsage.UNKNOWN;

    /** The format in which it was created or to which it was migrated, or 0 before format 3. */
    public int formatVersion;

    public @Nullable String controller;
    /** The {@link SpecHash} of the creation, or 0 until a mailbox of format 1 is migrated. */
    public long specHash;
    /** For a mailbox of format 1, the hashes of all specs with which it may have been created. */
    public List<Long> possibleSpecHashes = List.of();
    /** Whether its deletion informs its sources and discards nothing without force. False for a delete of format 1. */
    public boolean hasCheckedDeletion;
    /** The offset up to which a mailbox that is being deleted accepts its own sends, or 0 once its groups detach. */
    public long drainEndOffset;
    /** The number of its control effects on itself that have succeeded. */
    public long ownControlCount;
    /** The number of requests for the current pause of its timers and clients, or 0 if there is none. */
    public int inputPauseCount;

    /** When that pause expires, on the mailbox's clock. */
    public long inputPauseEndMs;

    /** May include finished ones. */
    public List<EffectDetach> effectDetaches = List.of();

    public long lastSweepPeriod;

    public @Nullable Outbox outbox;

    private List<HandOver> handOvers = List.of();

    public Mailbox(long id, String name, MessageStore store) {
        super(id, store);
        this.name = name;
    }

    /** Code that computes the names of its functions shows its timers by setting one. */
    @Override
    boolean mayHaveTimerHandler(GroupCode code) {
        return code.hasHandler(Handler.TIMER)
                && (formatVersion < 5 || shortestTimeoutMs != 0 || TimerScan.mayUseTimers(code));
    }

    public void setShortestTimeoutMs(long timeoutMs) {
        shortestTimeoutMs = timeoutMs;
        if (formatVersion >= 5) {
            updatePendingStop();
        }
    }

    /** Format 4 sorted for every group of the Java client, also upstream. The mailboxes that can have timers announce that again. */
    public void migrateToFormat5() {
        formatVersion = 5;
        downstreamTimeoutMs = downstreamTimeoutMs == UNKNOWN_TIMEOUT_MS ? 0 : downstreamTimeoutMs;
        updatePendingStop();
    }

    /** A {@code timeoutMs} of 0 stands for none. */
    public boolean isShorterTimeout(long timeoutMs) {
        return timeoutMs != 0 && (shortestTimeoutMs == 0 || timeoutMs < shortestTimeoutMs);
    }

    public boolean isShorterDownstreamTimeout(long timeoutMs) {
        return timeoutMs > 0 && (downstreamTimeoutMs == 0 || timeoutMs < downstreamTimeoutMs);
    }

    /** Returns the shortest timeout here or downstream, or 0 if there are no timers. */
    public long getMinTimeoutMs() {
        long ownMs = shortestTimeoutMs == 0 && mayRunTimers() ? UNKNOWN_TIMEOUT_MS : shortestTimeoutMs;
        return isShorterDownstreamTimeout(ownMs) ? ownMs : downstreamTimeoutMs;
    }

    /** Returns the longer of the shortest timeouts here and downstream. */
    public long getLongestKnownTimeoutMs() {
        return Math.max(shortestTimeoutMs, downstreamTimeoutMs == UNKNOWN_TIMEOUT_MS ? 0 : downstreamTimeoutMs);
    }

    /** Returns by how much the mailbox's events may be ahead of its slowest input. */
    public int getToleranceMs() {
        long timeoutMs = getMinTimeoutMs();
        if (timeoutMs == UNKNOWN_TIMEOUT_MS || timeoutMs == 0) {
            return USUAL_TOLERANCE_MS;
        }
        int minMs = Math.clamp(timeoutMs / SHORT_TOLERANCE_DIVISOR, MIN_TOLERANCE_MS, USUAL_TOLERANCE_MS);
        return Math.clamp(timeoutMs / TOLERANCE_DIVISOR, minMs, MAX_TOLERANCE_MS);
    }

    /** Returns by how much the event time of a delayed message from another mailbox exceeds its stamp. Only a relay can be in a cycle. */
    public int getLookaheadMs() {
        return feedsTimers() ? getToleranceMs() : 0;
    }

    /** Returns the mark of the next event with several inputs, which runs the timers that are due from {@code previousTimeMs}. */
    public int getMark(long previousTimeMs) {
        return Math.max(releaseMark, getBlockMark(previousTimeMs));
    }

    /** Returns the mark of a timer that is due at {@code dueMs}, and that a blocked sender might have reset. */
    public int getBlockMark(long dueMs) {
        return dueMs < blockedUntilMs ? TimeFlags.createMark(Uncertainty.BLOCKED_CLIENT) : TimeFlags.NO_MARK;
    }

    public List<HandOver> getHandOvers() {
        return handOvers;
    }

    public void setHandOvers(List<HandOver> value) {
        inputCount += value.size() - handOvers.size();
        handOvers = List.copyOf(value);
    }

    public void removeHandOvers(Predicate<HandOver> condition) {
        if (!handOvers.isEmpty()) {
            setHandOvers(handOvers.stream().filter(condition.negate()).toList());
        }
    }

    public void stageEvent(StagedEvent event) {
        stage = stage == null ? new Stage() : stage;
        stage.addEvent(event);
        isResized = true;
    }

    /** Must follow the removal of events from the stage. */
    public void onEventsReleased() {
        stage = stage == null || stage.getEventCount() == 0 ? null : stage;
        isResized = true;
    }

    public long getStagedBytes() {
        return stage == null ? 0 : stage.getByteCount();
    }

    /** Counts only messages. */
    public int getStagedCount() {
        return stage == null ? 0 : stage.getMessageCount();
    }

    /** Returns a positive position after the staged messages, or 0 without any. It excludes the steps of the clock, which can move them. */
    public long getStageEnd() {
        return stage == null || stage.getMessageCount() == 0
                ? 0
                : Math.max(1, stage.getMaxMessageTimeMs() - clockJumpMs);
    }

    /** Returns whether the messages before an earlier result of {@link #getStageEnd} have their offsets. */
    public boolean hasReleasedStage(long stageEnd) {
        return stage == null || stage.getMessageCount() == 0 || stage.getFirstTimeMs() - clockJumpMs > stageEnd;
    }

    public @Nullable Group findGroup(int groupId) {
        for (Group group : groups) {
            if (group.id == groupId) {
                return group;
            }
        }
        return null;
    }

    public @Nullable Group findGroup(String groupName) {
        for (Group group : groups) {
            if (group.getName().equals(groupName)) {
                return group;
            }
        }
        return null;
    }

    /** Returns the group that is being built to replace {@code predecessor}. */
    public @Nullable Group findSuccessor(Group predecessor) {
        for (Group group : groups) {
            if (group.replay != null && group.replay.predecessorId == predecessor.id) {
                return group;
            }
        }
        return null;
    }

    public boolean hasReplayingGroup() {
        for (Group group : groups) {
            if (group.isReplaying()) {
                return true;
            }
        }
        return false;
    }

    public @Nullable Group findSuspendedGroup() {
        for (Group group : groups) {
            if (group.error != null) {
                return group;
            }
        }
        return null;
    }

    public void addGroup(Group group) {
        setGroups(ImmutableLists.append(List.of(groups), group).toArray(NO_GROUPS));
    }

    public void removeGroup(Group group) {
        setGroups(ImmutableLists.remove(List.of(groups), group).toArray(NO_GROUPS));
    }

    /** Returns whether an event of this kind, added now, would run a handler. */
    public boolean hasHandler(Handler handler) {
        for (Group group : groups) {
            if (!group.isDetaching() && group.getLatestDefinition().code().hasHandler(handler)) {
                return true;
            }
        }
        return false;
    }

    /** Unlike {@link #hasHandler}, also counts the groups whose detach may yet be cancelled. */
    public boolean needsEvent(Handler handler) {
        for (Group group : groups) {
            if (formatVersion >= 3
                    && !group.detachRequests.isEmpty()
                    && group.getLatestDefinition().code().hasHandler(handler)) {
                return true;
            }
        }
        return hasHandler(handler);
    }

    /** Adds an arrival or a failover. If it is retained, it names the last group that may run it without a replay, or -1. */
    public void addOwnerEvent(Handler handler, long timeMs) {
        inbox.addEvent(new Event(handler, timeMs, isRetaining() ? (lastGroupId == 0 ? -1 : lastGroupId) : 0, ""));
    }

    /** Returns whether a deletion has begun, and has not yet begun to detach the groups. */
    public boolean isDraining() {
        return deleting && drainEndOffset != 0;
    }

    /** Returns whether {@code operation} attaches a group while a group of the same name is still detaching. */
    public boolean isBlockedByDetach(Operation operation) {
        if (operation instanceof Operation.AttachGroups attach && !deleting) {
            for (GroupSpec spec : attach.groups()) {
                Group group = findGroup(spec.name());
                if (group != null && group.hasPendingDetach() && group.error == null) {
                    return true;
                }
            }
        }
        return false;
    }

    public void removeEffectDetaches(Predicate<EffectDetach> condition) {
        if (!effectDetaches.isEmpty()) {
            effectDetaches = List.copyOf(
                    effectDetaches.stream().filter(condition.negate()).toList());
        }
    }

    /** A move that the cluster starts must not undo one that a caller has requested. */
    public boolean canRelocate() {
        return isRelocatable && moves.isEmpty() && !deleting;
    }

    public boolean isMoving(long expectedMoveId) {
        return moveId == expectedMoveId && !moves.isEmpty();
    }

    public @Nullable Subscription findSubscription(String subscriptionName) {
        for (Subscription subscription : subscriptions) {
            // Names with a long common prefix are slow to compare, and a string caches its hash.
            if (subscription.name().hashCode() == subscriptionName.hashCode()
                    && subscription.name().equals(subscriptionName)) {
                return subscription;
            }
        }
        return null;
    }

    /** Returns the offset at which the first durable subscription starts. */
    public long getStartOffset() {
        return isRetaining() ? retainedOffset : inbox.getNextOffset();
    }

    /** Returns the offset at which a new group starts. */
    public long getGroupStartOffset() {
        return isRetaining() ? retainedOffset - released.keptEventCount() : inbox.getNextOffset();
    }

    /** Returns whether messages are retained for a first group. */
    public boolean isRetaining() {
        for (Group group : groups) {
            if (!group.isDetaching() && !group.isShadow()) {
                return false;
            }
        }
        for (Subscription subscription : subscriptions) {
            if (subscription.endsRetention()) {
                return false;
            }
        }
        return true;
    }

    /** Skips the offsets and ids that clients may hold from the entries that a forced recovery has lost. */
    public void skipLostIdentifiers(long wallClockMs) {
        lastChannelId += RECOVERY_CHANNEL_ID_GAP;
        setReaderOffsets(readerOffsets.addRecovery(inbox.getNextOffset(), wallClockMs));
    }

    /** Skips the offsets that readers may hold if a restart was a restore. */
    public void skipLostOffsets(long wallClockMs) {
        setReaderOffsets(readerOffsets.addRestart(inbox.getNextOffset(), wallClockMs));
    }

    /** The ids of log lines and dead letters jump with the offsets. */
    private void setReaderOffsets(ReaderOffsets offsets) {
        readerOffsets = offsets;
        if (diagnostics != null) {
            diagnostics.skipIdsTo(readerOffsets.getTotalGap());
        }
    }

    /** An old channel can be in the way once the ids have wrapped. */
    public int allocateChannelId() {
        do {
            lastChannelId++;
        } while (channels.findById(lastChannelId) != null);
        return lastChannelId;
    }

    /** Returns the reader offset after the last message, or 0. */
    public long getMessageEndReaderOffset() {
        return messageEndOffset == 0 ? 0 : readerOffsets.toReaderOffset(messageEndOffset - 1) + 1;
    }

    /**
     * Returns whether this copy's history includes the event at {@code readerOffset} of another copy. Reader offsets jump at
     * each forced recovery, so two histories share only the offsets of their common prefix.
     */
    public boolean hasAcceptedEvent(long readerOffset) {
        long offset = readerOffsets.toInboxOffset(readerOffset);
        return offset < inbox.getNextOffset() && readerOffsets.toReaderOffset(offset) == readerOffset;
    }

    @Override
    public long getId() {
        return id;
    }

    @Override
    public @Nullable RetainedHistory getHistory() {
        return history;
    }

    @Override
    public void setHistory(@Nullable RetainedHistory newHistory) {
        history = newHistory;
    }

    @Override
    public long toReaderOffset(long offset) {
        return readerOffsets.toReaderOffset(offset);
    }

    @Override
    public long findNextJump(long offset) {
        return readerOffsets.findNextJump(offset);
    }

    /** Releases the events that every cursor has passed. */
    public void releaseConsumedEvents() {
        long offset = getGroupStartOffset();
        for (Group group : groups) {
            offset = group.holdsEvents() ? Math.min(offset, group.cursor) : offset;
        }
        for (int index = 0; index < subscriptions.size(); index++) {
            offset = Math.min(offset, subscriptions.get(index).cursor());
        }
        if (history != null) {
            history.archiveEvents(this, Math.min(offset, inbox.getNextOffset()));
        }
        inbox.releaseBefore(offset);
    }

    /** Advances the slowest subscriptions past ticks and other events that no reader receives, and thus never acknowledges. */
    public void releaseUnreadableEvents() {
        long firstOffset = inbox.getFirstOffset();
        if (subscriptions.isEmpty()
                || inbox.getEventCount() == 0
                || store.isMessage(inbox.getReference(firstOffset))
                || subscriptions.stream().noneMatch(subscription -> subscription.cursor() == firstOffset)) {
            return;
        }
        long messageOffset = inbox.findMessage(firstOffset);
        subscriptions = subscriptions.stream()
                .map(subscription -> subscription.withCursor(
                        Math.max(subscription.cursor(), messageOffset), subscription.idleMinutes()))
                .toList();
        releaseConsumedEvents();
    }

    public long countRecentMessages() {
        return channels.asList().stream()
                .mapToLong(Channel::getRecentMessageCount)
                .sum();
    }

    public Outbox getOrCreateOutbox() {
        if (outbox == null) {
            outbox = new Outbox(this, Outbox.Counters.EMPTY, UnaryOperator.identity());
        }
        return outbox;
    }

    public Diagnostics getOrCreateDiagnostics() {
        isResized = true;
        if (diagnostics == null) {
            diagnostics =
                    new Diagnostics(new Diagnostics.Counters(readerOffsets.getTotalGap(), readerOffsets.getTotalGap()));
        }
        return diagnostics;
    }

    public Collection<Route> getRoutes() {
        return outbox == null ? List.of() : outbox.routes.values();
    }

    public long getOutboxBytes() {
        return outboxBytes;
    }

    /** Returns the size of the outbox and the dead letters.  */
    public long getUndeliveredBytes() {
        return getOutboxBytes() + getDeadLetterBytes();
    }

    public long getDeadLetterBytes() {
        return diagnostics == null ? 0 : diagnostics.getDeadLetterBytes();
    }

    public List<DeadLetter> getDeadLetters() {
        return diagnostics == null ? List.of() : diagnostics.getDeadLetters();
    }

    /** Advances the idle time of channels, requests and temporary subscriptions by one minute, and drops expired ones. */
    public void sweep(long timeMs, int maxIdleMinutes, boolean keepsNumbering) {
        List<Channel> channelList = channels.asList();
        for (int index = channelList.size() - 1; index >= 0; index--) {
            if (channelList.get(index).sweep(maxIdleMinutes)) {
                expireChannel(channelList.get(index), keepsNumbering);
            } else {
                channels.updateHeapBytes(channelList.get(index));
            }
        }
        requests.sweep(maxIdleMinutes);
        passedMarks = passedMarks.removeEnded(lastEventTimeMs - PASSED_MARK_LIFETIME_MS);
        removeHandOvers(handOver -> lastEventTimeMs - handOver.savedAtMs() > TimeUnit.MINUTES.toMillis(maxIdleMinutes));
        removeEffectDetaches(detach -> detach.isFinished(this));
        if (diagnostics != null) {
            diagnostics.expireLogLines(timeMs);
        }
        if (!subscriptions.isEmpty()) {
            subscriptions = subscriptions.stream()
                    .map(this::ageSubscription)
                    .filter(subscription -> subscription.idleMinutes() <= TEMPORARY_SUBSCRIPTION_MINUTES)
                    .toList();
            releaseConsumedEvents();
        }
        if (history != null) {
            history.expireSpans(this);
        }
        inbox.trim();
    }

    /** Returns the release limit on which the leader can rely. An upload with supplied times can lower a proposed one again. */
    public long getExpectedLimitMs() {
        return hasHadSuppliedTimes ? releaseLimitMs : Math.max(proposedLimitMs, releaseLimitMs);
    }

    /** Reads a field of each cache line after the hot fields. The result has no meaning. */
    long prefetchColdFields() {
        return proposedLimitMs
                + chargedHeapBytes
                + epoch
                + clockJumpMs
                + specHash
                + lastGroupId
                + (outbox == null ? 0 : 1);
    }

    /** A reader that has nothing to acknowledge is not idle, and its subscription retains nothing. */
    private Subscription ageSubscription(Subscription subscription) {
        if (!subscription.temporary()) {
            return subscription;
        }
        long cursor = inbox.findMessage(subscription.cursor());
        return subscription.withCursor(cursor, cursor < inbox.getNextOffset() ? subscription.idleMinutes() + 1 : 0);
    }
}
