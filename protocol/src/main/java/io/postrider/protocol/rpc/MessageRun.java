package io.postrider.protocol.rpc;

import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.codec.Slice;

/**
 * The layout of consecutive messages of one channel in an append request.
 *
 * <p>The header is followed, for each message, by an int32 length and that many bytes: a stamp if the batch has a
 * {@link ClientTime}, and the encoded body.
 */
public final class MessageRun {
    /** Position of the int64 mailbox id. */
    public static final int MAILBOX_ID = 0;
    /** Position of the int64 sequence number of the first message. */
    public static final int FIRST_SEQUENCE = 8;
    /** Position of the int32 channel id. */
    public static final int CHANNEL_ID = 16;
    /** Position of the positive int32 message count. */
    public static final int MESSAGE_COUNT = 20;

    public static final int HEADER_BYTES = 24;

    private MessageRun() {}

    public static void putHeader(
            byte[] array, int runPosition, long mailboxId, long firstSequence, int channelId, int messageCount) {
        LittleEndian.putLong(array, runPosition + MAILBOX_ID, mailboxId);
        LittleEndian.putLong(array, runPosition + FIRST_SEQUENCE, firstSequence);
        LittleEndian.putInt(array, runPosition + CHANNEL_ID, channelId);
        LittleEndian.putInt(array, runPosition + MESSAGE_COUNT, messageCount);
    }

    /** Returns whether the well-formed {@code runs} have more than one message. */
    public static boolean hasSeveralMessages(Slice runs) {
        return runs.length() > 0
                && (LittleEndian.getInt(runs.array(), runs.offset() + MESSAGE_COUNT) > 1
                        || findEnd(runs.array(), runs.offset()) < runs.offset() + runs.length());
    }

    /** Returns the position after the well-formed run that starts at {@code runPosition}. */
    public static int findEnd(byte[] array, int runPosition) {
        int position = runPosition + HEADER_BYTES;
        for (int remaining = LittleEndian.getInt(array, runPosition + MESSAGE_COUNT); remaining > 0; remaining--) {
            position += Integer.BYTES + LittleEndian.getInt(array, position);
        }
        return position;
    }
}
