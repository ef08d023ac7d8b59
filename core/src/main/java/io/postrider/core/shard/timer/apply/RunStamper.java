package io.postrider.core.shard.timer.apply;

import io.postrider.core.handler.SendStamp;
import io.postrider.core.mailbox.Channel;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.inbox.state.EventTimes;
import io.postrider.core.shard.timer.state.SenderClock;
import io.postrider.core.state.ShardState;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.model.EventRecord;
import io.postrider.protocol.model.SuppliedTimes;
import io.postrider.protocol.model.TimeFlags;
import io.postrider.protocol.model.Uncertainty;
import io.postrider.protocol.rpc.ClientTime;
import io.postrider.protocol.rpc.MessageRun;
import org.jspecify.annotations.Nullable;

/**
 * Computes the times of the messages of a run from their stamps. It changes no mailbox, so the leader's prediction and the applier
 * share it, and get the same records.
 */
public final class RunStamper {
    /** The bits that {@link Mode} takes in a prediction. */
    public static final int MODE_BITS = 2;

    public static final long MIN_TIME_MS = EventRecord.UNSTAMPED + 1;

    /** A message whose causes were late in this many successive mailboxes is circulating, and takes the present as its time. */
    private static final int MAX_LATE_HOP_COUNT = 16;

    /** Beyond this, {@code ctx.nowMs} follows a wall clock that has stepped back. */
    private static final int MAX_NOW_LEAD_MS = 2000;

    public final EventTimes times = new EventTimes();

    // The mailbox's values after the messages so far.
    public long lastEventTimeMs;
    public long lastNowMs;

    /** The last stamp that was read, on its sender's clock, or 0 if the message has none. */
    public long stampMs;

    private @Nullable SenderClock senderClock;
    private long watermarkMs;
    private boolean hasStamps;
    private Mode mode = Mode.UNTIMED;
    private boolean isLink;
    private long presentMs;
    private long wallClockMs;

    // The greatest mark of the events that the mailbox does not have yet, and the interval that the marked ones cover.
    private int passedMark;
    private long passedFromMs;
    private long passedUntilMs;

    public enum Mode {
        UNTIMED,
        /** A late message keeps its time, so the silences among such messages still count. */
        SOLE_INPUT,
        MERGING
    }

    /** {@code batchHasStamps} is false before format 4. */
    public void beginBatch(@Nullable SenderClock clock, long batchWatermarkMs, boolean batchHasStamps) {
        senderClock = clock;
        watermarkMs = batchWatermarkMs;
        hasStamps = batchHasStamps;
    }

    public Mode getMode(Mailbox mailbox) {
        if (!hasStamps || !mailbox.isTimed()) {
            return mailbox.stage == null ? Mode.UNTIMED : Mode.MERGING;
        }
        return mailbox.isMerging() ? Mode.MERGING : Mode.SOLE_INPUT;
    }

    /** Precedes the messages of the selected channel, which are accepted at these times of the shard's two clocks. */
    public void beginRun(Mailbox mailbox, long shardClockMs, long acceptedAtMs) {
        Mode runMode = getMode(mailbox);
        // Storing a reference in an old object costs a memory fence.
        if (mode != runMode) {
            mode = runMode;
        }
        isLink = hasStamps && mailbox.isSelectedChannelLink();
        presentMs = shardClockMs + mailbox.clockOffsetMs;
        wallClockMs = acceptedAtMs;
        times.setUnstamped(acceptedAtMs);
        loadTimes(mailbox);
    }

    public void loadTimes(Mailbox mailbox) {
        if (mode != Mode.UNTIMED) {
            passedMark = TimeFlags.NO_MARK;
            lastEventTimeMs = mailbox.lastEventTimeMs;
            lastNowMs = mailbox.lastNowMs;
        }
    }

    /** Returns whether the run at {@code position} may change the mailbox's clock or its channel's offset, or postpone timers. */
    public boolean needsAlignment(Mailbox mailbox, byte[] array, int position, long shardClockMs, long wallMs) {
        if (hasSuppliedTimes() || mailbox.hasSelectedSuppliedTimes() || relaysSuppliedTimes(mailbox, array, position)) {
            return true;
        }
        if (getMode(mailbox) == Mode.UNTIMED) {
            return false;
        }
        if (mailbox.provisionalSinceMs != 0 || needsCurrentReading(mailbox, shardClockMs, wallMs)) {
            return true;
        }
        long offsetMs = mailbox.getSelectedOffsetMs();
        long wallErrorMs = ClockAligner.measureWallErrorMs(mailbox, shardClockMs, wallMs);
        if (mailbox.isSelectedChannelLink()) {
            int stampPosition = findLastStamp(array, position, 0);
            return stampPosition >= 0
                    && (offsetMs == Channel.UNBOUND
                            || SendStamp.readLagMs(array, stampPosition) - mailbox.getSelectedChannel().lagMs > 0
                            || SendStamp.readSenderNowMs(array, stampPosition) + offsetMs
                                    > shardClockMs + mailbox.clockOffsetMs + ClockAligner.MAX_ERROR_MS
                            || ClockAligner.mustSetWallOffset(wallErrorMs, false));
        }
        SenderClock clock = senderClock;
        if (clock == null) {
            return ClockAligner.mustSetWallOffset(wallErrorMs, true);
        }
        return offsetMs == Channel.UNBOUND
                || clock.findBlock(array, position) != null
                || ClockAligner.measureErrorMs(
                                mailbox, clock.nowMs() + offsetMs, clock.getExactMinShardClockMs(), shardClockMs)
                        != 0
                || ClockAligner.mustSetWallOffset(wallErrorMs, clock.hasExactBound());
    }

    /**
     * Returns whether the batch was created for an earlier leader, and cannot show how long the mailbox's clock has stood still. Its
     * messages could follow the timers of later runs, so the client must repeat them in a new batch.
     */
    public boolean needsCurrentReading(Mailbox mailbox, long shardClockMs, long wallMs) {
        return senderClock != null
                && senderClock.isForEarlierLeader()
                && ClockAligner.hasWallError(mailbox, shardClockMs, wallMs);
    }

    /** Returns whether the batch is its channel's first and looks old, which another wall clock would explain too. It must not set the offset. */
    public boolean hasUnknownAge(Mailbox mailbox, long wallMs) {
        return senderClock != null
                && mailbox.getSelectedOffsetMs() == Channel.UNBOUND
                && (senderClock.hasUnknownAge()
                        || (senderClock.isForEarlierLeader()
                                && senderClock.measureAgeMs(wallMs, SenderClock.MAX_WALL_ERROR_MS) > 0));
    }

    boolean hasSuppliedTimes() {
        return senderClock != null && senderClock.hasSuppliedTimes();
    }

    public boolean relaysSuppliedTimes(Mailbox mailbox, byte[] array, int runPosition) {
        return hasStamps
                && mailbox.isSelectedChannelLink()
                && findLastStamp(array, runPosition, TimeFlags.SUPPLIED) >= 0;
    }

    /** Returns the position of the last stamp with all of {@code flags} in an outbox's run, or -1. */
    static int findLastStamp(byte[] array, int runPosition, int flags) {
        return findStamp(array, runPosition, flags, false);
    }

    static int findFirstStamp(byte[] array, int runPosition) {
        return findStamp(array, runPosition, 0, true);
    }

    private static int findStamp(byte[] array, int runPosition, int flags, boolean returnsFirst) {
        int stampPosition = -1;
        int position = runPosition + MessageRun.HEADER_BYTES;
        for (int remaining = LittleEndian.getInt(array, runPosition + MessageRun.MESSAGE_COUNT);
                remaining > 0 && !(returnsFirst && stampPosition >= 0);
                remaining--) {
            if (SendStamp.isPresent(array, position + Integer.BYTES)
                    && (SendStamp.readFlags(array, position + Integer.BYTES) & flags) == flags) {
                stampPosition = position + Integer.BYTES;
            }
            position += Integer.BYTES + LittleEndian.getInt(array, position);
        }
        return stampPosition;
    }

    /** Returns the size of the stamp of the message whose content starts at {@code position}. */
    public int measureStamp(byte[] array, int position) {
        if (isLink) {
            return SendStamp.measureEncoded(array, position);
        }
        return senderClock == null ? 0 : ClientTime.STAMP_BYTES;
    }

    /** Sets the event time of that message, and returns false if the mailbox needs none. */
    public boolean readStamp(Mailbox mailbox, byte[] array, int position) {
        if (senderClock != null && senderClock.hasSuppliedTimes()) {
            readSuppliedTime(mailbox, LittleEndian.getInt(array, position), senderClock.nowMs());
            return true;
        }
        if (mode == Mode.UNTIMED) {
            return false;
        }
        stampMs = 0;
        times.flags = 0;
        if (isLink) {
            readSendStamp(mailbox, array, position);
        } else if (senderClock != null) {
            stampMs = ClientTime.expandStamp(LittleEndian.getInt(array, position), senderClock.nowMs());
            times.eventTimeMs = stampMs + mailbox.getSelectedOffsetMs();
            // A handler can take back an alarm that this message would have prevented.
            boolean isLate = isProvisional(mailbox)
                    ? times.eventTimeMs < mailbox.provisionalSinceMs
                    : times.eventTimeMs < lastEventTimeMs
                            && times.eventTimeMs < lastEventTimeMs - mailbox.getToleranceMs();
            times.sentAtMs = isLate ? times.eventTimeMs + mailbox.wallOffsetMs : SuppliedTimes.NONE;
        } else {
            times.flags = watermarkMs == 0 ? 0 : TimeFlags.FROM_RUN;
            times.eventTimeMs = watermarkMs == 0 ? presentMs : watermarkMs + mailbox.clockOffsetMs;
        }
        if (mode == Mode.MERGING || (times.flags & TimeFlags.FROM_RUN) != 0) {
            times.eventTimeMs = Math.max(times.eventTimeMs, lastEventTimeMs);
        }
        if (isProvisional(mailbox)) {
            times.eventTimeMs = Math.max(times.eventTimeMs, mailbox.provisionalSinceMs);
        }
        times.eventTimeMs = Math.max(times.eventTimeMs, MIN_TIME_MS);
        return true;
    }

    private boolean isProvisional(Mailbox mailbox) {
        return mode == Mode.MERGING && mailbox.provisionalSinceMs != 0 && mailbox.getSelectedChannel().isProvisional;
    }

    /** A client that has restarted, or whose clock is wrong, cannot refuse every bad time. Its message is kept, at the nearest valid time. */
    private void readSuppliedTime(Mailbox mailbox, int stamp, long batchWallMs) {
        times.sentAtMs = SuppliedTimes.expandStamp(stamp, batchWallMs);
        times.flags = TimeFlags.SUPPLIED;
        mailbox.recordSelectedStamp(Math.min(times.sentAtMs, batchWallMs + SuppliedTimes.MAX_LEAD_MS));
        stampMs = mailbox.getSelectedChannel().getLastStampMs();
        times.eventTimeMs = Math.max(stampMs + mailbox.getSelectedOffsetMs(), MIN_TIME_MS);
        rewindTime(mailbox, times.eventTimeMs);
        times.eventTimeMs = Math.max(times.eventTimeMs, mode == Mode.MERGING ? lastEventTimeMs : MIN_TIME_MS);
    }

    /** A mailbox has not awaited a first upload, or one after {@code maxLagMs}. It sorts its inputs again from the start of that upload. */
    public void rewindTime(Mailbox mailbox, long timeMs) {
        long limitMs = timeMs + mailbox.getToleranceMs();
        if (Math.max(lastEventTimeMs, mailbox.releaseLimitMs) > limitMs) {
            lastEventTimeMs = Math.min(lastEventTimeMs, timeMs);
            lastNowMs = Math.min(lastNowMs, timeMs + mailbox.wallOffsetMs);
            mailbox.releaseLimitMs = Math.min(mailbox.releaseLimitMs, limitMs);
        }
    }

    /** Time must advance along a cycle, so each relay adds the delay of a message, up to its tolerance. */
    private void readSendStamp(Mailbox mailbox, byte[] array, int position) {
        int flags = TimeFlags.FROM_RUN;
        long timeMs = lastEventTimeMs;
        if (SendStamp.isPresent(array, position)) {
            flags = SendStamp.readFlags(array, position);
            stampMs = SendStamp.readTimeMs(array, position);
            timeMs = stampMs + mailbox.getSelectedOffsetMs();
            timeMs = Math.max(timeMs, Math.min(presentMs, timeMs + mailbox.getLookaheadMs()));
            if ((flags & TimeFlags.SUPPLIED) != 0) {
                mailbox.rewindSelectedStamp(stampMs);
                rewindTime(mailbox, timeMs);
            }
        }
        int lateHopCount = presentMs - timeMs > mailbox.getToleranceMs() ? TimeFlags.getLateHopCount(flags) + 1 : 0;
        int mark = TimeFlags.forwardMark(flags);
        int origin = flags & (TimeFlags.FROM_RUN | TimeFlags.SUPPLIED);
        if (lateHopCount >= MAX_LATE_HOP_COUNT) {
            mark = (origin & TimeFlags.FROM_RUN) == 0
                    ? Math.max(mark, TimeFlags.createMark(Uncertainty.BUSY_CYCLE))
                    : mark;
            timeMs = presentMs;
            lateHopCount = 0;
        }
        boolean hasSendTime = lateHopCount == 0 && timeMs >= presentMs;
        times.eventTimeMs = timeMs;
        times.flags = mark
                | (hasSendTime ? 0 : origin)
                | (mailbox.feedsTimers() ? TimeFlags.encodeLateHopCount(lateHopCount) : 0);
    }

    /** Completes the times of an event that gets its offset now. */
    public void finishTimes(Mailbox mailbox) {
        if (mode == Mode.MERGING) {
            times.flags = TimeFlags.addMark(times.flags, mailbox.getMark(lastEventTimeMs));
        }
        long nowMs =
                (times.flags & TimeFlags.FROM_RUN) == 0 ? times.eventTimeMs + mailbox.wallOffsetMs : times.acceptedAtMs;
        times.runnableAtMs = Math.max(presentMs, times.eventTimeMs);
        setNowMs(mailbox, nowMs);
    }

    void setNowMs(Mailbox mailbox, long nowMs) {
        if (!mailbox.pendingMarks.isEmpty()) {
            times.flags =
                    TimeFlags.addMark(times.flags, mailbox.pendingMarks.findMark(lastEventTimeMs, times.eventTimeMs));
        }
        if (TimeFlags.getMark(times.flags) != TimeFlags.NO_MARK) {
            passedFromMs = passedMark == TimeFlags.NO_MARK ? lastEventTimeMs : passedFromMs;
            passedUntilMs = Math.max(lastEventTimeMs, times.eventTimeMs);
            passedMark = Math.max(passedMark, TimeFlags.getMark(times.flags));
        }
        times.nowMs = lastNowMs > wallClockMs + MAX_NOW_LEAD_MS ? nowMs : Math.max(nowMs, lastNowMs);
        times.lagMs = mailbox.feedsTimers() || mailbox.hasHadSuppliedTimes ? mailbox.lagMs : 0;
        lastNowMs = times.nowMs;
        lastEventTimeMs = Math.max(lastEventTimeMs, times.eventTimeMs);
    }

    /** Adds a tick between the events of a stamper from {@link #createForMailbox}. */
    void addTick(Mailbox mailbox, long timeMs, int mark) {
        times.acceptedAtMs = wallClockMs;
        times.sentAtMs = SuppliedTimes.NONE;
        times.eventTimeMs = timeMs;
        times.flags = mark;
        finishTimes(mailbox);
        mailbox.inbox.addTick(times, timeMs, Uncertainty.NONE);
    }

    /** Gives the mailbox the times of the events so far. */
    public void storeTimes(Mailbox mailbox) {
        if (mode != Mode.UNTIMED) {
            if (passedMark != TimeFlags.NO_MARK && mailbox.feedsTimers()) {
                mailbox.passedMarks = mailbox.passedMarks.addInterval(passedMark, passedFromMs, passedUntilMs);
            }
            passedMark = TimeFlags.NO_MARK;
            if (!mailbox.pendingMarks.isEmpty()) {
                mailbox.pendingMarks = mailbox.pendingMarks.removeEnded(lastEventTimeMs);
            }
            mailbox.lastEventTimeMs = lastEventTimeMs;
            mailbox.lastNowMs = lastNowMs;
        }
    }

    /** Returns a stamper for a tick or for staged events. */
    public static RunStamper createForMailbox(ShardState state, Mailbox mailbox) {
        RunStamper stamper = new RunStamper();
        stamper.mode = mailbox.isMerging() ? Mode.MERGING : Mode.SOLE_INPUT;
        stamper.presentMs = state.clockMs + mailbox.clockOffsetMs;
        stamper.wallClockMs = state.timeMs;
        stamper.times.acceptedAtMs = state.timeMs;
        stamper.lastEventTimeMs = mailbox.lastEventTimeMs;
        stamper.lastNowMs = mailbox.lastNowMs;
        return stamper;
    }
}
