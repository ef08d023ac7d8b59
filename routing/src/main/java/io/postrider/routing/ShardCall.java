package io.postrider.routing;

import io.postrider.protocol.runtime.Cancellable;

/** A call to a shard's leader. */
public interface ShardCall extends Cancellable {
    /** Returns whether the request was sent more than once, so that the response may not cover all its effects. */
    boolean isRetransmitted();
}
