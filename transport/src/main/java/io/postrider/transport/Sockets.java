package io.postrider.transport;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** Creates and configures sockets, with epoll where it is available. */
final class Sockets {
    static final ByteBufAllocator ALLOCATOR = PooledByteBufAllocator.DEFAULT;

    /** Closes a connection whose data stays unacknowledged, before the retransmission interval grows past 2 s. */
    private static final int USER_TIMEOUT_MS = 4000;

    private static final int KEEPALIVE_INTERVAL_SECONDS = 2;

    private static final byte[] CONGESTION_CONTROL = "cubic".getBytes(StandardCharsets.US_ASCII);
    private static final int INITIAL_RECEIVE_BUFFER_BYTES = 2 << 20;

    // Netty has no constants for these Linux options.
    private static final ChannelOption<ByteBuffer> TCP_CONGESTION =
            new RawUnixChannelOption("TCP_CONGESTION", 6, 13, CONGESTION_CONTROL.length);
    private static final ChannelOption<Integer> SO_RCVLOWAT = new IntegerUnixChannelOption("SO_RCVLOWAT", 1, 18);

    private Sockets() {}

    static IoHandlerFactory createIoHandlerFactory() {
        return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }

    static ServerChannel createServerChannel() {
        ServerChannel channel =
                Epoll.isAvailable() ? tuneForBursts(new EpollServerSocketChannel()) : new NioServerSocketChannel();
        channel.config().setOption(ChannelOption.SO_REUSEADDR, true);
        return channel;
    }

    static Channel createChannel() {
        return Epoll.isAvailable() ? tuneForBursts(new EpollSocketChannel()) : new NioSocketChannel();
    }

    /**
     * Keeps one large message from stalling a connection for up to 200 ms. It must precede the TCP handshake, and accepted
     * sockets inherit it. See journal/tail-latency.md.
     */
    private static <C extends Channel> C tuneForBursts(C channel) {
        try {
            // Linux grows the buffer to fit the low-water mark. Unlike SO_RCVBUF, this ignores rmem_max and keeps
            // autotuning.
            channel.config().setOption(SO_RCVLOWAT, INITIAL_RECEIVE_BUFFER_BYTES);
            channel.config().setOption(SO_RCVLOWAT, 1);
            // BBR paces a burst at the rate of the small messages before it.
            channel.config().setOption(TCP_CONGESTION, ByteBuffer.wrap(CONGESTION_CONTROL));
        } catch (ChannelException _) {
            // The system refuses the option, for example through tcp_allowed_congestion_control, so its default
            // applies.
        }
        return channel;
    }

    /** Keepalive probes detect a peer that has dropped the connection while this end has nothing to send. */
    static void setKeepalive(Channel channel, boolean isEnabled) {
        if (!channel.isOpen()) {
            return;
        }
        if (isEnabled && Epoll.isAvailable()) {
            channel.config().setOption(EpollChannelOption.TCP_KEEPIDLE, KEEPALIVE_INTERVAL_SECONDS);
            channel.config().setOption(EpollChannelOption.TCP_KEEPINTVL, KEEPALIVE_INTERVAL_SECONDS);
        }
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, isEnabled);
    }

    static void configureChannel(Channel channel) {
        ChannelConfig config = channel.config();
        config.setAllocator(ALLOCATOR);
        config.setRecvByteBufAllocator(
                new AdaptiveRecvByteBufAllocator(32 << 10, 32 << 10, 256 << 10).maxMessagesPerRead(8));
        config.setOption(ChannelOption.TCP_NODELAY, true);
        if (Epoll.isAvailable()) {
            config.setOption(EpollChannelOption.TCP_USER_TIMEOUT, USER_TIMEOUT_MS);
        }
    }
}
