package io.postrider.protocol.model;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.zip.CRC32C;

/** Hashes a body with its sequence. The sum of such hashes is the digest of a range of messages. Both are stored. */
public final class MessageHash {
    private MessageHash() {}

    public static int computeHash(long sequence, byte[] body, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(body, offset, length);
        return (int) HashCommon.murmurHash3(HashCommon.murmurHash3(sequence) + checksum.getValue());
    }
}
