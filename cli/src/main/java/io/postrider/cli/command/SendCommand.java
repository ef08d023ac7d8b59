package io.postrider.cli.command;

import io.postrider.cli.io.ClusterConnection;
import io.postrider.cli.io.Output;
import io.postrider.cli.io.ProgressBar;
import io.postrider.cli.io.Utf8LineReader;
import io.postrider.client.Channel;
import io.postrider.client.Sender;
import io.postrider.client.SenderOptions;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.MessageHash;
import io.postrider.protocol.rpc.OperationResult.SavedDigest;
import io.postrider.protocol.value.JsonValues;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code postrider send}. */
@Command(name = "send", description = "Send JSON Lines from standard input, and exit once all are acknowledged.")
public final class SendCommand implements Callable<Integer> {
    /** JSON needs at most six bytes for each encoded byte, apart from white space. */
    private static final long MAX_LINE_EXPANSION = 6;

    @Mixin
    private final ClusterConnection connection = new ClusterConnection();

    @Parameters(paramLabel = "MAILBOX", description = "The mailbox name.")
    private String mailbox = "";

    @Option(
            names = "--sender",
            paramLabel = "NAME",
            description = "Fence the earlier sender of this name and continue its numbering.")
    private @Nullable String senderName;

    @Option(names = "--site", paramLabel = "SITE", description = "The site to which planMoves attributes the messages.")
    private String site = "";

    @Option(
            names = "--resume",
            description =
                    "Skip as many messages as the mailbox has saved from --sender, whose name must be used for this input only.")
    private boolean resumes;

    @Spec
    @SuppressWarnings("NullAway.Init")
    private CommandSpec spec;

    private volatile long acknowledgedSequence;

    @Override
    public Integer call() throws IOException {
        if (resumes && senderName == null) {
            throw new ParameterException(spec.commandLine(), "--resume requires --sender");
        }
        try (connection) {
            ProgressBar progressBar = new ProgressBar(connection.getOutput(), "send");
            Sender sender = progressBar.awaitResult(connection
                    .getClient()
                    .openSender(SenderOptions.DEFAULT.withName(senderName).withSite(site)));
            // Opening the channel first fences the earlier instance, so the last sequence is final.
            progressBar.awaitResult(sender.openChannels(List.of(mailbox)));
            long initialSequence = progressBar.awaitResult(sender.getLastSequence(mailbox));
            SavedDigest saved =
                    resumes ? progressBar.awaitResult(sender.getSavedDigest(mailbox)) : new SavedDigest(0, 0);
            acknowledgedSequence = initialSequence;
            Channel channel = sender.getChannel(mailbox);
            channel.setListener(sequence -> acknowledgedSequence = sequence);
            Thread signalHook = new Thread(() -> connection
                    .getOutput()
                    .err()
                    .println("postrider: interrupted; " + (acknowledgedSequence - initialSequence)
                            + " messages were sent and acknowledged, and later ones may also have been saved"));
            Runtime.getRuntime().addShutdownHook(signalHook);
            String failure;
            try {
                failure = sendLines(channel, resumes ? initialSequence : 0, saved);
                progressBar.awaitResult(sender.close());
            } catch (PostriderException exception) {
                // Closing settles the buffered messages, so that the reported count is final.
                boolean isSettled = sender.close()
                        .handle((_, closeFailure) -> closeFailure == null)
                        .join();
                boolean isInDoubt = !isSettled || exception.getOutcome() == PostriderException.Outcome.UNKNOWN;
                failure = exception.getMessage()
                        + (isInDoubt ? "; unacknowledged messages may also have been saved" : "");
            } finally {
                Runtime.getRuntime().removeShutdownHook(signalHook);
            }
            if (failure != null) {
                throw new IllegalStateException(Output.escapeControlCharacters(failure) + "; "
                        + (acknowledgedSequence - initialSequence) + " messages were sent and acknowledged");
            }
            return ExitCode.OK;
        }
    }

    /** Returns null at the end of the input, or the reason for stopping. */
    private @Nullable String sendLines(Channel channel, long skipCount, SavedDigest saved) throws IOException {
        Utf8LineReader reader = new Utf8LineReader(
                System.in,
                MAX_LINE_EXPANSION * connection.getClient().getLimits().maxMessageBytes());
        long messageCount = 0;
        int digest = 0;
        try {
            for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                if (line.isBlank()) {
                    continue;
                }
                if (++messageCount > skipCount) {
                    byte[] body = JsonValues.parseJson(line);
                    // Only a number is still valid JSON when it is truncated.
                    if (resumes && reader.hasEnded() && Character.isDigit(line.charAt(line.length() - 1))) {
                        throw new IllegalArgumentException(
                                "the number may be truncated; with --resume it needs a line ending");
                    }
                    channel.send(body, 0, body.length);
                } else if (messageCount > skipCount - saved.messageCount()) {
                    byte[] body = JsonValues.parseJson(line);
                    digest += MessageHash.computeHash(messageCount, body, 0, body.length);
                    if (messageCount == skipCount && digest != saved.digest()) {
                        return "the " + skipCount + " messages that sender '" + senderName
                                + "' has saved differ from the first lines of the input; use another --sender";
                    }
                }
            }
            if (messageCount < skipCount) {
                return "sender '" + senderName + "' has saved " + skipCount + " messages, but the input has only "
                        + messageCount;
            }
            if (skipCount > 0) {
                connection.getOutput().err().println("Skipped " + skipCount + " messages that were already saved.");
            }
            return null;
        } catch (IllegalArgumentException | PostriderException exception) {
            if (exception instanceof PostriderException refusal && refusal.getCode() != ErrorCode.LIMIT_EXCEEDED) {
                throw refusal;
            }
            boolean isIncomplete = String.valueOf(exception.getMessage()).contains("end-of-input");
            return "line " + reader.getLineNumber() + ": " + exception.getMessage()
                    + (isIncomplete ? "; expected one complete JSON value per line" : "");
        }
    }
}
