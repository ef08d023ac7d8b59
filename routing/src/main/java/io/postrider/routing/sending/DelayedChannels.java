package io.postrider.routing.sending;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The channels with unacknowledged messages that no stream's promise accounts for: they are in no batch and no queue, or their mailbox
 * may be on another shard.
 */
final class DelayedChannels {
    private final int maxExceptionCount;
    private final Set<SendChannel> channels = new LinkedHashSet<>();

    DelayedChannels(int maxExceptionCount) {
        this.maxExceptionCount = maxExceptionCount;
    }

    void updateChannel(SendChannel channel, boolean isDelayed) {
        if (isDelayed) {
            channels.add(channel);
        } else {
            channels.remove(channel);
        }
    }

    /** Returns the promise of a stream whose own oldest stamp is {@code streamPromiseMs}, and adds its exceptions to {@code mailboxIds}. */
    long limitPromise(long streamPromiseMs, List<Long> mailboxIds) {
        if (channels.size() > maxExceptionCount) {
            return 0;
        }
        long promiseMs = limitToOpeningChannels(streamPromiseMs);
        for (SendChannel channel : channels) {
            if (channel.limitPromise(promiseMs) < promiseMs) {
                mailboxIds.add(channel.getKey().mailboxId());
            }
        }
        return promiseMs;
    }

    /** Such a channel may already exist in any mailbox. */
    long limitToOpeningChannels(long promiseMs) {
        long limitedMs = promiseMs;
        for (SendChannel channel : channels) {
            limitedMs = channel.isOpened() ? limitedMs : channel.limitPromise(limitedMs);
        }
        return limitedMs;
    }
}
