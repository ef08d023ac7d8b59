package io.postrider.core.handler;

import io.postrider.protocol.codec.LittleEndian;
import org.jspecify.annotations.Nullable;

/**
 * The event time of the run that caused a send. In a batch, it precedes the body of each message from an outbox: a byte that is 0 if
 * there is no stamp, then these components and the sending mailbox's clock.
 *
 * @param timeMs on the clock of the sending mailbox
 * @param flags its {@code TimeFlags}
 * @param lagMs the total time for which that mailbox's only input has been blocked; it can overflow
 */
public record SendStamp(long timeMs, int flags, int lagMs) {
    public static final int MAX_BYTES = 25;

    private static final int TIME_MS = 1;
    private static final int FLAGS = 9;
    private static final int LAG_MS = 13;
    private static final int SENDER_NOW_MS = 17;

    /** Returns a message without a body, with its length as in a run. */
    public static byte[] encodeAlone(@Nullable SendStamp stamp, long senderNowMs) {
        int length = stamp == null ? 1 : MAX_BYTES;
        byte[] bytes = new byte[Integer.BYTES + length];
        LittleEndian.putInt(bytes, 0, length);
        write(stamp, senderNowMs, bytes, Integer.BYTES);
        return bytes;
    }

    private static void write(@Nullable SendStamp stamp, long senderNowMs, byte[] array, int position) {
        if (stamp != null) {
            array[position] = 1;
            LittleEndian.putLong(array, position + TIME_MS, stamp.timeMs);
            LittleEndian.putInt(array, position + FLAGS, stamp.flags);
            LittleEndian.putInt(array, position + LAG_MS, stamp.lagMs);
            LittleEndian.putLong(array, position + SENDER_NOW_MS, senderNowMs);
        }
    }

    /** Returns the stamp of {@code send}, followed by its body. */
    public static byte[] encodeMessage(Effect.Send send, long senderNowMs) {
        int stampBytes = send.stamp() == null ? 1 : MAX_BYTES;
        byte[] message = new byte[stampBytes + send.body().length];
        write(send.stamp(), senderNowMs, message, 0);
        System.arraycopy(send.body(), 0, message, stampBytes, send.body().length);
        return message;
    }

    /** {@code position} follows the message's length, as in a run. A client can send anything on the channel of an outbox. */
    public static boolean isPresent(byte[] array, int position) {
        return LittleEndian.getInt(array, position - Integer.BYTES) >= MAX_BYTES && array[position] != 0;
    }

    public static int measureEncoded(byte[] array, int position) {
        return isPresent(array, position)
                ? MAX_BYTES
                : Math.min(1, LittleEndian.getInt(array, position - Integer.BYTES));
    }

    public static long readTimeMs(byte[] array, int position) {
        return LittleEndian.getLong(array, position + TIME_MS);
    }

    public static int readFlags(byte[] array, int position) {
        return LittleEndian.getInt(array, position + FLAGS);
    }

    public static int readLagMs(byte[] array, int position) {
        return LittleEndian.getInt(array, position + LAG_MS);
    }

    public static long readSenderNowMs(byte[] array, int position) {
        return LittleEndian.getLong(array, position + SENDER_NOW_MS);
    }
}
