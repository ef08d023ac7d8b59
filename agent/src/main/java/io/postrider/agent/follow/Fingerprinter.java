package io.postrider.agent.follow;

import java.io.IOException;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** Computes a checksum of the first bytes of a file and those before an offset, from bytes that it has read at its creation. */
final class Fingerprinter {
    private static final int WINDOW_BYTES = 1024;

    private final byte[] head;
    private final byte[] tail;
    private final int precedingLength;
    private final long offset;

    /** {@code bytes} are those at {@code offset}. */
    Fingerprinter(OpenFile file, long offset, byte[] bytes) throws IOException {
        this.offset = offset;
        precedingLength = (int) Math.min(offset, WINDOW_BYTES);
        tail = Arrays.copyOf(file.readBytes(offset - precedingLength, precedingLength), precedingLength + bytes.length);
        System.arraycopy(bytes, 0, tail, precedingLength, bytes.length);
        head = offset <= WINDOW_BYTES ? tail : Arrays.copyOf(file.readBytes(0, WINDOW_BYTES), WINDOW_BYTES);
    }

    /** Returns the prefix that ends after {@code byteCount} of the bytes. */
    Prefix createPrefix(int byteCount) {
        int length = (int) Math.min(offset + byteCount, WINDOW_BYTES);
        CRC32C checksum = new CRC32C();
        checksum.update(head, 0, length);
        checksum.update(tail, precedingLength + byteCount - length, length);
        return new Prefix(offset + byteCount, (int) checksum.getValue());
    }
}
