package io.postrider.simulator.check;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.model.DeadLetter;
import io.postrider.protocol.model.EventRecord;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.TimerOrigin;
import io.postrider.protocol.model.Uncertainty;
import io.postrider.simulator.check.EventTimeModel.Times;
import io.postrider.simulator.engine.Invocation;
import io.postrider.simulator.engine.ReceivedMessage;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.environment.Property;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.history.GroupHistory;
import io.postrider.simulator.history.History;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SentMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * P3 for timers: a committed timer expires once, not early, and not after it was cancelled or set again. It also judges each
 * expiration and each period by the true send times: none is missing before a later message, and no unmarked one precedes an earlier.
 */
final class TimerChecker extends Checker {
    private static final String JUDGED_MESSAGE = "message with an event time";
    private static final String JUDGED_RELAYED_MESSAGE = "relayed message with an event time";
    private static final String JUDGED_REPLAYED_MESSAGE =
            "message with an event time in a replayed or shadow group with timers";
    private static final String STAGED_MESSAGE = "staged message";
    private static final String SUBJECT_PREFIX = "onTimer ";

    /** A late group lengthens the periods of its timers to this, and to twice the duration of their runs. */
    private static final int MIN_LATE_STEP_MS = 100;

    private final EventTimeModel model;
    private final Map<GroupHistory, GroupTimers> groups = new LinkedHashMap<>();

    /** The expirations of each mailbox name, committed or not. */
    private final Map<String, List<Run>> expirationRuns = new HashMap<>();

    private final Set<EventKey> executedEvents = new HashSet<>();
    private final Set<Run> repeatedRuns = new HashSet<>();

    /** {@code position} is the offset of a message, or the time of another event. */
    private record EventKey(String mailbox, String group, long position) {}

    private static final class GroupTimers {
        final Map<String, PendingTimer> timers = new LinkedHashMap<>();

        /** A timer with this due time has expired without an uncertainty, so no much earlier message may follow. */
        long certainUntilMs = -EventTimeModel.UNKNOWN;

        /** The offset of the group's last message. */
        long offset;
    }

    /** {@code offset} is the group's when it set the timer, and {@code setAtMs} the time of that run. */
    private record PendingTimer(Times due, long repeatMs, long offset, long setAtMs) {}

    TimerChecker(SimulatedCluster cluster, History history) {
        super(Property.P3, cluster, history);
        model = new EventTimeModel(history);
    }

    @Override
    public void onMessageStaged(SentMessage message) {
        cluster.getCoverage().count(STAGED_MESSAGE);
    }

    @Override
    public void onGroupAttached(GroupHistory group) {
        model.recordAttachment(group);
    }

    @Override
    public void onMessageAccepted(SentMessage message, SentMessage.Acceptance acceptance) {
        model.observeMailbox(acceptance.mailbox());
        model.recordAcceptance(message, acceptance);
    }

    @Override
    void onRunExecuted(Run run) {
        Invocation invocation = run.getInvocation();
        long position = invocation.message() == null
                ? invocation.nowMs()
                : invocation.message().offset();
        if (!executedEvents.add(
                new EventKey(invocation.mailbox(), invocation.definition().name(), position))) {
            repeatedRuns.add(run);
        }
        if (run.getInvocation().handler() == Handler.TIMER) {
            List<Run> runs = expirationRuns.computeIfAbsent(run.getInvocation().mailbox(), _ -> new ArrayList<>());
            // Only the longest batch matters, and the length of the last one is not known yet.
            if (runs.size() > 1 && runs.getLast().getStartMs() < run.getStartMs()) {
                Run longest = runs.stream()
                        .reduce((left, right) -> measureBatchMs(left) < measureBatchMs(right) ? right : left)
                        .orElseThrow();
                runs.clear();
                runs.add(longest);
            }
            runs.add(run);
        }
    }

    private static long measureBatchMs(Run run) {
        return run.getBatchEndMs() - run.getStartMs();
    }

    @Override
    public void onRunCommitted(GroupHistory group, Run run) {
        model.observeMailbox(group.mailbox);
        GroupTimers state = groups.computeIfAbsent(group, _ -> new GroupTimers());
        Invocation invocation = run.getInvocation();
        ReceivedMessage received = invocation.message();
        Times times = null;
        long minStepMs = 0;
        if (invocation.handler() == Handler.TIMER) {
            PendingTimer timer = findTimer(group, invocation.timerName(), run.getStartMs());
            times = timer.due();
            minStepMs = findMinStepMs(run);
            expireTimer(state, invocation.timerName(), minStepMs);
            if (invocation.uncertainty() == Uncertainty.NONE) {
                state.certainUntilMs = Math.max(state.certainUntilMs, times.minMs());
            }
        } else if (received != null) {
            state.offset = group.mailbox.toInboxOffset(received.offset());
            if (group.mailbox.events.get((int) state.offset).replay() == null
                    && received.eventTimeMs() != EventRecord.UNSTAMPED
                    && !received.countsFromRun()) {
                SentMessage message = history.identifyMessage(received.body());
                times = model.getTimes(message);
                checkAlarms(group, state, message, times);
            }
        }
        if (group.state.replay != null) {
            // Its runs count as having taken place at their events, and its sends have no times.
            applyEffects(state, run, times, minStepMs, times == null ? -EventTimeModel.UNKNOWN : times.minMs());
            return;
        }
        if (times != null) {
            // A relay's promise relies on its uncommitted runs, whose repetition has other effects here.
            times = repeatedRuns.remove(run) ? times.awaitFrom(run.getStartMs()) : times;
            model.recordRun(run, times);
        }
        applyEffects(state, run, times, minStepMs, run.getStartMs());
    }

    private long findMinStepMs(Run expiration) {
        long longestBatchMs = expirationRuns
                .getOrDefault(expiration.getInvocation().mailbox(), List.of())
                .stream()
                .mapToLong(TimerChecker::measureBatchMs)
                .max()
                .orElse(0);
        return Math.max(MIN_LATE_STEP_MS, 2 * longestBatchMs);
    }

    /** {@code times} is null if the run's timers count from the run. */
    private static void applyEffects(GroupTimers state, Run run, @Nullable Times times, long minStepMs, long runMs) {
        Set<String> deadlineNames = new HashSet<>();
        // A send that a shadow group only records makes a deadline too. The timers of a replayed run count from its
        // event.
        boolean hasSend = run.getEffects().stream().anyMatch(Effect.Send.class::isInstance)
                || (!run.getInvocation().isReplayed()
                        && run.getRecordedEffects().stream().anyMatch(Effect.Send.class::isInstance));
        for (Effect effect : run.getEffects()) {
            if (effect instanceof Effect.SetTimer set) {
                if (hasSend && !state.timers.containsKey(set.name())) {
                    deadlineNames.add(set.name());
                }
                Times start = times != null && set.origin() == TimerOrigin.EVENT && !deadlineNames.contains(set.name())
                        ? times
                        : Times.createUnknown(runMs);
                state.timers.put(
                        set.name(),
                        new PendingTimer(
                                start.addDelay(set.delayMs(), Math.max(set.delayMs(), minStepMs)),
                                set.repeat() ? set.delayMs() : 0,
                                state.offset,
                                run.getStartMs()));
            } else if (effect instanceof Effect.CancelTimer cancel) {
                state.timers.remove(cancel.name());
            }
        }
    }

    private void checkAlarms(GroupHistory group, GroupTimers state, SentMessage message, Times times) {
        if (!times.isKnown()) {
            return;
        }
        cluster.getCoverage().count(message.origin == null ? JUDGED_MESSAGE : JUDGED_RELAYED_MESSAGE);
        if (group.state.replay != null && !state.timers.isEmpty()) {
            cluster.getCoverage().count(JUDGED_REPLAYED_MESSAGE);
        }
        long limitMs = state.certainUntilMs - group.mailbox.maxToleranceMs;
        require(
                times.awaitedSinceMs() >= limitMs || times.sortedMs() >= limitMs,
                () -> "false alarm: " + group + " got " + message + ", with " + times
                        + ", after a timer that was due at " + state.certainUntilMs + " ms");
        state.timers.forEach((name, timer) -> require(
                times.minMs() <= timer.due().maxMs()
                        || times.awaitedSinceMs() > timer.setAtMs()
                        || group.mailbox.lastPostponementOffset >= timer.offset(),
                () -> "missed alarm: " + message + ", with " + times + ", overtook timer " + name + " of " + group
                        + ", with " + timer.due()));
    }

    @Override
    public void onDeadLetter(MailboxHistory mailbox, DeadLetter letter) {
        if (letter.subject().startsWith(SUBJECT_PREFIX)) {
            GroupHistory group = mailbox.getGroup(letter.group());
            String name = letter.subject().substring(SUBJECT_PREFIX.length());
            findTimer(group, name, history.getNowMs());
            // The next period counts from now.
            expireTimer(Objects.requireNonNull(groups.get(group)), name, EventTimeModel.UNKNOWN);
        }
    }

    private PendingTimer findTimer(GroupHistory group, String name, long expirationMs) {
        PendingTimer timer =
                groups.computeIfAbsent(group, _ -> new GroupTimers()).timers.get(name);
        require(timer != null, () -> "timer " + name + " of " + group + " expired although it is not set");
        long minMs = Objects.requireNonNull(timer).due().minMs();
        require(
                expirationMs >= minMs - EventTimeModel.CLOCK_ERROR_MS,
                () -> "timer " + name + " of " + group + " expired at " + expirationMs + " ms, before " + minMs
                        + " ms");
        return timer;
    }

    private static void expireTimer(GroupTimers state, String name, long minStepMs) {
        PendingTimer timer = Objects.requireNonNull(state.timers.remove(name));
        if (timer.repeatMs() > 0) {
            Times due = minStepMs == EventTimeModel.UNKNOWN
                    ? Times.createUnknown(timer.due().minMs() + timer.repeatMs())
                    : timer.due().addDelay(timer.repeatMs(), Math.max(timer.repeatMs(), minStepMs));
            state.timers.put(name, new PendingTimer(due, timer.repeatMs(), timer.offset(), timer.setAtMs()));
        }
    }

    @Override
    @Nullable
    String findUnfinishedWork() {
        groups.entrySet().removeIf(entry -> entry.getKey().removed || entry.getKey().mailbox.deletedByForce);
        return groups.entrySet().stream()
                .filter(entry -> !entry.getValue().timers.isEmpty())
                .map(entry -> entry.getKey() + " has the unexpired timers " + entry.getValue().timers)
                .findFirst()
                .orElse(null);
    }
}
