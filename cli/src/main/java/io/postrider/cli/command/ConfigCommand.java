package io.postrider.cli.command;

import io.postrider.cli.io.ClusterConnection;
import io.postrider.client.PostriderClient;
import io.postrider.protocol.model.Limits;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code postrider config}. */
@Command(
        name = "config",
        description = "Show or change the limits of a running cluster.",
        subcommands = {ConfigCommand.ShowCommand.class, ConfigCommand.SetCommand.class})
public final class ConfigCommand {
    @Command(name = "show", description = "Print each limit as NAME=VALUE.")
    static final class ShowCommand implements Runnable {
        @Mixin
        private final ClusterConnection connection = new ClusterConnection();

        @Override
        public void run() {
            printLimits(connection, PostriderClient::readLimits);
        }
    }

    @Command(name = "set", description = "Change limits, wait until every node has them, and print all limits.")
    static final class SetCommand implements Runnable {
        @Mixin
        private final ClusterConnection connection = new ClusterConnection();

        @Parameters(paramLabel = "NAME=VALUE", arity = "1..*", description = "A limit that 'config show' lists.")
        private Map<String, Long> valuesByName = new LinkedHashMap<>();

        @Override
        public void run() {
            printLimits(connection, client -> client.setLimits(valuesByName));
        }
    }

    private static void printLimits(
            ClusterConnection connection, Function<PostriderClient, CompletableFuture<Limits>> operation) {
        try (connection) {
            operation
                    .apply(connection.getClient())
                    .join()
                    .toMap()
                    .entrySet()
                    .forEach(connection.getOutput().out()::println);
        }
    }
}
