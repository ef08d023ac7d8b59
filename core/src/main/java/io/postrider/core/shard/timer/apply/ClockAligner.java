package io.postrider.core.shard.timer.apply;

import io.postrider.core.handler.SendStamp;
import io.postrider.core.mailbox.Channel;
import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.timer.state.BlockReport;
import io.postrider.core.shard.timer.state.SenderClock;
import io.postrider.core.state.Command;
import io.postrider.core.state.ShardState;
import io.postrider.protocol.model.TimeFlags;
import io.postrider.protocol.model.Uncertainty;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Relates the clocks of a mailbox's senders to its own. An event time is a stamp plus its channel's offset, which changes only if a
 * reading of the sender's clock contradicts it. So the gaps between the messages of a channel are exact.
 */
public final class ClockAligner {
    public static final int MAX_ERROR_MS = 10;

    /** A larger lead, as after a long outage of all replicas, changes the offset instead. Timers have then stood still. */
    private static final int MAX_STEP_MS = 3_600_000;

    public static final int MAX_WALL_ERROR_MS = 250;

    /** Up to this, the wall clock may be ahead because the mailbox's clock has stood still, which only a current reading can tell. */
    private static final int MAX_UNCONFIRMED_WALL_ERROR_MS = 600_000;

    private static final int MAX_NODE_SKEW_MS = 10_000;

    private ClockAligner() {}

    /**
     * Returns by how much a sender's clock is certainly ahead of the mailbox's, a negative number if it is certainly behind, or 0.
     *
     * @param senderNowMs a reading of the sender's clock, with its channel's offset
     * @param minShardClockMs a lower bound for the shard's clock at that reading, or 0
     */
    public static long measureErrorMs(Mailbox mailbox, long senderNowMs, long minShardClockMs, long maxShardClockMs) {
        long shardScaleMs = senderNowMs - mailbox.clockOffsetMs;
        if (shardScaleMs > maxShardClockMs + MAX_ERROR_MS) {
            return shardScaleMs - maxShardClockMs;
        }
        return minShardClockMs != 0 && shardScaleMs < minShardClockMs - MAX_ERROR_MS
                ? shardScaleMs - minShardClockMs
                : 0;
    }

    static long measureWallErrorMs(Mailbox mailbox, long shardClockMs, long wallClockMs) {
        return wallClockMs - (shardClockMs + mailbox.clockOffsetMs + mailbox.wallOffsetMs);
    }

    static boolean mustSetWallOffset(long wallErrorMs, boolean isClockCurrent) {
        return wallErrorMs < -MAX_WALL_ERROR_MS
                || wallErrorMs > (isClockCurrent ? MAX_WALL_ERROR_MS : MAX_UNCONFIRMED_WALL_ERROR_MS);
    }

    static void updateWallOffset(ShardState state, Mailbox mailbox, boolean isClockCurrent) {
        long errorMs = measureWallErrorMs(mailbox, state.clockMs, state.timeMs);
        long previousOffsetMs = mailbox.wallOffsetMs;
        boolean awaitsReadings =
                !isClockCurrent && (errorMs < 0 ? mailbox.isMerging() : followsWallClock(state, mailbox));
        if (mailbox.lastEventTimeMs == 0 || (mustSetWallOffset(errorMs, isClockCurrent) && !awaitsReadings)) {
            mailbox.wallOffsetMs += errorMs;
        }
        if (mailbox.provisionalSinceMs != 0 && !hasWallError(mailbox, state.clockMs, state.timeMs)) {
            ProvisionalOffsets.confirmChannels(state, mailbox, previousOffsetMs);
        }
    }

    /** Supplied times can fall into an outage of any length, so the mailbox's clock must make up for all of it. */
    private static boolean followsWallClock(ShardState state, Mailbox mailbox) {
        return mailbox.hasHadSuppliedTimes && state.getFormatVersion() >= 5;
    }

    public static void confirmClock(ShardState state, Command.ConfirmClock command) {
        Mailbox mailbox = state.findForUpdate(command.mailboxId());
        if (mailbox != null) {
            updateWallOffset(state, mailbox, true);
            state.finishUpdate(mailbox);
        }
    }

    /** Returns whether a reading between these times of the shard's clock would show a lead of its sender's. */
    public static boolean isExact(Channel channel, long minShardClockMs, long maxShardClockMs) {
        // A wide interval from a relay means that its clock may yet step.
        return minShardClockMs != 0
                && maxShardClockMs - minShardClockMs
                        <= (channel.isLink() ? MAX_WALL_ERROR_MS : SenderClock.MAX_WALL_ERROR_MS);
    }

    /** The mailbox's clock may then have stood still. A wall clock that was set back cannot show that it has not. */
    public static boolean hasWallError(Mailbox mailbox, long shardClockMs, long wallClockMs) {
        return Math.abs(measureWallErrorMs(mailbox, shardClockMs, wallClockMs)) > MAX_WALL_ERROR_MS;
    }

    /** Precedes the run at {@code position} of the selected channel. */
    public static void alignRun(
            ShardState state, Mailbox mailbox, @Nullable SenderClock clock, byte[] array, int position) {
        Channel channel = mailbox.getSelectedChannel();
        mailbox.setSelectedTimeSource(clock != null && clock.hasSuppliedTimes());
        if (channel.hasSuppliedTimes()) {
            alignWallClock(state, mailbox);
        } else if (channel.isLink()) {
            int stampPosition = RunStamper.findLastStamp(array, position, 0);
            if (stampPosition >= 0) {
                boolean isFirstRun = !channel.isBound();
                alignLink(state, mailbox, array, stampPosition);
                if (isFirstRun) {
                    // A block between the messages of this run must count too.
                    channel.lagMs = SendStamp.readLagMs(array, RunStamper.findFirstStamp(array, position));
                }
            }
        } else if (clock == null) {
            updateWallOffset(state, mailbox, !mailbox.isMerging());
        } else {
            // A delayed first batch must not overtake the timers that were due meanwhile.
            int minAgeMs = state.getFormatVersion() >= 5 ? SenderClock.MIN_AGE_MS : SenderClock.MAX_WALL_ERROR_MS;
            long ageMs = channel.isBound() ? 0 : clock.measureAgeMs(state.timeMs, minAgeMs);
            long maxClockMs = Math.max(state.clockMs - ageMs, Math.min(state.clockMs, clock.getExactMinShardClockMs()));
            alignChannel(state, mailbox, channel, clock.nowMs(), clock.getExactMinShardClockMs(), maxClockMs);
        }
    }

    /** Supplied times are on the wall clock. Their channel is selected. */
    public static void alignWallClock(ShardState state, Mailbox mailbox) {
        alignChannel(state, mailbox, mailbox.getSelectedChannel(), state.timeMs, 0, state.clockMs);
        mailbox.getSelectedChannel().suppliedAtMs = state.clockMs + mailbox.clockOffsetMs;
    }

    /** Precedes the message with the stamp at {@code position}, whose channel is selected. */
    public static void alignLink(ShardState state, Mailbox mailbox, byte[] array, int position) {
        Channel channel = mailbox.getSelectedChannel();
        if (!channel.isBound()) {
            channel.lagMs = SendStamp.readLagMs(array, position);
        }
        alignChannel(state, mailbox, channel, SendStamp.readSenderNowMs(array, position), 0, state.clockMs);
    }

    public static void applyReading(ShardState state, Command.AlignClock command) {
        Mailbox mailbox = state.findForUpdate(command.mailboxId());
        Channel channel = mailbox == null ? null : mailbox.channels.findById(command.channelId());
        if (mailbox == null || channel == null || channel.closed) {
            return;
        }
        if (channel.isLink() && !channel.isBound()) {
            channel.lagMs = (int) command.blockedMs();
        }
        alignChannel(
                state, mailbox, channel, command.senderNowMs(), command.minShardClockMs(), command.maxShardClockMs());
        if (command.sequence() == channel.getLastSequence()) {
            SuppliedBlocks.lowerLag(state, mailbox, channel, command.blockedMs());
            long endMs = command.blockEndMs() == 0
                    ? state.clockMs + mailbox.clockOffsetMs
                    : command.blockEndMs() + channel.getOffsetMs();
            applyBlock(
                    state,
                    mailbox,
                    channel,
                    BlockReport.of(
                            command.blockedMs(),
                            command.blockEndMs(),
                            channel.getOffsetMs(),
                            command.promiseMs() + channel.getOffsetMs(),
                            endMs + mailbox.getLongestKnownTimeoutMs()));
        }
        state.finishUpdate(mailbox);
    }

    /** Postpones the timers of a channel's sender by the part of the blocked time that is new, except those that were due before it. */
    public static void applyBlock(ShardState state, Mailbox mailbox, Channel channel, BlockReport block) {
        long blockedMs = block.blockedMs();
        long newMs = channel.measureNewBlockMs(blockedMs);
        if (newMs <= 0) {
            return;
        }
        channel.recordBlock(blockedMs);
        mailbox.recordChannelChange(channel.id);
        long startMs = state.getFormatVersion() < 5
                ? 0
                : Math.max(0, Math.min(block.endMs() - newMs, state.clockMs + mailbox.clockOffsetMs));
        if (mailbox.isMerging()
                || (state.getFormatVersion() >= 5 && ClosedSenders.hasPossibleTimer(mailbox, channel, startMs))) {
            StageApplier.addPostponement(state, mailbox, channel, startMs, newMs);
            if (state.getFormatVersion() >= 5) {
                postponePredecessors(state, mailbox, channel, startMs, newMs);
            }
            long totalMs = Math.max(newMs, channel.isLink() ? 0 : blockedMs);
            long fromMs = Math.min(
                    block.endMs() - totalMs,
                    block.hasExactEnd() ? Long.MAX_VALUE : channel.getLastStampMs() + channel.getOffsetMs());
            markBlock(state, mailbox, totalMs, fromMs, block.nextMessageMs());
        } else {
            // Without another sender, an unknown start changes the time of an expiration, but not whether it takes
            // place.
            StageApplier.runTimersBefore(state, mailbox, block.hasExactEnd() ? startMs : 0);
            mailbox.inbox.addPostponement(state.timeMs, 0, newMs);
            mailbox.firstLagChannelId = mailbox.firstLagChannelId == 0 && state.getFormatVersion() >= 5
                    ? channel.id
                    : mailbox.firstLagChannelId;
            // A lag must not circulate forever. It can return only to a mailbox that first had one from another input.
            boolean mayCirculate = channel.isLink() && channel.id != mailbox.firstLagChannelId;
            mailbox.lagMs += (int) (mayCirculate ? newMs - 1 - newMs / 64 : newMs);
        }
    }

    /** Until its first message has run, the timers of a device that has handed over are those of its earlier sender. */
    private static void postponePredecessors(
            ShardState state, Mailbox mailbox, Channel successor, long startMs, long delayMs) {
        mailbox.getHandOvers().stream()
                .filter(handOver ->
                        handOver.successor().equals(successor.sender.identity().name())
                                && handOver.channelId() != successor.id)
                .map(handOver -> mailbox.channels.findById(handOver.channelId()))
                .filter(Objects::nonNull)
                .distinct()
                .forEach(predecessor -> StageApplier.addPostponement(state, mailbox, predecessor, startMs, delayMs));
    }

    /** The sender might have reset the other timers too, or those downstream, so their expirations get a mark. */
    private static void markBlock(ShardState state, Mailbox mailbox, long totalDelayMs, long fromMs, long untilMs) {
        if (totalDelayMs <= mailbox.getToleranceMs()) {
            return;
        }
        if (state.getFormatVersion() >= 5) {
            mailbox.pendingMarks =
                    mailbox.pendingMarks.addInterval(TimeFlags.createMark(Uncertainty.BLOCKED_CLIENT), fromMs, untilMs);
        } else {
            mailbox.blockedUntilMs = Math.max(mailbox.blockedUntilMs, untilMs);
        }
    }

    private static void alignChannel(
            ShardState state,
            Mailbox mailbox,
            Channel channel,
            long senderNowMs,
            long minShardClockMs,
            long maxShardClockMs) {
        if (!channel.isBound()) {
            updateWallOffset(state, mailbox, mailbox.hasOneInput());
            mailbox.setChannelOffset(channel, maxShardClockMs + mailbox.clockOffsetMs - senderNowMs);
            if (hasWallError(mailbox, state.clockMs, state.timeMs)) {
                ProvisionalOffsets.addChannel(state, mailbox, channel);
            }
            return;
        }
        long errorMs = measureErrorMs(mailbox, senderNowMs + channel.getOffsetMs(), minShardClockMs, maxShardClockMs);
        if (errorMs > 0 && errorMs <= MAX_NODE_SKEW_MS && channel.hasSuppliedTimes() && state.getFormatVersion() >= 5) {
            // This node's wall clock may only differ from the previous one's. A live input can tell, and another offset
            // would shorten a gap.
            if (mailbox.channels.listInputCandidates().stream()
                    .noneMatch(input -> input.isInput() && !input.hasSuppliedTimes())) {
                stepClock(state, mailbox, channel, errorMs);
            }
            errorMs = 0;
        } else if (errorMs > 0) {
            errorMs -= stepClock(state, mailbox, channel, errorMs);
        } else if (-errorMs > mailbox.getToleranceMs() / 2) {
            // The sender's clock has stood still.
            long untilMs = state.clockMs + mailbox.clockOffsetMs + mailbox.getLongestKnownTimeoutMs();
            StageApplier.addPostponement(state, mailbox, channel, 0, -errorMs);
            markBlock(state, mailbox, -errorMs, channel.getLastStampMs() + channel.getOffsetMs(), untilMs);
        }
        mailbox.setChannelOffset(channel, channel.getOffsetMs() - errorMs);
        // A relay's clock may have stood still too, which only another input would show.
        boolean isEvidence = mailbox.hasOneInput() || !(channel.isLink() || channel.isProvisional);
        updateWallOffset(state, mailbox, isEvidence && isExact(channel, minShardClockMs, maxShardClockMs));
    }

    /**
     * Makes up for time in which the mailbox's clock has stood still, and returns the step. Unless an only client has the lead, or the
     * wall clock has just been set back, that clock must confirm it, or the errors of many offsets would add up, and mailboxes in a cycle would chase each other.
     */
    private static long stepClock(ShardState state, Mailbox mailbox, Channel channel, long leadMs) {
        long wallErrorMs = measureWallErrorMs(mailbox, state.clockMs, state.timeMs);
        boolean isTrusted = !channel.isLink() && (mailbox.hasOneInput() || wallErrorMs < -MAX_WALL_ERROR_MS);
        long stepMs = isTrusted ? leadMs : Math.min(leadMs, wallErrorMs);
        if (stepMs <= 0 || (stepMs > MAX_STEP_MS && !followsWallClock(state, mailbox))) {
            return 0;
        }
        for (Group group : mailbox.groups) {
            group.postponeRunTimers(stepMs);
        }
        mailbox.clockJumpMs += stepMs;
        mailbox.clockOffsetMs += stepMs;
        ProvisionalOffsets.applyStep(state, mailbox, channel, stepMs);
        state.listener.onClockStepped(mailbox);
        return stepMs;
    }
}
