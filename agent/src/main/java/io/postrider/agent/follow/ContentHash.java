package io.postrider.agent.follow;

import java.io.IOException;

/** Computes FNV-1a over all bytes before an offset. Unlike a fingerprint it covers the middle, but a check has to read them all. */
final class ContentHash {
    static final long EMPTY = 0xCBF29CE484222325L;

    /** The hash of bytes that the follower has not read itself. It stays unknown when bytes are added. */
    static final long UNKNOWN = 0;

    private static final long PRIME = 0x100000001B3L;
    private static final int READ_BYTES = 64 << 10;

    private ContentHash() {}

    static long addBytes(long hash, byte[] bytes, int fromIndex, int toIndex) {
        if (hash == UNKNOWN) {
            return UNKNOWN;
        }
        long result = hash;
        for (int index = fromIndex; index < toIndex; index++) {
            result = (result ^ (bytes[index] & 0xFF)) * PRIME;
        }
        return result;
    }

    /** Returns the hash of the first {@code length} bytes, or of fewer at the end of the file. */
    static long readHash(OpenFile file, long length) throws IOException {
        long hash = EMPTY;
        for (long offset = 0; offset < length; offset += READ_BYTES) {
            byte[] bytes = file.readBytes(offset, (int) Math.min(READ_BYTES, length - offset));
            hash = addBytes(hash, bytes, 0, bytes.length);
        }
        return hash;
    }
}
