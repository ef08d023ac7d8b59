package io.postrider.protocol.rpc;

/**
 * A client that reports its last sequences before timers expire.
 *
 * @param shardId the data shard that the client polls for queries
 * @param key a random number, which other clients never see
 * @param isGateway whether it passes on HTTP requests, which may have waited for it unseen
 */
public record ClientId(int shardId, long key, boolean isGateway) {}
