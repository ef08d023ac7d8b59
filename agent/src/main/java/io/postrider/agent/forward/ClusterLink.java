package io.postrider.agent.forward;

import io.postrider.agent.support.AgentLog;
import io.postrider.agent.support.AgentLoop;
import io.postrider.client.PostriderClient;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.rpc.Failure;
import io.postrider.transport.ClusterFile;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The agent's client, which connects in the background. Calls start on a thread of their own, which never sends, so that
 * their waits are the blocked time of no device.
 */
public final class ClusterLink implements AutoCloseable {
    private static final long CONNECT_TIMEOUT_MS = 5000;
    private static final long RETRY_DELAY_MS = 1000;

    private final ClusterFile cluster;
    private final AgentLoop loop;
    private final AgentLog log;
    private final ExecutorService caller =
            Executors.newSingleThreadExecutor(AgentLoop.createThreadFactory("agent-calls"));
    private final CompletableFuture<PostriderClient> client = new CompletableFuture<>();

    public ClusterLink(ClusterFile cluster, AgentLoop loop, AgentLog log) {
        this.cluster = cluster;
        this.loop = loop;
        this.log = log;
    }

    /** Throws a {@link PostriderException} if no node accepts the connection. */
    public void connectNow() {
        client.complete(PostriderClient.connect(cluster).ignoreCpuPressure());
    }

    /** Connects until it succeeds. The result is that of the first attempt. */
    public CompletableFuture<Void> startConnecting() {
        CompletableFuture<Void> firstAttempt = new CompletableFuture<>();
        caller.execute(() -> {
            ErrorCode lastCode = null;
            while (!client.isDone()) {
                try {
                    client.complete(
                            PostriderClient.connect(cluster, CONNECT_TIMEOUT_MS).ignoreCpuPressure());
                    firstAttempt.complete(null);
                    if (lastCode != null) {
                        log.printLine("connected to the cluster");
                    }
                } catch (PostriderException exception) {
                    if (exception.getCode() != lastCode) {
                        lastCode = exception.getCode();
                        log.printLine("spooling without the cluster: " + exception.getMessage());
                    }
                    firstAttempt.completeExceptionally(exception);
                    try {
                        Thread.sleep(RETRY_DELAY_MS);
                    } catch (InterruptedException _) {
                        return;
                    }
                }
            }
        });
        return firstAttempt;
    }

    public ClusterFile getClusterFile() {
        return cluster;
    }

    /** Returns whether the client has ever reached the cluster. */
    public boolean hasConnected() {
        return client.state() == Future.State.SUCCESS;
    }

    /** Those of the cluster file are never higher than the cluster's. */
    public Limits getLimits() {
        return hasConnected() ? client.resultNow().getLimits() : cluster.limits();
    }

    /** Starts a call once the client has connected. */
    public <T> CompletableFuture<T> startCall(Function<PostriderClient, CompletableFuture<T>> call) {
        return client.thenComposeAsync(call, caller);
    }

    /** Like {@link #startCall}, with the outcome on the loop. */
    public <T> void runCall(
            Function<PostriderClient, CompletableFuture<T>> call, Consumer<T> onResult, Consumer<Failure> onFailure) {
        var _ = startCall(call)
                .whenComplete((result, exception) -> loop.execute(() -> {
                    if (exception == null) {
                        onResult.accept(result);
                    } else {
                        onFailure.accept(describeFailure(exception));
                    }
                }));
    }

    public static Failure describeFailure(Throwable exception) {
        return switch (exception) {
            case PostriderException refusal -> new Failure(refusal.getCode(), String.valueOf(refusal.getMessage()));
            case CompletionException wrapper when wrapper.getCause() != null -> describeFailure(wrapper.getCause());
            default -> new Failure(ErrorCode.INTERNAL, exception.toString());
        };
    }

    @Override
    public void close() {
        caller.shutdownNow();
        client.cancel(false);
        if (hasConnected()) {
            client.resultNow().disconnect();
        }
    }
}
