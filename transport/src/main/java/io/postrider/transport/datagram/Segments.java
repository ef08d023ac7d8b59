package io.postrider.transport.datagram;

import io.netty.buffer.ByteBuf;
import io.postrider.protocol.codec.MalformedDataException;
import java.nio.ByteBuffer;

/**
 * One end of a byte stream whose segments travel on a socket or in datagrams.
 *
 * <p>A segment starts with its offset in the stream and an acknowledgement, which is the number of bytes that its sender has received.
 * A datagram has the stream's id before them, and a segment on the socket its length after them. Every segment repeats the pending
 * bytes: those that were sent only in datagrams and are unacknowledged. A receiver therefore finds duplicates, but never a gap.
 */
final class Segments {
    static final int DATAGRAM_HEADER_BYTES = 3 * Long.BYTES;
    static final int MAX_PENDING_BYTES = StreamWriter.HEADROOM_BYTES - DATAGRAM_HEADER_BYTES;

    private static final int SOCKET_HEADER_BYTES = 2 * Long.BYTES + Integer.BYTES;

    private final ByteBuffer socketHeader = ByteBuffer.allocate(SOCKET_HEADER_BYTES);
    private final Runnable socketSegmentListener;
    private long sentOffset;
    private long acknowledgedOffset;
    private long receivedOffset;

    /** The end of the last segment that was written to the socket. */
    private long socketOutputOffset;

    /** The payload of the last datagram, which ends with the pending bytes. */
    private byte[] lastPayload = new byte[0];

    private long socketInputOffset;
    private int remainingSegmentBytes;

    /** {@code socketSegmentListener} runs after each header that arrives on the socket. */
    Segments(Runnable socketSegmentListener) {
        this.socketSegmentListener = socketSegmentListener;
    }

    int getPendingBytes() {
        return (int) (sentOffset - Math.max(socketOutputOffset, acknowledgedOffset));
    }

    long getAcknowledgedOffset() {
        return acknowledgedOffset;
    }

    /** A datagram must not overtake a segment on the socket. */
    boolean fitsDatagram(int byteCount) {
        return acknowledgedOffset >= socketOutputOffset && byteCount <= MAX_PENDING_BYTES - getPendingBytes();
    }

    /** Extends {@code bytes} into their headroom, so that they are a datagram. They must be empty or fit one. */
    void encodeDatagram(long streamId, ByteBuffer bytes) {
        int start = prependPendingBytes(bytes);
        lastPayload = new byte[bytes.limit() - start];
        bytes.get(start, lastPayload);
        // An empty datagram may overtake the socket, so it has an offset that cannot be a gap.
        bytes.position(start - DATAGRAM_HEADER_BYTES)
                .putLong(streamId)
                .putLong(lastPayload.length == 0 ? 0 : sentOffset - lastPayload.length)
                .putLong(receivedOffset)
                .position(start - DATAGRAM_HEADER_BYTES);
    }

    /** Extends {@code bytes} into their headroom, so that they are a segment for the socket. */
    void encodeSocketSegment(ByteBuffer bytes) {
        int start = prependPendingBytes(bytes);
        int length = bytes.limit() - start;
        socketOutputOffset = sentOffset;
        bytes.position(start - SOCKET_HEADER_BYTES)
                .putLong(sentOffset - length)
                .putLong(receivedOffset)
                .putInt(length)
                .position(start - SOCKET_HEADER_BYTES);
    }

    /** Returns false for a datagram that must be ignored. Otherwise only its new bytes stay readable. */
    boolean decodeDatagram(ByteBuf datagram) {
        long offset = datagram.skipBytes(Long.BYTES).readLong();
        long acknowledgement = datagram.readLong();
        // A datagram that arrives inside a segment of the socket is older than that.
        if (offset < 0 || offset > receivedOffset || acknowledgement > sentOffset || remainingSegmentBytes > 0) {
            return false;
        }
        acknowledgedOffset = Math.max(acknowledgedOffset, acknowledgement);
        datagram.skipBytes((int) Math.min(datagram.readableBytes(), receivedOffset - offset));
        receivedOffset += datagram.readableBytes();
        return true;
    }

    /** Skips the next header and duplicates of {@code input}. Returns how many new bytes follow, which the caller must consume. */
    int decodeSocketInput(ByteBuf input) {
        if (remainingSegmentBytes == 0) {
            input.readBytes(
                    socketHeader.limit(Math.min(SOCKET_HEADER_BYTES, socketHeader.position() + input.readableBytes())));
            if (socketHeader.position() < SOCKET_HEADER_BYTES) {
                return 0;
            }
            startSocketSegment();
        }
        int byteCount = Math.min(remainingSegmentBytes, input.readableBytes());
        int duplicateCount = (int) Math.min(byteCount, receivedOffset - socketInputOffset);
        input.skipBytes(duplicateCount);
        remainingSegmentBytes -= byteCount;
        socketInputOffset += byteCount;
        receivedOffset += byteCount - duplicateCount;
        return byteCount - duplicateCount;
    }

    private void startSocketSegment() {
        socketInputOffset = socketHeader.flip().getLong();
        long acknowledgement = socketHeader.getLong();
        remainingSegmentBytes = socketHeader.getInt();
        socketHeader.clear();
        if (socketInputOffset < 0
                || socketInputOffset > receivedOffset
                || acknowledgement > sentOffset
                || remainingSegmentBytes < 0) {
            throw new MalformedDataException("a segment of " + remainingSegmentBytes + " bytes at offset "
                    + socketInputOffset + " acknowledges " + acknowledgement + " bytes; " + receivedOffset
                    + " were received and " + sentOffset + " sent");
        }
        acknowledgedOffset = Math.max(acknowledgedOffset, acknowledgement);
        socketSegmentListener.run();
    }

    /** Counts {@code bytes} as sent, and returns the index of the segment's first byte. */
    private int prependPendingBytes(ByteBuffer bytes) {
        int pendingCount = getPendingBytes();
        int start = bytes.position() - pendingCount;
        if (pendingCount > 0) {
            bytes.put(start, lastPayload, lastPayload.length - pendingCount, pendingCount);
        }
        sentOffset += bytes.remaining();
        return start;
    }
}
