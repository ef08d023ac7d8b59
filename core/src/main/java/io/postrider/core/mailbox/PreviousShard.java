package io.postrider.core.mailbox;

import java.util.List;

/** A shard to which senders may still send. {@code departureMs} is on the mailbox's clock. */
public record PreviousShard(int shardId, long departureMs) {
    public static final int RETENTION_MS = 30_000;
    private static final int MAX_COUNT = 8;

    /** Returns the recent ones of {@code shards}, followed by this one. */
    public List<PreviousShard> appendTo(List<PreviousShard> shards) {
        List<PreviousShard> recent = shards.stream()
                .filter(other -> other.shardId != shardId && other.isRecent(departureMs))
                .limit(MAX_COUNT - 1)
                .toList();
        return ImmutableLists.append(recent, this);
    }

    public boolean isRecent(long nowMs) {
        return nowMs - departureMs < RETENTION_MS;
    }
}
