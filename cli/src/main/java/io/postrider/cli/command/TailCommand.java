package io.postrider.cli.command;

import io.postrider.cli.io.ClusterConnection;
import io.postrider.cli.io.Output;
import io.postrider.protocol.client.Message;
import io.postrider.protocol.client.Subscription;
import io.postrider.protocol.value.JsonValues;
import io.postrider.server.view.Trees;
import io.postrider.server.view.Views;
import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code postrider tail}. */
@Command(name = "tail", description = "Print messages as JSON Lines as they are accepted, without consuming them.")
public final class TailCommand implements Runnable {
    private static final long POLL_TIMEOUT_MS = 10_000;
    private static final long DELETE_TIMEOUT_MS = 2000;

    @Mixin
    private final ClusterConnection connection = new ClusterConnection();

    @Parameters(paramLabel = "MAILBOX", description = "The mailbox name.")
    private String mailbox = "";

    @Option(names = "--bodies", description = "Print only the bodies, in the format that 'send' reads.")
    private boolean printsOnlyBodies;

    @Option(names = "--count", paramLabel = "N", description = "Exit after N messages.")
    private long maxMessageCount = Long.MAX_VALUE;

    @Override
    public void run() {
        try (connection) {
            Subscription subscription = connection.getClient().openTail(mailbox).join();
            // Until it is deleted or expires, the subscription makes the mailbox retain messages.
            Runnable deleteSubscription = () -> subscription
                    .delete()
                    .orTimeout(DELETE_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                    .exceptionally(_ -> null)
                    .join();
            Thread shutdownHook = new Thread(deleteSubscription);
            Runtime.getRuntime().addShutdownHook(shutdownHook);
            try {
                connection
                        .getOutput()
                        .err()
                        .println("Waiting for messages to " + Output.escapeControlCharacters(mailbox));
                printMessages(subscription, connection.getOutput().out());
            } finally {
                Runtime.getRuntime().removeShutdownHook(shutdownHook);
                deleteSubscription.run();
            }
        }
    }

    private void printMessages(Subscription subscription, PrintWriter out) {
        long remainingCount = maxMessageCount;
        while (remainingCount > 0 && !out.checkError()) {
            List<Message> messages = subscription.poll(POLL_TIMEOUT_MS).join();
            messages.stream()
                    .limit(remainingCount)
                    .forEach(message -> out.append(formatMessage(message)).append('\n'));
            out.flush();
            remainingCount -= messages.size();
        }
    }

    private String formatMessage(Message message) {
        return JsonValues.toJson(
                        printsOnlyBodies ? message.body().bytes() : Trees.encodeTree(Views.describeMessage(message)))
                .toString();
    }
}
