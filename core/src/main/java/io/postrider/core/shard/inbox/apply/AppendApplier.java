package io.postrider.core.shard.inbox.apply;

import io.postrider.core.handler.Effect;
import io.postrider.core.handler.SendStamp;
import io.postrider.core.mailbox.Channel;
import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.Outbox;
import io.postrider.core.mailbox.Prefetcher;
import io.postrider.core.shard.inbox.state.EventTimes;
import io.postrider.core.shard.lifecycle.apply.DeletionDrain;
import io.postrider.core.shard.lifecycle.apply.GroupLifecycle;
import io.postrider.core.shard.outbox.state.Route;
import io.postrider.core.shard.recovery.apply.RecoveryApplier;
import io.postrider.core.shard.subscription.apply.SubscriptionApplier;
import io.postrider.core.shard.timer.apply.ClockAligner;
import io.postrider.core.shard.timer.apply.RunStamper;
import io.postrider.core.shard.timer.apply.StageApplier;
import io.postrider.core.shard.timer.apply.SuppliedBlocks;
import io.postrider.core.shard.timer.state.BlockReport;
import io.postrider.core.shard.timer.state.SenderClock;
import io.postrider.core.state.Command;
import io.postrider.core.state.ShardListener;
import io.postrider.core.state.ShardState;
import io.postrider.protocol.codec.ByteReader;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.SenderIdentity;
import io.postrider.protocol.model.SuppliedTimes;
import io.postrider.protocol.model.TimeFlags;
import io.postrider.protocol.rpc.ClientTime;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.DataResponse.Reason;
import io.postrider.protocol.rpc.DataResponse.RunRefusal;
import io.postrider.protocol.rpc.MessageRun;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Accepts each message that has its channel's next sequence number. This decision keeps promises P1 and P2.
 *
 * <p>Commits of runs on predicted messages follow those messages in the log. If the decision differs from the prediction,
 * the groups get new versions, so that no replica applies such a commit.
 */
public final class AppendApplier {
    private static final DataResponse.Appended ALL_ACCEPTED = new DataResponse.Appended(List.of());

    private static final int PREFETCH_BYTES = 64 << 10;
    private static final long NOT_PREDICTED = -1;

    private final ShardState state;
    private final GroupLifecycle groups;
    private final Prefetcher prefetcher = new Prefetcher();
    private final RunStamper stamper = new RunStamper();
    private final int[] runPositions = new int[Prefetcher.BATCH_SIZE];
    private final long[] mailboxIds = new long[Prefetcher.BATCH_SIZE];

    // The prediction for the current run.
    private long predictedOffset;
    private long predictedTimeMs;
    private long predictedClockMs;
    private int predictedMode;

    private @Nullable SenderClock senderClock;

    public AppendApplier(ShardState state, GroupLifecycle groups) {
        this.groups = groups;
        this.state = state;
    }

    /** Applies runs whose layout the leader has validated. */
    public DataResponse.Appended apply(Command.AppendRuns command) {
        Slice runs = command.runs();
        String device = command.device();
        senderClock = command.senderClock();
        stamper.beginBatch(senderClock, command.watermarkMs(), state.getFormatVersion() >= 4);
        int modeBits = state.getFormatVersion() >= 4 ? RunStamper.MODE_BITS : 0;
        Command.Prediction prediction = command.prediction();
        ByteReader firstOffsets = prediction == null ? null : new ByteReader(prediction.firstOffsets());
        predictedTimeMs = prediction == null ? 0 : prediction.timeMs();
        predictedClockMs = prediction == null ? 0 : prediction.clockMs();
        byte[] array = runs.array();
        int end = runs.offset() + runs.length();
        List<RunRefusal> refusals = null;
        int prefetchedPosition = 0;
        @Nullable Mailbox[] mailboxes = new Mailbox[Prefetcher.BATCH_SIZE];
        for (int position = runs.offset(), runIndex = 0; position < end; ) {
            int count = 0;
            // Each run's position depends on the previous run's content, so without this every run would stall.
            int prefetchEnd = Math.min(end, position + PREFETCH_BYTES);
            prefetcher.checksum += Slice.prefetchBytes(array, Math.max(position, prefetchedPosition), prefetchEnd);
            prefetchedPosition = prefetchEnd;
            for (; position < end && count < mailboxes.length; position = MessageRun.findEnd(array, position)) {
                mailboxIds[count] = LittleEndian.getLong(array, position + MessageRun.MAILBOX_ID);
                runPositions[count++] = position;
            }
            state.findAllForUpdate(mailboxIds, count, mailboxes);
            prefetcher.prefetchChannels(mailboxes, array, runPositions, count);
            // The leader has already stored the messages that it predicted.
            if (prediction == null || state.listener == ShardListener.NONE) {
                prefetcher.prefetchRings(mailboxes, count);
            }
            for (int index = 0; index < count; index++) {
                long predicted = firstOffsets == null ? 0 : firstOffsets.readVarLong();
                predictedMode = (int) predicted & ((1 << modeBits) - 1);
                predictedOffset = (predicted >>> modeBits) - 1;
                RunRefusal refusal =
                        applyRun(state.prepareUpdate(mailboxes[index]), array, runPositions[index], runIndex++, device);
                if (refusal != null) {
                    refusals = refusals == null ? new ArrayList<>() : refusals;
                    refusals.add(refusal);
                }
            }
        }
        return refusals == null ? ALL_ACCEPTED : new DataResponse.Appended(refusals);
    }

    /** Delivers the route's last entry if its destination is in this shard and has accepted all earlier ones. */
    public boolean tryDeliverLastSend(Mailbox source, Route route) {
        Mailbox destination = state.findForUpdate(route.destinationId);
        Outbox outbox = source.getOrCreateOutbox();
        long sequence = route.deliveredSequence + route.entries.size();
        if (destination == null
                || route.firstUncertainSequence != 0
                || destination.deleting
                || !outbox.isReleased(route.entries.getLast())
                || !destination.selectChannel(route.channelId)
                || destination.getSelectedSequence() != sequence - 1
                || isBacklogFull(destination)
                || isStageFull(destination)) {
            return false;
        }
        Effect.Send send = (Effect.Send) route.entries.getLast().effect();
        byte[] body = send.body();
        boolean mayRepeat = outbox.isInDoubt(route.entries.getLast().causeOffset());
        while (!route.entries.isEmpty()) {
            outbox.completeSend(route);
        }
        acceptSend(source, send, destination, sequence);
        destination.recordChannelChange(route.channelId);
        if (mayRepeat) {
            StageApplier.releaseAllEvents(state, destination);
            RecoveryApplier.recordLocalRepeat(destination, outbox);
        }
        recordLastMessage(destination);
        state.listener.onSendDelivered(source, route, destination, body.length);
        state.listener.onMessagesAccepted(destination, 1);
        return true;
    }

    private void acceptSend(Mailbox source, Effect.Send send, Mailbox destination, long sequence) {
        byte[] body = send.body();
        stamper.beginBatch(null, 0, state.getFormatVersion() >= 4);
        destination.hasHadSuppliedTimes |= send.stamp() != null && (send.stamp().flags() & TimeFlags.SUPPLIED) != 0;
        byte[] stamp = SendStamp.encodeAlone(
                destination.isTimed() ? send.stamp() : null, state.clockMs + source.clockOffsetMs);
        if (SendStamp.isPresent(stamp, Integer.BYTES)) {
            ClockAligner.alignLink(state, destination, stamp, Integer.BYTES);
        }
        stamper.beginRun(destination, state.clockMs, state.timeMs);
        acceptMessage(destination, stamp, Integer.BYTES, sequence, body, 0, body.length, false);
        stamper.storeTimes(destination);
    }

    private @Nullable RunRefusal applyRun(
            @Nullable Mailbox mailbox, byte[] array, int position, int runIndex, String device) {
        if (mailbox == null) {
            long mailboxId = LittleEndian.getLong(array, position + MessageRun.MAILBOX_ID);
            return state.reservations.containsKey(mailboxId)
                    ? new RunRefusal(runIndex, Reason.NOT_ARRIVED, 0, null)
                    : new RunRefusal(runIndex, Reason.NOT_HERE, 0, state.findHint(mailboxId));
        }
        int channelId = LittleEndian.getInt(array, position + MessageRun.CHANNEL_ID);
        if (!mailbox.selectChannel(channelId) || !mailbox.mayUseSelectedChannel(device)) {
            checkPrediction(mailbox, false);
            return new RunRefusal(runIndex, Reason.UNKNOWN_CHANNEL, 0, null);
        }
        long previousSequence = mailbox.getSelectedSequence();

        boolean startsAsPredicted = predictedOffset == mailbox.inbox.getNextOffset()
                && stamper.getMode(mailbox).ordinal() == predictedMode
                && LittleEndian.getLong(array, position + MessageRun.FIRST_SEQUENCE) == previousSequence + 1
                && !mailbox.hasPendingStop();
        Reason reason = acceptMessages(mailbox, array, position, startsAsPredicted);
        if (mailbox.getSelectedSequence() != previousSequence) {
            mailbox.recordChannelChange(channelId);
            RecoveryApplier.checkRepeats(state, mailbox, channelId, previousSequence);
            recordLastMessage(mailbox);
            state.listener.onMessagesAccepted(mailbox, (int) (mailbox.getSelectedSequence() - previousSequence));
        }
        checkPrediction(mailbox, startsAsPredicted && reason == null && mailbox.stage == null);
        if (isBacklogFull(mailbox) && state.getFormatVersion() >= 3) {
            SubscriptionApplier.endLaggingTails(state, mailbox);
        }
        if (reason == null && LittleEndian.getLong(array, position + MessageRun.FIRST_SEQUENCE) <= previousSequence) {
            return new RunRefusal(runIndex, Reason.REPEATED, previousSequence, null);
        }
        return reason == null ? null : new RunRefusal(runIndex, reason, mailbox.getSelectedSequence(), null);
    }

    private void recordLastMessage(Mailbox mailbox) {
        mailbox.lastMessageAtMs = state.timeMs;
        mailbox.lastMessageClockMs = state.clockMs;
        if (mailbox.stage != null) {
            state.heap.measureIfResized(mailbox);
        }
        if (state.getFormatVersion() >= 3) {
            mailbox.messageEndOffset = mailbox.inbox.getNextOffset();
        }
    }

    private void checkPrediction(Mailbox mailbox, boolean isCorrect) {
        if (predictedOffset != NOT_PREDICTED && !isCorrect) {
            state.listener.onPredictionFailed(mailbox);
            for (Group group : mailbox.groups) {
                groups.invalidateRuns(group);
            }
            state.listener.onMailboxChanged(mailbox);
        }
    }

    private @Nullable Reason acceptMessages(Mailbox mailbox, byte[] array, int runPosition, boolean isPredicted) {
        long sequence = LittleEndian.getLong(array, runPosition + MessageRun.FIRST_SEQUENCE);
        if (sequence > mailbox.getSelectedSequence() + 1) {
            return Reason.SEQUENCE_GAP;
        }
        // The leader predicts no run that needs this.
        boolean needsAlignment =
                !isPredicted && stamper.needsAlignment(mailbox, array, runPosition, state.clockMs, state.timeMs);
        if (needsAlignment) {
            if (stamper.hasUnknownAge(mailbox, state.timeMs)) {
                return Reason.THROTTLED;
            }
            mailbox.hasHadSuppliedTimes |= stamper.relaysSuppliedTimes(mailbox, array, runPosition);
            ClockAligner.alignRun(state, mailbox, senderClock, array, runPosition);
            if (stamper.needsCurrentReading(mailbox, state.clockMs, state.timeMs)) {
                return Reason.THROTTLED;
            }
        }
        stamper.beginRun(
                mailbox, isPredicted ? predictedClockMs : state.clockMs, isPredicted ? predictedTimeMs : state.timeMs);
        boolean mayFollowBlock = needsAlignment && sequence > mailbox.getSelectedSequence();
        Reason reason = null;
        int position = runPosition + MessageRun.HEADER_BYTES;
        for (int remaining = LittleEndian.getInt(array, runPosition + MessageRun.MESSAGE_COUNT);
                remaining > 0;
                remaining--, sequence++) {
            int stampPosition = position + Integer.BYTES;
            int bodyPosition = stampPosition + stamper.measureStamp(array, stampPosition);
            position = stampPosition + LittleEndian.getInt(array, position);
            if (sequence > mailbox.getSelectedSequence()) {
                reason = findRefusalReason(mailbox);
                if (reason != null) {
                    break;
                }
                if (mayFollowBlock && senderClock != null) {
                    mayFollowBlock = false;
                    if (mailbox.getSelectedChannel().isSuspended()) {
                        SuppliedBlocks.endSuspension(
                                state,
                                mailbox,
                                Math.min(
                                        state.timeMs + SuppliedTimes.MAX_LEAD_MS,
                                        SuppliedTimes.expandStamp(
                                                LittleEndian.getInt(array, stampPosition), senderClock.nowMs())));
                        stamper.loadTimes(mailbox);
                    }
                    ClientTime.Block block = senderClock.findBlock(array, runPosition);
                    if (block != null) {
                        applyBlock(mailbox, block.blockedMs(), block.endMs(), array, stampPosition);
                    }
                }
                acceptMessage(
                        mailbox,
                        array,
                        stampPosition,
                        sequence,
                        array,
                        bodyPosition,
                        position - bodyPosition,
                        isPredicted);
                if (mailbox.hasSelectedDigest(state.getFormatVersion())) {
                    mailbox.digestMessage(array, bodyPosition, position - bodyPosition);
                }
            }
        }
        stamper.storeTimes(mailbox);
        return reason;
    }

    private @Nullable Reason findRefusalReason(Mailbox mailbox) {
        if (mailbox.deleting && DeletionDrain.refusesSender(mailbox, mailbox.getSelectedSender())) {
            return Reason.DELETING;
        }
        if (isBacklogFull(mailbox) || isStageFull(mailbox)) {
            state.listener.onMessagesRefused(mailbox);
            return Reason.BACKLOG_FULL;
        }
        return null;
    }

    /** Postpones the timers of the selected channel's sender ahead of the message with the stamp at {@code position}. */
    private void applyBlock(Mailbox mailbox, long blockedMs, long endStampMs, byte[] array, int position) {
        stamper.readStamp(mailbox, array, position);
        Channel channel = mailbox.getSelectedChannel();
        if (channel.measureNewBlockMs(blockedMs) > 0) {
            long timeMs = stamper.times.eventTimeMs;
            stamper.storeTimes(mailbox);
            ClockAligner.applyBlock(
                    state,
                    mailbox,
                    channel,
                    BlockReport.of(blockedMs, endStampMs, channel.getOffsetMs(), timeMs, timeMs));
            stamper.loadTimes(mailbox);
        } else if ((stamper.times.flags & TimeFlags.SUPPLIED) != 0) {
            SuppliedBlocks.lowerLag(state, mailbox, channel, blockedMs);
        }
    }

    /** Gives the selected channel's next message its offset, or stages it. */
    private void acceptMessage(
            Mailbox mailbox,
            byte[] stamp,
            int stampPosition,
            long sequence,
            byte[] body,
            int bodyPosition,
            int length,
            boolean isPredicted) {
        EventTimes times = stamper.times;
        if (stamper.readStamp(mailbox, stamp, stampPosition)) {
            boolean hasMark = TimeFlags.getMark(times.flags) != TimeFlags.NO_MARK;
            long previousStampMs = hasMark ? mailbox.getSelectedChannel().getLastStampMs() : 0;
            if (mailbox.isSelectedChannelLink() && stamper.stampMs != 0) {
                mailbox.getSelectedChannel().mark = TimeFlags.getMark(times.flags);
                if (!isPredicted) {
                    applyBlock(mailbox, SendStamp.readLagMs(stamp, stampPosition), 0, stamp, stampPosition);
                }
            }
            // A block begins after the previous stamp.
            mailbox.recordSelectedStamp(stamper.stampMs);
            if (mailbox.isMerging() && StageApplier.mustStage(mailbox, times.eventTimeMs, stamper.lastEventTimeMs)) {
                if (hasMark && state.getFormatVersion() >= 5) {
                    // The messages of other senders can run the timers that are due before this one.
                    mailbox.pendingMarks = mailbox.pendingMarks.addInterval(
                            TimeFlags.getMark(times.flags),
                            previousStampMs + mailbox.getSelectedOffsetMs(),
                            times.eventTimeMs);
                }
                StageApplier.stageMessage(state, mailbox, times, sequence, body, bodyPosition, length);
                return;
            }
            stamper.finishTimes(mailbox);
        }
        if (isPredicted && mailbox.inbox.hasPredictions()) {
            mailbox.acceptPredictedMessage(length + times.getExtensionLength());
        } else {
            mailbox.acceptMessage(times, sequence, body, bodyPosition, length);
        }
    }

    /** The awaited input has no staged message, so it passes. Its messages and the stage must leave a cycle room to drain. */
    private boolean isStageFull(Mailbox mailbox) {
        return mailbox.stage != null
                && mailbox.getStagedBytes() >= state.limits.maxBacklogBytes() / 2
                && StageApplier.hasStagedEvent(mailbox, mailbox.getSelectedChannel());
    }

    /** Outboxes may use twice the limit, so that outside senders stop first and a cycle of mailboxes can drain. */
    private boolean isBacklogFull(Mailbox mailbox) {
        long limit = state.limits.maxBacklogBytes();
        return mailbox.inbox.getByteCount() >= limit
                && (mailbox.getSelectedSender().kind() != SenderIdentity.Kind.OUTBOX
                        || mailbox.inbox.isFullForOutboxes(limit));
    }
}
