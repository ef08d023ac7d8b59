package io.postrider.core.mailbox;

/**
 * The durable cursor of an outside reader. A temporary one expires when its cursor stays behind or unconfirmed.
 *
 * @param owner the name of the principal that created it; empty from format 1 until it is opened again
 * @param openedAtOffset the end of the inbox at its creation
 * @param reader the name of the token that may open and acknowledge an operator's subscription, or empty
 * @param isMigrated whether it is from format 1 and no longer {@link #endsRetention}
 */
public record Subscription(
        String name,
        long cursor,
        boolean temporary,
        int idleMinutes,
        String owner,
        long openedAtOffset,
        String reader,
        boolean isMigrated) {
    public Subscription(
            String name,
            long cursor,
            boolean temporary,
            int idleMinutes,
            String owner,
            long openedAtOffset,
            String reader) {
        this(name, cursor, temporary, idleMinutes, owner, openedAtOffset, reader, false);
    }

    public Subscription toMigrated() {
        return new Subscription(name, cursor, temporary, idleMinutes, owner, openedAtOffset, reader, true);
    }

    public Subscription withCursor(long newCursor, int newIdleMinutes) {
        return new Subscription(name, newCursor, temporary, newIdleMinutes, owner, openedAtOffset, reader, isMigrated);
    }

    public Subscription withOwner(String newOwner) {
        return new Subscription(name, cursor, temporary, idleMinutes, newOwner, openedAtOffset, reader, isMigrated);
    }

    public Subscription withReader(String newReader) {
        return new Subscription(name, cursor, temporary, idleMinutes, owner, openedAtOffset, newReader, isMigrated);
    }

    /** In format 1 a subscription kept the retained messages from the first group, and its logs must replay that way. */
    public boolean endsRetention() {
        return !temporary && owner.isEmpty() && !isMigrated;
    }
}
