package io.postrider.transport;

import io.netty.channel.Channel;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.EventLoop;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Network;
import io.postrider.protocol.runtime.Peer;
import io.postrider.protocol.runtime.Principal;
import io.postrider.protocol.runtime.Role;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One thread with its timers and connections. Frames sent during an iteration leave in one write per connection. */
@SuppressWarnings("FutureReturnValueIgnored") // Listeners handle the results.
public final class TransportLoop implements EventLoop, Network {
    private static final FrameType[] FRAME_TYPES = FrameType.values();
    /** After this much time in tasks, the loop writes and reads before it runs more. */
    private static final long TASK_QUANTUM_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** A saturated loop runs one background task in this many iterations. */
    private static final int BACKGROUND_ITERATION_INTERVAL = 4;

    final LoopBuffers buffers = new LoopBuffers();

    private final Transport transport;
    private final int index;
    private final Executor executor;

    private final RandomGenerator random = new SplittableRandom(Handshake.RANDOM.nextLong());
    private final @Nullable Receiver[] receivers = new Receiver[FRAME_TYPES.length];
    private final List<Consumer<Peer>> disconnectListeners = new ArrayList<>();
    private final List<Consumer<String>> rejectionListeners = new ArrayList<>();
    private final Int2ObjectOpenHashMap<LocalPeer> localPeers = new Int2ObjectOpenHashMap<>();
    /** A peer keeps its identity for as long as a caller or a connection refers to it. */
    private final Map<PeerKey, WeakReference<RemotePeer>> peers = new HashMap<>();

    private final Set<Connection> connections = new HashSet<>();
    private final ArrayDeque<Connection> unflushed = new ArrayDeque<>();
    private final ArrayDeque<Runnable> backgroundTasks = new ArrayDeque<>();

    private record PeerKey(long nodeId, int loopSelector, String seedHost, int seedPort) {}

    TransportLoop(Transport transport, int index, String threadName) {
        this.transport = transport;
        this.index = index;
        executor = new Executor(threadName);
    }

    public boolean isCurrentThread() {
        return executor.inEventLoop();
    }

    /** Reports each node that does not accept the cluster file: its cluster id, token, certificate or wire version. */
    public void addRejectionListener(Consumer<String> listener) {
        rejectionListeners.add(listener);
    }

    @Override
    public long getNanoTime() {
        return System.nanoTime();
    }

    @Override
    public long getWallClockMs() {
        return System.currentTimeMillis();
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public long getPressureDelayNs() {
        return transport.reactsToCpuPressure ? transport.cpuPressure.measureDelayNs(System.nanoTime()) : 0;
    }

    @Override
    public double getIdleCpuShare() {
        return transport.cpuPressure.measureIdleCores(System.nanoTime())
                / Math.max(1, transport.idleTime.getCpuCount());
    }

    /** Discards {@code task} if the transport is closed. */
    @Override
    public void execute(Runnable task) {
        try {
            executor.execute(new GuardedTask(task));
        } catch (RejectedExecutionException _) {
            // The transport is closed.
        }
    }

    @Override
    public void executeInBackground(Runnable task) {
        backgroundTasks.add(task);
    }

    @Override
    public Cancellable schedule(long delay, TimeUnit unit, Runnable task) {
        return new Timer(executor.schedule(new GuardedTask(task), delay, unit));
    }

    @Override
    public Peer getPeer(NodeInfo node, int shardId) {
        if (node.id() != 0 && node.id() == transport.getNodeId()) {
            return getLocalPeer(node.getLoopIndex(shardId));
        }
        // The loop count of a seed is unknown, so the seed itself maps the shard to a loop.
        RemotePeer peer = node.id() == 0
                ? getRemotePeer(new PeerKey(0, shardId, node.host(), node.port()))
                : getNodePeer(node.id(), node.getLoopIndex(shardId));
        peer.addAddress(node);
        return peer;
    }

    @Override
    public void setReceiver(FrameType type, Receiver receiver) {
        receivers[type.ordinal()] = receiver;
    }

    @Override
    public void addDisconnectListener(Consumer<Peer> listener) {
        disconnectListeners.add(listener);
    }

    /** Moves an unregistered channel to this loop and then runs {@code initializer} there, before any read. */
    public void registerChannel(Channel channel, Runnable initializer) {
        // A listener that is added after the registration runs as a later task, when the channel may be closed already.
        executor.register(new DefaultChannelPromise(channel, executor).addListener(result -> {
            if (result.isSuccess()) {
                runTask(initializer);
            }
        }));
    }

    Transport getTransport() {
        return transport;
    }

    int getIndex() {
        return index;
    }

    void start() {
        // A connection that is still dialling has no channel whose closing would release its frames.
        executor.addShutdownHook(() -> connections.forEach(Connection::close));
        executor.terminationFuture().addListener(_ -> buffers.releaseBuffers());
        executor.scheduleWithFixedDelay(() -> runTask(this::sweepConnections), 1, 1, TimeUnit.MINUTES);
    }

    io.netty.util.concurrent.Future<?> stop() {
        return executor.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }

    LocalPeer getLocalPeer(int loopIndex) {
        LocalPeer peer = localPeers.get(loopIndex);
        if (peer == null) {
            peer = new LocalPeer(this, transport.getLoop(loopIndex));
            localPeers.put(loopIndex, peer);
        }
        return peer;
    }

    RemotePeer getNodePeer(long nodeId, int loopIndex) {
        return getRemotePeer(new PeerKey(nodeId, loopIndex, "", 0));
    }

    void addConnection(Connection connection) {
        connections.add(connection);
        transport.getStatistics().openConnections().increment();
    }

    void removeConnection(Connection connection) {
        connections.remove(connection);
        transport.getStatistics().openConnections().decrement();
    }

    void requestFlush(Connection connection) {
        unflushed.add(connection);
    }

    void deliverFrame(Peer sender, int typeCode, Slice frame) {
        if (typeCode >= FRAME_TYPES.length
                || (FRAME_TYPES[typeCode] != FrameType.REQUEST && sender.getRole() != Role.NODE)) {
            throw new MalformedDataException("role " + sender.getRole() + " may not send frames of type " + typeCode);
        }
        Receiver receiver = receivers[typeCode];
        if (receiver != null) {
            receiver.onFrame(sender, frame);
        }
    }

    void reportDisconnect(Peer peer) {
        if (!executor.isShuttingDown()) {
            List.copyOf(disconnectListeners).forEach(listener -> listener.accept(peer));
        }
    }

    void reportRejection(String reason) {
        rejectionListeners.forEach(listener -> listener.accept(reason));
    }

    private RemotePeer getRemotePeer(PeerKey key) {
        WeakReference<RemotePeer> reference = peers.get(key);
        RemotePeer peer = reference == null ? null : reference.get();
        if (peer == null) {
            peer = new RemotePeer(this, Principal.NODE, key.nodeId(), key.loopSelector());
            peers.put(key, new WeakReference<>(peer));
        }
        return peer;
    }

    private void sweepConnections() {
        connections.forEach(Connection::closeIfIdle);
        peers.values().removeIf(reference -> reference.refersTo(null));
    }

    private void flushConnections() {
        for (Connection connection = unflushed.poll(); connection != null; connection = unflushed.poll()) {
            connection.flushFrames();
        }
    }

    private void runTask(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error failure) {
            transport.reportFailure(failure);
        }
    }

    /** This and {@link Timer} are not lambdas, because C1 allocates those through a call into the JVM. */
    private final class GuardedTask implements Runnable {
        private final Runnable task;

        GuardedTask(Runnable task) {
            this.task = task;
        }

        @Override
        public void run() {
            runTask(task);
        }
    }

    private record Timer(Future<?> future) implements Cancellable {
        @Override
        public void cancel() {
            future.cancel(false);
        }
    }

    /** Netty's loop checks its task quantum only after every 64 tasks, which is too rare for tasks of milliseconds. */
    private final class Executor extends SingleThreadIoEventLoop {
        private final Runnable flushTask = TransportLoop.this::flushConnections;
        private long taskDeadlineNanos;
        private int busyIterationCount;
        private boolean hadWork;

        Executor(String threadName) {
            super(null, new DefaultThreadFactory(threadName, true), Sockets.createIoHandlerFactory());
        }

        @Override
        protected int runIo() {
            TransportLoop.this.runTask(flushTask);
            if (!backgroundTasks.isEmpty() && (!hadWork || ++busyIterationCount >= BACKGROUND_ITERATION_INTERVAL)) {
                busyIterationCount = 0;
                TransportLoop.this.runTask(backgroundTasks.removeFirst());
                TransportLoop.this.runTask(flushTask);
            }
            int eventCount = super.runIo();
            hadWork = eventCount > 0 || super.hasTasks();
            taskDeadlineNanos = System.nanoTime() + TASK_QUANTUM_NANOS;
            return eventCount;
        }

        /** Keeps the loop from blocking while it has background tasks. */
        @Override
        protected boolean hasTasks() {
            return super.hasTasks() || !backgroundTasks.isEmpty();
        }

        @Override
        protected @Nullable Runnable pollTask() {
            return System.nanoTime() - taskDeadlineNanos < 0 || isShuttingDown() ? super.pollTask() : null;
        }
    }
}
