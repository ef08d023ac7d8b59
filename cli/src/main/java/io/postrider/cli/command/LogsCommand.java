package io.postrider.cli.command;

import io.postrider.cli.io.ClusterConnection;
import io.postrider.cli.io.Output;
import io.postrider.cli.io.StandardOutputStream;
import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.client.MailboxLog;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.LogLine;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code postrider logs}. */
@Command(name = "logs", description = "Print the retained ctx.log lines, then new ones as they commit.")
public final class LogsCommand implements Callable<Integer> {
    private static final long POLL_TIMEOUT_MS = 10_000;

    @Mixin
    private final ClusterConnection connection = new ClusterConnection();

    @Parameters(paramLabel = "MAILBOX", description = "A mailbox name, or a glob in quotes.")
    private String mailbox = "";

    @Option(names = "--no-follow", description = "Exit after the retained lines.")
    private boolean exitsAtEnd;

    @Override
    public Integer call() throws InterruptedException {
        try (connection) {
            if (Selector.isGlob(mailbox)) {
                followGlob(connection.getClient(), connection.getOutput());
            } else {
                followMailbox(connection.getClient(), connection.getOutput());
            }
        } catch (UncheckedIOException exception) {
            if (!StandardOutputStream.isClosedPipe(exception)) {
                throw exception;
            }
        }
        return 0;
    }

    private void followMailbox(ClusterClient client, Output output) {
        long mailboxId = 0;
        long lastId = 0;
        long lastNumber = 0;
        do {
            MailboxLog log = client.readLog(mailbox, mailboxId, lastId, exitsAtEnd ? 0 : POLL_TIMEOUT_MS)
                    .join();
            mailboxId = log.mailboxId();
            for (LogLine line : log.lines()) {
                reportMissedLines(output, line.getNumber() - lastNumber - 1);
                output.out().println(formatLine("", line));
                lastId = line.id();
                lastNumber = line.getNumber();
            }
        } while (!exitsAtEnd);
    }

    private void followGlob(ClusterClient client, Output output) throws InterruptedException {
        GlobScans.requireMatch(client, mailbox);
        Map<Long, Long> lastIds = new HashMap<>();
        Map<Long, Long> lastNumbers = new HashMap<>();
        while (true) {
            long startedAtNs = System.nanoTime();
            List<MailboxLog> logs = client.readLogs(mailbox, lastIds).join();
            long pauseNs = GlobScans.computePauseNs(startedAtNs);
            List<Map.Entry<String, LogLine>> lines = new ArrayList<>();
            long missedCount = 0;
            for (MailboxLog log : logs) {
                missedCount += Math.max(
                        0, log.lines().getFirst().getNumber() - lastNumbers.getOrDefault(log.mailboxId(), 0L) - 1);
                lastNumbers.put(log.mailboxId(), log.lines().getLast().getNumber());
                lastIds.put(log.mailboxId(), log.lines().getLast().id());
                log.lines().forEach(line -> lines.add(Map.entry(log.mailbox(), line)));
            }
            reportMissedLines(output, missedCount);
            lines.sort(Comparator.comparingLong(entry -> entry.getValue().timeMs()));
            lines.forEach(entry -> output.out()
                    .append(formatLine(entry.getKey() + " ", entry.getValue()))
                    .append('\n'));
            output.out().flush();
            if (exitsAtEnd) {
                return;
            }
            TimeUnit.NANOSECONDS.sleep(pauseNs);
        }
    }

    private static void reportMissedLines(Output output, long missedCount) {
        if (missedCount > 0) {
            output.err().println(missedCount + " earlier lines are no longer retained");
        }
    }

    private static String formatLine(String prefix, LogLine line) {
        return Instant.ofEpochMilli(line.timeMs()) + " "
                + Output.escapeControlCharacters(prefix + "[" + line.group() + "] " + line.text());
    }
}
