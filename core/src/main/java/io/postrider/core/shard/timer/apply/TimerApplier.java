package io.postrider.core.shard.timer.apply;

import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.inbox.state.Event;
import io.postrider.core.shard.inbox.state.EventTimes;
import io.postrider.core.shard.inbox.state.Inbox;
import io.postrider.core.shard.timer.state.LiveTimers;
import io.postrider.core.shard.timer.state.SenderHash;
import io.postrider.core.shard.timer.state.Timer;
import io.postrider.core.shard.timer.state.TimerChange;
import io.postrider.core.state.Command;
import io.postrider.core.state.ShardState;
import io.postrider.protocol.model.EventRecord;
import io.postrider.protocol.model.Handler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/**
 * Applies ticks and the committed changes of timers.
 *
 * <p>Format 1 logged an event for each expiration, with the timer's name and generation. Its entries keep their rules,
 * because they determine offsets.
 */
public final class TimerApplier {
    private static final Comparator<Timer> DUE_ORDER =
            Comparator.comparingLong(Timer::dueMs).thenComparing(Timer::name);

    private static final int MAX_EXACT_SKIP_COUNT = 16;
    private static final int MIN_FAILING_PERIOD_MS = 100;

    private TimerApplier() {}

    public static void applyTick(ShardState state, Command.Tick tick) {
        Mailbox mailbox = state.findForUpdate(tick.mailboxId());
        if (mailbox == null || mailbox.isDraining()) {
            return;
        }
        EventTimes times = EventTimes.createUnstamped(state.timeMs);
        if (state.getFormatVersion() >= 4) {
            StageApplier.passMarks(state, mailbox, tick.marks(), tick.timeMs(), tick.mark());
            StageApplier.releaseEvents(state, mailbox, tick.timeMs(), tick.mark());
            ClockAligner.updateWallOffset(state, mailbox, false);
            RunStamper stamper = RunStamper.createForMailbox(state, mailbox);
            times = stamper.times;
            times.eventTimeMs = tick.timeMs();
            times.flags = Math.max(tick.mark(), mailbox.isMerging() ? mailbox.getMark(mailbox.lastEventTimeMs) : 0);
            stamper.setNowMs(mailbox, tick.timeMs() + tick.blockedMs() + mailbox.wallOffsetMs);
            stamper.storeTimes(mailbox);
        }
        mailbox.inbox.addTick(times, tick.timeMs(), tick.uncertainty());
        state.finishUpdate(mailbox);
    }

    public static void recordTimeout(ShardState state, Command.RecordTimeout command) {
        Mailbox mailbox = state.findForUpdate(command.mailboxId());
        if (mailbox == null) {
            return;
        }
        if (mailbox.isShorterTimeout(command.timeoutMs())) {
            mailbox.setShortestTimeoutMs(command.timeoutMs());
        }
        if (command.usage().compareTo(mailbox.timerUsage) > 0) {
            mailbox.timerUsage = command.usage();
        }
        state.listener.onMailboxChanged(mailbox);
    }

    public static void recordDownstreamTimeout(ShardState state, Command.RecordDownstreamTimeout command) {
        Mailbox mailbox = state.findForUpdate(command.mailboxId());
        if (mailbox != null && mailbox.isShorterDownstreamTimeout(command.timeoutMs())) {
            mailbox.downstreamTimeoutMs = command.timeoutMs();
            state.listener.onMailboxChanged(mailbox);
        }
    }

    /** Applies a change from the events between {@code firstOffset} and the cursor. A timer that they have only postponed stays in doubt. */
    public static void commitChange(ShardState state, Group group, TimerChange change, long firstOffset) {
        Timer previous = group.mailbox.readerOffsets.recoveryOffsets().isEmpty() || state.getFormatVersion() < 5
                ? null
                : group.findTimer(change.name());
        applyChange(group, change);
        Timer timer = previous == null || previous.doubtMs() == 0 ? null : group.findTimer(change.name());
        if (previous != null
                && timer != null
                && timer.dueMs() - previous.dueMs() == sumPostponementsMs(group, previous, firstOffset)) {
            group.putTimer(timer.withDoubt(previous.doubtMs()));
        }
    }

    private static long sumPostponementsMs(Group group, Timer timer, long firstOffset) {
        Inbox inbox = group.mailbox.inbox;
        LiveTimers copy = new LiveTimers(List.of(timer));
        for (long offset = Math.max(firstOffset, inbox.getFirstOffset()); offset < group.cursor; offset++) {
            if (inbox.readEvent(offset).isPostponement()) {
                Inbox.postponeTimers(inbox.readRecord(offset), 0, copy);
            }
        }
        return copy.findDueMs(Long.MIN_VALUE) - timer.dueMs();
    }

    public static void applyChange(Group group, TimerChange change) {
        if (change.isSet()) {
            long dueMs = change.dueMs() + (change.isEventBased() ? 0 : group.mailbox.clockJumpMs);
            group.putTimer(new Timer(
                    change.name(),
                    dueMs,
                    change.repeatMs(),
                    0,
                    false,
                    change.senderMask(),
                    0,
                    change.isEventBased(),
                    change.delayMs()));
        } else {
            group.removeTimer(change.name());
        }
    }

    /** Marks the timers among {@code changes} that are due within {@code doubtMs}, so that a lost history may have run them too. */
    public static void propagateDoubt(ShardState state, Group group, List<TimerChange> changes, long doubtMs) {
        long nowMs = state.clockMs + group.mailbox.clockOffsetMs;
        for (TimerChange change : changes) {
            Timer timer = group.findTimer(change.name());
            if (timer != null) {
                group.putTimer(timer.withDoubt(Math.max(0, doubtMs - Math.max(1, timer.dueMs() - nowMs))));
            }
        }
    }

    /** Returns the timers in doubt that may expire in {@code commit}, which has not applied yet. */
    public static List<Timer> listDoubtedExpirations(Group group, Command.Commit commit) {
        List<Timer> timers = new ArrayList<>();
        for (TimerChange change : commit.timers()) {
            Timer timer = group.findTimer(change.name());
            if (timer != null && timer.doubtMs() > 0) {
                timers.add(timer);
            }
        }
        long tickMs = Long.MIN_VALUE;
        // A commit can end between two expirations of the tick at its nextOffset.
        long endOffset = Math.min(commit.nextOffset() + 1, group.mailbox.inbox.getNextOffset());
        for (long offset = group.cursor; !timers.isEmpty() && offset < endOffset; offset++) {
            Event event = group.mailbox.inbox.readEvent(offset);
            tickMs = event.kind() == Handler.TIMER
                    ? Math.max(tickMs, event.sequence())
                    : Math.max(tickMs, group.mailbox.inbox.readEventTimeMs(offset));
        }
        long lastTickMs = tickMs;
        timers.removeIf(timer -> timer.dueMs() > lastTickMs);
        return timers;
    }

    /** Returns whether a committed timer expires before the event at the cursor, by that event's time. */
    public static boolean hasEarlierTimer(Group group, byte[] dueRecord) {
        long eventTimeMs = EventRecord.getEventTimeMs(dueRecord, 0);
        return eventTimeMs != EventRecord.UNSTAMPED
                && group.getTimers().stream().anyMatch(timer -> timer.dueMs() < eventTimeMs);
    }

    /** Completes the first expiration of the event at the cursor without a run, and returns the timer's name. */
    public static String skipExpiration(ShardState state, Group group) {
        Event tick = Event.parse(Objects.requireNonNull(group.readDueRecord()));
        boolean isFormat1Event = tick.kind() == Handler.TIMER && !tick.name().isEmpty();
        if (isFormat1Event) {
            group.cursor++;
            if (state.getFormatVersion() < 3) {
                completeFormat1Expiration(state, group);
                return tick.name();
            }
        }
        Timer timer = isFormat1Event
                ? Objects.requireNonNull(group.findTimer(tick.name()))
                : Collections.min(group.getTimers(), DUE_ORDER);
        if (state.getFormatVersion() >= 5 && timer.repeatMs() > 0) {
            group.putTimer(skipPeriod(timer));
            return timer.name();
        }
        // A replay has no present from which the next period could count.
        boolean isEventBased = group.isReplaying();
        long dueMs = timer.repeatMs()
                + (isEventBased
                        ? timer.dueMs()
                        : state.clockMs + group.mailbox.clockOffsetMs - group.mailbox.clockJumpMs);
        applyChange(
                group,
                new TimerChange(
                        timer.name(),
                        timer.repeatMs() > 0,
                        dueMs,
                        timer.repeatMs(),
                        timer.senderMask(),
                        isEventBased,
                        0));
        return timer.name();
    }

    /** A skip takes several commits, so a short timer that always fails would starve the group's messages. */
    private static Timer skipPeriod(Timer timer) {
        long skippedCount = Math.max(0, -timer.generation()) + 1;
        long stepMs = Math.max(timer.repeatMs(), skippedCount > MAX_EXACT_SKIP_COUNT ? MIN_FAILING_PERIOD_MS : 0);
        return new Timer(
                timer.name(),
                timer.dueMs() + stepMs,
                timer.repeatMs(),
                -skippedCount,
                false,
                timer.senderMask(),
                0,
                true,
                timer.delayMs());
    }

    public static void setFormat1Timer(Group group, String name, long dueMs, long repeatMs) {
        group.putTimer(new Timer(name, dueMs, repeatMs, ++group.mailbox.lastTimerGeneration, false, SenderHash.NONE));
    }

    public static void expireFormat1Timer(ShardState state, Command.ExpireTimer command) {
        Mailbox mailbox = state.findForUpdate(command.mailboxId());
        Group group = mailbox == null ? null : mailbox.findGroup(command.groupId());
        Timer timer = group == null ? null : group.findTimer(command.name());
        if (group != null && timer != null && timer.generation() == command.generation() && !timer.queued()) {
            group.putTimer(new Timer(
                    timer.name(), timer.dueMs(), timer.repeatMs(), timer.generation(), true, SenderHash.NONE));
            group.mailbox.inbox.addEvent(new Event(Handler.TIMER, state.timeMs, timer.generation(), timer.name()));
            state.finishUpdate(group.mailbox);
        }
    }

    /** The expiration is the event before the cursor. */
    public static void completeFormat1Expiration(ShardState state, Group group) {
        Timer timer = Objects.requireNonNull(
                group.findTimer(group.mailbox.inbox.readEvent(group.cursor - 1).name()));
        if (timer.repeatMs() == 0) {
            group.removeTimer(timer.name());
        } else {
            long phaseMs = Math.max(0, state.timeMs - timer.dueMs()) % timer.repeatMs();
            setFormat1Timer(group, timer.name(), state.timeMs - phaseMs + timer.repeatMs(), timer.repeatMs());
        }
    }
}
