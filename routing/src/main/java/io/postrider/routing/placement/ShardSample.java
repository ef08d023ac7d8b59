package io.postrider.routing.placement;

import io.postrider.protocol.cluster.ShardLoad;
import java.util.concurrent.TimeUnit;

/** Decides when one caller asks a shard's leader for its load, and when it claims the shard for its preferred node. */
final class ShardSample {
    private static final long MAX_AGE_NS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long CLAIM_INTERVAL_NS = TimeUnit.SECONDS.toNanos(2);

    final ShardUsage usage;
    private long expiresAtNs;
    private long nextClaimNs;

    ShardSample(int shardId, long nowNs) {
        usage = new ShardUsage(ShardLoad.createUnknown(shardId));
        expiresAtNs = nowNs;
        nextClaimNs = nowNs;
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

    /** A claim is repeated, because it may be lost and a restart ends it. */
    boolean tryStartClaim(long nowNs) {
        if (nowNs - nextClaimNs < 0) {
            return false;
        }
        nextClaimNs = nowNs + CLAIM_INTERVAL_NS;
        return true;
    }
}
