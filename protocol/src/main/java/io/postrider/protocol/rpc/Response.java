package io.postrider.protocol.rpc;

import io.postrider.protocol.cluster.ShardLoad;
import io.postrider.protocol.codec.Tag;
import io.postrider.protocol.topology.Membership;
import org.jspecify.annotations.Nullable;

/** The answer to a {@link Request}. Any request may be answered with a {@link Failure} or {@link NotLeader}. */
public sealed interface Response
        permits Response.Done,
                Response.NotLeader,
                Response.Leading,
                Response.Successor,
                Response.MissingCode,
                Failure,
                DataResponse,
                DirectoryResponse,
                ClusterResponse {
    Done DONE = new Done();

    @Tag(1)
    record Done() implements Response {}

    /** The leader ignored this copy of the request, because it lacks the referenced code with {@code key}. */
    @Tag(60)
    record MissingCode(String key) implements Response {}

    /**
     * This node does not lead the shard now. A request that it had already proposed may still apply.
     *
     * @param leaderId the leader's node id, or 0 if unknown
     * @param membership the newest membership that this node knows
     */
    @Tag(2)
    record NotLeader(long leaderId, @Nullable Membership membership) implements Response {}

    /** A leader's answer to a ping. */
    @Tag(3)
    record Leading(ShardLoad load) implements Response {}

    /** Precedes the response to a batch of messages while the leader prepares a transfer to the voter {@code nodeId}. */
    @Tag(4)
    record Successor(long nodeId) implements Response {}
}
