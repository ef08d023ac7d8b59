package io.postrider.core.catalog;

import io.postrider.protocol.cluster.StateDigest;
import io.postrider.protocol.codec.Codec;
import io.postrider.protocol.codec.Field;
import io.postrider.protocol.codec.Tag;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.rpc.ClusterRequest.CatalogRequest;
import io.postrider.protocol.topology.FailureDomain;
import io.postrider.protocol.topology.Topology;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A log entry of the catalog. */
public sealed interface CatalogCommand {
    Codec<CatalogCommand> CODEC = Codec.ofStored(CatalogCommand.class);

    /**
     * Registers the founders and the shards that they bootstrapped. Only the first one has an effect.
     *
     * @param leaderId the founder that won the catalog's election and should keep leading it, or 0 for the first
     */
    @Tag(1)
    record Initialize(
            List<Topology.NodeEntry> founders,
            FailureDomain failureDomain,
            @Field(2) long leaderId) implements CatalogCommand {}

    /** Applies the requests in order, and then places replicas once, unless only new nodes need that. */
    @Tag(2)
    record ApplyRequests(List<CatalogRequest> requests) implements CatalogCommand {}

    /** Spares the next leader from sending these assignments again. */
    @Tag(3)
    record ConfirmDeliveries(List<Delivery> deliveries) implements CatalogCommand {}

    /** Makes each replica hash its state. */
    @Tag(4)
    record CompareState(@Nullable StateDigest previousDigest) implements CatalogCommand {}

    /**
     * The first command of each leader. From format 4 it also places replicas.
     *
     * @param shardIdGap a random number of shard ids, which are skipped if {@code recoveryCount} is new
     * @param initialLimits those of the leader's cluster file, which apply if the catalog has none
     * @param formatVersion whose rules apply from this command on; 0 before format 5
     */
    @Tag(5)
    record RaiseVersion(
            long minVersion,
            int recoveryCount,
            int shardIdGap,
            @Field(3) @Nullable Limits initialLimits,
            @Field(4) int formatVersion)
            implements CatalogCommand {}

    /** Places replicas after new nodes have joined. */
    @Tag(160)
    record PlaceShards() implements CatalogCommand {}

    record Delivery(long nodeId, long assignmentVersion) {}
}
