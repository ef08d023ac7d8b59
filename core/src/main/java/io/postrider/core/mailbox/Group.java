package io.postrider.core.mailbox;

import io.postrider.core.handler.Effect;
import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.SendStamp;
import io.postrider.core.handler.WorkBatch;
import io.postrider.core.shard.group.state.Briefcase;
import io.postrider.core.shard.group.state.DetachFailure;
import io.postrider.core.shard.inbox.state.Inbox;
import io.postrider.core.shard.timer.state.CommittedTimers;
import io.postrider.core.shard.timer.state.LiveTimers;
import io.postrider.core.shard.timer.state.SenderHash;
import io.postrider.core.shard.timer.state.Timer;
import io.postrider.core.shard.timer.state.TimerChange;
import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.model.EventRecord;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.model.TimerOrigin;
import java.util.ArrayDeque;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A handler group attached to a mailbox.
 *
 * <p>Attach, replace and detach are positions in the mailbox's order. The group runs the corresponding handler when its
 * cursor reaches that position, before the event there.
 */
public final class Group extends GroupExecution {
    public static final int MAX_ATTEMPTS = 3;
    public static final long NEVER = Long.MAX_VALUE;

    public final int id;
    public GroupDefinition definition;
    /** The offset of the first event whose handling is not committed. */
    public long cursor;
    /** A commit record applies only if it names this version as its predecessor. */
    public long version;
    /** Null until the attach handler has committed. */
    public @Nullable Briefcase briefcase;
    /** The number of failed attempts at the cursor. */
    public int failureCount;
    /** The requests that wait for the final briefcase. */
    public List<RequestId> detachRequests = List.of();
    /** Whether a handler's effect has requested the detach too, so that a failure of those requests must not cancel it. */
    public boolean hasDetachEffect;

    public DetachFailure detachFailure = DetachFailure.NONE;

    private List<Replacement> replacements = List.of();
    private long detachOffset = NEVER;
    private @Nullable CommittedTimers timers;

    /** New code or params that take over at {@code offset}. With {@code keepsBriefcase}, migrateBriefcase does not run. */
    public record Replacement(long offset, GroupDefinition definition, boolean keepsBriefcase) {}

    public Group(Mailbox mailbox, int id, GroupDefinition definition, long cursor) {
        super(mailbox);
        this.id = id;
        this.definition = definition;
        this.cursor = cursor;
    }

    public String getName() {
        return definition.name();
    }

    public long getOutboxBytes() {
        return mailbox.outbox == null ? 0 : mailbox.outbox.getByteCount(getName());
    }

    /** Returns the offset at which the attach, replace or detach handler is due, or {@link #NEVER}. */
    public long getStopOffset() {
        return stopOffset;
    }

    /** Returns the handler that is due at the stop offset. */
    public Handler getStopHandler() {
        if (briefcase == null) {
            return Handler.ATTACH;
        }
        return replacements.isEmpty() || replacements.getFirst().offset() > stopOffset
                ? Handler.DETACH
                : Handler.REPLACE;
    }

    /** Returns whether all events below {@code offset}, and all lifecycle handlers up to it, are committed. */
    public boolean hasCommitted(long offset) {
        return cursor >= offset && stopOffset > offset;
    }

    public List<Replacement> getReplacements() {
        return replacements;
    }

    public void setReplacements(List<Replacement> value) {
        replacements = List.copyOf(value);
        updateStopOffset();
    }

    /** Returns the definition after all pending replacements. */
    public GroupDefinition getLatestDefinition() {
        return replacements.isEmpty() ? definition : replacements.getLast().definition();
    }

    /** Returns the hash of the code that runs next, which is that of a replacement once it is due. */
    public String getRunningCodeHash() {
        boolean isReplacing = stopOffset <= proposedOffset && getStopHandler() == Handler.REPLACE;
        return (isReplacing ? replacements.getFirst().definition() : definition).codeHash();
    }

    /** Only a replay has such a cursor, and state of format 2 until its migration. The inbox lacks its event. */
    public boolean isAtReleasedEvent() {
        return cursor < mailbox.inbox.getFirstOffset();
    }

    /** Returns whether the briefcase lacks a part of the history that the group was asked to replay. */
    public boolean isReplaying() {
        return replay != null && (!replay.hasCaughtUp || isAtReleasedEvent());
    }

    /** Must follow each change of the size of {@link #replay}. */
    public void markResized() {
        mailbox.isResized = true;
    }

    public boolean isShadow() {
        return replay != null && replay.options.isShadow();
    }

    /** Returns whether it is being built to replace the group of the same name. */
    public boolean isSuccessor() {
        return replay != null && replay.predecessorId != 0;
    }

    /** Returns whether it runs the replayed dead letter at {@code offset}, which is addressed to {@code groupId}. */
    public boolean receivesLetter(long groupId, long offset) {
        return groupId == id
                || (replay != null && offset >= replay.liveOffset && replay.inheritedGroupIds.contains((int) groupId));
    }

    /** Returns whether the other groups, and the timers downstream, must wait for its sends. */
    public boolean sendsInOrder() {
        return replay == null || !(replay.isTrial() || isAtReleasedEvent());
    }

    /** Returns whether the inbox must keep its events from the cursor on. A replay can read them from the history instead. */
    public boolean holdsEvents() {
        if (replay == null || mailbox.history == null) {
            return true;
        }
        return isAtReleasedEvent() ? replay.holdsInbox && error == null : error == null || !replay.isTrial();
    }

    /** Returns the events that the leader runs next, or null while they are being read from the history. */
    public @Nullable Inbox findEvents() {
        return replay == null || !isAtReleasedEvent() ? mailbox.inbox : replay.window;
    }

    /** Returns the record at the cursor, or null if the inbox has released it and no run has failed there. */
    public byte @Nullable [] readDueRecord() {
        if (!isAtReleasedEvent()) {
            return mailbox.inbox.readRecord(cursor);
        }
        return replay != null && replay.dueOffset == cursor ? replay.dueRecord : null;
    }

    public boolean isDetaching() {
        return detachOffset != NEVER;
    }

    /** Unlike {@link #isDetaching}, also counts a detach that takes its offset only after the replay. Formats before 5 have none. */
    public boolean hasPendingDetach() {
        return isDetaching() || !detachRequests.isEmpty();
    }

    public long getDetachOffset() {
        return detachOffset;
    }

    public void setDetachOffset(long offset) {
        detachOffset = offset;
        updateStopOffset();
    }

    /** Returns whether the leader has an event or lifecycle handler to run, or a commit to obtain. */
    public boolean hasWork() {
        Inbox events = findEvents();
        observedNextOffset = events == null ? 0 : events.getPredictedOffset();
        return events != null && hasObservedWork();
    }

    /** Like {@link #hasWork}, but ignores events added since its last call, and so reads no other object. */
    public boolean hasObservedWork() {
        return error == null
                && !removed
                && (executedOffset < observedNextOffset
                        || stopOffset <= executedOffset
                        || awaitsDetachPreview
                        || (proposedOffset < commitTargetOffset && hasUncommittedRuns()));
    }

    /** Returns whether the work that {@link #hasWork} has found is one event that is not a message, usually a tick. */
    public boolean hasOnlyTick() {
        return executedOffset + 1 == observedNextOffset
                && replay == null
                && !mailbox.store.isMessage(mailbox.getReference(executedOffset));
    }

    /** Returns an offset below which the leader has run, or is running, every event. */
    public long getStartedOffset() {
        return Math.min(executedOffset + (runningLaneIndex == NONE ? 0 : 1), mailbox.inbox.getNextOffset());
    }

    public void changeBriefcase(BriefcaseChange change) {
        Briefcase target = briefcase;
        if (target == null) {
            target = new Briefcase();
            briefcase = target;
            updateStopOffset();
        }
        long previousHeapBytes = target.getHeapBytes();
        target.apply(change);
        mailbox.isResized |= target.getHeapBytes() != previousHeapBytes;
        if (mailbox.changeTracker != null) {
            mailbox.changeTracker.recordBriefcaseChange(id, change);
        }
    }

    /** Returns whether all proposed commands have applied. */
    public boolean isSettled() {
        return proposedVersion == version;
    }

    /** Returns whether {@link #readProposedBriefcase} is possible. A group that skips messages need not wait for the log. */
    public boolean isLoadable() {
        return isSettled() || (skipsFailingEvents() && proposedFailureCount < MAX_ATTEMPTS);
    }

    public boolean skipsFailingEvents() {
        // A replacement that fails must not take over.
        return definition.onError() == GroupSpec.ErrorPolicy.DEAD_LETTER && !isSuccessor();
    }

    /** Records the change of the commit that is proposed next. */
    public void recordProposedChange(BriefcaseChange change) {
        if (skipsFailingEvents()) {
            proposedChanges = proposedChanges == null ? new TreeMap<>() : proposedChanges;
            proposedChanges.put(proposedVersion, change);
        }
    }

    public void discardProposedChanges() {
        proposedChanges = null;
    }

    public void releaseAppliedChanges() {
        if (proposedChanges != null) {
            proposedChanges.headMap(version).clear();
            proposedChanges = proposedChanges.isEmpty() ? null : proposedChanges;
        }
    }

    /** Returns the briefcase once all proposed commits have applied, or null before the attach handler. */
    public @Nullable BriefcaseChange readProposedBriefcase() {
        releaseAppliedChanges();
        if (briefcase == null || proposedChanges == null) {
            return briefcase == null ? null : briefcase.read();
        }
        Briefcase copy = new Briefcase();
        copy.apply(briefcase.read());
        proposedChanges.values().forEach(copy::apply);
        return copy.read();
    }

    public boolean hasLiveTimers() {
        return liveTimers != null;
    }

    public LiveTimers getLiveTimers() {
        if (liveTimers == null) {
            liveTimers = new LiveTimers(List.of());
        }
        applyRepeatedEffect(liveTimers);
        isTimerEffectRepeatable = false;
        return liveTimers;
    }

    private void applyRepeatedEffect(LiveTimers target) {
        Effect.SetTimer effect = lastTimerEffect;
        if (effect != null && isTimerEffectRepeatable && repeatedTimerEffectMs != 0) {
            lastEventTimerDueMs = repeatedTimerEffectMs + effect.delayMs();
            target.setTimer(effect, lastEventTimerDueMs, lastTimerSenderHash, true);
            repeatedTimerEffectMs = 0;
        }
    }

    /** Returns whether a live timer expires before an event with {@code eventTimeMs}. It usually reads no other object. */
    public boolean hasTimerBefore(long eventTimeMs) {
        LiveTimers live = liveTimers;
        if (eventTimeMs <= minTimerDueMs || eventTimeMs == EventRecord.UNSTAMPED || live == null) {
            return false;
        }
        applyRepeatedEffect(live);
        minTimerDueMs = live.findDueMs(Long.MIN_VALUE);
        return eventTimeMs > minTimerDueMs;
    }

    /** Returns the changes of the timers since the last call, for a commit. */
    public List<TimerChange> takeTimerChanges() {
        LiveTimers live = liveTimers;
        if (live == null) {
            return List.of();
        }
        applyRepeatedEffect(live);
        return live.takeChanges(mailbox.clockJumpMs);
    }

    /** Must precede each step of the mailbox's clock, also with a {@code delayMs} of 0. */
    public void postponeRunTimers(long delayMs) {
        if (timers != null) {
            timers.postponeRunTimers(delayMs);
        }
        if (liveTimers != null) {
            getLiveTimers().postponeRunTimers(delayMs);
        }
    }

    /** Applies the postponement at {@code position}, whose delay can be negative. */
    public void postponeTimers(byte[] records, int position) {
        Inbox.postponeTimers(records, position, getLiveTimers());
        minTimerDueMs = Long.MIN_VALUE;
    }

    /** Discards the timer changes that have not applied. */
    public void resetLiveTimers() {
        proposedSends = null;
        lastTimerEffect = null;
        minTimerDueMs = Long.MIN_VALUE;
        List<Timer> committed = getTimers();
        liveTimers = committed.isEmpty() ? null : new LiveTimers(committed);
    }

    /** Discards the timer changes that no proposed commit has. */
    public void rollBackLiveTimers() {
        minTimerDueMs = Long.MIN_VALUE;
        getLiveTimers().rollBack();
        lastTimerEffect = null;
    }

    /** {@code isMessageRun} permits {@link #tryRepeatTimerEffect}. */
    public void setLiveTimer(
            Effect.SetTimer effect, long dueMs, int senderHash, boolean isEventBased, boolean isMessageRun) {
        getLiveTimers().setTimer(effect, dueMs, senderHash, isEventBased);
        minTimerDueMs = Math.min(minTimerDueMs, dueMs);
        lastEventTimerDueMs = dueMs;
        lastTimerSenderHash = senderHash;
        // Storing even the same reference would make the collector scan this object.
        if (lastTimerEffect != effect) {
            lastTimerEffect = effect;
        }
        isTimerEffectRepeatable = isEventBased && isMessageRun;
        repeatedTimerEffectMs = 0;
    }

    /** Handles the reset of a watchdog by the last message of {@code task} with one store, and returns false for other {@code effects}. */
    public boolean tryRepeatTimerEffect(List<Effect> effects, WorkBatch batch, WorkBatch.Task task) {
        boolean isRepeated = isTimerEffectRepeatable
                && effects.size() == 1
                && effects.getFirst() instanceof Effect.SetTimer effect
                && effect.equals(lastTimerEffect)
                && effect.laterRunCount() == 0
                && effect.origin() == TimerOrigin.EVENT
                && !task.countsFromRun
                && task.lastEventTimeMs + effect.delayMs() >= lastEventTimerDueMs
                && (!mailbox.isMerging() || task.lastRecordPosition >= 0);
        if (isRepeated) {
            if (mailbox.isMerging()) {
                lastTimerSenderHash = SenderHash.hashRecord(batch.records.getArray(), task.lastRecordPosition);
            }
            repeatedTimerEffectMs = task.lastEventTimeMs;
        }
        return isRepeated;
    }

    /** Returns the earliest due time that no proposed tick covers, or {@link Long#MAX_VALUE}. */
    public long findUncoveredDueMs() {
        LiveTimers live = liveTimers;
        if (live == null) {
            return Long.MAX_VALUE;
        }
        applyRepeatedEffect(live);
        // A covered timer is not scheduled, which its next reset must make up for.
        isTimerEffectRepeatable &= lastEventTimerDueMs >= live.proposedTickMs;
        return live.findDueMs(live.proposedTickMs);
    }

    /** Returns the delay or period of that timer, or 0 if it is unknown. */
    public long findFirstTimerDelayMs() {
        return liveTimers == null ? 0 : liveTimers.findFirstDelayMs();
    }

    public long findFirstTimerSlackMs(int periodDivisor) {
        return liveTimers == null ? 0 : liveTimers.findFirstSlackMs(periodDivisor);
    }

    /** Records the proposal of a tick. */
    public void coverTimers(long tickMs) {
        if (liveTimers != null) {
            applyRepeatedEffect(liveTimers);
            liveTimers.proposedTickMs = Math.max(liveTimers.proposedTickMs, tickMs);
        }
    }

    /** Returns the event time of the next run that is known: {@link Long#MAX_VALUE} without one, and 0 if it has no time. */
    public long findPendingTimeMs() {
        if (stopOffset <= executedOffset || isAtReleasedEvent()) {
            return EventRecord.UNSTAMPED;
        }
        long timeMs = executedOffset < mailbox.inbox.getPredictedOffset()
                ? mailbox.inbox.readEventTimeMs(executedOffset)
                : Long.MAX_VALUE;
        // A deletion stops the timers.
        return (timeMs != Long.MAX_VALUE || !mailbox.deleting) && hasTimerBefore(timeMs) ? minTimerDueMs : timeMs;
    }

    /** Precedes the proposal of a commit with {@code effects}. */
    public void recordProposedSends(List<Effect> effects) {
        findProposedSendMs();
        for (Effect effect : effects) {
            if (effect instanceof Effect.Send send) {
                proposedSends = proposedSends == null ? new ArrayDeque<>(2) : proposedSends;
                SendStamp stamp = send.stamp();
                proposedSends.add(
                        new ProposedSend(proposedVersion, stamp == null ? EventRecord.UNSTAMPED : stamp.timeMs()));
                return;
            }
        }
    }

    /** Returns the first stamp in the unapplied commits: {@link Long#MAX_VALUE} without a send, and 0 if it is unknown. */
    public long findProposedSendMs() {
        ArrayDeque<ProposedSend> sends = proposedSends;
        while (sends != null && !sends.isEmpty() && sends.getFirst().version() < version) {
            sends.removeFirst();
        }
        if (sends == null) {
            return proposedEffectBytes == 0 ? Long.MAX_VALUE : EventRecord.UNSTAMPED;
        }
        return sends.isEmpty() ? Long.MAX_VALUE : sends.getFirst().stampMs();
    }

    public List<Timer> getTimers() {
        return timers == null ? List.of() : timers.listTimers();
    }

    public @Nullable Timer findTimer(String name) {
        return timers == null ? null : timers.findTimer(name);
    }

    public void putTimer(Timer timer) {
        if (timers == null) {
            timers = new CommittedTimers();
        }
        mailbox.isResized |= timers.putTimer(timer);
    }

    public void removeTimer(String name) {
        if (timers != null) {
            timers.removeTimer(name);
            mailbox.isResized = true;
        }
    }

    /** Reads a field of each cache line. The result has no meaning. */
    long prefetchReplicatedFields() {
        return stopOffset + (timers == null ? 0 : 1) + (briefcase == null ? 0 : 1) + cursor + id;
    }

    /** Reads the objects at {@code depth} that a commit changes. The result has no meaning. */
    long prefetchCommittedState(int depth) {
        return (briefcase == null ? 0 : briefcase.prefetchState(depth))
                + (timers == null ? 0 : timers.prefetchState(depth));
    }

    /** A leader has the timers of its runs before they are committed. */
    long measureTimers() {
        int count = Math.max(getLiveTimerCount(), timers == null ? 0 : timers.getCount());
        return count == 0 ? 0 : MailboxSizes.TIMER_BYTES * (count + 1L) + (timers == null ? 0 : timers.getNameBytes());
    }

    public long getTimerBytes() {
        return timers == null ? 0 : timers.getByteCount();
    }

    void setTimers(List<Timer> value) {
        timers = null;
        value.forEach(this::putTimer);
    }

    /** Drops the briefcase and the timers, and returns the encoded size that they had. */
    public long discardContent() {
        long byteCount = getTimerBytes() + (briefcase == null ? 0 : briefcase.getByteCount());
        // A null briefcase would make the attach handler due.
        briefcase = briefcase == null ? null : new Briefcase();
        timers = null;
        liveTimers = null;
        proposedChanges = null;
        return byteCount;
    }

    private void updateStopOffset() {
        stopOffset = briefcase == null
                ? 0
                : Math.min(
                        detachOffset,
                        replacements.isEmpty() ? NEVER : replacements.getFirst().offset());
        mailbox.updatePendingStop();
    }
}
