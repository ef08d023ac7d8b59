package io.postrider.transport.datagram;

import io.postrider.protocol.runtime.EventLoop;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * A node's end of a {@link SegmentedStream}. It sends new bytes in a datagram only together with an acknowledgement that the client
 * awaits. If that datagram is lost, the client writes to the socket, and this end then repeats its bytes there.
 */
public final class ServerStream extends SegmentedStream {
    /** An acknowledgement waits this long for a response, which takes an interval of the log and its replication. */
    static final long ACKNOWLEDGEMENT_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private final Runnable acknowledgementTask = this::sendAcknowledgement;

    public ServerStream(EventLoop loop, StreamWriter socket, Supplier<ByteBuffer> outputSource) {
        super(loop, socket, outputSource);
    }

    @Override
    boolean chooseDatagram(int byteCount) {
        boolean owesAcknowledgement = hasTimer();
        cancelTimer();
        return owesAcknowledgement && segments.fitsDatagram(byteCount);
    }

    @Override
    void onSocketSegment() {
        cancelTimer();
        writePendingBytes();
    }

    /** A datagram without new bytes is a probe or a duplicate. */
    @Override
    void onDatagram(boolean hasNewBytes) {
        if (hasNewBytes) {
            startTimer(ACKNOWLEDGEMENT_DELAY_NS, acknowledgementTask);
        } else {
            sendAcknowledgement();
        }
    }

    private void sendAcknowledgement() {
        cancelTimer();
        sendEmptyDatagram();
    }
}
