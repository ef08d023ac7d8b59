package io.postrider.cli.command;

import io.postrider.cli.io.ClusterConnection;
import io.postrider.cli.io.Output;
import io.postrider.protocol.model.LogLine;
import java.io.PrintWriter;
import java.time.Instant;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code postrider logs}. */
@Command(name = "logs", description = "Print a mailbox's retained ctx.log lines, then new ones as they commit.")
public final class LogsCommand implements Runnable {
    private static final long POLL_TIMEOUT_MS = 10_000;

    @Mixin
    private final ClusterConnection connection = new ClusterConnection();

    @Parameters(paramLabel = "MAILBOX", description = "The mailbox name.")
    private String mailbox = "";

    @Option(names = "--no-follow", description = "Exit after the retained lines.")
    private boolean exitsAtEnd;

    @Override
    public void run() {
        try (connection) {
            PrintWriter out = connection.getOutput().out();
            long lastId = 0;
            do {
                for (LogLine line : connection
                        .getClient()
                        .readLog(mailbox, lastId, exitsAtEnd ? 0 : POLL_TIMEOUT_MS)
                        .join()) {
                    if (line.id() > lastId + 1) {
                        connection
                                .getOutput()
                                .err()
                                .println((line.id() - lastId - 1) + " earlier lines are no longer retained");
                    }
                    out.println(Instant.ofEpochMilli(line.timeMs()) + " "
                            + Output.escapeControlCharacters("[" + line.group() + "] " + line.text()));
                    lastId = line.id();
                }
            } while (!exitsAtEnd && !out.checkError());
        }
    }
}
