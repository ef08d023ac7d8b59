package io.postrider.cli.api;

import io.postrider.cli.runtime.Namespace;
import io.postrider.cli.runtime.Options;
import io.postrider.protocol.history.HistoryQuery;
import io.postrider.protocol.history.Retention;
import io.postrider.server.view.HistoryViews;
import java.util.List;
import org.graalvm.polyglot.Value;
import org.jspecify.annotations.Nullable;

/** The script functions that keep and read history. */
final class HistoryFunctions {
    private HistoryFunctions() {}

    static void defineFunctions(Namespace globals) {
        globals.defineProcedure("setRetention", 3, call -> {
            // Removing the retention discards the history, so a missing variable must not do that.
            if (call.getArguments().size() < 2
                    || call.getValue(1).equals(call.getRuntime().getValues().getUndefined())) {
                throw new IllegalArgumentException("retention is undefined; pass null to discard the history");
            }
            Retention retention = readRetention(call.getValue(1));
            call.runOperation(call.getOptions(2), client -> client.setRetention(call.getSelector(), retention));
        });
        globals.defineFunction("readMessages", 2, call -> {
            Options options = call.getOptions(1, HistoryViews.QUERY_KEYS.toArray(String[]::new));
            String mailbox = call.getName(0, "mailbox");
            HistoryQuery query = HistoryViews.readQuery(options::findNonNegativeLong);
            return HistoryViews.describeHistory(
                    call.runOperation(options, client -> client.readMessages(mailbox, query)));
        });
    }

    static @Nullable Retention readRetention(@Nullable Value value) {
        if (value == null || value.isNull()) {
            return null;
        }
        Options limits = new Options(value, "retention", List.of("maxAgeMs", "maxBytes"));
        return Retention.ofLimits(limits.findNonNegativeLong("maxAgeMs"), limits.findNonNegativeLong("maxBytes"));
    }
}
