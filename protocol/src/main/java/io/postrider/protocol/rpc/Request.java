package io.postrider.protocol.rpc;

/** A call to one shard. Every request may be delivered more than once, and arbitrarily late. */
public sealed interface Request permits DataRequest, DirectoryRequest, ClusterRequest {
    /** Returns whether release 0.2.0 or a later one lacks this request. Its nodes then close the connection. */
    default boolean needsUpgradedNode() {
        return this instanceof DirectoryRequest.ReleaseLostName
                || this instanceof DirectoryRequest.ReconcileLocations
                || this instanceof DataRequest.QueryMailbox
                || this instanceof DataRequest.Reconcile
                || this instanceof ClusterRequest.ProbeReconciliation
                || this instanceof DirectoryRequest.RestoreNames
                || this instanceof DataRequest.ReclaimNames
                || this instanceof ClusterRequest.ProbeNameRestoration;
    }
}
