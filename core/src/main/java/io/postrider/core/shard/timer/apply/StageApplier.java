package io.postrider.core.shard.timer.apply;

import io.postrider.core.mailbox.Channel;
import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.inbox.state.EventTimes;
import io.postrider.core.shard.timer.state.SenderHash;
import io.postrider.core.shard.timer.state.Stage;
import io.postrider.core.shard.timer.state.StagedEvent;
import io.postrider.core.state.Command;
import io.postrider.core.state.ShardState;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.MarkInterval;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.model.TimeFlags;
import io.postrider.protocol.model.Uncertainty;
import io.postrider.protocol.rpc.Operation;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/**
 * Sorts the messages of a mailbox with several inputs. A message beyond the release limit is saved and acknowledged, but gets its
 * offset only when the leader raises that limit, in the order of the event times.
 */
public final class StageApplier {
    /** Exceeds the part of a wait that a client does not report. */
    private static final int MIN_SOLE_INPUT_GAP_MS = 400;

    /** How an operation is ordered with the staged messages. */
    public enum Order {
        /** It takes no position among the mailbox's events. */
        ANY,
        /** It waits for them, and passes them after a timeout. */
        PREFERABLY_LAST,
        /** It waits for them, and releases them after a timeout. An effect cannot wait. */
        LAST,
        /** It releases them at once. */
        RELEASING;

        public boolean isWaiting() {
            return this == PREFERABLY_LAST || this == LAST;
        }
    }

    private StageApplier() {}

    public static Order getOrder(Operation operation) {
        return switch (operation) {
            case Operation.OpenSubscription _ -> Order.PREFERABLY_LAST;
            case Operation.AttachGroups _, Operation.ReplayDeadLetters _, Operation.PrepareDeletion _ -> Order.LAST;
            case Operation.ReplaceGroup replace -> replace.immediate() ? Order.ANY : Order.LAST;
            case Operation.SetParams set -> set.immediate() ? Order.ANY : Order.LAST;
            case Operation.DetachGroup detach -> detach.force() ? Order.RELEASING : Order.LAST;
            case Operation.Delete _ -> Order.RELEASING;
            default -> Order.ANY;
        };
    }

    /** Returns whether the staged messages must get their offsets before {@code operation} applies. */
    public static boolean releasesStage(ShardState state, Operation operation, RequestId requestId) {
        Order order = getOrder(operation);
        if (state.getFormatVersion() >= 5) {
            return order == Order.RELEASING || (order == Order.LAST && requestId.sessionId() < 0);
        }
        return operation instanceof Operation.AttachGroups
                || operation instanceof Operation.ReplaceGroup
                || operation instanceof Operation.SetParams
                || operation instanceof Operation.DetachGroup
                || operation instanceof Operation.Delete;
    }

    public static void releaseStage(ShardState state, Command.ReleaseStage command) {
        Mailbox mailbox = state.findForUpdate(command.mailboxId());
        if (mailbox != null) {
            releaseAllEvents(state, mailbox);
            state.finishUpdate(mailbox);
        }
    }

    /** Returns whether a message of the selected channel with {@code eventTimeMs} must wait. */
    public static boolean mustStage(Mailbox mailbox, long eventTimeMs, long lastEventTimeMs) {
        return exceedsLimit(mailbox, eventTimeMs, lastEventTimeMs)
                || hasStagedEvent(mailbox, mailbox.getSelectedChannel());
    }

    private static boolean exceedsLimit(Mailbox mailbox, long eventTimeMs, long lastEventTimeMs) {
        long limitMs = Math.max(mailbox.releaseLimitMs, Math.max(lastEventTimeMs, RunStamper.MIN_TIME_MS));
        return eventTimeMs > ProvisionalOffsets.restrictLimit(mailbox, limitMs) && !mailbox.deleting;
    }

    public static boolean hasStagedEvent(Mailbox mailbox, Channel channel) {
        return findLastStagedMs(mailbox, channel) != 0;
    }

    private static StagedEvent.Source getSource(ShardState state, Channel channel) {
        if (state.getFormatVersion() < 5) {
            return StagedEvent.Source.UNKNOWN;
        }
        return channel.isLink() ? StagedEvent.Source.LINK : StagedEvent.Source.CLIENT;
    }

    /** Returns 0 if the channel's sender has no staged event. */
    public static long findLastStagedMs(Mailbox mailbox, Channel channel) {
        return mailbox.stage == null
                ? 0
                : mailbox.stage.getLastTimeMs(channel.sender.identity().name(), channel.isLink());
    }

    /** Stages the next message of the selected channel. */
    public static void stageMessage(
            ShardState state,
            Mailbox mailbox,
            EventTimes times,
            long sequence,
            byte[] array,
            int position,
            int length) {
        Channel channel = mailbox.getSelectedChannel();
        StagedEvent message = new StagedEvent(
                Math.max(times.eventTimeMs, findLastStagedMs(mailbox, channel)),
                channel.sender.identity().name(),
                times.acceptedAtMs,
                sequence,
                times.flags,
                Arrays.copyOfRange(array, position, position + length),
                0,
                times.sentAtMs,
                getSource(state, channel));
        mailbox.stageEvent(message);
        mailbox.setSelectedSequence(sequence);
        state.listener.onMessageStaged(mailbox, message);
    }

    /** Postpones the timers that the channel's messages have set, after the last of those and after the events before {@code startMs}. */
    static void addPostponement(ShardState state, Mailbox mailbox, Channel channel, long startMs, long delayMs) {
        long lastStagedMs = findLastStagedMs(mailbox, channel);
        if (lastStagedMs == 0 && !(mailbox.isMerging() && exceedsLimit(mailbox, startMs, mailbox.lastEventTimeMs))) {
            runTimersBefore(state, mailbox, startMs);
            mailbox.inbox.addPostponement(state.timeMs, SenderHash.hashName(channel.sender.encodedName()), delayMs);
        } else {
            String sender = channel.sender.identity().name();
            mailbox.stageEvent(new StagedEvent(
                    Math.max(lastStagedMs, startMs),
                    sender,
                    state.timeMs,
                    0,
                    0,
                    Slice.EMPTY.array(),
                    delayMs,
                    0,
                    getSource(state, channel)));
        }
    }

    /** Precedes a postponement that starts at {@code startMs}. */
    static void runTimersBefore(ShardState state, Mailbox mailbox, long startMs) {
        if (needsTick(mailbox, startMs, mailbox.lastEventTimeMs)) {
            addTick(state, mailbox, startMs, TimeFlags.NO_MARK);
        }
    }

    /** In overload most runs follow a block, and a tick would end each task. With one input, the tick only affects the time of an expiration. */
    private static boolean needsTick(Mailbox mailbox, long timeMs, long lastEventTimeMs) {
        int minGapMs = Math.max(mailbox.getToleranceMs(), mailbox.isMerging() ? 0 : MIN_SOLE_INPUT_GAP_MS);
        return timeMs - lastEventTimeMs > minGapMs && mailbox.affectsTimers() && !mailbox.deleting;
    }

    public static void raiseLimit(ShardState state, Command.RaiseLimit command) {
        Mailbox mailbox = state.findForUpdate(command.mailboxId());
        if (mailbox != null) {
            mailbox.releaseMark = command.mark();
            mailbox.releaseLimitMs = Math.max(mailbox.releaseLimitMs, command.limitMs());
            // Each awaited input has then given a promise since the outage, and with it a reading of its clock.
            boolean isConfirmed = mailbox.provisionalSinceMs != 0
                    && command.limitMs() - mailbox.getToleranceMs() >= mailbox.provisionalSinceMs;
            if (isConfirmed) {
                ClockAligner.updateWallOffset(state, mailbox, true);
            }
            long limitMs = ProvisionalOffsets.restrictLimit(mailbox, command.limitMs());
            boolean hasEndedMark =
                    passMarks(state, mailbox, command.marks(), limitMs - mailbox.getToleranceMs(), command.mark());
            if (releaseEvents(state, mailbox, limitMs, TimeFlags.NO_MARK) || isConfirmed || hasEndedMark) {
                state.finishUpdate(mailbox);
            }
        }
    }

    /**
     * Adds {@code marks}, and ends each interval up to {@code frontierMs} with an event. The next event would otherwise mark later timers too.
     * Returns whether it has added an event.
     */
    static boolean passMarks(
            ShardState state, Mailbox mailbox, List<MarkInterval> marks, long frontierMs, int frontierMark) {
        if (marks.isEmpty() && mailbox.pendingMarks.isEmpty()) {
            return false;
        }
        mailbox.pendingMarks = mailbox.pendingMarks.addIntervals(marks, 0).removeEnded(mailbox.lastEventTimeMs);
        long nextOffset = mailbox.inbox.getNextOffset();
        for (MarkInterval interval : mailbox.pendingMarks.listIntervals(pending -> pending.untilMs() < frontierMs)) {
            releaseEvents(state, mailbox, interval.untilMs(), TimeFlags.NO_MARK);
            if (mailbox.lastEventTimeMs < interval.untilMs() && !mailbox.deleting) {
                addTick(state, mailbox, interval.untilMs(), frontierMark);
            }
        }
        return mailbox.inbox.getNextOffset() != nextOffset;
    }

    private static void addTick(ShardState state, Mailbox mailbox, long timeMs, int mark) {
        RunStamper stamper = RunStamper.createForMailbox(state, mailbox);
        stamper.addTick(mailbox, timeMs, mark);
        stamper.storeTimes(mailbox);
    }

    /** Precedes a change that must follow all acknowledged messages. */
    public static void releaseAllEvents(ShardState state, Mailbox mailbox) {
        Stage stage = mailbox.stage;
        if (stage != null) {
            long limitMs = Math.max(mailbox.releaseLimitMs, stage.getMaxMessageTimeMs());
            releaseEvents(state, mailbox, stage.getMaxTimeMs(), TimeFlags.createMark(Uncertainty.OUTAGE));
            // A postponement lets no time pass.
            mailbox.releaseLimitMs = state.getFormatVersion() >= 5 ? limitMs : mailbox.releaseLimitMs;
        }
    }

    private static boolean hasHoldingGroup(Mailbox mailbox) {
        for (Group group : mailbox.groups) {
            if (group.holdsEvents()) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether an event has got its offset. */
    static boolean releaseEvents(ShardState state, Mailbox mailbox, long limitMs, int mark) {
        mailbox.releaseLimitMs = Math.max(mailbox.releaseLimitMs, limitMs);
        Stage stage = mailbox.stage;
        if (stage == null || stage.getFirstTimeMs() > limitMs) {
            return false;
        }
        RunStamper stamper = RunStamper.createForMailbox(state, mailbox);
        EventTimes times = stamper.times;
        while (stage.getFirstTimeMs() <= limitMs) {
            StagedEvent event = stage.removeFirst();
            byte[] sender = event.sender().getBytes(StandardCharsets.UTF_8);
            if (event.isMessage()) {
                times.acceptedAtMs = event.acceptedAtMs();
                times.sentAtMs = event.sentAtMs();
                times.eventTimeMs = Math.max(event.timeMs(), stamper.lastEventTimeMs);
                times.flags = TimeFlags.addMark(event.flags(), mark);
                stamper.finishTimes(mailbox);
                mailbox.inbox.addMessage(times, event.sequence(), sender, event.body(), 0, event.body().length);
                mailbox.messageEndOffset = mailbox.inbox.getNextOffset();
            } else {
                if (state.getFormatVersion() >= 5
                        && mark == TimeFlags.NO_MARK
                        && needsTick(mailbox, event.timeMs(), stamper.lastEventTimeMs)) {
                    stamper.addTick(mailbox, event.timeMs(), mark);
                }
                mailbox.inbox.addPostponement(
                        event.acceptedAtMs(), SenderHash.hashName(sender), event.postponementMs());
            }
        }
        stamper.storeTimes(mailbox);
        mailbox.onEventsReleased();
        if (!hasHoldingGroup(mailbox)) {
            // The end of the update may discard them.
            state.listener.onMessagesAccepted(mailbox, 0);
        }
        return true;
    }
}
