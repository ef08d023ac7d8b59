package io.postrider.server.http;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.timeout.IdleStateHandler;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.runtime.Role;
import io.postrider.routing.RemoteTopologySource;
import io.postrider.routing.access.Router;
import io.postrider.routing.sending.ClockSettings;
import io.postrider.transport.ClusterFile;
import io.postrider.transport.Transport;
import io.postrider.transport.TransportLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The HTTP interface of a node. It has its own loop, which starts with the first connection: most nodes never get one. */
public final class HttpServer implements Transport.HttpService {
    /** Longer than the longest {@code timeoutMs}. */
    private static final int IDLE_SECONDS = 120;

    /** Reading stops while requests wait, so the depth stays below the number that 1 MiB can hold. */
    private static final int MAX_PIPELINE_DEPTH = 1 << 16;

    /** Megabytes in the send buffer would hide the progress of a slow reader from {@link ReplyWriter}. */
    private static final long MAX_UNSENT_BYTES = 128 << 10;

    private final ClusterFile cluster;
    private final NodeInfo self;
    private final NodeMonitor monitor;
    private @Nullable Components components;

    private record Components(TransportLoop loop, Routes routes, RequestMemory memory) {}

    public HttpServer(ClusterFile cluster, NodeInfo self, NodeMonitor monitor) {
        this.cluster = cluster.withRole(Role.OPERATOR);
        this.self = self;
        this.monitor = monitor;
    }

    @Override
    public TransportLoop getLoop() {
        return getComponents().loop();
    }

    @Override
    public void initializeChannel(Channel channel) {
        channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_UNSENT_BYTES);
        channel.pipeline()
                .addLast(
                        new IdleStateHandler(true, 0, 0, IDLE_SECONDS, TimeUnit.SECONDS),
                        new HttpServerCodec(
                                new HttpDecoderConfig()
                                        .setMaxInitialLineLength(16 << 10)
                                        .setMaxChunkSize(64 << 10),
                                MAX_PIPELINE_DEPTH),
                        new HttpConnection(
                                getComponents().routes(), getComponents().memory()));
    }

    private synchronized Components getComponents() {
        if (components == null) {
            TransportLoop loop = Transport.openClient(cluster, 1).getLoop(0);
            Consumer<RemoteTopologySource> preferSelf = topology -> {
                topology.setKnownNodes(List.of(self));
                topology.declareSite(self.site());
            };
            Gateway gateway = CompletableFuture.supplyAsync(
                            () -> new Gateway(
                                    Router.createForClient(
                                            loop, loop, cluster.listSeedNodes(), ClockSettings.DEFAULT, preferSelf),
                                    monitor.getLimits()),
                            loop::execute)
                    .join();
            RequestMemory memory =
                    new RequestMemory(monitor.getLimits(), Runtime.getRuntime().maxMemory());
            components =
                    new Components(loop, new Routes(cluster, gateway, monitor, memory::getMaxRequestBytes), memory);
        }
        return components;
    }
}
