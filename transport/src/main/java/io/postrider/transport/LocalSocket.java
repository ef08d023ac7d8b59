package io.postrider.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollDomainSocketChannel;
import io.netty.channel.socket.nio.NioDomainSocketChannel;
import io.netty.channel.unix.DomainSocketAddress;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.codec.Slice;
import java.net.UnixDomainSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** A Unix domain socket on an event loop. Each frame that it receives starts with its little-endian int32 length. */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure closes the channel.
public final class LocalSocket {
    /** Lets most requests leave in one write. The system may grant less. */
    private static final int SEND_BUFFER_BYTES = 4 << 20;

    /** A larger buffer would make the pool allocate and clear new memory, and would leave the processor's cache. */
    private static final int CHUNK_BYTES = 256 << 10;
    /** A node admits a result only if three copies of it fit in the heap. */
    private static final long MAX_FRAME_BYTES = Runtime.getRuntime().maxMemory() / 3;

    private final Channel channel = Epoll.isAvailable() ? new EpollDomainSocketChannel() : new NioDomainSocketChannel();

    /** Its methods run as tasks of the loop. */
    public interface Listener {
        void onConnect();

        void onFrame(byte[] frame);

        /** Also reports a failure to connect. */
        void onClose();
    }

    public LocalSocket(TransportLoop loop, Path path, Listener listener) {
        channel.config().setAllocator(Sockets.ALLOCATOR).setOption(ChannelOption.SO_SNDBUF, SEND_BUFFER_BYTES);
        channel.config()
                .setRecvByteBufAllocator(
                        new AdaptiveRecvByteBufAllocator(32 << 10, 32 << 10, 256 << 10).maxMessagesPerRead(8));
        loop.registerChannel(channel, () -> {
            channel.pipeline()
                    .addLast(new FrameReader(MAX_FRAME_BYTES, frame -> loop.execute(() -> listener.onFrame(frame))));
            channel.closeFuture().addListener(_ -> loop.execute(listener::onClose));
            channel.connect(
                            Epoll.isAvailable()
                                    ? new DomainSocketAddress(path.toFile())
                                    : UnixDomainSocketAddress.of(path))
                    .addListener(result -> loop.execute(result.isSuccess() ? listener::onConnect : this::close));
        });
    }

    /** Sends a copy of {@code parts}. */
    public void send(List<Slice> parts) {
        long remainingBytes = 0;
        for (Slice part : parts) {
            remainingBytes += part.length();
        }
        ByteBuf chunk = Unpooled.EMPTY_BUFFER;
        for (Slice part : parts) {
            for (int position = 0; position < part.length(); ) {
                if (!chunk.isWritable()) {
                    if (chunk.isReadable()) {
                        channel.writeAndFlush(chunk, channel.voidPromise());
                    }
                    chunk = Sockets.ALLOCATOR.directBuffer((int) Math.min(remainingBytes, CHUNK_BYTES));
                }
                int length = Math.min(part.length() - position, chunk.writableBytes());
                chunk.writeBytes(part.array(), part.offset() + position, length);
                position += length;
                remainingBytes -= length;
            }
        }
        channel.writeAndFlush(chunk, channel.voidPromise());
    }

    public void close() {
        channel.close();
    }

    static final class FrameReader extends SimpleChannelInboundHandler<ByteBuf> {
        private final long maxFrameBytes;
        private final Consumer<byte[]> receiver;
        private final byte[] header = new byte[Integer.BYTES];
        private byte[] target = header;
        private int position;

        FrameReader(long maxFrameBytes, Consumer<byte[]> receiver) {
            this.maxFrameBytes = maxFrameBytes;
            this.receiver = receiver;
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
            while (input.isReadable()) {
                int length = Math.min(input.readableBytes(), target.length - position);
                input.readBytes(target, position, length);
                for (position += length; position == target.length; position = 0) {
                    if (target != header) {
                        receiver.accept(target);
                    }
                    target = target == header ? allocateFrame(LittleEndian.getInt(header, 0)) : header;
                }
            }
        }

        private byte[] allocateFrame(int length) {
            if (length < 0 || length > maxFrameBytes) {
                throw new MalformedDataException("frame has " + length + " bytes; the limit is " + maxFrameBytes);
            }
            return new byte[length];
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }
    }
}
