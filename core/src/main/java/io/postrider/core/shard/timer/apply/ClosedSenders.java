package io.postrider.core.shard.timer.apply;

import io.postrider.core.mailbox.Channel;
import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.timer.state.SenderHash;
import java.util.List;

/** The blocked time of a mailbox's only input postpones all timers, which must not hide the silence of a sender that has closed. */
public final class ClosedSenders {
    private static final int MAX_SCANNED_CHANNEL_COUNT = 64;
    private static final int MAX_SCANNED_TIMER_BYTES = 4096;

    /** A relay knows only the shortest delay downstream, and assumes this for a device. */
    private static final int MAX_DOWNSTREAM_DELAY_MS = 3_600_000;

    private ClosedSenders() {}

    /** Returns whether a timer that is pending at {@code timeMs}, here or downstream, may be that of another sender than {@code channel}'s. */
    public static boolean hasPossibleTimer(Mailbox mailbox, Channel channel, long timeMs) {
        List<Channel> channels = mailbox.channels.asList();
        for (Channel other :
                channels.subList(Math.max(0, channels.size() - MAX_SCANNED_CHANNEL_COUNT), channels.size())) {
            if (other.id != channel.id && other.isBound()) {
                // A console's single message starts timers that belong to no sender.
                boolean isDevice = other.isClientClosed() || other.getLastSequence() > 1;
                long delayMs = mailbox.getLongestKnownTimeoutMs()
                        + (isDevice && mailbox.feedsTimers() ? MAX_DOWNSTREAM_DELAY_MS : 0);
                if (other.getLastStampMs() + other.getOffsetMs() + delayMs > timeMs
                        || (isDevice && hasCommittedTimer(mailbox, other))) {
                    return true;
                }
            }
        }
        // A repeated close finds its own channel closed.
        return !channel.isInput() && mailbox.hasOneInput();
    }

    private static boolean hasCommittedTimer(Mailbox mailbox, Channel channel) {
        int senderHash = SenderHash.hashName(channel.sender.encodedName());
        for (Group group : mailbox.groups) {
            if (group.getTimerBytes() > MAX_SCANNED_TIMER_BYTES
                    || group.getTimers().stream().anyMatch(timer -> timer.senderMask() == senderHash)) {
                return true;
            }
        }
        return false;
    }
}
