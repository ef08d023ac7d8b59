package io.postrider.protocol.calls;

import io.postrider.protocol.runtime.DeviceToken;
import org.jspecify.annotations.Nullable;

/**
 * For whom an exclusive reader acts, and how much heap it may take.
 *
 * @param token that of the device for which a node reads, or null
 * @param maxBufferBytes for the pages of all shards. One message may exceed it.
 * @param maxPositionCount the mailboxes whose last returned offset it remembers. Forgetting one can only repeat unacknowledged messages.
 * @param maxSilenceMs a poll fails if no shard has responded for this long; 0 for the timeout of calls
 */
public record ReaderSettings(@Nullable DeviceToken token, int maxBufferBytes, int maxPositionCount, long maxSilenceMs) {
    static final ReaderSettings DEFAULT = new ReaderSettings(null, 64 << 20, 200_000, 0);
}
