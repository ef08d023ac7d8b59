package io.postrider.cli.api;

import io.postrider.cli.io.Output;
import io.postrider.cli.runtime.Call;
import io.postrider.cli.runtime.Namespace;
import io.postrider.cli.runtime.Options;
import io.postrider.protocol.history.ReplayOptions;
import io.postrider.protocol.model.RecordedEffects;
import io.postrider.server.view.ReplayViews;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.graalvm.polyglot.Value;
import org.jspecify.annotations.Nullable;

/** The options and results of replays in scripts. */
final class ReplayFunctions {
    private static final String START_FORMS = "from must be 'start', {offset} or {timeMs}";

    private ReplayFunctions() {}

    static void defineFunctions(Namespace globals) {
        globals.defineFunction("listRecordedEffects", 3, call -> {
            String group = call.getName(1, "group");
            Map<String, RecordedEffects> results = call.runOperation(
                    call.getOptions(2), client -> client.listRecordedEffects(call.getSelector(), group));
            Map<String, Object> views = new LinkedHashMap<>();
            Map<String, Long> droppedCounts = new LinkedHashMap<>();
            results.forEach((mailbox, recorded) -> {
                views.put(mailbox, ReplayViews.describeEffects(recorded));
                if (recorded.droppedCount() > 0) {
                    droppedCounts.put(mailbox, recorded.droppedCount());
                }
            });
            printWarning(call, "listRecordedEffects: there was no space for ", " effects", droppedCounts);
            return views;
        });
    }

    /** Returns null if {@code options} ask for an ordinary attach or replacement. */
    static @Nullable ReplayOptions readOptions(Options options, boolean isReplacement) {
        Value from = options.findValue("from");
        String effects = options.findString("replayEffects");
        if (effects != null && !List.of("record", "deliver").contains(effects)) {
            throw new IllegalArgumentException("replayEffects must be 'record' or 'deliver', got '" + effects + "'");
        }
        boolean isShadow = !isReplacement && options.getFlag("shadow");
        if (from == null && (effects != null || (isReplacement && options.getFlag("force")))) {
            throw new IllegalArgumentException(
                    (effects != null ? "replayEffects" : "force") + " needs the option 'from'");
        }
        if (from == null) {
            return isShadow ? ReplayOptions.SHADOW : null;
        }
        if (isReplacement && options.getFlag("immediate")) {
            throw new IllegalArgumentException(
                    "'immediate' and 'from' exclude each other, because a replay takes over when it has caught up");
        }
        ReplayOptions replay = readStart(from)
                .withDeliversEffects("deliver".equals(effects))
                .withShadow(isShadow)
                .withForce(options.getFlag("force"));
        String error = replay.findError(isReplacement);
        if (error != null) {
            throw new IllegalArgumentException(error);
        }
        return replay;
    }

    /** Returns the result of a script's call. */
    static Object reportSkippedEvents(Call call, String functionName, Map<String, Long> skippedCounts) {
        printWarning(call, functionName + ": the replay skips ", " events that are not retained", skippedCounts);
        return skippedCounts.isEmpty() ? call.getRuntime().getValues().getUndefined() : skippedCounts;
    }

    private static ReplayOptions readStart(Value from) {
        if (from.isString() && from.asString().equals("start")) {
            return ReplayOptions.FROM_START;
        }
        if (from.isString() || !from.hasMembers()) {
            throw new IllegalArgumentException(
                    START_FORMS + ", got " + (from.isString() ? "'" + from.asString() + "'" : from));
        }
        Options start = new Options(from, "from", List.of("offset", "timeMs"));
        Long offset = start.findNonNegativeLong("offset");
        Long timeMs = start.findNonNegativeLong("timeMs");
        if (offset != null && timeMs == null) {
            return ReplayOptions.fromOffset(offset);
        }
        if (timeMs != null && offset == null) {
            return ReplayOptions.fromTimeMs(timeMs);
        }
        throw new IllegalArgumentException(
                START_FORMS + ", got an object with " + (offset == null ? "neither" : "both"));
    }

    private static void printWarning(Call call, String prefix, String unit, Map<String, Long> counts) {
        if (!counts.isEmpty()) {
            String warning =
                    prefix + counts.values().stream().mapToLong(Long::longValue).sum() + unit + " in '"
                            + counts.keySet().iterator().next() + "'"
                            + (counts.size() > 1 ? " and " + (counts.size() - 1) + " more mailboxes" : "");
            call.getRuntime().getOutput().err().println(Output.escapeControlCharacters(warning));
        }
    }
}
