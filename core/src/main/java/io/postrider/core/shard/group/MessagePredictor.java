package io.postrider.core.shard.group;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.Prefetcher;
import io.postrider.core.shard.term.EntryBuffer;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.shard.timer.apply.ClockAligner;
import io.postrider.core.shard.timer.apply.RunStamper;
import io.postrider.core.shard.timer.state.SenderClock;
import io.postrider.core.state.Command;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.model.EventRecord;
import io.postrider.protocol.rpc.MessageRun;
import org.jspecify.annotations.Nullable;

/**
 * Predicts the offsets at which proposed messages will be accepted, so that handlers can run before the log has them.
 *
 * <p>Every replica checks a prediction when it applies the messages, so a wrong one only costs time. To keep those rare, a
 * mailbox gets none while any other command that may affect its events is unapplied. See journal/design/predicted-messages.md.
 */
public final class MessagePredictor implements EntryBuffer.Predictor {
    private final Leadership leadership;
    private final HandlerScheduler scheduler;
    private final Prefetcher prefetcher = new Prefetcher();
    private final RunStamper stamper = new RunStamper();
    private final int[] runPositions = new int[Prefetcher.BATCH_SIZE + 1];
    private final long[] mailboxIds = new long[Prefetcher.BATCH_SIZE];

    /** The barrier of a mailbox that is added now. The term's first entry may add failover events. */
    private long absentMailboxBarrier = 1;

    /** The barrier of all mailboxes. */
    private long shardBarrier;

    public MessagePredictor(Leadership leadership, HandlerScheduler scheduler) {
        this.leadership = leadership;
        this.scheduler = scheduler;
    }

    @Override
    public @Nullable Command predictCommand(Command command) {
        switch (command) {
            case Command.AppendRuns append -> {
                // Senders that are slowed wait for throughput, which the extra pass over their messages would lower.
                if (!leadership.entries.isThrottling()) {
                    return predictRuns(append);
                }
                shardBarrier = leadership.entries.getStartedEntryCount();
            }
            case Command.ApplyOperation apply ->
                apply.group().items().forEach(item -> suspendPredictions(item.mailboxId()));
            case Command.Commit commit when commit.deliversLocally() -> suspendDestinations(commit);
            case Command.Tick tick -> suspendPredictions(tick.mailboxId());
            case Command.AlignClock align -> suspendPredictions(align.mailboxId());
            case Command.ConfirmClock confirm -> suspendPredictions(confirm.mailboxId());
            case Command.EndHandOver end -> suspendPredictions(end.mailboxId());
            case Command.ExtendSuspension extend -> suspendPredictions(extend.mailboxId());
            case Command.ReleaseStage release -> suspendPredictions(release.mailboxId());
            case Command.RecordClientClose close -> suspendPredictions(close.mailboxId());
            case Command.RecordTimeout timeout -> suspendPredictions(timeout.mailboxId());
            case Command.RecordDownstreamTimeout timeout -> suspendPredictions(timeout.mailboxId());
            case Command.RegisterClient register ->
                register.registration().channels().forEach(key -> suspendPredictions(key.mailboxId()));
            case Command.Depart depart -> suspendPredictions(depart.mailboxId());
            default -> {}
        }
        return null;
    }

    @Override
    public boolean tryStartHandlers(long maxDurationNs) {
        return scheduler.tryStartBatch(maxDurationNs);
    }

    /** Returns false only if all unapplied messages of the mailbox are predicted, and thus known to the scheduler. */
    public boolean isSuspended(Mailbox mailbox) {
        return Math.max(shardBarrier, mailbox.predictionBarrier) > leadership.entries.getAppliedEntryCount();
    }

    /** Predicts nothing for the mailbox until the commands proposed so far have applied. */
    private void suspendPredictions(@Nullable Mailbox mailbox) {
        if (mailbox == null) {
            absentMailboxBarrier = leadership.entries.getStartedEntryCount();
        } else {
            mailbox.predictionBarrier = leadership.entries.getStartedEntryCount();
        }
    }

    private void suspendPredictions(long mailboxId) {
        suspendPredictions(leadership.state.findMailbox(mailboxId));
    }

    private void suspendDestinations(Command.Commit commit) {
        Mailbox source = leadership.state.findMailbox(commit.run().mailboxId());
        for (int index = 0; source != null && index < commit.effects().size(); index++) {
            Mailbox destination =
                    leadership.state.findDestination(source, commit.effects().get(index));
            if (destination != null) {
                suspendPredictions(destination);
            }
        }
    }

    public void onMailboxAdded(Mailbox mailbox) {
        mailbox.predictionBarrier = absentMailboxBarrier;
    }

    public void onPredictionFailed(Mailbox mailbox) {
        mailbox.discardPredictions();
        suspendPredictions(mailbox);
    }

    private @Nullable Command predictRuns(Command.AppendRuns append) {
        byte[] array = append.runs().array();
        int end = append.runs().offset() + append.runs().length();
        long timeMs = leadership.context.loop().getWallClockMs();
        ByteWriter firstOffsets = new ByteWriter(16 + append.runs().length() / 32);
        SenderClock clock = append.senderClock();
        long shardClockMs = leadership.clock.getNowMs();
        stamper.beginBatch(clock, append.watermarkMs(), true);
        boolean hasPrediction = false;
        @Nullable Mailbox[] mailboxes = new Mailbox[Prefetcher.BATCH_SIZE];
        for (int position = append.runs().offset(); position < end; ) {
            int count = 0;
            for (; position < end && count < mailboxes.length; position = MessageRun.findEnd(array, position)) {
                mailboxIds[count] = LittleEndian.getLong(array, position + MessageRun.MAILBOX_ID);
                runPositions[count++] = position;
            }
            runPositions[count] = position;
            leadership.state.findMailboxes(mailboxIds, count, mailboxes);
            prefetcher.prefetchChannels(mailboxes, array, runPositions, count);
            prefetcher.prefetchRings(mailboxes, count);
            for (int index = 0; index < count; index++) {
                Mailbox mailbox = mailboxes[index];
                if (mailbox != null
                        && isPredictable(mailbox, append, runPositions[index], runPositions[index + 1])
                        && areTimesPredictable(mailbox, array, runPositions[index], shardClockMs, timeMs)) {
                    long predicted = mailbox.inbox.getPredictedOffset() + 1;
                    firstOffsets.writeVarLong((predicted << RunStamper.MODE_BITS)
                            | stamper.getMode(mailbox).ordinal());
                    stamper.beginRun(mailbox, shardClockMs, timeMs);
                    predictRun(mailbox, array, runPositions[index], runPositions[index + 1]);
                    hasPrediction = true;
                } else {
                    firstOffsets.writeVarLong(0);
                    suspendPredictions(mailbox);
                }
            }
        }
        return hasPrediction
                ? new Command.AppendRuns(
                        append.runs(),
                        append.device(),
                        new Command.Prediction(timeMs, firstOffsets.toSlice(), shardClockMs),
                        clock,
                        append.watermarkMs())
                : null;
    }

    /** Selects the run's channel, and returns whether the mailbox will accept the whole run for its groups. */
    private boolean isPredictable(Mailbox mailbox, Command.AppendRuns append, int position, int end) {
        byte[] array = append.runs().array();
        int messageCount = LittleEndian.getInt(array, position + MessageRun.MESSAGE_COUNT);
        return !isSuspended(mailbox)
                && mailbox.hasGroups()
                && !mailbox.hasPendingStop()
                // Its run for a message that is never saved could leave a trace.
                && !mailbox.hasJavaGroup()
                && mailbox.selectChannel(LittleEndian.getInt(array, position + MessageRun.CHANNEL_ID))
                && mailbox.mayUseSelectedChannel(append.device())
                && mailbox.getPredictedSequence() + 1
                        == LittleEndian.getLong(array, position + MessageRun.FIRST_SEQUENCE)
                && fitsBacklog(
                        mailbox,
                        end
                                - position
                                + (long) messageCount
                                        * (mailbox.getRecordOverheadBytes() + EventRecord.FULL_STAMP_BYTES));
    }

    /** Returns false if the run may be staged, or may change a clock or a timer. */
    private boolean areTimesPredictable(Mailbox mailbox, byte[] array, int position, long shardClockMs, long timeMs) {
        boolean mayBeStaged = mailbox.isMerging()
                && (mailbox.stage != null
                        || shardClockMs + mailbox.clockOffsetMs + ClockAligner.MAX_ERROR_MS
                                > mailbox.getExpectedLimitMs());
        return !mayBeStaged && !stamper.needsAlignment(mailbox, array, position, shardClockMs, timeMs);
    }

    private boolean fitsBacklog(Mailbox mailbox, long byteCount) {
        return mailbox.inbox.getPredictedByteCount() + byteCount
                < leadership.context.getLimits().maxBacklogBytes();
    }

    private void predictRun(Mailbox mailbox, byte[] array, int runPosition, int end) {
        if (mailbox.inbox.hasPredictions()) {
            stamper.lastEventTimeMs = mailbox.predictedEventTimeMs;
            stamper.lastNowMs = mailbox.predictedNowMs;
        }
        for (int position = runPosition + MessageRun.HEADER_BYTES; position < end; ) {
            int stampPosition = position + Integer.BYTES;
            int bodyPosition = stampPosition + stamper.measureStamp(array, stampPosition);
            position = stampPosition + LittleEndian.getInt(array, position);
            if (stamper.readStamp(mailbox, array, stampPosition)) {
                stamper.finishTimes(mailbox);
            }
            mailbox.predictMessage(stamper.times, array, bodyPosition, position - bodyPosition);
        }
        mailbox.predictedEventTimeMs = stamper.lastEventTimeMs;
        mailbox.predictedNowMs = stamper.lastNowMs;
        scheduler.schedule(mailbox);
    }
}
