package io.postrider.protocol.rpc;

import io.postrider.protocol.codec.Field;
import java.util.List;

/**
 * A client that reports its last sequences before timers expire.
 *
 * @param shardId the data shard that the client polls for queries
 * @param key a random number, which other clients never see
 * @param isGateway whether it passes on HTTP requests, which may have waited for it unseen
 * @param witnessIds the nodes of the client's site that it polls too. They need no quorum, and no link between sites separates them from it.
 */
public record ClientId(
        int shardId, long key, boolean isGateway, @Field(3) List<Long> witnessIds) {
    public static final int MAX_WITNESS_COUNT = 3;

    public ClientId(int shardId, long key, boolean isGateway) {
        this(shardId, key, isGateway, List.of());
    }
}
