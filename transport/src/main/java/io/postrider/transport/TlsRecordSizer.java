package io.postrider.transport;

import io.postrider.protocol.runtime.TcpSlowStart;

/**
 * Chooses the size of one connection's TLS records. A receiver decrypts only whole records, and a full one exceeds TCP's
 * initial window, so it would delay the first frames after an idle period by a round trip. See journal/design/wan-moves.md.
 */
final class TlsRecordSizer {
    static final int SMALL_RECORD_BYTES = 4 << 10;
    static final int FULL_RECORD_BYTES = 16 << 10;

    private static final long SLOW_START_BYTES = 32 << 10;

    private long lastWriteAtNs;
    private long bytesSinceIdle;

    /** Returns the record size for a write of {@code byteCount} bytes, and counts them. */
    int chooseRecordBytes(long byteCount, long nowNs) {
        long precedingBytes = nowNs - lastWriteAtNs > TcpSlowStart.IDLE_NS ? 0 : bytesSinceIdle;
        lastWriteAtNs = nowNs;
        bytesSinceIdle = precedingBytes + byteCount;
        return precedingBytes < SLOW_START_BYTES ? SMALL_RECORD_BYTES : FULL_RECORD_BYTES;
    }
}
