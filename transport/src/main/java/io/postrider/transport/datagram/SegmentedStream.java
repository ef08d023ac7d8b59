package io.postrider.transport.datagram;

import io.netty.buffer.ByteBuf;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.EventLoop;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries the TLS records of one client connection, and sends a rare, small request and its response as one datagram each. That
 * saves TCP's acknowledgement of the response. The socket repeats whatever is lost. See journal/design/datagrams.md.
 */
public abstract class SegmentedStream implements StreamWriter {
    final Segments segments = new Segments(this::onSocketSegment);
    final EventLoop loop;
    private final StreamWriter socket;
    private final Supplier<ByteBuffer> outputSource;
    private long streamId;
    private @Nullable Consumer<ByteBuffer> datagramSender;
    private @Nullable Cancellable timer;

    /** {@code outputSource} returns a direct buffer whose position is after its headroom. */
    SegmentedStream(EventLoop loop, StreamWriter socket, Supplier<ByteBuffer> outputSource) {
        this.loop = loop;
        this.socket = socket;
        this.outputSource = outputSource;
    }

    /** Returns whether a write of {@code byteCount} bytes is a datagram, which the caller then sends. */
    abstract boolean chooseDatagram(int byteCount);

    abstract void onSocketSegment();

    abstract void onDatagram(boolean hasNewBytes);

    /** Datagrams can be sent from now on. {@code sender} may lose them. */
    public final void enableDatagrams(long id, Consumer<ByteBuffer> sender) {
        streamId = id;
        datagramSender = sender;
    }

    @Override
    public final void writeBytes(ByteBuffer bytes, List<Runnable> completionTasks) {
        if (datagramSender != null && chooseDatagram(bytes.remaining())) {
            sendDatagram(bytes);
            completionTasks.forEach(Runnable::run);
        } else {
            socket.writeBytes(encodeSocketSegment(bytes), completionTasks);
        }
    }

    @Override
    public final void deferBytes(ByteBuffer bytes) {
        socket.deferBytes(encodeSocketSegment(bytes));
    }

    /** Skips what precedes the next new bytes of {@code input}, and returns their count. The caller must consume them. */
    public final int readSocketInput(ByteBuf input) {
        return segments.decodeSocketInput(input);
    }

    /** Skips what precedes the new bytes of {@code datagram}, and returns their count. The caller must consume them. */
    public final int readDatagram(ByteBuf datagram) {
        if (datagram.readableBytes() < Segments.DATAGRAM_HEADER_BYTES
                || datagram.getLong(datagram.readerIndex()) != streamId
                || !segments.decodeDatagram(datagram)) {
            return 0;
        }
        onDatagram(datagram.isReadable());
        return datagram.readableBytes();
    }

    public final void close() {
        cancelTimer();
    }

    /** Repeats the pending bytes and the acknowledgement in a datagram. */
    final void sendEmptyDatagram() {
        sendDatagram(getEmptyOutput());
    }

    final void writePendingBytes() {
        if (segments.getPendingBytes() > 0) {
            socket.writeBytes(encodeSocketSegment(getEmptyOutput()), List.of());
        }
    }

    final boolean hasTimer() {
        return timer != null;
    }

    /** The timer runs until the next write to the socket, at the latest. */
    final void startTimer(long delayNs, Runnable task) {
        if (timer == null) {
            timer = loop.schedule(delayNs, TimeUnit.NANOSECONDS, task);
        }
    }

    final void cancelTimer() {
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
    }

    private void sendDatagram(ByteBuffer bytes) {
        if (datagramSender != null) {
            segments.encodeDatagram(streamId, bytes);
            datagramSender.accept(bytes);
        }
    }

    private ByteBuffer encodeSocketSegment(ByteBuffer bytes) {
        cancelTimer();
        segments.encodeSocketSegment(bytes);
        return bytes;
    }

    private ByteBuffer getEmptyOutput() {
        return outputSource.get().limit(HEADROOM_BYTES);
    }
}
