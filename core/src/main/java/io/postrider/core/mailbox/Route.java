package io.postrider.core.mailbox;

import io.postrider.protocol.runtime.Cancellable;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** The sends of an outbox to one destination. Its channel is committed before any message is sent on it. */
public final class Route {
    public final String destination;
    public final ArrayDeque<OutboxEntry> entries = new ArrayDeque<>(1);
    /** Unique within the mailbox; it changes when the route needs a new channel. */
    public long id;
    /** The destination's mailbox id, or 0 until the channel is committed. */
    public long destinationId;

    public int channelId;
    /** The first entry has the next sequence number. */
    public long deliveredSequence;

    public int idleMinutes;
    /** The leader's sender for this route. Not replicated. */
    public @Nullable Cancellable sender;

    /** The silence of a sender upstream that a proposed send ends. Not replicated. */
    public @Nullable Silence silence;

    /** The stored form, without the entries. */
    public record Image(
            String destination, long id, long destinationId, int channelId, long deliveredSequence, int idleMinutes) {}

    Route(Image image) {
        destination = image.destination();
        id = image.id();
        destinationId = image.destinationId();
        channelId = image.channelId();
        deliveredSequence = image.deliveredSequence();
        idleMinutes = image.idleMinutes();
    }

    Image toImage() {
        return new Image(destination, id, destinationId, channelId, deliveredSequence, idleMinutes);
    }
}
