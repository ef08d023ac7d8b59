package io.postrider.cli.command;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.postrider.protocol.client.Message;
import io.postrider.protocol.value.JsonValues;
import io.postrider.server.view.Trees;
import io.postrider.server.view.Views;
import java.io.PrintWriter;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Prints messages as JSON Lines. */
final class MessageLines {
    private static final Pattern UNPAIRED_SURROGATE = Pattern.compile("\\p{Cs}");

    private MessageLines() {}

    /** The line names {@code mailbox} unless that is null. */
    static void printMessage(PrintWriter out, @Nullable String mailbox, Message message, boolean printsOnlyBody) {
        String json =
                printsOnlyBody ? JsonValues.toJson(message.body().bytes()).toString() : formatMessage(mailbox, message);
        out.append(escapeSurrogates(json)).append('\n');
    }

    /** UTF-8 cannot encode an unpaired surrogate. */
    private static String escapeSurrogates(String json) {
        return UNPAIRED_SURROGATE
                .matcher(json)
                .replaceAll(match -> "\\\\u" + Integer.toHexString(match.group().charAt(0)));
    }

    private static String formatMessage(@Nullable String mailbox, Message message) {
        ObjectNode line = (ObjectNode) JsonValues.toJson(Trees.encodeTree(Views.describeMessage(message)));
        return (mailbox == null
                        ? line
                        : line.objectNode().put("mailbox", mailbox).<ObjectNode>setAll(line))
                .toString();
    }
}
