package io.postrider.server.local;

import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.client.CallOptions;
import io.postrider.protocol.cluster.ClusterStatus;
import io.postrider.routing.access.Router;
import io.postrider.transport.ClusterFile;
import io.postrider.transport.Transport;
import io.postrider.transport.TransportLoop;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Waits for a local cluster to serve. */
final class ReadinessCheck {
    private static final long BASE_TIMEOUT_SECONDS = 90;
    private static final long TIMEOUT_SECONDS_PER_NODE = 5;

    private ReadinessCheck() {}

    /** With {@code allReplicas}, every shard must also have three live replicas. */
    static void waitUntilServing(Path operatorFile, List<NodeController> expected, boolean allReplicas) {
        ClusterFile cluster = ClusterFile.read(operatorFile);
        long timeoutSeconds = BASE_TIMEOUT_SECONDS + TIMEOUT_SECONDS_PER_NODE * expected.size();
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(timeoutSeconds);
        try (Transport transport = Transport.openClient(cluster, 1)) {
            TransportLoop loop = transport.getLoop(0);
            ClusterClient client = CompletableFuture.supplyAsync(
                            () -> new ClusterClient(Router.createForClient(loop, loop, cluster.listSeedNodes())),
                            loop::execute)
                    .join()
                    .withOptions(CallOptions.DEFAULT.withTimeoutMs(10_000));
            while (true) {
                CompletableFuture<ClusterStatus> status = client.getStatus();
                do {
                    Thread.sleep(100);
                    expected.forEach(NodeController::requireRunning);
                } while (!status.isDone());
                String reason = findWaitReason(status, expected, allReplicas);
                if (reason == null) {
                    return;
                }
                if (System.nanoTime() - deadlineNanos > 0) {
                    throw new IllegalStateException("the cluster does not serve after " + timeoutSeconds + " s: "
                            + reason + " (see " + operatorFile.resolveSibling("logs") + ")");
                }
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted while waiting for the cluster", exception);
        }
    }

    private static @Nullable String findWaitReason(
            CompletableFuture<ClusterStatus> result, List<NodeController> expected, boolean allReplicas) {
        if (result.isCompletedExceptionally()) {
            return String.valueOf(result.exceptionNow().getMessage());
        }
        ClusterStatus status = result.join();
        for (NodeController controller : expected) {
            LocalNode node = controller.getNode();
            long pid = controller.findProcess().map(ProcessHandle::pid).orElse(-1L);
            // The port could belong to the original of a copied cluster, and the directory to a retired node.
            if (status.nodes().stream()
                    .noneMatch(entry ->
                            entry.process().pid() == pid && !entry.state().equals("down"))) {
                return "a node of " + node.machine() + " has not joined or does not answer";
            }
        }
        for (ClusterStatus.DegradedShard shard : status.degradedShards()) {
            if (allReplicas || !shard.hasLeader()) {
                return shard.reason();
            }
        }
        return status.settled() ? null : "leaderships or replicas are still being transferred";
    }
}
