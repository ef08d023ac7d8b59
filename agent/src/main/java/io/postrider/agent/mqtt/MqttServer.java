package io.postrider.agent.mqtt;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.mqtt.MqttDecoder;
import io.netty.handler.codec.mqtt.MqttEncoder;
import io.netty.handler.ssl.SslContext;
import io.postrider.agent.forward.ClusterLink;
import io.postrider.agent.forward.Forwarder;
import io.postrider.agent.spool.Spool;
import io.postrider.agent.support.AgentLog;
import io.postrider.agent.support.AgentLoop;
import java.net.InetSocketAddress;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Accepts MQTT connections, and has what they share. Only the loop may use it. */
public final class MqttServer implements AutoCloseable {
    private static final long TICK_INTERVAL_MS = 500;

    /** A topic and the properties of a publication, or a CONNECT with a will. */
    static final int MAX_HEADER_BYTES = 128 << 10;

    final AgentLoop loop;
    final AgentLog log;
    final Spool spool;
    final ClusterLink link;
    final Forwarder forwarder;
    final Publisher publisher;
    final SessionTable sessions;
    final Authenticator authenticator;
    final Set<Connection> connections = new LinkedHashSet<>();

    /** Distinguishes this agent from the others that open the durable subscriptions of a device. */
    final long holderId;

    /** With TLS, every client needs a token. */
    final @Nullable SslContext tls;

    private @Nullable Channel listener;

    /** {@code agentId} distinguishes the sender of this agent's clients without an id from those of other agents. */
    public MqttServer(
            AgentLoop loop,
            AgentLog log,
            Spool spool,
            ClusterLink link,
            Forwarder forwarder,
            List<Route> routes,
            @Nullable SslContext tls,
            String agentId) {
        this.loop = loop;
        this.log = log;
        this.spool = spool;
        this.link = link;
        this.forwarder = forwarder;
        this.tls = tls;
        publisher = new Publisher(forwarder, link, routes);
        holderId = Long.parseLong(agentId, 16) + 1;
        sessions = new SessionTable(this, "anonymous@" + agentId);
        authenticator = new Authenticator(loop, spool, link.getClusterFile(), (token, refusal) -> {
            sessions.discardWills(token);
            List.copyOf(connections).forEach(connection -> connection.revokeToken(token, refusal));
        });
        sessions.restoreSessions(forwarder);
        loop.schedulePeriodically(TICK_INTERVAL_MS, () -> {
            List.copyOf(connections).forEach(Connection::runTick);
            sessions.runTick();
        });
    }

    /** Connections leave {@code reservedDescriptorCount} file descriptors to the caller, beyond those of the spool and the client. */
    public ChannelFuture startListening(InetSocketAddress address, int reservedDescriptorCount) {
        ChannelFuture binding = new ServerBootstrap()
                .group(loop.getEventLoop())
                .channel(Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .handler(new ConnectionLimiter(log, reservedDescriptorCount, forwarder::recordRefusedConnection))
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (tls != null) {
                            channel.pipeline().addLast(tls.newHandler(channel.alloc()));
                        }
                        MqttDecoder decoder = new MqttDecoder(tls == null ? getMaxPacketBytes() : MAX_HEADER_BYTES);
                        channel.pipeline()
                                .addLast(
                                        decoder,
                                        MqttEncoder.INSTANCE,
                                        new Connection(MqttServer.this, channel, decoder));
                    }
                })
                .bind(address);
        listener = binding.channel();
        return binding;
    }

    int getMaxPacketBytes() {
        return link.getLimits().maxMessageBytes() + MAX_HEADER_BYTES;
    }

    /** Stops reading. Each connection closes after its pending replies. */
    @Override
    public void close() {
        if (listener != null) {
            var _ = listener.close();
        }
        List.copyOf(connections).forEach(Connection::shutDown);
        authenticator.close();
    }
}
