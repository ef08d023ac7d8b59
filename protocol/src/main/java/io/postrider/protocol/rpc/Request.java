package io.postrider.protocol.rpc;

import io.postrider.protocol.codec.Tag;
import io.postrider.protocol.model.GroupCode;

/** A call to one shard. Every request may be delivered more than once, and arbitrarily late. */
public sealed interface Request
        permits Request.StoreCode, DataRequest, HistoryRequest, DirectoryRequest, ClusterRequest {
    /** Offers large code to a data or directory shard, so that later requests can reference it. Answered with {@code Done}. */
    @Tag(60)
    record StoreCode(GroupCode code) implements Request {}
}
