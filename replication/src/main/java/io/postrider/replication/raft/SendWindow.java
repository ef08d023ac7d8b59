package io.postrider.replication.raft;

import io.postrider.replication.api.ReplicationSettings;

/**
 * Limits a member's unacknowledged bytes to what its link delivers in about half a second. Heartbeats, queries and the other
 * shards' acknowledgements wait behind them. A slow disk does not delay the responses to heartbeats, and so keeps the full window.
 * See journal/slow-leaders.md.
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

    long getByteLimit() {
        return byteLimit;
    }

    void onResponse() {
        hasResponse = true;
    }

    /** {@code confirmedAgeMs} is the age of the newest message that the member has answered, less the link's base round trip. */
    void onTick(long confirmedAgeMs, long unacknowledgedBytes) {
        long minBytes = Math.min(settings.windowBytes(), settings.frameBytes() / 4);
        if (confirmedAgeMs <= settings.heartbeatMs() + MAX_QUEUE_DELAY_MS) {
            byteLimit = Math.min(settings.windowBytes(), byteLimit + byteLimit / 4);
        } else if (hasResponse && unacknowledgedBytes > minBytes) {
            // A congested link keeps delivering, unlike a paused member.
            byteLimit = Math.max(minBytes, Math.min(byteLimit, unacknowledgedBytes) / 2);
        }
        hasResponse = false;
    }
}
