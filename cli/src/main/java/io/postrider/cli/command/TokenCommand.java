package io.postrider.cli.command;

import io.postrider.cli.api.TokenFunctions;
import io.postrider.cli.io.ClusterConnection;
import io.postrider.client.DeviceTokens;
import io.postrider.client.TokenSpec;
import io.postrider.protocol.runtime.DeviceToken;
import io.postrider.protocol.value.JsonValues;
import io.postrider.server.view.Trees;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code postrider token}. */
@Command(
        name = "token",
        description = "Issue, list and revoke device tokens.",
        subcommands = {TokenCommand.IssueCommand.class, TokenCommand.ListCommand.class, TokenCommand.RevokeCommand.class
        })
public final class TokenCommand {
    @Command(name = "issue", description = "Write a device's cluster file with a new token, and print the token's id.")
    static final class IssueCommand implements Callable<Integer> {
        @Mixin
        private final ClusterConnection connection = new ClusterConnection();

        @Parameters(paramLabel = "NAME", description = "The owner of the device's senders and subscriptions.")
        private String name = "";

        @Option(names = "--send", paramLabel = "GLOB", description = "Mailboxes to which the device may send.")
        private List<String> send = new ArrayList<>();

        @Option(names = "--subscribe", paramLabel = "GLOB", description = "Mailboxes that the device may read.")
        private List<String> subscribe = new ArrayList<>();

        @Option(names = "--output", paramLabel = "FILE", required = true, description = "The file to create.")
        private Path output = Path.of("");

        @Override
        public Integer call() {
            if (Files.exists(output)) {
                throw new IllegalArgumentException("--output " + output + " already exists");
            }
            try (connection) {
                DeviceTokens tokens = connection.getClient().getTokens();
                DeviceTokens.Issued issued = tokens.issueTokens(List.of(new TokenSpec(name, send, subscribe)))
                        .join()
                        .getFirst();
                tokens.createClusterFile(issued).write(output);
                connection.getOutput().out().println(issued.token().formatId());
                return ExitCode.OK;
            }
        }
    }

    @Command(name = "list", description = "Print the valid tokens as JSON Lines, without their secrets.")
    static final class ListCommand implements Runnable {
        @Mixin
        private final ClusterConnection connection = new ClusterConnection();

        @Override
        public void run() {
            try (connection) {
                PrintWriter out = connection.getOutput().out();
                for (DeviceToken token :
                        connection.getClient().getTokens().listTokens().join()) {
                    out.println(JsonValues.toJson(Trees.encodeTree(TokenFunctions.describeToken(token))));
                }
            }
        }
    }

    @Command(name = "revoke", description = "Revoke tokens for good. The token in device.json has the name 'device'.")
    static final class RevokeCommand implements Runnable {
        @Mixin
        private final ClusterConnection connection = new ClusterConnection();

        @Parameters(paramLabel = "NAME|ID", arity = "1..*", description = "A name selects all tokens that have it.")
        private List<String> namesOrIds = new ArrayList<>();

        @Override
        public void run() {
            try (connection) {
                DeviceTokens.Revocation result = connection
                        .getClient()
                        .getTokens()
                        .revokeTokens(namesOrIds)
                        .join();
                connection.getOutput().out().println("Revoked tokens: " + result.tokenCount());
            }
        }
    }
}
