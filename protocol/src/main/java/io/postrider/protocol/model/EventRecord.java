package io.postrider.protocol.model;

import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.codec.Slice;

/**
 * The layout of a stored event, shared by inboxes, handler workers, moves, snapshots and subscriptions.
 *
 * <p>A fixed header is followed by an extension, the sender's name in UTF-8 and then the body, which extends to the record's end.
 * Records are concatenated without padding.
 */
public final class EventRecord {
    /** Position of the int32 length of the whole record. */
    public static final int LENGTH = 0;
    /** Position of the uint8 ordinal of the event's {@link Handler}. */
    public static final int KIND = 4;
    /** Marks the kind of a message for one group only. The sequence is the group's id, and the body is the message's record. */
    public static final int REPLAY_FLAG = 0x80;

    /** Position of the uint8 length of the extension, which is 0, {@link #STAMP_BYTES}, {@link #LONG_STAMP_BYTES} or {@link #FULL_STAMP_BYTES}. */
    public static final int EXTENSION_LENGTH = 5;

    /** Position of the uint16 length of the sender's name. */
    public static final int SENDER_LENGTH = 6;
    /** Position of the int64 time of acceptance, in milliseconds since the Unix epoch. */
    public static final int ACCEPTED_AT_MS = 8;
    /** Position of the int64 sequence number in the sender's channel. */
    public static final int SEQUENCE = 16;

    public static final int HEADER_BYTES = 24;

    /** In a stamped record, the position of the int64 event time on the mailbox's clock. */
    public static final int EVENT_TIME_MS = 24;

    /** In a stamped record, the position of the int32 difference of {@code ctx.nowMs} from the time of acceptance. */
    public static final int NOW_OFFSET_MS = 32;

    public static final int STAMP_BYTES = 12;

    /** In a long stamp, the position of the int32 {@link TimeFlags}. */
    public static final int FLAGS = 36;

    /** In a long stamp, the position of the int32 total time for which the mailbox's only input had been blocked. */
    public static final int LAG_MS = 40;

    public static final int LONG_STAMP_BYTES = 20;

    /** In a full stamp without {@link TimeFlags#FROM_RUN}, the position of the int64 time that the sender has supplied. */
    public static final int SENT_AT_MS = 44;

    /** With that flag, the position of the int64 time on the mailbox's clock at which the message got its offset. */
    public static final int RUNNABLE_AT_MS = 44;

    public static final int FULL_STAMP_BYTES = 28;

    /** The event time of a record without a stamp. */
    public static final long UNSTAMPED = 0;

    private EventRecord() {}

    public static int getSenderPosition(byte[] array, int position) {
        return position + HEADER_BYTES + array[position + EXTENSION_LENGTH];
    }

    /** Returns up to {@code maxCount} of the concatenated {@code records}, after the first {@code skipCount}. */
    public static Slice sliceRecords(Slice records, long skipCount, long maxCount) {
        int end = records.offset() + records.length();
        int start = skipRecords(records.array(), records.offset(), end, skipCount);
        return new Slice(
                records.array(),
                start,
                (maxCount == Long.MAX_VALUE ? end : skipRecords(records.array(), start, end, maxCount)) - start);
    }

    private static int skipRecords(byte[] array, int start, int end, long count) {
        int position = start;
        for (long index = 0; index < count && position < end; index++) {
            position += LittleEndian.getInt(array, position + LENGTH);
        }
        return position;
    }

    public static int getSenderLength(byte[] array, int position) {
        return LittleEndian.getInt(array, position + KIND) >>> Short.SIZE;
    }

    /** Returns the event time, or {@link #UNSTAMPED}. */
    public static long getEventTimeMs(byte[] array, int position) {
        return array[position + EXTENSION_LENGTH] == 0
                ? UNSTAMPED
                : LittleEndian.getLong(array, position + EVENT_TIME_MS);
    }

    /** Applies to the records of a task, which include no tick. A worker counts a postponement of timers as a run without a handler. */
    public static boolean isPostponement(byte[] array, int position) {
        return array[position + KIND] == Handler.TIMER.ordinal();
    }

    public static int getFlags(byte[] array, int position) {
        return array[position + EXTENSION_LENGTH] < LONG_STAMP_BYTES ? 0 : LittleEndian.getInt(array, position + FLAGS);
    }

    public static int getLagMs(byte[] array, int position) {
        return array[position + EXTENSION_LENGTH] < LONG_STAMP_BYTES
                ? 0
                : LittleEndian.getInt(array, position + LAG_MS);
    }

    /** Returns the supplied time, or {@link SuppliedTimes#NONE}. */
    public static long getSentAtMs(byte[] array, int position) {
        return array[position + EXTENSION_LENGTH] < FULL_STAMP_BYTES || countsFromRun(array, position)
                ? SuppliedTimes.NONE
                : LittleEndian.getLong(array, position + SENT_AT_MS);
    }

    public static boolean countsFromRun(byte[] array, int position) {
        return (getFlags(array, position) & TimeFlags.FROM_RUN) != 0;
    }

    /** Returns the time on the mailbox's clock that {@link #getNowMs} denotes, or {@link #UNSTAMPED}. */
    public static long getClockTimeMs(byte[] array, int position) {
        return array[position + EXTENSION_LENGTH] == FULL_STAMP_BYTES && countsFromRun(array, position)
                ? LittleEndian.getLong(array, position + RUNNABLE_AT_MS)
                : getEventTimeMs(array, position);
    }

    /** Returns {@code ctx.nowMs}: the event time on the wall clock's scale, or without a stamp the time of acceptance. */
    public static long getNowMs(byte[] array, int position) {
        return LittleEndian.getLong(array, position + ACCEPTED_AT_MS)
                + (array[position + EXTENSION_LENGTH] == 0 ? 0 : LittleEndian.getInt(array, position + NOW_OFFSET_MS));
    }
}
