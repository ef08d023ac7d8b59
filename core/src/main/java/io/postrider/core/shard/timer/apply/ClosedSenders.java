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
        boolean hasClosedDevice = false;
        for (Channel other :
                channels.subList(Math.max(0, channels.size() - MAX_SCANNED_CHANNEL_COUNT), channels.size())) {
            if (other.id != channel.id && other.isBound()) {
                long delayMs = mailbox.getLongestKnownTimeoutMs()
                        + (other.isClientClosed() && mailbox.feedsTimers() ? MAX_DOWNSTREAM_DELAY_MS : 0);
                if (other.getLastStampMs() + other.getOffsetMs() + delayMs > timeMs) {
                    return true;
                }
                hasClosedDevice |= other.isClientClosed();
            }
        }
        // A repeated close finds its own channel closed.
        return (!channel.isInput() && mailbox.hasOneInput()) || (hasClosedDevice && hasForeignTimer(mailbox, channel));
    }

    private static boolean hasForeignTimer(Mailbox mailbox, Channel channel) {
        int ownHash = SenderHash.hashName(channel.sender.encodedName());
        for (Group group : mailbox.groups) {
            if (group.getTimerBytes() > MAX_SCANNED_TIMER_BYTES
                    || group.getTimers().stream()
                            .anyMatch(timer -> timer.repeatMs() == 0
                                    && timer.senderMask() != SenderHash.NONE
                                    && timer.senderMask() != ownHash)) {
                return true;
            }
        }
        return false;
    }
}
