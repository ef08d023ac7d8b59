package io.postrider.core.mailbox;

import io.postrider.core.handler.Effect;
import io.postrider.core.handler.GroupDefinition;
import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.model.EventRecord;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.model.TimerOrigin;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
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
    private List<RunTime> loggedRunTimes = List.of();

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

    /** Only state of format 2 has such a cursor, until its migration. Its event must not be read. */
    public boolean isAtReleasedEvent() {
        return cursor < mailbox.inbox.getFirstOffset();
    }

    public boolean isDetaching() {
        return detachOffset != NEVER;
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
        observedNextOffset = mailbox.inbox.getPredictedOffset();
        return hasObservedWork();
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
        return definition.onError() == GroupSpec.ErrorPolicy.DEAD_LETTER;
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
            if (isTimerEffectEventBased) {
                target.setEventTimer(effect, repeatedTimerEffectMs + effect.delayMs(), lastTimerSenderMask);
            } else {
                applyTimerEffect(target, effect, repeatedTimerEffectMs);
            }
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

    public boolean hasTimers() {
        return getTimerBytes() > 0;
    }

    /** Returns the names of up to {@code maxCount} timers that expire at {@code tick}. */
    public List<String> beginExpirations(Event tick, long nowMs, int maxCount) {
        if (tick.name().isEmpty()) {
            return getLiveTimers().beginExpirations(tick.sequence(), nowMs, maxCount);
        }
        // An event of format 1 names one timer, and its sequence is that timer's generation.
        Timer timer = findTimer(tick.name());
        return timer != null && timer.generation() == tick.sequence()
                ? getLiveTimers().beginFormat1Expiration(timer, nowMs)
                : List.of();
    }

    /** Discards the timer changes that have not applied. */
    public void resetLiveTimers() {
        if (liveTimers != null) {
            rememberRunTimes(getLiveTimers().listRunTimes(cursor, Long.MIN_VALUE, Long.MAX_VALUE));
        }
        rememberRunTimes(loggedRunTimes);
        mispredictedOffset = Long.MAX_VALUE;
        inheritedOffset = error == null ? inheritedOffset : 0;
        lastTimerEffect = null;
        minTimerDueMs = Long.MIN_VALUE;
        List<Timer> committed = getTimers();
        liveTimers = committed.isEmpty() ? null : new LiveTimers(committed);
    }

    /** Discards the timer changes that no proposed commit has. */
    public void rollBackLiveTimers() {
        minTimerDueMs = Long.MIN_VALUE;
        rememberRunTimes(getLiveTimers().rollBack());
        rememberRunTimes(loggedRunTimes);
        lastTimerEffect = null;
    }

    private void rememberRunTimes(List<RunTime> ranges) {
        if (!ranges.isEmpty()) {
            runTimes = runTimes == null ? new RunTimeTable() : runTimes;
            ranges.forEach(runTimes::addRange);
        }
        if (runTimes != null) {
            runTimes.retainOffsets(cursor, mispredictedOffset);
        }
    }

    /** Returns the next messages whose first run has a known time. */
    public @Nullable RunTime findNextRunTime() {
        return runTimes == null ? null : runTimes.findNextRange(executedOffset);
    }

    public List<RunTime> getLoggedRunTimes() {
        return loggedRunTimes;
    }

    public void addLoggedRunTimes(List<RunTime> ranges) {
        if (!ranges.isEmpty()) {
            loggedRunTimes = Stream.concat(loggedRunTimes.stream(), ranges.stream())
                    .distinct()
                    .toList();
        }
    }

    /** Forgets the times of the committed runs. */
    public void releaseRunTimes() {
        if (!loggedRunTimes.isEmpty()) {
            loggedRunTimes = List.copyOf(loggedRunTimes.stream()
                    .filter(range -> range.endOffset() > cursor)
                    .toList());
        }
        if (runTimes != null && runTimes.findNextRange(cursor) == null) {
            runTimes = null;
        }
    }

    /** Applies the effect of a task with {@code messageCount} messages that ended at {@code nowMs} on the shard's clock. */
    public void setLiveTimer(Effect.SetTimer effect, long nowMs, int senderMask, int messageCount) {
        LiveTimers target = getLiveTimers();
        recordTimerTask(senderMask, messageCount);
        applyTimerEffect(target, effect, nowMs);
        rememberTimerEffect(effect, false, senderMask);
    }

    /** Sets a timer that counts from an event time. {@code senderMask} is empty unless the event is a message. */
    public void setEventTimer(Effect.SetTimer effect, long dueMs, int senderMask) {
        getLiveTimers().setEventTimer(effect, dueMs, senderMask);
        minTimerDueMs = Math.min(minTimerDueMs, dueMs);
        lastEventTimerDueMs = dueMs;
        lastTimerSenderMask = senderMask;
        rememberTimerEffect(effect, true, senderMask);
    }

    /** Handles the reset of a watchdog by the last message of a task, and returns false for other {@code effects}. */
    public boolean tryRepeatEventTimer(List<Effect> effects, long eventTimeMs) {
        boolean isRepeated = isTimerEffectEventBased
                && repeatsTimerEffect(effects)
                && effects.getFirst() instanceof Effect.SetTimer effect
                && effect.laterRunCount() == 0
                && effect.origin() == TimerOrigin.EVENT
                && eventTimeMs + effect.delayMs() >= lastEventTimerDueMs;
        if (isRepeated) {
            repeatedTimerEffectMs = eventTimeMs;
        }
        return isRepeated;
    }

    private boolean repeatsTimerEffect(List<Effect> effects) {
        return isTimerEffectRepeatable && effects.size() == 1 && Objects.equals(effects.getFirst(), lastTimerEffect);
    }

    private void rememberTimerEffect(Effect.SetTimer effect, boolean isEventBased, int senderMask) {
        isTimerEffectEventBased = isEventBased;
        // Storing even the same reference would make the collector scan this object.
        if (lastTimerEffect != effect) {
            lastTimerEffect = effect;
        }
        // The first such effect of a message must reach the caller, which records its timeout.
        isTimerEffectRepeatable = senderMask != SenderMask.EMPTY;
        repeatedTimerEffectMs = 0;
    }

    /** Handles the reset of a watchdog without reading another object, and returns false for other {@code effects}. */
    public boolean tryRepeatTimerEffect(List<Effect> effects, long nowMs, int senderMask, int messageCount) {
        boolean isRepeated = !isTimerEffectEventBased && repeatsTimerEffect(effects);
        if (isRepeated) {
            repeatedTimerEffectMs = nowMs;
            recordTimerTask(senderMask, messageCount);
        }
        return isRepeated;
    }

    private void recordTimerTask(int senderMask, int messageCount) {
        lastTimerSenderMask = senderMask;
        lastTimerOffset = executedOffset;
        lastTimerMessageCount = messageCount;
    }

    private void applyTimerEffect(LiveTimers target, Effect.SetTimer effect, long nowMs) {
        RunTime run =
                new RunTime(lastTimerOffset, lastTimerOffset + lastTimerMessageCount, nowMs + mailbox.clockOffsetMs);
        target.setTimer(effect, run, lastTimerSenderMask);
        minTimerDueMs = Math.min(minTimerDueMs, run.timeMs() + effect.delayMs());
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
        return stopOffset + (runTimes == null ? 0 : 1) + (briefcase == null ? 0 : 1) + cursor + id;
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

    long getTimerBytes() {
        return timers == null ? 0 : timers.getByteCount();
    }

    void setTimers(List<Timer> value) {
        timers = null;
        value.forEach(this::putTimer);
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
