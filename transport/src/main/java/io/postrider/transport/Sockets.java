package io.postrider.transport;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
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
import java.util.Arrays;

/** Creates and configures sockets, with epoll where it is available. */
final class Sockets {
    static final ByteBufAllocator ALLOCATOR = PooledByteBufAllocator.DEFAULT;

    /** Closes a connection whose data stays unacknowledged, before the retransmission interval grows past 2 s. */
    private static final int USER_TIMEOUT_MS = 4000;

    private static final int KEEPALIVE_INTERVAL_SECONDS = 2;

    private static final byte[] CONGESTION_CONTROL = "cubic".getBytes(StandardCharsets.US_ASCII);
    private static final int INITIAL_RECEIVE_BUFFER_BYTES = 2 << 20;

    private static final int DEFAULT_RTO_MIN_MICROS = 200_000;

    /** Two ticks at 250 Hz, which is the least that Linux accepts. */
    private static final int LOSSY_RTO_MIN_MICROS = 8000;

    private static final byte[] LOSSY_CONGESTION_CONTROL =
            Arrays.copyOf("bbr".getBytes(StandardCharsets.US_ASCII), CONGESTION_CONTROL.length);

    // Netty has no constants for these Linux options.
    private static final ChannelOption<ByteBuffer> TCP_CONGESTION =
            new RawUnixChannelOption("TCP_CONGESTION", 6, 13, CONGESTION_CONTROL.length);
    private static final ChannelOption<Integer> SO_RCVLOWAT = new IntegerUnixChannelOption("SO_RCVLOWAT", 1, 18);
    private static final ChannelOption<Integer> TCP_THIN_LINEAR_TIMEOUTS =
            new IntegerUnixChannelOption("TCP_THIN_LINEAR_TIMEOUTS", 6, 16);
    private static final ChannelOption<Integer> TCP_RTO_MIN_US = new IntegerUnixChannelOption("TCP_RTO_MIN_US", 6, 45);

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
     * sockets inherit it. See journal/measurements/tail-latency.md.
     */
    private static <C extends Channel> C tuneForBursts(C channel) {
        // Linux grows the buffer to fit the low-water mark. Unlike SO_RCVBUF, this ignores rmem_max and keeps
        // autotuning.
        trySetOption(channel, SO_RCVLOWAT, INITIAL_RECEIVE_BUFFER_BYTES);
        trySetOption(channel, SO_RCVLOWAT, 1);
        // BBR paces a burst at the rate of the small messages before it.
        trySetOption(channel, TCP_CONGESTION, ByteBuffer.wrap(CONGESTION_CONTROL));
        return channel;
    }

    /** Returns the number of retransmitted segments, or 0 if it is unknown. */
    static long countRetransmissions(Channel channel) {
        try {
            return channel instanceof EpollSocketChannel socket && socket.isOpen()
                    ? socket.tcpInfo().totalRetrans()
                    : 0;
        } catch (ChannelException _) {
            return 0;
        }
    }

    /** Makes TCP retransmit early and keep its window despite losses, or restores the usual settings. */
    static void tuneForLoss(Channel channel, boolean isLossy) {
        if (channel.isOpen()) {
            trySetOption(channel, TCP_THIN_LINEAR_TIMEOUTS, isLossy ? 1 : 0);
            trySetOption(channel, TCP_RTO_MIN_US, isLossy ? LOSSY_RTO_MIN_MICROS : DEFAULT_RTO_MIN_MICROS);
            trySetOption(
                    channel, TCP_CONGESTION, ByteBuffer.wrap(isLossy ? LOSSY_CONGESTION_CONTROL : CONGESTION_CONTROL));
        }
    }

    private static <T> void trySetOption(Channel channel, ChannelOption<T> option, T value) {
        try {
            channel.config().setOption(option, value);
        } catch (ChannelException _) {
            // The kernel lacks the option or refuses it, as through tcp_allowed_congestion_control, so its default
            // applies.
        }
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
        config.setOption(ChannelOption.TCP_NODELAY, true);
        if (Epoll.isAvailable()) {
            config.setOption(EpollChannelOption.TCP_USER_TIMEOUT, USER_TIMEOUT_MS);
        }
    }
}
