package io.postrider.replication.raft;

import io.postrider.replication.api.ReplicationSettings;

/**
 * Limits a member's unacknowledged bytes to what its link delivers in about half a second. Heartbeats, queries and the other
 * shards' acknowledgements wait behind them. A slow disk does not delay the responses to heartbeats, and so keeps the full window.
 * See journal/design/slow-leaders.md.
 */
final class SendWindow {
    private static final int MAX_QUEUE_DELAY_MS = 200;

    private final ReplicationSettings settings;
    private long byteLimit;
    private boolean hasResponse;

    SendWindow(ReplicationSettings settings) {
        this.settings = settings;
        byteLimit = settings.windowBytes();
    }

    /** A member whose responses are overdue gets the minimum at once, because the queue would keep growing until the next ticks. */
    long getByteLimit(long unansweredMs) {
        return isOverdue(unansweredMs) ? getMinBytes() : byteLimit;
    }

    private boolean isOverdue(long ageMs) {
        return ageMs > settings.heartbeatMs() + MAX_QUEUE_DELAY_MS;
    }

    private long getMinBytes() {
        return Math.min(settings.windowBytes(), settings.frameBytes() / 4);
    }

    void onResponse() {
        hasResponse = true;
    }

    /** {@code confirmedAgeMs} is the age of the newest message that the member has answered, less the link's base round trip. */
    void onTick(long confirmedAgeMs, long unacknowledgedBytes) {
        long minBytes = getMinBytes();
        if (!isOverdue(confirmedAgeMs)) {
            byteLimit = Math.min(settings.windowBytes(), byteLimit + byteLimit / 4);
        } else if (hasResponse && unacknowledgedBytes > minBytes) {
            // A congested link keeps delivering, unlike a paused member.
            byteLimit = Math.max(minBytes, Math.min(byteLimit, unacknowledgedBytes) / 2);
        }
        hasResponse = false;
    }
}
