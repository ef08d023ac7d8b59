package io.postrider.simulator.check;

import io.postrider.core.handler.Effect;
import io.postrider.core.state.Command;
import io.postrider.protocol.model.DeadLetter;
import io.postrider.protocol.model.EventRecord;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.TimerOrigin;
import io.postrider.protocol.model.Uncertainty;
import io.postrider.simulator.engine.Invocation;
import io.postrider.simulator.engine.ReceivedMessage;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.environment.Property;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.history.GroupHistory;
import io.postrider.simulator.history.History;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SentMessage;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * P3 for timers: a committed timer expires once, not early, and not after it was cancelled or set again. It also judges the order of
 * expirations and messages by the true send times, which no node knows.
 */
final class TimerChecker extends Checker {
    private static final String EVENT_TIME = "message with an event time";
    private static final String SUBJECT_PREFIX = "onTimer ";

    /** The rounding of stamps, and the delay of a batch's clock behind its messages. */
    private static final int ROUNDING_MS = 3;

    /** The error of a mailbox's clock that moves no timer, and what an owner that asks its senders tolerates. */
    private static final int TOLERANCE_MS = 110;

    /** For each group, a time before which a timer has expired without an uncertainty, so that no earlier message may follow. */
    private final Map<GroupHistory, Long> certainUntilMs = new HashMap<>();

    private final Map<SendStream, Long> firstAcceptancesMs = new HashMap<>();
    private final Map<TimerKey, PendingTimer> timers = new LinkedHashMap<>();

    private final Map<MessageKey, Acceptance> acceptances = new HashMap<>();
    private final Map<RunKey, Long> firstRunTimesMs = new HashMap<>();
    private int shardId;
    private long term;

    private record MessageKey(MailboxHistory mailbox, long offset) {}

    private record RunKey(String mailbox, String group, String codeHash, ByteBuffer body, long offset) {
        static RunKey of(Run run, ReceivedMessage message) {
            return new RunKey(
                    run.getInvocation().mailbox(),
                    run.getInvocation().definition().name(),
                    run.getInvocation().definition().codeHash(),
                    ByteBuffer.wrap(message.body()),
                    message.offset());
        }
    }

    private record Acceptance(int shardId, long term, long sendTimeMs) {}

    private record TimerKey(GroupHistory group, String name) {}

    /** If {@code binding} is not null, it is due exactly at {@code earliestMs} among the messages with that binding. */
    private record PendingTimer(
            long earliestMs, long repeatMs, @Nullable Binding binding) {}

    /** The messages of one stream whose event times differ from their send times by one offset. */
    private record Binding(SendStream stream, long offsetMs) {}

    TimerChecker(SimulatedCluster cluster, History history) {
        super(Property.P3, cluster, history);
    }

    @Override
    public void onCommandCommitted(int commandShardId, long commandTerm, Command command) {
        shardId = commandShardId;
        term = commandTerm;
    }

    @Override
    public void onMessageAccepted(SentMessage message, SentMessage.Acceptance acceptance) {
        if (message.stream != null) {
            firstAcceptancesMs.putIfAbsent(message.stream, history.getNowMs());
        }
        acceptances.put(
                new MessageKey(acceptance.mailbox(), acceptance.record().offset()),
                new Acceptance(shardId, term, history.getSendTimeMs(message)));
    }

    @Override
    void onRunExecuted(Run run) {
        ReceivedMessage message = run.getInvocation().message();
        if (message != null && !run.hasError() && hasOnlyTimerEffects(run)) {
            firstRunTimesMs.putIfAbsent(RunKey.of(run, message), run.getStartMs());
        }
    }

    /**
     * A run that only changes timers counts from the first run of its message, or from that message's proposal if it preceded a
     * change of leader.
     */
    private long findStartMs(GroupHistory group, Run run) {
        ReceivedMessage message = run.getInvocation().message();
        if (message == null || !hasOnlyTimerEffects(run)) {
            return run.getStartMs();
        }
        Acceptance acceptance =
                acceptances.get(new MessageKey(group.mailbox, group.mailbox.toInboxOffset(message.offset())));
        long firstRunMs = firstRunTimesMs.getOrDefault(RunKey.of(run, message), run.getStartMs());
        return acceptance != null && acceptance.shardId() == shardId && acceptance.term() < term
                ? acceptance.sendTimeMs()
                : firstRunMs;
    }

    private static boolean hasOnlyTimerEffects(Run run) {
        return !run.getEffects().isEmpty()
                && run.getEffects().stream()
                        .allMatch(effect -> effect instanceof Effect.SetTimer || effect instanceof Effect.CancelTimer);
    }

    @Override
    public void onRunCommitted(GroupHistory group, Run run) {
        Invocation invocation = run.getInvocation();
        ReceivedMessage received = invocation.message();
        long eventMs = run.getStartMs();
        Binding binding = null;
        if (invocation.handler() == Handler.TIMER) {
            eventMs = expireTimer(new TimerKey(group, invocation.timerName()), run.getStartMs())
                    .earliestMs();
            if (invocation.uncertainty() == Uncertainty.NONE) {
                certainUntilMs.merge(group, eventMs, Math::max);
            }
        } else if (received != null
                && group.mailbox
                                .events
                                .get((int) group.mailbox.toInboxOffset(received.offset()))
                                .replay()
                        == null) {
            SentMessage message = history.identifyMessage(received.body());
            eventMs = history.getSendTimeMs(message);
            binding = findBinding(message, received, eventMs);
            checkAlarms(group, message, eventMs, binding);
        }
        Set<String> deadlineNames = new HashSet<>();
        boolean hasSend = run.getEffects().stream().anyMatch(Effect.Send.class::isInstance);
        for (Effect effect : run.getEffects()) {
            switch (effect) {
                case Effect.SetTimer set -> {
                    TimerKey key = new TimerKey(group, set.name());
                    if (hasSend && !timers.containsKey(key)) {
                        deadlineNames.add(set.name());
                    }
                    boolean isEventBased = invocation.hasEventTime()
                            && set.origin() == TimerOrigin.EVENT
                            && !deadlineNames.contains(set.name());
                    long startMs = isEventBased ? eventMs : findStartMs(group, run);
                    timers.put(
                            key,
                            new PendingTimer(
                                    startMs + set.delayMs(),
                                    set.repeat() ? set.delayMs() : 0,
                                    isEventBased ? binding : null));
                }
                case Effect.CancelTimer cancel -> timers.remove(new TimerKey(group, cancel.name()));
                default -> {}
            }
        }
    }

    /** Returns null unless the message has an event time, from a clock that never stops. */
    private static @Nullable Binding findBinding(SentMessage message, ReceivedMessage received, long sendMs) {
        return message.stream == null
                        || message.stream.sender.awaitsAcknowledgements()
                        || received.eventTimeMs() == EventRecord.UNSTAMPED
                ? null
                : new Binding(message.stream, received.eventTimeMs() - sendMs);
    }

    private void checkAlarms(GroupHistory group, SentMessage message, long sendMs, @Nullable Binding binding) {
        long expiredMs = certainUntilMs.getOrDefault(group, Long.MIN_VALUE / 2);
        boolean wasAwaited = message.stream != null
                && !message.stream.sender.awaitsAcknowledgements()
                && firstAcceptancesMs.getOrDefault(message.stream, Long.MAX_VALUE) < expiredMs - TOLERANCE_MS;
        require(
                !wasAwaited || sendMs >= expiredMs - TOLERANCE_MS,
                () -> "false alarm: " + group + " got " + message + ", sent at " + sendMs
                        + " ms, after a timer that was due at " + expiredMs + " ms");
        if (binding == null) {
            return;
        }
        cluster.getCoverage().count(EVENT_TIME);
        timers.forEach((key, timer) -> require(
                key.group() != group
                        || timer.binding() == null
                        || timer.binding().stream() != binding.stream()
                        || Math.abs(timer.binding().offsetMs() - binding.offsetMs()) > 1
                        || sendMs <= timer.earliestMs() + ROUNDING_MS,
                () -> "missed alarm: " + message + ", sent at " + sendMs + " ms, overtook " + key + ", due at "
                        + timer.earliestMs() + " ms"));
    }

    @Override
    public void onDeadLetter(MailboxHistory mailbox, DeadLetter letter) {
        if (letter.subject().startsWith(SUBJECT_PREFIX)) {
            expireTimer(
                    new TimerKey(
                            mailbox.getGroup(letter.group()), letter.subject().substring(SUBJECT_PREFIX.length())),
                    history.getNowMs());
        }
    }

    private PendingTimer expireTimer(TimerKey key, long timeMs) {
        require(timers.containsKey(key), () -> key + " expired although it is not set");
        PendingTimer timer = Objects.requireNonNull(timers.remove(key));
        require(
                timeMs >= timer.earliestMs() - ROUNDING_MS,
                () -> key + " expired at " + timeMs + " ms, before " + timer.earliestMs() + " ms");
        if (timer.repeatMs() > 0) {
            timers.put(key, new PendingTimer(timer.earliestMs() + timer.repeatMs(), timer.repeatMs(), null));
        }
        return timer;
    }

    @Override
    @Nullable
    String findUnfinishedWork() {
        timers.keySet().removeIf(key -> key.group().removed || key.group().mailbox.deletedByForce);
        return timers.isEmpty() ? null : timers.entrySet().iterator().next() + " has not expired";
    }
}
