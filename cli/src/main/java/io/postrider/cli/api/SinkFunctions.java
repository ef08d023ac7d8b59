package io.postrider.cli.api;

import io.postrider.cli.runtime.Arguments;
import io.postrider.cli.runtime.Namespace;
import io.postrider.cli.runtime.Options;
import io.postrider.protocol.model.Webhook;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.graalvm.polyglot.Value;
import org.jspecify.annotations.Nullable;

/** The script functions that send a mailbox's messages to a webhook. */
final class SinkFunctions {
    private SinkFunctions() {}

    static void defineFunctions(Namespace globals) {
        globals.defineProcedure("createSink", 3, call -> {
            String name = call.getString(1, "name");
            Options options = call.getOptions(2, "url", "headers");
            Webhook webhook = Webhook.of(readUrl(options), readHeaders(options.findValue("headers")));
            call.runOperation(options, client -> client.createSink(call.getSelector(), name, webhook));
        });
        globals.defineProcedure("deleteSink", 3, call -> {
            String name = call.getString(1, "name");
            call.runOperation(call.getOptions(2), client -> client.deleteSink(call.getSelector(), name));
        });
    }

    /** The usual error for a missing option would print the headers. */
    private static String readUrl(Options options) {
        String url = options.findString("url");
        if (url == null) {
            throw new IllegalArgumentException("'url' is missing in options");
        }
        return url;
    }

    private static Map<String, String> readHeaders(@Nullable Value headers) {
        Map<String, String> valuesByName = new LinkedHashMap<>();
        if (headers != null) {
            if (!headers.hasMembers() || headers.isString() || headers.hasIterator() || headers.canExecute()) {
                throw new IllegalArgumentException("headers must be an object of strings");
            }
            for (String name : List.copyOf(headers.getMemberKeys())) {
                valuesByName.put(name, Arguments.readString(headers.getMember(name), "header '" + name + "'"));
            }
        }
        return valuesByName;
    }
}
