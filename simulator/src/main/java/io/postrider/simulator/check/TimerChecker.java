package io.postrider.simulator.check;

import io.postrider.core.handler.Effect;
import io.postrider.core.state.Command;
import io.postrider.protocol.model.DeadLetter;
import io.postrider.protocol.model.Handler;
import io.postrider.simulator.engine.ReceivedMessage;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.environment.Property;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.history.GroupHistory;
import io.postrider.simulator.history.History;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SentMessage;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** P3 for timers: a committed timer expires once, not early, and not after it was cancelled or set again. */
final class TimerChecker extends Checker {
    private static final String SUBJECT_PREFIX = "onTimer ";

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

    private record PendingTimer(long earliestMs, long repeatMs) {}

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
        if (run.getInvocation().handler() == Handler.TIMER) {
            expireTimer(new TimerKey(group, run.getInvocation().timerName()), run.getStartMs());
        }
        for (Effect effect : run.getEffects()) {
            switch (effect) {
                case Effect.SetTimer set ->
                    timers.put(
                            new TimerKey(group, set.name()),
                            new PendingTimer(
                                    findStartMs(group, run) + set.delayMs(), set.repeat() ? set.delayMs() : 0));
                case Effect.CancelTimer cancel -> timers.remove(new TimerKey(group, cancel.name()));
                default -> {}
            }
        }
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

    private void expireTimer(TimerKey key, long timeMs) {
        require(timers.containsKey(key), () -> key + " expired although it is not set");
        PendingTimer timer = Objects.requireNonNull(timers.remove(key));
        require(
                timeMs >= timer.earliestMs(),
                () -> key + " expired at " + timeMs + " ms, before " + timer.earliestMs() + " ms");
        if (timer.repeatMs() > 0) {
            timers.put(key, new PendingTimer(timer.earliestMs() + timer.repeatMs(), timer.repeatMs()));
        }
    }

    @Override
    @Nullable
    String findUnfinishedWork() {
        timers.keySet().removeIf(key -> key.group().removed || key.group().mailbox.deletedByForce);
        return timers.isEmpty() ? null : timers.entrySet().iterator().next() + " has not expired";
    }
}
