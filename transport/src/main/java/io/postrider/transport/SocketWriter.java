package io.postrider.transport;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** All output of one channel. It goes straight to the socket, and only what the socket does not take waits in the channel. */
final class SocketWriter {
    private final Channel channel;
    private final @Nullable Socket socket;
    private long backlogBytes;
    private boolean needsFlush;

    SocketWriter(Channel channel) {
        this.channel = channel;
        socket = channel instanceof EpollSocketChannel epollChannel ? (Socket) epollChannel.fd() : null;
    }

    long getBacklogBytes() {
        return backlogBytes;
    }

    /** Consumes {@code bytes}, and runs {@code completionTasks} when their write has completed or failed. */
    void writeBytes(ByteBuffer bytes, List<Runnable> completionTasks) {
        trySendBytes(bytes);
        if (bytes.hasRemaining()) {
            addToBacklog(bytes, completionTasks);
            flushBacklog();
        } else if (!completionTasks.isEmpty()) {
            completionTasks.forEach(Runnable::run);
        }
    }

    /** Consumes {@code bytes}, which leave with the next write or flush. */
    void deferBytes(ByteBuffer bytes) {
        addToBacklog(bytes, List.of());
    }

    void flushBacklog() {
        if (needsFlush) {
            needsFlush = false;
            channel.flush();
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
    private void addToBacklog(ByteBuffer bytes, List<Runnable> completionTasks) {
        int byteCount = bytes.remaining();
        backlogBytes += byteCount;
        needsFlush = true;
        channel.write(Sockets.ALLOCATOR.directBuffer(byteCount).writeBytes(bytes))
                .addListener(_ -> {
                    backlogBytes -= byteCount;
                    completionTasks.forEach(Runnable::run);
                });
    }

    private void trySendBytes(ByteBuffer bytes) {
        try {
            if (backlogBytes == 0 && socket != null && socket.isOpen()) {
                bytes.position(bytes.position() + socket.send(bytes, bytes.position(), bytes.limit()));
            }
        } catch (IOException _) {
            // The channel's own write fails too, and closes it.
        }
    }
}
