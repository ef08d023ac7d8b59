package io.postrider.protocol.sending;

import io.postrider.protocol.runtime.CoalescedTask;
import io.postrider.protocol.runtime.EventLoop;

/**
 * Finds the times at which an application sent nothing while an acknowledgement was overdue. It may have been waiting for that,
 * so those times are no silence of its own.
 */
final class StallDetector {
    private static final int CHECK_INTERVAL_MS = 50;
    private static final int MIN_STALL_MS = 100;

    /** The time of the last message on any channel. */
    long lastSendMs;

    long lastStallMs = Long.MIN_VALUE / 2;

    private final EventLoop loop;
    private final CoalescedTask check;
    private int waitingChannelCount;
    private long lastCheckMs;

    StallDetector(EventLoop loop) {
        this.loop = loop;
        check = CoalescedTask.createDelayed(loop, CHECK_INTERVAL_MS, this::checkChannels);
    }

    /** Counts a channel that has unacknowledged messages. */
    void addWaitingChannel() {
        if (waitingChannelCount++ == 0) {
            check.request();
        }
    }

    void removeWaitingChannel() {
        waitingChannelCount--;
    }

    private void checkChannels() {
        long nowMs = loop.getMonotonicMs();
        if (waitingChannelCount > 0) {
            check.request();
            // A late check follows a pause of this process, which is a silence.
            if (nowMs - lastSendMs >= MIN_STALL_MS && nowMs - lastCheckMs < CHECK_INTERVAL_MS + MIN_STALL_MS) {
                lastStallMs = nowMs;
            }
        }
        lastCheckMs = nowMs;
    }
}
