package io.postrider.cli.command;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.postrider.cli.io.ClusterConnection;
import io.postrider.cli.io.StandardOutputStream;
import io.postrider.protocol.client.Message;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.value.JsonValues;
import io.postrider.server.view.Trees;
import io.postrider.server.view.Views;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code postrider tail}. */
@Command(name = "tail", description = "Print messages as JSON Lines as they are accepted, without consuming them.")
public final class TailCommand implements Callable<Integer> {
    private static final Pattern UNPAIRED_SURROGATE = Pattern.compile("\\p{Cs}");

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
                    .forEach(message -> out.append(escapeSurrogates(formatMessage(batch.mailbox(), message)))
                            .append('\n'));
            out.flush();
            remainingCount -= batch.messages().size();
        }
    }

    /** UTF-8 cannot encode an unpaired surrogate. */
    private static String escapeSurrogates(String json) {
        return UNPAIRED_SURROGATE
                .matcher(json)
                .replaceAll(match -> "\\\\u" + Integer.toHexString(match.group().charAt(0)));
    }

    private String formatMessage(String name, Message message) {
        if (printsOnlyBodies) {
            return JsonValues.toJson(message.body().bytes()).toString();
        }
        ObjectNode line = (ObjectNode) JsonValues.toJson(Trees.encodeTree(Views.describeMessage(message)));
        return (Selector.isGlob(mailbox)
                        ? line.objectNode().put("mailbox", name).<ObjectNode>setAll(line)
                        : line)
                .toString();
    }
}
