package io.postrider.protocol.model;

/**
 * The sending end of a channel.
 *
 * @param name what handlers see as {@code message.sender}
 * @param generation for a named sender, its generation from the directory; otherwise a number unique to the sender
 * @param site the sender's site for traffic statistics, or empty
 * @param owner the name of the principal that opened the channel. The shard's leader sets it.
 */
public record SenderIdentity(Kind kind, String name, long generation, String site, String owner) {
    public SenderIdentity(Kind kind, String name, long generation, String site) {
        this(kind, name, generation, site, "");
    }

    public SenderIdentity withOwner(String newOwner) {
        return new SenderIdentity(kind, name, generation, site, newOwner);
    }

    /** A named sender fences lower generations of its name. Outbox channels do not expire once used. */
    public enum Kind {
        NAMED,
        UNNAMED,
        OUTBOX
    }
}
