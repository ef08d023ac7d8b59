package io.postrider.agent.forward;

import io.postrider.client.Channel;
import org.jspecify.annotations.Nullable;

/** Tells the client of a channel's interruptions, in an agent without a spool, whose messages get their times from the client. */
final class InterruptionReporter {
    private final BlockTracker blocks;

    /** The start of an interruption that the client does not know, or 0. */
    private long unreportedSinceMs;

    /** The client's channel, while that has an open interruption. */
    private @Nullable Channel interruptedChannel;

    InterruptionReporter(BlockTracker blocks) {
        this.blocks = blocks;
    }

    /** Follows the start of an interruption, which a message can end before the channel is open. */
    void recordInterruption() {
        if (interruptedChannel == null && unreportedSinceMs == 0) {
            unreportedSinceMs = blocks.getSinceMs();
        }
    }

    /** Returns the time since the start of the unreported interruption, or -1. */
    long measureUnreportedMs(long nowMs) {
        return unreportedSinceMs == 0 ? -1 : nowMs - unreportedSinceMs;
    }

    /** Precedes the channel's next messages, which end the client's interruption. One of an earlier run does not end the device's. */
    void prepareMessages(Channel channel, long nowMs) {
        reportStart(channel, nowMs);
        interruptedChannel = null;
        unreportedSinceMs = blocks.getSinceMs();
    }

    /** All messages of {@code channel} must be acknowledged. */
    void updateChannel(Channel channel, long nowMs) {
        reportStart(channel, nowMs);
        if (interruptedChannel != null && blocks.getSinceMs() == 0) {
            interruptedChannel.endInterruption(nowMs - blocks.getLastTimeMs());
            interruptedChannel = null;
        }
    }

    private void reportStart(Channel channel, long nowMs) {
        if (unreportedSinceMs != 0) {
            channel.startInterruption(nowMs - unreportedSinceMs);
            unreportedSinceMs = 0;
            interruptedChannel = channel;
        }
    }
}
