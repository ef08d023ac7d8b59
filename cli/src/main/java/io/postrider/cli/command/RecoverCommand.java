package io.postrider.cli.command;

import io.postrider.cli.io.ClusterConnection;
import io.postrider.cli.io.Output;
import io.postrider.protocol.cluster.RecoveryMode;
import java.util.List;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code postrider recover}. */
@Command(name = "recover", description = "Revive the shards that have lost their quorum for good.")
public final class RecoverCommand implements Runnable {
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

    @Override
    public void run() {
        try (connection) {
            RecoveryMode mode = selection.acceptsDataLoss ? RecoveryMode.ACCEPT_DATA_LOSS : RecoveryMode.TRUST_DISKS;
            List<Integer> shardIds = connection.getClient().recover(mode).join();
            connection
                    .getOutput()
                    .out()
                    .println(shardIds.isEmpty() ? "No shard was recovered" : "Recovered shards " + shardIds);
            List<String> waitingShards = connection.getClient().getStatus().join().degradedShards().stream()
                    .filter(shard -> !shard.hasLeader())
                    .map(shard ->
                            "\n  shard " + shard.shardId() + ": " + Output.escapeControlCharacters(shard.reason()))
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
}
