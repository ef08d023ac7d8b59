package io.postrider.protocol.rpc;

/** A call to one shard. Every request may be delivered more than once, and arbitrarily late. */
public sealed interface Request permits DataRequest, DirectoryRequest, ClusterRequest {}
