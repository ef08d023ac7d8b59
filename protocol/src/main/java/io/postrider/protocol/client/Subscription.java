package io.postrider.protocol.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A reader of one mailbox. Any thread may call its methods.
 *
 * <p>From the first poll on it fetches ahead, up to a bound. Each message is returned once by this object; after the
 * subscription is opened again, messages that were not acknowledged are returned again.
 */
public abstract class Subscription {

    /** Returns the offset at which this object began to read. */
    public abstract long getStartOffset();

    /** Returns the id of the mailbox, in which offsets are comparable. A later mailbox of the same name has another. */
    public abstract long getMailboxId();

    /** Returns the next messages as soon as there are any, or an empty list after {@code timeoutMs}. */
    public abstract CompletableFuture<List<Message>> poll(long timeoutMs);

    /** Moves the durable cursor past {@code offset}. A tail acknowledges by itself. */
    public abstract CompletableFuture<Void> acknowledge(long offset);

    /** Stops fetching and waits for earlier acknowledgements. The cursor stays, unless this is a tail. */
    public abstract CompletableFuture<Void> close();

    /** Closes the subscription and removes its cursor, which releases the messages that it holds. */
    public abstract CompletableFuture<Void> delete();
}
