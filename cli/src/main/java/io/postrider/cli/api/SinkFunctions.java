package io.postrider.cli.api;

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
            String name = readString(call.getValue(1), "name");
            if (!isObject(call.getValue(2))) {
                throw new IllegalArgumentException("options must be an object with url and optional headers");
            }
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
        Value url = options.findValue("url");
        if (url == null) {
            throw new IllegalArgumentException("'url' is missing in options");
        }
        return readString(url, "url");
    }

    /** The usual type error would print the value, which may be a misplaced secret. */
    private static String readString(Value value, String parameterName) {
        if (!value.isString()) {
            throw new IllegalArgumentException(parameterName + " must be a string");
        }
        return value.asString();
    }

    private static boolean isObject(Value value) {
        return value.hasMembers() && !value.isString() && !value.hasIterator() && !value.canExecute();
    }

    private static Map<String, String> readHeaders(@Nullable Value headers) {
        Map<String, String> valuesByName = new LinkedHashMap<>();
        if (headers != null) {
            if (!isObject(headers)) {
                throw new IllegalArgumentException("headers must be an object of strings");
            }
            for (String name : List.copyOf(headers.getMemberKeys())) {
                valuesByName.put(name, readString(headers.getMember(name), "header '" + name + "'"));
            }
        }
        return valuesByName;
    }
}
