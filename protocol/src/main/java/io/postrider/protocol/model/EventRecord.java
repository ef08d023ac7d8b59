package io.postrider.protocol.model;

/**
 * The layout of a stored event, shared by inboxes, handler workers, moves, snapshots and subscriptions.
 *
 * <p>A fixed header is followed by the sender's name in UTF-8 and then the body, which extends to the record's end.
 * Records are concatenated without padding.
 */
public final class EventRecord {
    /** Position of the int32 length of the whole record. */
    public static final int LENGTH = 0;
    /** Position of the uint16 ordinal of the event's {@link Handler}. */
    public static final int KIND = 4;
    /** Marks the kind of a message for one group only. The sequence is the group's id, and the body is the message's record. */
    public static final int REPLAY_FLAG = 0x80;

    /** Position of the uint16 length of the sender's name. */
    public static final int SENDER_LENGTH = 6;
    /** Position of the int64 time of acceptance, in milliseconds since the Unix epoch. */
    public static final int ACCEPTED_AT_MS = 8;
    /** Position of the int64 sequence number in the sender's channel. */
    public static final int SEQUENCE = 16;

    public static final int HEADER_BYTES = 24;

    private EventRecord() {}
}
