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
    /** From the last refusal of a deferred message until the application continues. */
    private static final int RESUME_DELAY_MS = 250;
    /** Bounds the wait for a deferred message whose mailbox no longer answers. */
    private static final int MAX_RETRY_MS = 30_000;

    private static final int MIN_LONG_STALL_MS = 10_000;

    private final EventLoop loop;
    private final CoalescedTask check;
    private int waitingChannelCount;
    private long lastCheckMs;

    /** The time of the last message on any channel. */
    private long lastSendMs;

    private long lastStallMs = Long.MIN_VALUE / 2;
    private long lastLongStallMs = lastStallMs;
    private long stalledMs;
    private long endedStallsMs;
    private long currentStallMs;

    private boolean isStallIgnored;
    private long deferralStartMs = Long.MIN_VALUE / 2;
    private long deferralEndMs = deferralStartMs;

    StallDetector(EventLoop loop) {
        this.loop = loop;
        check = CoalescedTask.createDelayed(loop, CHECK_INTERVAL_MS, this::checkChannels);
    }

    /** Returns the total time for which the application may have been blocked. It falls if a stall proves not to block it. */
    long getBlockedMs() {
        return endedStallsMs + currentStallMs;
    }

    /** Returns the last time at which the application may have been blocked for 10 s without a break. */
    long getLastLongStallMs() {
        return lastLongStallMs;
    }

    /** Returns the total time of all stalls, including those that {@link #getBlockedMs} omits. */
    long getStalledMs() {
        return stalledMs;
    }

    /** The application has not been blocked so far, but it may block later in the same stall. */
    void recordSend(long nowMs) {
        lastSendMs = nowMs;
        currentStallMs = 0;
    }

    /**
     * Returns the time since the application began to wait for a deferred message, or 0 unless that may still delay the next
     * message of a channel that last sent at {@code channelSendMs}, after an interval of {@code intervalMs}.
     */
    long measureDeferralMs(long channelSendMs, long intervalMs) {
        long nowMs = loop.getMonotonicMs();
        boolean isDelayed = (isStallIgnored && lastSendMs == deferralStartMs && nowMs - deferralEndMs < MAX_RETRY_MS)
                || nowMs < deferralEndMs + RESUME_DELAY_MS + Math.min(intervalMs, deferralEndMs - deferralStartMs);
        return isDelayed && channelSendMs <= deferralStartMs ? nowMs - deferralStartMs : 0;
    }

    /** Counts the wait as a deferral, and not as blocked time, until all messages are acknowledged. */
    void ignoreStall() {
        if (loop.getMonotonicMs() - lastSendMs >= MIN_STALL_MS) {
            deferralStartMs = lastSendMs;
            deferralEndMs = loop.getMonotonicMs();
        }
        currentStallMs = 0;
        isStallIgnored = waitingChannelCount > 0;
    }

    /** Counts a channel that has unacknowledged messages. */
    void addWaitingChannel() {
        if (waitingChannelCount++ == 0) {
            check.request();
        }
    }

    void removeWaitingChannel() {
        if (--waitingChannelCount == 0) {
            endedStallsMs += currentStallMs;
            currentStallMs = 0;
            isStallIgnored = false;
        }
    }

    private void checkChannels() {
        long nowMs = loop.getMonotonicMs();
        if (waitingChannelCount > 0) {
            check.request();
            // A late check follows a pause of this process, which is a silence.
            if (nowMs - lastSendMs >= MIN_STALL_MS && nowMs - lastCheckMs < CHECK_INTERVAL_MS + MIN_STALL_MS) {
                long elapsedMs = nowMs - Math.max(Math.max(lastSendMs, lastStallMs), lastCheckMs - MIN_STALL_MS);
                lastStallMs = nowMs;
                stalledMs += elapsedMs;
                currentStallMs += isStallIgnored ? 0 : elapsedMs;
                lastLongStallMs = currentStallMs >= MIN_LONG_STALL_MS ? nowMs : lastLongStallMs;
            }
        }
        lastCheckMs = nowMs;
    }
}
