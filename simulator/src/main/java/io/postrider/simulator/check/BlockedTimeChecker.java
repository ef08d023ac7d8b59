package io.postrider.simulator.check;

import io.postrider.core.handler.Effect;
import io.postrider.core.state.Command;
import io.postrider.protocol.model.EventRecord;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.TimerOrigin;
import io.postrider.protocol.model.Uncertainty;
import io.postrider.protocol.rpc.ChannelKey;
import io.postrider.simulator.engine.ReceivedMessage;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.environment.Property;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.history.GroupHistory;
import io.postrider.simulator.history.History;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SentMessage;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Judges the clients that wait by their true waits. Each message reports the blocked time before it, no more and no less, and that time
 * raises no unmarked alarm.
 */
final class BlockedTimeChecker extends Checker {
    private static final String BLOCKED_MESSAGE = "message after blocked time";

    private final Map<MessageKey, Long> reportedBlocksMs = new HashMap<>();
    private final Map<SendStream, SentMessage> lastMessages = new HashMap<>();
    private final Map<TimerKey, Watchdog> watchdogs = new HashMap<>();

    /** The longest timer that has expired without an uncertainty since the group ran the stream's last message, which had set it. */
    private final Map<InputKey, Watchdog> alarms = new HashMap<>();

    private final Map<InputKey, SentMessage> lastRunMessages = new HashMap<>();

    private record MessageKey(ChannelKey channel, long sequence) {}

    private record TimerKey(GroupHistory group, String name) {}

    private record InputKey(GroupHistory group, SendStream stream) {}

    private record Watchdog(InputKey input, SentMessage heartbeat, long delayMs) {}

    BlockedTimeChecker(SimulatedCluster cluster, History history) {
        super(Property.P3, cluster, history);
    }

    @Override
    public void onCommandCommitted(int shardId, long term, Command command) {
        if (command instanceof Command.AppendRuns append && append.senderClock() != null) {
            append.senderClock()
                    .blocks()
                    .forEach(block -> reportedBlocksMs.put(
                            new MessageKey(new ChannelKey(block.mailboxId(), block.channelId()), block.sequence()),
                            block.blockedMs()));
        }
    }

    @Override
    public void onMessageAccepted(SentMessage message, SentMessage.Acceptance acceptance) {
        SendStream stream = message.stream;
        SentMessage previous = stream == null ? null : lastMessages.put(stream, message);
        if (stream == null || previous == null || previous.id >= message.id || !stream.sender.waits.isComplete) {
            return;
        }
        long blockedMs = reportedBlocksMs.getOrDefault(
                new MessageKey(stream.getKey(), acceptance.record().sequence()), 0L);
        long minMs = message.waits.minMs() - previous.waits.minMs();
        long maxMs = message.waits.maxMs() - previous.waits.maxMs();
        if (minMs > 0) {
            cluster.getCoverage().count(BLOCKED_MESSAGE);
        }
        require(
                blockedMs >= minMs && blockedMs <= maxMs,
                () -> message + " reports a blocked time of " + blockedMs + " ms; expected " + minMs + " to " + maxMs);
    }

    @Override
    public void onRunCommitted(GroupHistory group, Run run) {
        if (run.getInvocation().handler() == Handler.TIMER) {
            Watchdog expired =
                    watchdogs.remove(new TimerKey(group, run.getInvocation().timerName()));
            if (expired != null
                    && run.getInvocation().uncertainty() == Uncertainty.NONE
                    && lastRunMessages.get(expired.input()) == expired.heartbeat()) {
                alarms.merge(
                        expired.input(),
                        expired,
                        (first, second) -> first.delayMs() < second.delayMs() ? second : first);
            }
        }
        SentMessage message = findHeartbeat(group, run);
        InputKey input = message == null || message.stream == null ? null : new InputKey(group, message.stream);
        if (message != null && input != null) {
            lastRunMessages.put(input, message);
            checkAlarm(alarms.remove(input), message);
        }
        for (Effect effect : run.getEffects()) {
            if (effect instanceof Effect.SetTimer set) {
                TimerKey key = new TimerKey(group, set.name());
                watchdogs.remove(key);
                if (message != null && input != null && set.origin() == TimerOrigin.EVENT) {
                    watchdogs.put(key, new Watchdog(input, message, set.delayMs()));
                }
            }
        }
    }

    private @Nullable SentMessage findHeartbeat(GroupHistory group, Run run) {
        ReceivedMessage received = run.getInvocation().message();
        return received == null
                        || received.eventTimeMs() == EventRecord.UNSTAMPED
                        || group.mailbox
                                        .events
                                        .get((int) group.mailbox.toInboxOffset(received.offset()))
                                        .replay()
                                != null
                ? null
                : history.identifyMessage(received.body());
    }

    private void checkAlarm(@Nullable Watchdog alarm, SentMessage next) {
        if (alarm == null || next.id <= alarm.heartbeat().id) {
            return;
        }
        long blockedMs = next.waits.minMs() - alarm.heartbeat().waits.minMs();
        long silenceMs = history.getSendTimeMs(next) - history.getSendTimeMs(alarm.heartbeat()) - blockedMs;
        GroupHistory group = alarm.input().group();
        require(
                blockedMs == 0
                        || silenceMs >= alarm.delayMs() - group.mailbox.maxToleranceMs - EventTimeModel.CLOCK_ERROR_MS,
                () -> "false alarm: a timer of " + alarm.delayMs() + " ms in " + group + " expired before " + next
                        + ", after a silence of " + silenceMs + " ms and a block of " + blockedMs + " ms");
    }
}
