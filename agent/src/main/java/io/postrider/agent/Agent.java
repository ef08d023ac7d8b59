package io.postrider.agent;

import io.netty.channel.ChannelFuture;
import io.netty.handler.ssl.SslContext;
import io.postrider.agent.follow.FileFollower;
import io.postrider.agent.follow.FollowerThread;
import io.postrider.agent.follow.PositionStore;
import io.postrider.agent.forward.ClusterLink;
import io.postrider.agent.forward.FollowerWaits;
import io.postrider.agent.forward.Forwarder;
import io.postrider.agent.forward.SpooledChannel;
import io.postrider.agent.mqtt.MqttServer;
import io.postrider.agent.mqtt.TlsContexts;
import io.postrider.agent.spool.Spool;
import io.postrider.agent.spool.SpoolTable;
import io.postrider.agent.support.AgentLog;
import io.postrider.agent.support.AgentLoop;
import io.postrider.client.PostriderClient;
import io.postrider.protocol.calls.Arguments;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.Failure;
import io.postrider.transport.Addresses;
import io.postrider.transport.FileErrors;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A site's gateway from MQTT clients and text files to the cluster. See journal/design/site-agent.md. */
public final class Agent implements AutoCloseable {
    private static final long FIRST_CONNECTION_TIMEOUT_MS = 1500;
    private static final long DRAIN_TIMEOUT_MS = 3000;
    private static final long DRAIN_POLL_INTERVAL_MS = 50;
    private static final long FOLLOWER_TICK_INTERVAL_MS = 100;
    private static final int DESCRIPTORS_PER_FOLLOWER = 4;

    /** Bounds the encoding of a string beyond its bytes. */
    private static final int STRING_HEADER_BYTES = 8;

    private final AgentOptions options;
    private final AgentLog log;
    private final AgentLoop loop = new AgentLoop();
    private final ClusterLink link;
    private final Set<Path> followedPaths;
    private @Nullable FollowerThread followerThread;
    private @Nullable Spool spool;
    private @Nullable Forwarder forwarder;
    private @Nullable MqttServer mqtt;
    private boolean isStopping;

    /** {@code id} distinguishes the senders of this agent's files and anonymous clients from those of other agents. */
    private record Identity(String clusterId, String id) {}

    private Agent(AgentOptions options, PrintWriter output) {
        this.options = options;
        followedPaths = options.followedFiles().stream()
                .map(AgentOptions.FollowedFile::path)
                .collect(Collectors.toUnmodifiableSet());
        log = new AgentLog(output);
        link = new ClusterLink(options.cluster(), loop, log);
    }

    /** Returns once the agent accepts messages. It writes its log to {@code output}. */
    public static Agent start(AgentOptions options, PrintWriter output) throws IOException {
        Agent agent = new Agent(options, output);
        try {
            agent.startServices();
            return agent;
        } catch (IOException | RuntimeException exception) {
            agent.releaseResources();
            throw exception;
        }
    }

    /** Returns a future that fails if the agent cannot continue, and completes at {@link #close}. */
    public CompletableFuture<Void> getTermination() {
        return loop.getTermination();
    }

    private void startServices() throws IOException {
        if (!options.site().isEmpty()) {
            Arguments.checkName("site", options.site(), link.getLimits());
        }
        for (AgentOptions.FollowedFile file : options.followedFiles()) {
            Arguments.checkMailboxName(file.mailbox(), link.getLimits());
            if (Files.exists(file.path()) && !Files.isRegularFile(file.path())) {
                throw new IOException(file.path() + " is not a regular file");
            }
        }
        AgentOptions.Mqtt mqttOptions = options.mqtt();
        SslContext tls = mqttOptions == null || mqttOptions.tls() == null
                ? null
                : TlsContexts.createServerContext(
                        mqttOptions.tls().certificateFile(), mqttOptions.tls().keyFile());
        Spool opened = callOnLoop(() -> new Spool(options.directory(), options.spoolBytes(), loop::scheduleTask, log));
        spool = opened;
        String agentId = callOnLoop(() -> readAgentId(opened));
        connectToCluster();
        if (!options.site().isEmpty()) {
            reportUnknownSite();
        }
        FollowerThread thread = new FollowerThread(loop, opened);
        followerThread = thread;
        List<FileFollower> followers = new ArrayList<>();
        ChannelFuture binding = callOnLoop(() -> {
            Forwarder started = new Forwarder(loop, log, opened, link, options.site(), options.givesReceipts());
            forwarder = started;
            options.followedFiles().stream()
                    .distinct()
                    .forEach(file -> followers.add(createFollower(file, thread, opened, started, agentId)));
            if (mqttOptions == null) {
                return null;
            }
            mqtt = new MqttServer(loop, log, opened, link, started, mqttOptions.routes(), tls, agentId);
            return mqtt.startListening(mqttOptions.address(), DESCRIPTORS_PER_FOLLOWER * followers.size());
        });
        String listening = "";
        if (mqttOptions != null) {
            InetSocketAddress address = mqttOptions.address();
            String text = Addresses.formatAddress(address.getHostString(), address.getPort());
            if (!binding.awaitUninterruptibly().isSuccess()) {
                throw new IOException(
                        "cannot listen on " + text + ": " + binding.cause().getMessage(), binding.cause());
            }
            listening = "MQTT on " + text + (tls == null ? ", " : " with TLS, ");
        }
        thread.startPolling(followers);
        log.printLine("agent " + agentId + " is ready: " + listening + countBacklog() + " messages in "
                + options.directory());
    }

    private void connectToCluster() {
        if (!options.givesReceipts()) {
            link.connectNow();
            return;
        }
        Throwable failure = link.startConnecting()
                .handle((_, exception) -> exception)
                .completeOnTimeout(null, FIRST_CONNECTION_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                .join();
        if (failure instanceof PostriderException refusal && refusal.getCode() == ErrorCode.UNAUTHORIZED) {
            throw refusal;
        }
    }

    private String readAgentId(Spool opened) throws IOException {
        SpoolTable<Identity> identities = opened.openTable(SpoolTable.Id.IDENTITY, Identity.class);
        String clusterId = options.cluster().clusterId();
        Identity identity = Objects.requireNonNullElseGet(
                identities.get(""),
                () -> new Identity(
                        clusterId,
                        HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextInt())));
        if (!identity.clusterId().equals(clusterId)) {
            throw new IOException(options.directory() + " belongs to cluster " + identity.clusterId()
                    + ", but --cluster selects " + clusterId);
        }
        identities.put("", identity);
        return identity.id();
    }

    private FileFollower createFollower(
            AgentOptions.FollowedFile file, FollowerThread thread, Spool opened, Forwarder started, String agentId) {
        String sender = file.path().getFileName() + "@" + agentId;
        Arguments.checkName("sender", sender, link.getLimits());
        started.keepLastSequence(sender, file.mailbox());
        FollowerWaits waits = new FollowerWaits(started, sender);
        FileFollower[] follower = new FileFollower[1];
        PositionStore.LineSink sink = body -> {
            waits.recordLine(follower[0].getEmptyPollNs());
            SpooledChannel channel = started.getChannel(sender, file.mailbox());
            Failure refusal = channel.checkMessage(body);
            if (refusal != null) {
                return refusal.code() + ": " + refusal.message();
            }
            channel.appendMessage(body, true);
            return null;
        };
        follower[0] = new FileFollower(
                file.path(),
                followedPaths,
                new PositionStore(opened, file.path() + "\0" + file.mailbox(), thread, sink),
                () -> (int)
                        Math.min(link.getLimits().maxMessageBytes() - STRING_HEADER_BYTES, options.spoolBytes() / 8),
                System::nanoTime,
                log);
        loop.schedulePeriodically(FOLLOWER_TICK_INTERVAL_MS, () -> waits.runTick(follower[0].getEmptyPollNs()));
        return follower[0];
    }

    /** The site only labels traffic, and may get its nodes later, so an unknown one must not keep devices from sending. */
    private void reportUnknownSite() {
        link.runCall(
                PostriderClient::getTopology,
                topology -> {
                    List<String> sites = topology.getNodes().stream()
                            .map(node -> node.info().site())
                            .distinct()
                            .sorted()
                            .toList();
                    if (!sites.contains(options.site())) {
                        log.printLine("no node is at --site '" + options.site()
                                + "', so no mailbox can be placed there; the sites are " + sites);
                    }
                },
                _ -> {});
    }

    private long countBacklog() {
        return callOnLoop(() -> forwarder == null ? 0 : forwarder.countBacklog());
    }

    @SuppressWarnings("NullAway") // The result is null only if the task's is.
    private <T> T callOnLoop(Callable<@Nullable T> task) {
        CompletableFuture<T> result = new CompletableFuture<>();
        loop.execute(() -> {
            try {
                result.complete(task.call());
            } catch (Exception exception) {
                result.completeExceptionally(exception);
            }
        });
        CompletableFuture.anyOf(result, loop.getTermination()).join();
        return result.resultNow();
    }

    /** Stops accepting messages, and waits briefly for the cluster. What remains is sent after the next start. */
    @Override
    public synchronized void close() {
        if (isStopping) {
            return;
        }
        isStopping = true;
        Objects.requireNonNull(followerThread).stopPolling();
        try {
            if (!loop.getTermination().isDone()) {
                drainSpool();
            }
        } finally {
            releaseResources();
        }
    }

    private void drainSpool() {
        CompletableFuture<Void> drained = new CompletableFuture<>();
        long deadlineNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(DRAIN_TIMEOUT_MS);
        loop.execute(() -> {
            if (mqtt != null) {
                mqtt.close();
            }
            Objects.requireNonNull(forwarder).beginStop();
            awaitDrain(deadlineNs, drained);
        });
        drained.completeOnTimeout(null, 2 * DRAIN_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                .join();
    }

    private void awaitDrain(long deadlineNs, CompletableFuture<Void> drained) {
        Forwarder started = Objects.requireNonNull(forwarder);
        if (!started.isDrained() && System.nanoTime() < deadlineNs) {
            var _ = loop.schedule(DRAIN_POLL_INTERVAL_MS, () -> awaitDrain(deadlineNs, drained));
        } else {
            started.writeCheckpoint();
            log.printLine("stopping with " + started.countBacklog() + " messages in " + options.directory());
            Objects.requireNonNull(spool).runAfterSync(() -> loop.execute(() -> drained.complete(null)));
        }
    }

    private void releaseResources() {
        loop.close();
        link.close();
        try {
            if (spool != null) {
                spool.close();
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(FileErrors.describeFailure(exception), exception);
        }
    }
}
