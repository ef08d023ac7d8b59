package io.postrider.core.shard.timer.state;

import io.postrider.protocol.model.EventRecord;
import it.unimi.dsi.fastutil.HashCommon;

/** Identifies the sender whose message has set a timer. A collision only postpones the timer when another sender is blocked. */
public final class SenderHash {
    public static final int NONE = 0;

    private SenderHash() {}

    public static int hashName(byte[] name) {
        return hashName(name, 0, name.length);
    }

    /** Returns the hash of the sender of the event record at {@code position}. */
    public static int hashRecord(byte[] array, int position) {
        return hashName(
                array, EventRecord.getSenderPosition(array, position), EventRecord.getSenderLength(array, position));
    }

    private static int hashName(byte[] array, int offset, int length) {
        int hash = 0;
        for (int index = offset; index < offset + length; index++) {
            hash = 0x01000193 * (hash ^ array[index]);
        }
        return HashCommon.murmurHash3(hash) | 1;
    }
}
