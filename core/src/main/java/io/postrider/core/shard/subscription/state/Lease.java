package io.postrider.core.shard.subscription.state;

/**
 * The right to read and acknowledge an exclusive subscription in one mailbox.
 *
 * @param id random, so that it also fences across a restore or a new mailbox of the same name
 * @param holderId the reader, or 0
 * @param startOffset the cursor at the grant. The lease {@code previousId} may repeat its acknowledgements before it.
 */
public record Lease(long id, long holderId, long previousId, long startOffset) {
    public static final Lease INITIAL = new Lease(0, 0, 0, 0);
}
