package io.postrider.protocol.handler;

import io.postrider.protocol.value.ObjectView;
import io.postrider.protocol.value.ValueReader;
import org.jspecify.annotations.Nullable;

/** The message of the current run. It and the views that it returns are reused after the run. */
public interface HandlerMessage {
    /** Decodes the whole body. {@link #getFields} is cheaper. */
    @Nullable
    Object getBody();

    /** Returns the fields of a body that is a plain object, without allocating. */
    ObjectView getFields();

    /** Returns a reader positioned at the start of the body. */
    ValueReader getBodyReader();

    String getSender();

    long getSequence();

    long getOffset();

    long getAcceptedAtMs();

    /** Returns the time that the sender has supplied, or the send time of a message that its mailbox has not awaited. It is in milliseconds
     * since the Unix epoch, and 0 for all other messages. */
    long getSentAtMs();
}
