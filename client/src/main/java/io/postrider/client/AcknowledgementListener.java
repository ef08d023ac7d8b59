package io.postrider.client;

import io.postrider.protocol.client.PostriderException;

/** Observes a {@link Channel}. It is called on the client's event loop and must not block. */
public interface AcknowledgementListener {
    /** All messages up to {@code sequence} are saved. */
    void onAcknowledged(long sequence);

    /** The channel has discarded its unacknowledged messages and takes no more. */
    default void onFailed(PostriderException exception) {}
}
