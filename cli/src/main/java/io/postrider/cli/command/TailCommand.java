package io.postrider.cli.command;

import io.postrider.cli.io.ClusterConnection;
import io.postrider.cli.io.StandardOutputStream;
import io.postrider.protocol.client.Selector;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code postrider tail}. */
@Command(name = "tail", description = "Print messages as JSON Lines as they are accepted, without consuming them.")
public final class TailCommand implements Callable<Integer> {
    @Mixin
    private final ClusterConnection connection = new ClusterConnection();

    @Parameters(paramLabel = "MAILBOX", description = "A mailbox name, or a glob in quotes.")
    private String mailbox = "";

    @Option(names = "--bodies", description = "Print only the bodies, in the format that 'send' reads.")
    private boolean printsOnlyBodies;

    @Option(names = "--count", paramLabel = "N", description = "Exit after N messages.")
    private long maxMessageCount = Long.MAX_VALUE;

    @Override
    public Integer call() throws InterruptedException {
        try (connection) {
            TailSet tails = new TailSet(
                    connection.getClient(), mailbox, connection.getOutput().err());
            Thread shutdownHook = new Thread(tails::deleteTails);
            Runtime.getRuntime().addShutdownHook(shutdownHook);
            try {
                tails.openTails();
                printMessages(tails, connection.getOutput().out());
            } finally {
                Runtime.getRuntime().removeShutdownHook(shutdownHook);
                tails.deleteTails();
            }
        } catch (UncheckedIOException exception) {
            if (!StandardOutputStream.isClosedPipe(exception)) {
                throw exception;
            }
        }
        return 0;
    }

    private void printMessages(TailSet tails, PrintWriter out) throws InterruptedException {
        long remainingCount = maxMessageCount;
        while (remainingCount > 0) {
            TailSet.Batch batch = tails.takeBatch();
            batch.messages().stream()
                    .limit(remainingCount)
                    .forEach(message -> MessageLines.printMessage(
                            out, Selector.isGlob(mailbox) ? batch.mailbox() : null, message, printsOnlyBodies));
            out.flush();
            remainingCount -= batch.messages().size();
        }
    }
}
