package io.postrider.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.socket.DatagramPacket;
import io.netty.channel.unix.Socket;
import io.postrider.transport.datagram.SegmentedStream;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The one UDP socket of a loop. It passes each datagram to the pipeline of the connection whose stream the datagram names. */
@SuppressWarnings("FutureReturnValueIgnored") // Without the socket, connections use only TCP.
final class DatagramSocket extends ChannelInboundHandlerAdapter {
    private static final Logger LOGGER = LoggerFactory.getLogger(DatagramSocket.class);

    private final TransportLoop loop;
    private final Long2ObjectOpenHashMap<Route> routesByStreamId = new Long2ObjectOpenHashMap<>();
    private @Nullable Socket socket;
    private boolean isBindRequested;

    DatagramSocket(TransportLoop loop) {
        this.loop = loop;
    }

    /** A node binds the address of its TCP port. A client gets any port at its first datagram. */
    void bindSocket(InetSocketAddress address) {
        isBindRequested = true;
        EpollDatagramChannel channel;
        try {
            channel = new EpollDatagramChannel();
        } catch (ChannelException exception) {
            LOGGER.debug("Cannot create a UDP socket", exception);
            return;
        }
        ReceiveAllocator.installAllocator(channel);
        ReceiveAllocator.shareBuffer(channel, loop);
        channel.pipeline().addLast(this);
        loop.registerChannel(
                channel,
                () -> channel.bind(address).addListener(result -> {
                    if (result.isSuccess()) {
                        socket = (Socket) channel.fd();
                    } else {
                        LOGGER.info(
                                "Cannot bind UDP {}, so small batches use TCP: {}",
                                address,
                                result.cause().toString());
                        channel.close();
                    }
                }));
    }

    /** Enables the datagrams of {@code stream} until {@code channel} closes. They come from, and go to, the channel's peer. */
    void addStream(long streamId, SegmentedStream stream, Channel channel) {
        if (channel.remoteAddress() instanceof InetSocketAddress peer && !routesByStreamId.containsKey(streamId)) {
            Route route = new Route(channel, peer);
            routesByStreamId.put(streamId, route);
            channel.closeFuture().addListener(_ -> routesByStreamId.remove(streamId));
            stream.enableDatagrams(streamId, route);
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        DatagramPacket packet = (DatagramPacket) message;
        Route route = packet.content().readableBytes() < Long.BYTES
                ? null
                : routesByStreamId.get(packet.content().getLong(packet.content().readerIndex()));
        // A connection that waits for memory must not get input this way.
        if (route != null
                && route.peer.getAddress().equals(packet.sender().getAddress())
                && route.channel.config().isAutoRead()) {
            loop.getTransport().getStatistics().receivedDatagrams().increment();
            route.peer = packet.sender();
            route.channel.pipeline().fireChannelRead(packet);
        } else {
            packet.release();
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {}

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOGGER.debug("Cannot receive a datagram", cause);
    }

    private final class Route implements Consumer<ByteBuffer> {
        final Channel channel;
        /** It has the port of the latest datagram, because a client's two sockets have different ones. */
        InetSocketAddress peer;

        Route(Channel channel, InetSocketAddress peer) {
            this.channel = channel;
            this.peer = peer;
        }

        @Override
        public void accept(ByteBuffer datagram) {
            if (!isBindRequested) {
                bindSocket(new InetSocketAddress(0));
            }
            try {
                if (socket != null && socket.isOpen()) {
                    socket.sendTo(datagram, datagram.position(), datagram.limit(), peer.getAddress(), peer.getPort());
                }
            } catch (IOException _) {
                // The stream treats it as lost.
            }
        }
    }
}
