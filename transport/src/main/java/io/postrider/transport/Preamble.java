package io.postrider.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/**
 * The first bytes of a connection. They precede TLS, so that the right event loop also runs the TLS handshake.
 *
 * @param loopSelector modulo the server's loop count, the index of the loop that serves the connection
 */
record Preamble(int version, boolean tls, int loopSelector) {
    static final int VERSION = 5;
    static final int BYTES = 10;
    /** Its first byte starts neither an HTTP request nor a TLS record. */
    private static final int MAGIC = 0x89505244;

    static boolean hasMagic(ByteBuf input) {
        return input.getInt(input.readerIndex()) == MAGIC;
    }

    static Preamble read(ByteBuf input) {
        input.skipBytes(Integer.BYTES);
        return new Preamble(input.readUnsignedByte(), input.readBoolean(), input.readIntLE());
    }

    ByteBuf encode() {
        return Unpooled.buffer(BYTES)
                .writeInt(MAGIC)
                .writeByte(version)
                .writeBoolean(tls)
                .writeIntLE(loopSelector);
    }
}
