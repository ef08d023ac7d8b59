package io.postrider.protocol.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One of the readers that share the mailboxes of a selector. Each mailbox is leased to one reader at a time, and the next reader
 * starts after its last acknowledged message. Any thread may call the methods.
 */
public abstract class ExclusiveSubscription {

    /**
     * Returns the next messages, in order for each mailbox, or an empty list after {@code timeoutMs}. It fails once for each new
     * mailbox that refuses the subscription, and can be called again.
     */
    public abstract CompletableFuture<List<LeasedMessage>> poll(long timeoutMs);

    /** Moves the cursor of each mailbox past its last of {@code messages}. It fails with {@code LEASE_LOST} where the lease has ended. */
    public abstract CompletableFuture<Void> acknowledge(List<LeasedMessage> messages);

    /** Waits for earlier acknowledgements, and passes the leases to the other readers. */
    public abstract CompletableFuture<Void> close();

    /** Closes this reader and removes the cursors. A reader that is still open creates them again. */
    public abstract CompletableFuture<Void> delete();
}
