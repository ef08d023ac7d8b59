package io.postrider.core.mailbox;

import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.model.EventRecord;
import it.unimi.dsi.fastutil.HashCommon;

/** A set of sender names as a Bloom filter in an {@code int}. A false positive only makes a message wait for a timer. */
public final class SenderMask {
    public static final int EMPTY = 0;

    private SenderMask() {}

    public static int hashName(byte[] array, int offset, int length) {
        int hash = 0;
        for (int index = offset; index < offset + length; index++) {
            hash = 31 * hash + array[index];
        }
        hash = HashCommon.murmurHash3(hash);
        return (1 << (hash & 15)) | (1 << (16 + (hash >>> 28)));
    }

    /** Returns the senders of the {@code count} event records at {@code position}. */
    public static int hashRecords(byte[] array, int position, int count) {
        int mask = EMPTY;
        for (int index = 0; index < count; index++) {

            mask |= hashName(
                    array,
                    EventRecord.getSenderPosition(array, position),
                    EventRecord.getSenderLength(array, position));
            position += LittleEndian.getInt(array, position + EventRecord.LENGTH);
        }
        return mask;
    }

    /** Returns whether {@code mask} has a sender and all those of {@code subset}. */
    static boolean containsSenders(int mask, int subset) {
        return mask != EMPTY && (mask & subset) == subset;
    }
}
