package io.postrider.agent.forward;

/**
 * What the spool stores for a {@link SpooledChannel}, apart from its queue.
 *
 * @param keepsMessages whether the queue may have messages that nobody else can send again
 * @param isBound whether the channel has ever been open, so that items may have been sent
 * @param sequence the mailbox's last sequence of this sender, before the queue's first item
 * @param digest the mailbox's digest of this sender's messages at that sequence
 * @param lastTimeMs the time of the last item
 * @param blockedSinceMs since when the agent has been unable to accept the device's messages, or 0
 * @param periodMs the usual gap between the device's messages, or 0
 */
record ChannelState(
        long queueId,
        String sender,
        String mailbox,
        boolean keepsMessages,
        boolean isBound,
        long sequence,
        int digest,
        long lastTimeMs,
        long blockedSinceMs,
        long periodMs) {}
