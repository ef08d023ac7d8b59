package io.postrider.core.shard.timer;

import io.postrider.core.handler.Effect;
import io.postrider.core.handler.SendStamp;
import io.postrider.core.handler.WorkBatch;
import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.outbox.state.Route;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.shard.timer.state.Expirations;
import io.postrider.core.shard.timer.state.SenderHash;
import io.postrider.core.shard.timer.state.TimerUsage;
import io.postrider.core.state.Command;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.model.EventRecord;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.RecordedEffect;
import io.postrider.protocol.model.RecordedEffects;
import io.postrider.protocol.model.TimeFlags;
import io.postrider.protocol.model.TimerOrigin;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Gives the effects of a task the event times of their runs: it sets the timers, and stamps the sends. */
public final class TaskEffects {
    private final Leadership leadership;
    private final TimerDriver driver;
    private final Group group;
    private final WorkBatch batch;
    private final WorkBatch.Task task;
    private @Nullable Expirations expirations;

    // The run that was selected last. Effects are in the order of their runs.
    private int runIndex;
    private int recordPosition;

    /** The last expiration up to that run, and the number of runs since. */
    private int expirationIndex;

    private int messageCount;

    private int postponementCount;

    /** The timers that the run of {@link #deadlineRunIndex} has started, which are not pending for that same run. */
    private Set<String> deadlineNames = Set.of();

    private int deadlineRunIndex = -1;

    /** Null unless the effects are recorded instead of delivered. */
    private final @Nullable List<RecordedEffect> recorded;

    public TaskEffects(Leadership leadership, TimerDriver driver, Group group, WorkBatch batch, WorkBatch.Task task) {
        this.leadership = leadership;
        this.driver = driver;
        this.group = group;
        this.batch = batch;
        this.task = task;
        recordPosition = task.recordPosition;
        recorded = group.replay != null && group.replay.recordsEffects(task.replayedTimeMs != 0)
                ? new ArrayList<>()
                : null;
    }

    /** Returns the effects that are committed as such, of the first {@code runCount} runs, which ended at {@code nowMs} on the shard's clock. */
    public List<Effect> applyEffects(int runCount, List<Effect> effects, long nowMs) {
        if (task.handler == Handler.TIMER) {
            expirations = group.getLiveTimers().completeExpirations(task.countExpirations(runCount), batch.runTimeMs);
            driver.scheduleTimers(group);
        }
        List<Effect> otherEffects = List.of();
        long timeoutMs = Long.MAX_VALUE;
        for (int index = 0; index < effects.size(); index++) {
            Effect effect = effects.get(index);
            if (effect instanceof Effect.SetTimer timer) {
                timeoutMs = Math.min(timeoutMs, Math.max(1, timer.delayMs()));
                driver.scheduleGroup(
                        group, setTimer(timer, nowMs + group.mailbox.clockOffsetMs) - group.mailbox.clockOffsetMs);
            } else if (effect instanceof Effect.CancelTimer(String name)) {
                group.getLiveTimers().cancelTimer(name);
            } else if (recorded != null) {
                recorded.add(describeEffect(effect));
            } else {
                otherEffects = otherEffects.isEmpty() ? new ArrayList<>(effects.size()) : otherEffects;
                otherEffects.add(effect instanceof Effect.Send send ? stampSend(send) : effect);
            }
        }
        if (task.hasPostponements) {
            selectRun(task.runCount - 1 - runCount);
        }
        if (timeoutMs != Long.MAX_VALUE && group.mailbox.isShorterTimeout(timeoutMs)) {
            leadership.proposeLazily(new Command.RecordTimeout(group.mailbox.id, timeoutMs, TimerUsage.UNKNOWN));
        }
        if (recorded != null && !recorded.isEmpty()) {
            long maxBytes = Objects.requireNonNull(group.replay)
                    .computeEffectLimitBytes(
                            leadership.growth.budget,
                            leadership.state.getMailboxes().size());
            return List.of(new Effect.Recorded(new RecordedEffects(recorded, 0).limitBytes(maxBytes), maxBytes));
        }
        return otherEffects;
    }

    /** Only a send names its run. */
    private RecordedEffect describeEffect(Effect effect) {
        if (effect instanceof Effect.Send send) {
            selectRun(send.laterRunCount());
        }
        return task.handler == Handler.MESSAGE
                ? Effect.describeEffect(
                        effect,
                        task.firstOffset + runIndex,
                        EventRecord.getNowMs(batch.records.getArray(), recordPosition))
                : Effect.describeEffect(effect, task.firstOffset, task.nowMs + task.getTimerOffsetMs(runIndex));
    }

    /** Returns whether the task has run the last expiration of a tick. */
    public boolean hasCompletedTick() {
        return expirations != null && expirations.completesTick(group.hasTimerBefore(expirations.getLimitMs(0)));
    }

    private void selectRun(int laterRunCount) {
        int index = Math.clamp(task.runCount - 1L - laterRunCount, 0, Math.max(0, task.runCount - 1));
        for (; runIndex < index; runIndex++) {
            if (task.hasPostponements && EventRecord.isPostponement(batch.records.getArray(), recordPosition)) {
                applyPostponement();
            }
            if (isMessageRun()) {
                recordPosition += LittleEndian.getInt(batch.records.getArray(), recordPosition + EventRecord.LENGTH);
            }
            if (expirations != null && ++messageCount > task.getMessageCount(expirationIndex)) {
                expirationIndex++;
                messageCount = 0;
            }
        }
    }

    private void applyPostponement() {
        postponementCount++;
        if (group.hasLiveTimers()) {
            group.postponeTimers(batch.records.getArray(), recordPosition);
            // A timer that a proposed tick covered has no check, and may now be due after that tick.
            driver.scheduleTimers(group);
        }
    }

    /** Returns how many of the completed runs were postponements. */
    public int getPostponementCount() {
        return postponementCount;
    }

    private boolean isMessageRun() {
        return task.handler == Handler.MESSAGE || messageCount > 0;
    }

    /** Returns null unless the selected run is an expiration. */
    private @Nullable Expirations findExpirations() {
        return messageCount == 0 ? expirations : null;
    }

    private long getEventTimeMs() {
        if (expirations != null && !isMessageRun()) {
            return expirations.getDueMs(expirationIndex);
        }
        // A replayed dead letter still has the time of its first run.
        return task.lastEventTimeMs == EventRecord.UNSTAMPED
                ? EventRecord.UNSTAMPED
                : EventRecord.getEventTimeMs(batch.records.getArray(), recordPosition);
    }

    /** Returns when the selected run could first have taken place. An event time with {@link TimeFlags#FROM_RUN} can be arbitrarily earlier. */
    private long getReplayedTimeMs() {
        if (task.handler != Handler.MESSAGE) {
            return task.replayedTimeMs;
        }
        byte[] records = batch.records.getArray();
        long timeMs = EventRecord.getClockTimeMs(records, recordPosition);
        return timeMs != EventRecord.UNSTAMPED
                ? timeMs
                : task.replayedTimeMs + EventRecord.getNowMs(records, recordPosition) - task.nowMs;
    }

    /** Returns the due time. Both it and {@code presentMs} are on the mailbox's clock. */
    private long setTimer(Effect.SetTimer timer, long presentMs) {
        selectRun(timer.laterRunCount());
        long eventTimeMs = getEventTimeMs();
        Expirations expired = findExpirations();
        int senderHash = SenderHash.NONE;
        if (expired != null) {
            senderHash = expired.getSenderHash(expirationIndex);
        } else if (isMessageRun()) {
            senderHash = SenderHash.hashRecord(batch.records.getArray(), recordPosition);
        }
        boolean isReplayed = task.replayedTimeMs != 0;
        eventTimeMs = isReplayed && expired == null ? getReplayedTimeMs() : eventTimeMs;
        boolean isEventBased =
                isReplayed || (eventTimeMs != EventRecord.UNSTAMPED && !task.countsFromRun && !countsFromRun(timer));
        long dueMs;
        if (!isEventBased) {
            // An expiration that sets its own timer again must not be due before the same event forever.
            dueMs = Math.max(
                            presentMs, Math.max(eventTimeMs, expired == null ? 0 : expired.getLimitMs(expirationIndex)))
                    + timer.delayMs();
        } else if (expired == null) {
            dueMs = eventTimeMs + timer.delayMs();
        } else {
            dueMs = expired.computeDueMs(expirationIndex, timer.delayMs());
        }
        group.setLiveTimer(timer, dueMs, senderHash, isEventBased, expired == null);
        return dueMs;
    }

    private boolean countsFromRun(Effect.SetTimer timer) {
        if (timer.origin() == TimerOrigin.EVENT) {
            return false;
        }
        if (runIndex != deadlineRunIndex) {
            deadlineRunIndex = runIndex;
            deadlineNames = new HashSet<>();
        }
        if (!group.getLiveTimers().isPending(timer.name())) {
            deadlineNames.add(timer.name());
        }
        return timer.origin() == TimerOrigin.RUN || deadlineNames.contains(timer.name());
    }

    private Effect stampSend(Effect.Send send) {
        Mailbox mailbox = group.mailbox;
        // A first upload runs before its mailbox has learnt of the timers downstream.
        if (!mailbox.feedsTimers() && !mailbox.hasHadSuppliedTimes) {
            return send;
        }
        selectRun(send.laterRunCount());
        long timeMs = getEventTimeMs();
        if (timeMs == EventRecord.UNSTAMPED) {
            return send;
        }
        byte[] records = batch.records.getArray();
        Expirations expired = findExpirations();
        int flags = expired == null ? EventRecord.getFlags(records, recordPosition) : expired.flags;
        int lagMs = expired == null ? EventRecord.getLagMs(records, recordPosition) : expired.lagMs;
        return new Effect.Send(
                send.mailbox(),
                send.body(),
                0,
                new SendStamp(
                        timeMs,
                        TimeFlags.addMark(
                                flags, Math.max(SiblingOrder.findMark(group, timeMs), findPassedMark(send, timeMs))),
                        lagMs));
    }

    /** A stamp is also a promise for the time since the previous one, and the destination may not have asked about that. */
    private int findPassedMark(Effect.Send send, long timeMs) {
        Mailbox mailbox = group.mailbox;
        Route route = mailbox.passedMarks.isEmpty() || mailbox.outbox == null
                ? null
                : mailbox.outbox.findRoute(send.mailbox());
        if (route == null) {
            return TimeFlags.NO_MARK;
        }
        int mark = mailbox.passedMarks.findMark(route.markedUntilMs, timeMs);
        route.markedUntilMs = timeMs;
        return TimeFlags.limitToNextMailbox(mark);
    }
}
