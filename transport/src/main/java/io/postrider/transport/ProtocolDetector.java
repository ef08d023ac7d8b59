package io.postrider.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslContext;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.runtime.WorkBudget;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the first bytes of an accepted connection and moves it to the loop that serves it. */
@SuppressWarnings("FutureReturnValueIgnored") // A failure closes the channel.
final class ProtocolDetector extends ByteToMessageDecoder {
    static final long MAX_HANDSHAKE_DELAY_NS = TimeUnit.SECONDS.toNanos(Connection.HANDSHAKE_TIMEOUT_SECONDS / 2);

    /** About twice the CPU time of a TLS handshake, so that a burst of connections cannot starve the heartbeats. */
    private static final long HANDSHAKE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(8);

    private static final long UNPACED_BACKLOG_NS = 32 * HANDSHAKE_INTERVAL_NS;
    private static final Logger LOGGER = LoggerFactory.getLogger(ProtocolDetector.class);
    private static final int TLS_HANDSHAKE_RECORD = 22;
    private static final String HTTPS_REQUIRED = """
            HTTP/1.1 400 Bad Request\r
            Connection: close\r
            \r
            Use https: a connection that is not on loopback must use TLS.
            """;

    private final Transport transport;
    private final NodeInfo self;
    private final Transport.HttpService http;
    private final WorkBudget handshakes;
    private @Nullable Future<?> timeout;
    private boolean detected;
    private boolean refused;
    private boolean isInputClosed;

    ProtocolDetector(Transport transport, NodeInfo self, Transport.HttpService http, WorkBudget handshakes) {
        this.handshakes = handshakes;
        this.transport = transport;
        this.self = self;
        this.http = http;
    }

    static boolean isLoopback(Channel channel) {
        return channel.remoteAddress() instanceof InetSocketAddress remote
                && remote.getAddress().isLoopbackAddress();
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        timeout = context.executor()
                .schedule(() -> context.close(), Connection.HANDSHAKE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    @Override
    protected void handlerRemoved0(ChannelHandlerContext context) {
        Objects.requireNonNull(timeout).cancel(false);
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        if (refused) {
            // A decoder that produces nothing keeps reading, even without autoRead.
            input.skipBytes(input.readableBytes());
        }
        if (detected || input.readableBytes() < Preamble.BYTES) {
            return;
        }
        detected = true;
        Channel channel = context.channel();
        channel.config().setAutoRead(false);
        if (Preamble.hasMagic(input)) {
            Preamble preamble = Preamble.read(input);
            long backlogNs = 0;
            if (preamble.tls()) {
                backlogNs = handshakes.reserveTime(HANDSHAKE_INTERVAL_NS / self.loopCount(), System.nanoTime());
                if (backlogNs == WorkBudget.REFUSED) {
                    // The timeout closes the connection. Closing it now would make the peer dial again at once.
                    refused = true;
                    return;
                }
                // The first call loads the native library, which must not stall the serving loop.
                transport.getTlsContexts().getServerContext();
            }
            TransportLoop loop = transport.getLoop(Math.floorMod(preamble.loopSelector(), self.loopCount()));
            Sockets.configureChannel(channel);
            moveChannel(
                    channel,
                    loop,
                    backlogNs - UNPACED_BACKLOG_NS,
                    () -> new InboundConnection(loop, self, channel, preamble).startHandshake(channel));
        } else if (input.getByte(input.readerIndex()) == TLS_HANDSHAKE_RECORD) {
            SslContext tls = transport.getTlsContexts().getHttpsContext(self.host());
            moveHttpChannel(channel, () -> {
                channel.pipeline().addLast(tls.newHandler(channel.alloc()));
                http.initializeChannel(channel);
            });
        } else if (isLoopback(channel)) {
            moveHttpChannel(channel, () -> http.initializeChannel(channel));
        } else {
            channel.writeAndFlush(Unpooled.copiedBuffer(HTTPS_REQUIRED, StandardCharsets.US_ASCII))
                    .addListener(ChannelFutureListener.CLOSE);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException)) {
            LOGGER.warn("Cannot serve the connection from {}", context.channel().remoteAddress(), cause);
        }
        context.close();
    }

    /** The decoder would discard the unread bytes at the end of the input. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        isInputClosed |= event instanceof ChannelInputShutdownEvent;
    }

    private void moveHttpChannel(Channel channel, Runnable initializer) {
        // An HTTP client may close its output and still await the responses.
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        moveChannel(channel, http.getLoop(), 0, initializer);
    }

    private void moveChannel(Channel channel, TransportLoop loop, long delayNs, Runnable initializer) {
        // The extra task lets the acceptor finish its deregistration events before the other loop owns the channel.
        io.netty.channel.EventLoop acceptor = channel.eventLoop();
        channel.deregister()
                .addListener(_ -> acceptor.schedule(
                        () -> loop.registerChannel(channel, () -> {
                            initializer.run();
                            // Removal passes the unread bytes to the new handlers.
                            channel.pipeline().remove(this);
                            channel.config().setAutoRead(true);
                            if (isInputClosed) {
                                channel.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
                            }
                        }),
                        delayNs,
                        TimeUnit.NANOSECONDS));
    }
}
