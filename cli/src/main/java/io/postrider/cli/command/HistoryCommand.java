package io.postrider.cli.command;

import io.postrider.cli.io.ClusterConnection;
import io.postrider.cli.io.StandardOutputStream;
import io.postrider.protocol.client.MessageHistory;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.history.HistoryGap;
import io.postrider.protocol.history.HistoryQuery;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.server.view.HistoryViews;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code postrider history}. */
@Command(name = "history", description = "Print the retained messages of mailboxes as JSON Lines, oldest first.")
public final class HistoryCommand implements Callable<Integer> {
    /** The mailboxes whose first pages are read ahead, which hides the round trips of many short histories. */
    private static final int READ_AHEAD_COUNT = 32;

    @Mixin
    private final ClusterConnection connection = new ClusterConnection();

    @Parameters(paramLabel = "MAILBOX", description = "A mailbox name, or a glob in quotes.")
    private String selector = "";

    @Option(names = "--from-offset", paramLabel = "OFFSET", description = "Start at this offset.")
    private @Nullable Long fromOffset;

    @Option(names = "--before-offset", paramLabel = "OFFSET", description = "End before this offset.")
    private @Nullable Long beforeOffset;

    @Option(
            names = "--from",
            paramLabel = "TIME",
            converter = TimeConverter.class,
            description = "Start at this time of acceptance, such as 2027-01-10T02:00Z, or in ms since 1970.")
    private @Nullable Long fromMs;

    @Option(names = "--to", paramLabel = "TIME", converter = TimeConverter.class, description = "End before this time.")
    private @Nullable Long toMs;

    @Option(
            names = "--limit",
            paramLabel = "N",
            description = "Print the last N messages of each mailbox, or with a start the first N.")
    private @Nullable Long limit;

    @Option(names = "--bodies", description = "Print only the bodies, in the format that 'send' reads.")
    private boolean printsOnlyBodies;

    private boolean isIncomplete;

    private record Read(String mailbox, HistoryQuery query, CompletableFuture<MessageHistory> result) {}

    static final class TimeConverter implements CommandLine.ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            try {
                return text.matches("[0-9]{1,18}")
                        ? Long.parseLong(text)
                        : OffsetDateTime.parse(text).toInstant().toEpochMilli();
            } catch (DateTimeParseException _) {
                throw new CommandLine.TypeConversionException("'" + text
                        + "' is neither a time with an offset, such as 2027-01-10T02:00Z, nor ms since 1970");
            }
        }
    }

    @Override
    public Integer call() {
        HistoryQuery query = HistoryViews.createQuery(fromOffset, beforeOffset, fromMs, toMs, limit);
        try (connection) {
            // Without a limit, the direction only decides whether pages can be printed as they arrive.
            printMailboxes(limit == null ? query.withFromOffset(query.offsets().fromOffset()) : query);
        } catch (UncheckedIOException exception) {
            if (!StandardOutputStream.isClosedPipe(exception)) {
                throw exception;
            }
        }
        return isIncomplete ? 1 : 0;
    }

    private void printMailboxes(HistoryQuery query) {
        Iterator<String> names = listNames().iterator();
        ArrayDeque<Read> reads = new ArrayDeque<>();
        while (names.hasNext() || !reads.isEmpty()) {
            while (names.hasNext() && reads.size() < READ_AHEAD_COUNT) {
                reads.add(startRead(names.next(), query));
            }
            Read read = reads.removeFirst();
            MessageHistory history = awaitResult(read);
            if (history != null) {
                HistoryQuery remainder = history.remainder();
                int remainingCount = read.query.limit() - history.messages().size();
                if (remainder != null && remainingCount > 0) {
                    reads.addFirst(startRead(read.mailbox, remainder.withLimit(remainingCount)));
                }
                printHistory(read.mailbox, history);
            }
        }
    }

    private List<String> listNames() {
        if (!Selector.isGlob(selector)) {
            return List.of(selector);
        }
        List<String> names =
                connection.getClient().listNames(selector, Integer.MAX_VALUE).join();
        if (names.isEmpty()) {
            throw new PostriderException(ErrorCode.NO_MATCH, "no mailbox matches '" + selector + "'");
        }
        return names;
    }

    private Read startRead(String mailbox, HistoryQuery query) {
        return new Read(
                mailbox,
                query,
                connection.getClient().readMessages(mailbox, query, query.isBackward() ? Long.MAX_VALUE : 1));
    }

    /** One mailbox of a glob that cannot be read does not end the others. */
    private @Nullable MessageHistory awaitResult(Read read) {
        try {
            return read.result.join();
        } catch (CompletionException exception) {
            if (!Selector.isGlob(selector)
                    || !(exception.getCause() instanceof PostriderException cause)
                    || (cause.getCode() != ErrorCode.MAILBOX_NOT_FOUND
                            && !String.valueOf(cause.getMessage()).contains(read.mailbox))) {
                throw exception;
            }
            isIncomplete = true;
            connection.getOutput().err().println(cause.getMessage());
            return null;
        }
    }

    private void printHistory(String mailbox, MessageHistory history) {
        PrintWriter out = connection.getOutput().out();
        String label = Selector.isGlob(selector) ? mailbox : null;
        history.messages().forEach(message -> MessageLines.printMessage(out, label, message, printsOnlyBodies));
        out.flush();
        for (HistoryGap gap : history.gaps()) {
            // A read without a start asks for what is retained, unless all of its range has expired.
            isIncomplete |= gap.reason() != HistoryGap.Reason.NOT_RETAINED
                    || fromOffset != null
                    || fromMs != null
                    || ((beforeOffset != null || toMs != null)
                            && history.messages().isEmpty());
            connection
                    .getOutput()
                    .err()
                    .println("mailbox '" + mailbox + "': the offsets from "
                            + gap.offsets().fromOffset() + " to "
                            + (gap.offsets().beforeOffset() - 1) + " are "
                            + gap.reason().name().toLowerCase(Locale.ROOT).replace('_', ' '));
        }
    }
}
