package io.postrider.transport;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.runtime.Role;
import io.postrider.protocol.runtime.WorkBudget;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The event loops and connections of one client or node. Its threads are daemon threads. */
public final class Transport implements AutoCloseable {
    /** The limit on connections bounds the sum of these frames. */
    private static final int MAX_UNBUDGETED_FRAME_BYTES = 8 << 10;

    private static final int MAX_SMALL_FRAME_BYTES = 256 << 10;
    private static final int MAX_MEDIUM_FRAME_BYTES = 2 << 20;

    private static final Logger LOGGER = LoggerFactory.getLogger(Transport.class);

    final IdleTimeReader idleTime = new IdleTimeReader(Path.of("/proc"));
    final CpuPressure cpuPressure = new CpuPressure(idleTime::readIdleNs, System.nanoTime());

    /** Whether CPU pressure lengthens the batches of its loops. */
    public volatile boolean reactsToCpuPressure = true;

    private final ClusterFile cluster;
    private volatile int maxMessageBytes;
    private final long nodeId;
    private final Consumer<Throwable> failureHandler;
    private final TlsContexts tlsContexts;
    private final List<TransportLoop> loops = new ArrayList<>();
    private final Statistics statistics =
            new Statistics(new LongAdder(), new LongAdder(), new LongAdder(), new LongAdder(), new LongAdder());
    volatile @Nullable LongConsumer responseListener;
    private final FrameBudget smallFrameBudget =
            new FrameBudget(Runtime.getRuntime().maxMemory() / 32);
    private final FrameBudget mediumFrameBudget =
            new FrameBudget(Runtime.getRuntime().maxMemory() / 16);
    private final FrameBudget largeFrameBudget =
            new FrameBudget(Runtime.getRuntime().maxMemory() / 8);
    private final AtomicInteger localClientCount = new AtomicInteger();
    private @Nullable EventLoopGroup acceptor;

    /** Counters over all loops. */
    public record Statistics(
            LongAdder sentBytes,
            LongAdder receivedBytes,
            LongAdder droppedFrames,
            LongAdder openConnections,
            LongAdder rejectedConnections) {}

    /** Serves the connections to a node's port that are not in the wire format. They are encrypted or on loopback. */
    public interface HttpService {
        /** Called on the accepting thread. */
        TransportLoop getLoop();

        /** Called on {@link #getLoop}. */
        void initializeChannel(Channel channel);
    }

    private Transport(ClusterFile cluster, long nodeId, int loopCount, Consumer<Throwable> failureHandler) {
        this.cluster = cluster;
        maxMessageBytes = cluster.limits().maxMessageBytes();
        this.nodeId = nodeId;
        this.failureHandler = failureHandler;
        cluster.routes().values().forEach(route -> Addresses.parseAddress(route, Addresses.DEFAULT_PORT));
        tlsContexts = new TlsContexts(cluster);
        // Loading the cryptography providers would otherwise stall a loop during its first handshake.
        Handshake.computeMac(cluster.token(), "", Slice.EMPTY);
        if (cluster.role() == Role.DEVICE
                || cluster.listSeedNodes().stream().anyMatch(seed -> !Addresses.isLoopbackHost(seed.host()))) {
            tlsContexts.getClientContext();
        }
        for (int index = 0; index < loopCount; index++) {
            loops.add(new TransportLoop(this, index, (nodeId == 0 ? "client-loop-" : "loop-") + index));
        }
        loops.forEach(TransportLoop::start);
    }

    /** Opens loops that only dial. An exception that escapes a task or a receiver is logged. */
    public static Transport openClient(ClusterFile cluster, int loopCount) {
        return new Transport(
                cluster, 0, loopCount, failure -> LOGGER.error("Uncaught exception on a client loop", failure));
    }

    /** Returns whether a client is connected from this machine. */
    public boolean hasLocalClients() {
        return localClientCount.get() > 0;
    }

    void countClient(Channel channel) {
        if (channel.remoteAddress() instanceof InetSocketAddress remote
                && channel.localAddress() instanceof InetSocketAddress local
                && (remote.getAddress().isLoopbackAddress()
                        || remote.getAddress().equals(local.getAddress()))) {
            localClientCount.incrementAndGet();
            channel.closeFuture().addListener(_ -> localClientCount.decrementAndGet());
        }
    }

    /** Opens the loops of a node. {@code failureHandler} receives each exception that escapes a task or a receiver. */
    public static Transport openNode(ClusterFile cluster, NodeInfo self, Consumer<Throwable> failureHandler) {
        return new Transport(cluster.withRole(Role.NODE), self.id(), self.loopCount(), failureHandler);
    }

    /** Starts accepting connections for the node {@code self} and returns the bound port. */
    public int listen(InetSocketAddress bindAddress, NodeInfo self, HttpService http) {
        acceptor = new MultiThreadIoEventLoopGroup(
                1, new DefaultThreadFactory("acceptor", true), Sockets.createIoHandlerFactory());
        WorkBudget handshakes = new WorkBudget(ProtocolDetector.MAX_HANDSHAKE_DELAY_NS, System.nanoTime());
        ConnectionLimit limit = ConnectionLimit.createForProcess();
        ChannelFuture result = new ServerBootstrap()
                .group(acceptor)
                .channelFactory((ChannelFactory<ServerChannel>) Sockets::createServerChannel)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        ReceiveAllocator.installAllocator(channel);
                        channel.pipeline().addLast(new ProtocolDetector(Transport.this, self, http, handshakes));
                        if (!limit.addChannel(channel)) {
                            statistics.rejectedConnections().increment();
                        }
                    }
                })
                .bind(bindAddress)
                .awaitUninterruptibly();
        if (!result.isSuccess()) {
            String address = Addresses.formatAddress(bindAddress.getHostString(), bindAddress.getPort());
            throw new IllegalStateException("cannot listen on " + address + ": " + result.cause(), result.cause());
        }
        return ((InetSocketAddress) result.channel().localAddress()).getPort();
    }

    /** {@code listener} gets the size of each large response that enters a send queue, and the negated size when it leaves. */
    public void setResponseListener(LongConsumer listener) {
        responseListener = listener;
    }

    /** Batches of small messages have their own budgets, so that they do not wait for slow uploads. */
    @Nullable
    FrameBudget findFrameBudget(int byteCount) {
        return byteCount <= MAX_UNBUDGETED_FRAME_BYTES
                ? null
                : byteCount <= MAX_SMALL_FRAME_BYTES
                        ? smallFrameBudget
                        : byteCount <= MAX_MEDIUM_FRAME_BYTES ? mediumFrameBudget : largeFrameBudget;
    }

    public TransportLoop getLoop(int index) {
        return loops.get(index);
    }

    public Statistics getStatistics() {
        return statistics;
    }

    /** Closes all connections and, unless it is called on one of the loops, waits for the threads to end. */
    @Override
    public void close() {
        List<Future<?>> terminations = new ArrayList<>();
        if (acceptor != null) {
            terminations.add(acceptor.shutdownGracefully(0, 1, TimeUnit.SECONDS));
        }
        loops.forEach(loop -> terminations.add(loop.stop()));
        if (loops.stream().noneMatch(TransportLoop::isCurrentThread)) {
            terminations.forEach(termination -> termination.awaitUninterruptibly(5, TimeUnit.SECONDS));
        }
    }

    /** Replaces the cluster file's limit, from which the frame limits of clients follow. */
    public void setMaxMessageBytes(int byteCount) {
        maxMessageBytes = byteCount;
    }

    int getMaxMessageBytes() {
        return maxMessageBytes;
    }

    ClusterFile getCluster() {
        return cluster;
    }

    long getNodeId() {
        return nodeId;
    }

    TlsContexts getTlsContexts() {
        return tlsContexts;
    }

    void reportFailure(Throwable failure) {
        failureHandler.accept(failure);
    }
}
