package io.postrider.routing.placement;

import io.postrider.protocol.cluster.ShardLoad;
import java.util.concurrent.TimeUnit;

/** Decides when one caller asks a shard's leader for its load. */
final class ShardSample {
    private static final long MAX_AGE_NS = TimeUnit.MILLISECONDS.toNanos(500);

    final ShardUsage usage;
    private long expiresAtNs;

    ShardSample(int shardId, long nowNs) {
        usage = new ShardUsage(ShardLoad.createUnknown(shardId));
        expiresAtNs = nowNs;
    }

    boolean isExpired(long nowNs) {
        return nowNs - expiresAtNs >= 0;
    }

    /** Ignores the samples of concurrent calls, which do not include the mailboxes that were just assigned. */
    void offerLoad(ShardLoad load, long nowNs) {
        if (isExpired(nowNs)) {
            usage.replaceLoad(load);
            expiresAtNs = nowNs + MAX_AGE_NS;
        }
    }
}
