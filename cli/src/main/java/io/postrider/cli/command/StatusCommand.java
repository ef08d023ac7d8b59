package io.postrider.cli.command;

import io.postrider.cli.io.ClusterConnection;
import io.postrider.cli.io.Output;
import io.postrider.protocol.client.CallOptions;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.cluster.ClusterStatus;
import io.postrider.protocol.model.ErrorCode;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code postrider status}. */
@Command(name = "status", description = "Show health, machines, and the mailboxes that lag most or are hottest.")
public final class StatusCommand implements Callable<Integer> {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final long MIN_CALL_TIMEOUT_MS = 5000;
    private static final int DEFAULT_TIMEOUT_SECONDS = 60;

    @Spec
    @SuppressWarnings("NullAway.Init")
    private CommandSpec spec;

    @Mixin
    private final ClusterConnection connection = new ClusterConnection();

    @Option(names = "--json", description = "Print one JSON object.")
    private boolean printsJson;

    @Option(names = "--all", description = "Print complete tables instead of the summary.")
    private boolean printsAll;

    @Option(names = "--wait", description = "Wait until the cluster is healthy, and exit with 1 if that times out.")
    private boolean waits;

    @Option(
            names = "--nodes",
            paramLabel = "COUNT",
            description = "With --wait: also wait until this many nodes are up.")
    private @Nullable Integer expectedNodeCount;

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            description = "With --wait: the longest wait (default: 60). 0 checks once.")
    private @Nullable Integer timeoutSeconds;

    @Override
    public Integer call() throws InterruptedException {
        int nodeCount = resolveWaitOption("--nodes", expectedNodeCount, 0);
        int timeout = resolveWaitOption("--timeout", timeoutSeconds, DEFAULT_TIMEOUT_SECONDS);
        try (connection) {
            if (waits) {
                return waitUntilReady(nodeCount, timeout);
            }
            printStatus(connection.getClient().getStatus().join());
            return ExitCode.OK;
        }
    }

    private int resolveWaitOption(String name, @Nullable Integer value, int defaultValue) {
        if (value != null && (!waits || value < 0)) {
            throw new ParameterException(
                    spec.commandLine(), name + (waits ? " " + value + " is negative" : " needs --wait"));
        }
        return value == null ? defaultValue : value;
    }

    private int waitUntilReady(int nodeCount, int timeout) throws InterruptedException {
        long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(timeout);
        while (true) {
            ClusterStatus status = null;
            String obstacle;
            try {
                long remainingMs = TimeUnit.NANOSECONDS.toMillis(deadlineNs - System.nanoTime());
                status = connection
                        .getClient()
                        .withOptions(CallOptions.DEFAULT.withTimeoutMs(Math.max(MIN_CALL_TIMEOUT_MS, remainingMs)))
                        .getStatus()
                        .join();
                obstacle = findObstacle(status, nodeCount);
            } catch (PostriderException | CompletionException exception) {
                Throwable cause = exception instanceof CompletionException ? exception.getCause() : exception;
                if (!(cause instanceof PostriderException failure)
                        || (failure.getCode() != ErrorCode.UNAVAILABLE && failure.getCode() != ErrorCode.TIMEOUT)) {
                    throw exception;
                }
                obstacle = String.valueOf(failure.getMessage());
            }
            if (obstacle == null || System.nanoTime() - deadlineNs >= 0) {
                if (status != null) {
                    printStatus(status);
                }
                if (obstacle != null) {
                    spec.commandLine()
                            .getErr()
                            .println("postrider: the cluster is not ready after " + timeout + " s: "
                                    + Output.escapeControlCharacters(obstacle));
                }
                return obstacle == null ? ExitCode.OK : ExitCode.SOFTWARE;
            }
            // A poll contacts every node, so its interval grows with the cluster.
            Thread.sleep(
                    POLL_INTERVAL.plusMillis(status == null ? 0 : status.nodes().size()));
        }
    }

    private static @Nullable String findObstacle(ClusterStatus status, int nodeCount) {
        if (status.countUpNodes() < nodeCount) {
            return status.countUpNodes() + " of " + nodeCount + " expected nodes are up";
        }
        return status.findClusterReason()
                .orElse(status.settled() ? null : "replicas or leaders are still being relocated");
    }

    private void printStatus(ClusterStatus status) {
        PrintWriter out = connection.getOutput().out();
        if (printsJson) {
            StatusPrinter.printJson(out, status);
        } else if (printsAll) {
            StatusPrinter.printAll(out, status);
        } else {
            StatusPrinter.printSummary(out, status);
        }
    }
}
