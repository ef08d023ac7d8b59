package io.postrider.core.shard.timer.state;

/**
 * A device has left the channel {@code channelId}, and continues with the named sender {@code successor}, whose channel may not exist yet.
 * It counts as an input of the mailbox. See journal/design/hand-over.md.
 *
 * @param timeMs no message of the successor has an earlier event time
 * @param savedAtMs when the wait began, on the mailbox's clock
 * @param lastChannelId the mailbox's newest channel at that time. A channel up to it belongs to an earlier instance, unless it is opened again.
 */
public record HandOver(int channelId, String successor, long timeMs, long savedAtMs, int lastChannelId) {
    /** Bounds the heap and the scan of one mailbox. */
    public static final int MAX_COUNT = 1024;

    public HandOver recordOpening(String sender, int openedChannelId) {
        return sender.equals(successor) && openedChannelId != channelId
                ? new HandOver(channelId, successor, timeMs, savedAtMs, Math.min(lastChannelId, openedChannelId - 1))
                : this;
    }
}
