package io.postrider.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.postrider.transport.datagram.SegmentedStream;

/**
 * The first bytes of a connection. They precede TLS, so that the right event loop also runs the TLS handshake.
 *
 * @param isSegmented whether the TLS records travel in a {@link SegmentedStream}
 * @param loopSelector modulo the server's loop count, the index of the loop that serves the connection
 */
record Preamble(int version, boolean tls, boolean isSegmented, int loopSelector) {
    static final int VERSION = 4;
    static final int BYTES = 10;
    /** Its first byte starts neither an HTTP request nor a TLS record. */
    private static final int MAGIC = 0x89505244;

    private static final int SEGMENTED_TLS_MODE = 2;

    static boolean hasMagic(ByteBuf input) {
        return input.getInt(input.readerIndex()) == MAGIC;
    }

    static Preamble read(ByteBuf input) {
        input.skipBytes(Integer.BYTES);
        int version = input.readUnsignedByte();
        int mode = input.readUnsignedByte();
        return new Preamble(version, mode != 0, mode == SEGMENTED_TLS_MODE, input.readIntLE());
    }

    ByteBuf encode() {
        return Unpooled.buffer(BYTES)
                .writeInt(MAGIC)
                .writeByte(version)
                .writeByte(isSegmented ? SEGMENTED_TLS_MODE : tls ? 1 : 0)
                .writeIntLE(loopSelector);
    }
}
