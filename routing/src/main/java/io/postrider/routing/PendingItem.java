package io.postrider.routing;

import io.postrider.protocol.runtime.Cancellable;

/** An unfinished item of a batched request. */
public interface PendingItem extends Cancellable {
    /** Returns whether the item may have changed the cluster, or may still do so after it is cancelled. */
    boolean isInDoubt();
}
