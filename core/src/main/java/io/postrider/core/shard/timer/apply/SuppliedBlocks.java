package io.postrider.core.shard.timer.apply;

import io.postrider.core.mailbox.Channel;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.timer.state.BlockReport;
import io.postrider.core.state.Command;
import io.postrider.core.state.ShardState;

/**
 * Applies the blocked time of the selected channel, which has supplied times. While that is suspended, the leader reports the time in its
 * sender's stead, and the sender's return corrects the total. See journal/bugs/n288-stopped-agent-holds-alarms.md.
 */
public final class SuppliedBlocks {
    /** Each extension covers this much of the future, so that a suspended channel costs at most one command per second. */
    private static final int EXTENSION_MS = 1000;

    private SuppliedBlocks() {}

    /** Counts the time from the channel's last time to {@code untilMs} as blocked. A repeat postpones nothing. */
    public static void blockUntil(ShardState state, Mailbox mailbox, long untilMs) {
        Channel channel = mailbox.getSelectedChannel();
        if (channel.getLastStampMs() > 0) {
            long totalBlockedMs = untilMs - channel.getLastStampMs() - channel.measureNewBlockMs(0);
            long endMs = untilMs + channel.getOffsetMs();
            ClockAligner.applyBlock(state, mailbox, channel, new BlockReport(totalBlockedMs, endMs, true, endMs));
        }
        mailbox.recordSelectedStamp(untilMs);
    }

    public static void extendSuspension(ShardState state, Command.ExtendSuspension command) {
        Mailbox mailbox = state.findForUpdate(command.mailboxId());
        if (mailbox != null
                && mailbox.selectChannel(command.channelId())
                && mailbox.getSelectedChannel().isSuspended()) {
            ClockAligner.alignWallClock(state, mailbox);
            blockUntil(state, mailbox, state.timeMs + EXTENSION_MS);
            state.finishUpdate(mailbox);
        }
    }

    /** {@code timeMs} is that of the sender's first message or promise since the suspension. */
    public static void endSuspension(ShardState state, Mailbox mailbox, long timeMs) {
        Channel channel = mailbox.getSelectedChannel();
        long endMs = Math.max(timeMs, channel.suspendedAtMs);
        long excessMs = channel.getLastStampMs() - endMs;
        channel.suspendedAtMs = 0;
        mailbox.recordChannelChange(channel.id);
        if (excessMs <= 0) {
            blockUntil(state, mailbox, endMs);
            return;
        }
        // The sender may have resumed long before it could reach the cluster.
        mailbox.rewindSelectedStamp(endMs);
        withdrawBlock(state, mailbox, channel, excessMs);
    }

    /** Follows a relay whose total lag has fallen to {@code lagMs}, which only the end of a suspension upstream causes. */
    public static void lowerLag(ShardState state, Mailbox mailbox, Channel channel, long lagMs) {
        long excessMs = -channel.measureNewBlockMs(lagMs);
        if (excessMs > 0 && channel.isLink() && mailbox.hasHadSuppliedTimes && state.getFormatVersion() >= 5) {
            channel.recordBlock(lagMs);
            mailbox.recordChannelChange(channel.id);
            withdrawBlock(state, mailbox, channel, excessMs);
        }
    }

    private static void withdrawBlock(ShardState state, Mailbox mailbox, Channel channel, long excessMs) {
        if (mailbox.isMerging()) {
            StageApplier.addPostponement(state, mailbox, channel, 0, -excessMs);
        } else {
            mailbox.inbox.addPostponement(state.timeMs, 0, -excessMs);
            mailbox.lagMs -= (int) excessMs;
        }
    }
}
