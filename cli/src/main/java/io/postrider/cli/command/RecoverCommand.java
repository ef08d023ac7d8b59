package io.postrider.cli.command;

import io.postrider.cli.io.ClusterConnection;
import io.postrider.cli.io.Output;
import io.postrider.protocol.cluster.ClusterStatus.DegradedShard;
import io.postrider.protocol.cluster.RecoveryMode;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code postrider recover}. */
@Command(name = "recover", description = "Revive the shards that have lost their quorum for good.")
public final class RecoverCommand implements Runnable {
    private static final int POLL_COUNT = 8;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(400);

    private static final class Selection {
        @Option(
                names = "--trust-disks",
                arity = "0",
                description = "A quorum is up but cannot confirm that its disks are current.")
        @SuppressWarnings("UnusedVariable") // The group requires exactly one of the two options.
        boolean trustsDisks;

        @Option(
                names = "--accept-data-loss",
                arity = "0",
                description = "Continue from a single replica, which may lack acknowledged messages.")
        boolean acceptsDataLoss;
    }

    @Mixin
    private final ClusterConnection connection = new ClusterConnection();

    @ArgGroup(multiplicity = "1")
    private Selection selection = new Selection();

    @Option(
            names = "--abandon-site",
            paramLabel = "SITE",
            description =
                    "With --accept-data-loss: retire a site that is permanently off, and delete and list the mailboxes that had all replicas there.")
    private @Nullable String abandonedSite;

    @Spec
    private @Nullable CommandSpec spec;

    @Override
    public void run() {
        if (abandonedSite != null && !selection.acceptsDataLoss) {
            throw new ParameterException(
                    Objects.requireNonNull(spec).commandLine(), "--abandon-site needs --accept-data-loss");
        }
        try (connection) {
            if (abandonedSite == null) {
                recoverShards();
            } else {
                abandonSite(abandonedSite);
            }
            List<String> waitingShards =
                    listLeaderlessShards(
                                    () -> connection
                                            .getClient()
                                            .getStatus()
                                            .join()
                                            .degradedShards(),
                                    POLL_INTERVAL)
                            .stream()
                            .map(shard -> "\n  shard " + shard.shardId() + ": "
                                    + Output.escapeControlCharacters(shard.reason()))
                            .toList();
            if (!waitingShards.isEmpty()) {
                throw new IllegalStateException(
                        waitingShards.size() + " shards still have no leader:" + String.join("", waitingShards)
                                + (selection.acceptsDataLoss
                                        ? ""
                                        : "\nBring a missing machine back, or use --accept-data-loss to continue from the longest reachable log."));
            }
        }
    }

    private void recoverShards() {
        RecoveryMode mode = selection.acceptsDataLoss ? RecoveryMode.ACCEPT_DATA_LOSS : RecoveryMode.TRUST_DISKS;
        List<Integer> shardIds = connection.getClient().recover(mode).join();
        connection
                .getOutput()
                .out()
                .println(shardIds.isEmpty() ? "No shard was recovered" : "Recovered shards " + shardIds);
    }

    private void abandonSite(String site) {
        AtomicInteger lostCount = new AtomicInteger();
        AtomicInteger rolledBackCount = new AtomicInteger();
        connection
                .getClient()
                .abandonSite(
                        site,
                        names -> printNames("Lost mailbox ", names, lostCount),
                        names -> printNames("Possibly rolled back mailbox ", names, rolledBackCount))
                .join();
        connection
                .getOutput()
                .out()
                .println("Abandoned site " + site + ", and deleted " + lostCount + " lost mailboxes"
                        + (rolledBackCount.get() == 0
                                ? ""
                                : "; " + rolledBackCount + " more may lack their last acknowledged changes"));
    }

    private void printNames(String prefix, List<String> names, AtomicInteger totalCount) {
        var out = connection.getOutput().out();
        names.forEach(name -> out.println(prefix + Output.escapeControlCharacters(name)));
        out.flush();
        totalCount.addAndGet(names.size());
    }

    /** Returns the shards that have no leader in any poll, because a busy leader can miss a single poll. */
    static List<DegradedShard> listLeaderlessShards(Supplier<List<DegradedShard>> poll, Duration interval) {
        List<DegradedShard> shards =
                poll.get().stream().filter(shard -> !shard.hasLeader()).toList();
        for (int pollCount = 1; pollCount < POLL_COUNT && !shards.isEmpty(); pollCount++) {
            LockSupport.parkNanos(interval.toNanos());
            Set<Integer> shardIds = shards.stream().map(DegradedShard::shardId).collect(Collectors.toSet());
            shards = poll.get().stream()
                    .filter(shard -> !shard.hasLeader() && shardIds.contains(shard.shardId()))
                    .toList();
        }
        return shards;
    }
}
