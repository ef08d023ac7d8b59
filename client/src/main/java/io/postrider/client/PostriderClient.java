package io.postrider.client;

import io.postrider.protocol.calls.Arguments;
import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.client.CallOptions;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.value.ValueMap;
import io.postrider.protocol.value.Values;
import io.postrider.routing.RemoteTopologySource;
import io.postrider.routing.access.Router;
import io.postrider.routing.access.TopologyPoller;
import io.postrider.routing.sending.ClockSettings;
import io.postrider.routing.sending.SenderSession;
import io.postrider.transport.ClusterFile;
import io.postrider.transport.FileErrors;
import io.postrider.transport.Transport;
import io.postrider.transport.TransportLoop;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A connection to a Postrider cluster. It is thread-safe and uses one daemon thread, its event loop.
 *
 * <p>Bodies and params are objects that {@link Values} can encode, or an {@link EncodedValue}.
 */
public final class PostriderClient extends ClusterClient implements AutoCloseable {
    private static final long CONNECT_TIMEOUT_MS = 15_000;
    private static final long CACHE_WRITE_TIMEOUT_MS = 1000;

    private final Transport transport;
    private final Router router;
    private final SenderServices services;
    private final SingleMessageSender singleMessages;
    private final DeviceTokens tokens;
    private final NodeCache nodeCache;
    private final AtomicBoolean isClosing = new AtomicBoolean();
    private final CompletableFuture<Void> closure = new CompletableFuture<>();
    private volatile boolean disconnected;

    private PostriderClient(
            Transport transport,
            Router router,
            ClusterFile cluster,
            NodeCache nodeCache,
            ClusterTimeBound clusterTime) {
        super(router);
        this.nodeCache = nodeCache;
        Supplier<Limits> limits = () -> router.getTopology().getSnapshot().getLimits();
        tokens = new DeviceTokens(cluster, router, getRunner(), CallOptions.DEFAULT);
        this.transport = transport;
        this.router = router;
        long bufferLimitBytes = Math.min(Runtime.getRuntime().maxMemory() / 16, 256L << 20);
        services = new SenderServices(
                getRunner(),
                new HandoffQueue(router.getLoop(), router.getSendContext(), bufferLimitBytes),
                new BodyEncoder(limits),
                limits,
                transport.getLoop(0)::isCurrentThread,
                clusterTime,
                new OpenSenders(Integer.getInteger("postrider.maxSenders", (int)
                        Math.min(Runtime.getRuntime().maxMemory() >> 13, 1 << 19))));
        singleMessages = new SingleMessageSender(router, getRunner(), bufferLimitBytes);
        router.getSendContext().clock.messageCollector = services.queue()::drainSegments;
    }

    /** Connects with the addresses and credentials in {@code clusterFile}, and returns once a node has responded. */
    public static PostriderClient connect(Path clusterFile) {
        return connect(ClusterFile.read(clusterFile));
    }

    public static PostriderClient connect(ClusterFile cluster) {
        return connect(cluster, CONNECT_TIMEOUT_MS);
    }

    /** Throws a {@link PostriderException} with {@code UNAVAILABLE} or {@code UNAUTHORIZED} if no node accepts. */
    public static PostriderClient connect(ClusterFile cluster, long timeoutMs) {
        List<NodeInfo> seeds = cluster.listSeedNodes();
        CallOptions options = CallOptions.DEFAULT.withTimeoutMs(timeoutMs);
        if (seeds.isEmpty()) {
            throw new PostriderException(ErrorCode.INVALID_ARGUMENT, "the cluster file lists no seed address");
        }
        NodeCache nodeCache = new NodeCache(NodeCache.getDefaultDirectory(), cluster);
        Transport transport = Transport.openClient(cluster, 1);
        TransportLoop loop = transport.getLoop(0);
        ClusterTimeBound clusterTime = new ClusterTimeBound(loop);
        Consumer<RemoteTopologySource> configuration = topology -> {
            topology.setClockListener(clusterTime::addSample);
            topology.declareSite(Objects.requireNonNullElse(System.getenv("POSTRIDER_SITE"), ""));
            topology.setKnownNodes(nodeCache.listNodes());
            topology.setKnownNodesListener(nodeCache::saveNodes);
        };
        Router router = CompletableFuture.supplyAsync(
                        () -> Router.createForClient(loop, loop, seeds, ClockSettings.DEFAULT, configuration),
                        loop::execute)
                .join();
        PostriderClient client = new PostriderClient(transport, router, cluster, nodeCache, clusterTime);
        try {
            awaitResult(client.getRunner()
                    .<Void>runCall(
                            "connect",
                            options,
                            call -> new ConnectionAttempt(call, loop, router.getTopology(), seeds)
                                    .awaitTopology(client.withOptions(options))));
            if (clusterTime.isTooFarAhead(loop.getWallClockMs())) {
                // The wrong clock may be that of the one node that has responded.
                awaitResult(client.getClock()
                        .measureError()
                        .thenAccept(measurement -> clusterTime.addSample(loop.getWallClockMs() + measurement.errorMs()))
                        .exceptionally(_ -> null));
            }
        } catch (RuntimeException exception) {
            transport.close();
            throw exception;
        }
        loop.execute(() -> TopologyPoller.startPolling(router, () -> {}));
        return client;
    }

    /** Defines a group from the source text of a JavaScript object expression. The cluster checks it on attach. */
    public static GroupSpec defineGroup(String name, String source) {
        return defineGroup(name, source, null);
    }

    public static GroupSpec defineGroup(String name, String source, @Nullable Object params) {
        return createGroup(name, GroupCode.Language.JAVASCRIPT, source.getBytes(StandardCharsets.UTF_8), "", params);
    }

    /** Defines a group from a {@code .java} source file or a jar. The cluster must allow Java handlers. */
    public static GroupSpec defineJavaGroup(String name, Path jarOrSource, String className) {
        return defineJavaGroup(name, jarOrSource, className, null);
    }

    public static GroupSpec defineJavaGroup(String name, Path jarOrSource, String className, @Nullable Object params) {
        GroupCode.Language language =
                jarOrSource.toString().endsWith(".java") ? GroupCode.Language.JAVA_SOURCE : GroupCode.Language.JAVA_JAR;
        try {
            return createGroup(name, language, Files.readAllBytes(jarOrSource), className, params);
        } catch (IOException exception) {
            throw FileErrors.createReadError(jarOrSource, exception);
        }
    }

    /** Keeps batches short on a busy machine, for a gateway that spends little of its time in this client. */
    public PostriderClient ignoreCpuPressure() {
        transport.reactsToCpuPressure = false;
        return this;
    }

    public ClusterClock getClock() {
        return new ClusterClock(router, getRunner(), services.queue());
    }

    public DeviceTokens getTokens() {
        return tokens;
    }

    /** Returns the limits that the client got with its last copy of the topology. */
    public Limits getLimits() {
        return services.limits().get();
    }

    /** Completes once the message is saved. Messages of one thread to one mailbox keep their order unless one fails. */
    public CompletableFuture<Void> sendMessage(String mailbox, @Nullable Object body) {
        return sendMessage(mailbox, body, CallOptions.DEFAULT);
    }

    public CompletableFuture<Void> sendMessage(String mailbox, @Nullable Object body, CallOptions options) {
        byte[] bytes;
        try {
            Arguments.checkMailboxName(mailbox, getLimits());
            Slice encoded = BodyEncoder.encodeValue(body);
            services.encoder().checkBody(encoded.array(), encoded.offset(), encoded.length());
            bytes = encoded.copyBytes();
        } catch (PostriderException exception) {
            return CompletableFuture.failedFuture(exception);
        }
        return singleMessages.sendMessage(mailbox, bytes, options);
    }

    public CompletableFuture<Sender> openSender() {
        return openSender(SenderOptions.DEFAULT);
    }

    /** Fences the earlier instance of {@code name} and continues its numbering. */
    public CompletableFuture<Sender> openSender(String name) {
        return openSender(SenderOptions.DEFAULT.withName(name));
    }

    public CompletableFuture<Sender> openSender(SenderOptions options) {
        return getRunner().runCall("openSender", options.toCallOptions(), call -> {
            String name = options.name();
            if (name != null) {
                Arguments.checkName("sender", name, getLimits());
            }
            if (!options.site().isEmpty()) {
                Arguments.checkName("site", options.site(), getLimits());
            }
            services.openSenders().checkCapacity();
            call.setStep(SenderSession.open(
                    router.getSendContext(),
                    name,
                    options.site(),
                    session -> {
                        Sender sender = new Sender(services, session, options.toCallOptions());
                        services.openSenders().addSender(sender);
                        call.complete(sender);
                    },
                    call::finish));
        });
    }

    /**
     * Closes the open senders, waits for {@code sendMessage} calls, and disconnects. It throws if closing a sender
     * fails, since messages may then be lost. Other unfinished calls, and later ones, fail with {@code CANCELLED}.
     * Concurrent calls share one outcome.
     */
    @Override
    public void close() {
        if (disconnected) {
            return;
        }
        if (services.isLoopThread().getAsBoolean()) {
            throw new IllegalStateException("close would block the client's event loop");
        }
        if (!isClosing.compareAndSet(false, true)) {
            awaitResult(closure);
            return;
        }
        try {
            flushAndDisconnect();
            closure.complete(null);
        } catch (RuntimeException | Error failure) {
            closure.completeExceptionally(failure);
            throw failure;
        }
    }

    private void flushAndDisconnect() {
        try {
            CompletableFuture<Void> sendersClosed = services.openSenders().closeSenders();
            awaitResult(getRunner().runCall("close", CallOptions.DEFAULT, singleMessages::close));
            awaitResult(sendersClosed);
            awaitResult(getRunner()
                    .<Void>runCall(
                            "close",
                            CallOptions.DEFAULT,
                            call -> router.getSendContext().reporter.close(() -> call.complete(null))));
        } finally {
            abort();
        }
    }

    /** Disconnects at once. Unacknowledged messages may be lost, and unfinished calls fail with {@code CANCELLED}. */
    public void abort() {
        disconnected = true;
        var _ = services.openSenders().closeSenders();
        disconnect();
    }

    /** For a gateway whose devices continue: like {@link #abort}, but closes no sender, so that timers treat it as a lost client. */
    public void disconnect() {
        disconnected = true;
        CompletableFuture<Void> aborted = getRunner()
                .runCall("abort", CallOptions.DEFAULT, _ -> getRunner().abortCalls());
        if (!services.isLoopThread().getAsBoolean()) {
            aborted.handle((_, _) -> true).join();
            nodeCache
                    .getLastWrite()
                    .completeOnTimeout(null, CACHE_WRITE_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                    .join();
        }
        transport.close();
    }

    private static void awaitResult(CompletableFuture<?> future) {
        try {
            future.get();
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new PostriderException(
                    ErrorCode.CANCELLED, "the thread was interrupted", PostriderException.Outcome.UNKNOWN);
        } catch (ExecutionException exception) {
            throw exception.getCause() instanceof PostriderException cause
                    ? new PostriderException(cause.getCode(), cause.getMessage(), cause.getOutcome())
                    : new CompletionException(exception.getCause());
        }
    }

    private static GroupSpec createGroup(
            String name, GroupCode.Language language, byte[] content, String className, @Nullable Object params) {
        byte[] encodedParams =
                params == null ? null : BodyEncoder.encodeValue(params).copyBytes();
        return new GroupSpec(
                name,
                new GroupCode(language, content, className, Handler.ALL_MASK),
                encodedParams,
                null,
                0,
                encodedParams == null || (!Values.hasReferences(encodedParams) && hasDefinedOrder(params)));
    }

    /** Returns whether each {@code Set} and {@link ValueMap} in the tree {@code value} has the same order in every JVM. */
    private static boolean hasDefinedOrder(@Nullable Object value) {
        return switch (value) {
            case ValueMap map ->
                (map.entries() instanceof SequencedMap || map.entries().size() < 2)
                        && map.entries().keySet().stream().allMatch(PostriderClient::hasDefinedOrder)
                        && hasDefinedOrder(map.entries());
            case Map<?, ?> object -> object.values().stream().allMatch(PostriderClient::hasDefinedOrder);
            case Set<?> set when !(set instanceof SequencedSet) && set.size() > 1 -> false;
            case Collection<?> elements -> elements.stream().allMatch(PostriderClient::hasDefinedOrder);
            case null, default -> true;
        };
    }
}
