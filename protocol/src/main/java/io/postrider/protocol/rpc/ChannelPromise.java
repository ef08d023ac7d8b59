package io.postrider.protocol.rpc;

/**
 * A client's answer about one channel.
 *
 * @param promiseMs all messages with an earlier stamp are acknowledged
 * @param blockedMs the time for which the cluster has blocked the application since the last of them, up to the first unacknowledged message. The next message's
 *     {@link ClientTime.Block} can be shorter, if the application turns out not to have waited.
 * @param blockEndMs when that time ended at the latest, or 0 if that is unknown
 * @param isPresent whether {@code promiseMs} is the client's present
 * @param hasChannel false if the client has released or never had the channel
 */
public record ChannelPromise(long promiseMs, long blockedMs, long blockEndMs, boolean isPresent, boolean hasChannel) {
    public ChannelPromise(long promiseMs, long blockedMs, boolean isPresent, boolean hasChannel) {
        this(promiseMs, blockedMs, 0, isPresent, hasChannel);
    }
}
