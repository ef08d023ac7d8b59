package io.postrider.core.mailbox;

import io.postrider.protocol.model.SenderIdentity;

/** The receiving end of one sender's messages to one mailbox. */
public final class Channel {
    public final int id;
    public final Sender sender;
    public long lastSequence;
    /** A closed channel remains only until its traffic has left the statistics. */
    public boolean closed;

    // The values of lastSequence at the last two sweeps give idleness and traffic at no cost per message.
    private long sweptSequence;
    private long earlierSweptSequence;
    private int idleMinutes;

    /** The stored form. */
    public record Image(
            int id,
            SenderIdentity sender,
            long lastSequence,
            long sweptSequence,
            long earlierSweptSequence,
            int idleMinutes,
            boolean closed) {}

    /** An identity with its name in UTF-8, shared by the sender's channels. */
    public record Sender(SenderIdentity identity, byte[] encodedName) {}

    public Channel(int id, Sender sender, long lastSequence) {
        this.id = id;
        this.sender = sender;
        this.lastSequence = lastSequence;
        sweptSequence = lastSequence;
        earlierSweptSequence = lastSequence;
    }

    Channel(Image image, Sender sender) {
        this(image.id(), sender, image.lastSequence());
        sweptSequence = image.sweptSequence();
        earlierSweptSequence = image.earlierSweptSequence();
        idleMinutes = image.idleMinutes();
        closed = image.closed();
    }

    Image toImage() {
        return new Image(id, sender.identity(), lastSequence, sweptSequence, earlierSweptSequence, idleMinutes, closed);
    }

    public long getRecentMessageCount() {
        return lastSequence - earlierSweptSequence;
    }

    /** Advances by one minute and returns whether the channel has expired. */
    boolean sweep(int maxIdleMinutes) {
        idleMinutes = lastSequence == sweptSequence ? idleMinutes + 1 : 0;
        earlierSweptSequence = sweptSequence;
        sweptSequence = lastSequence;
        return idleMinutes > (closed ? 0 : maxIdleMinutes)
                && (sender.identity().kind() != SenderIdentity.Kind.OUTBOX || lastSequence == 0);
    }
}
