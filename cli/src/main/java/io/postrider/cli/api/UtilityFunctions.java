package io.postrider.cli.api;

import io.postrider.cli.io.TextFiles;
import io.postrider.cli.runtime.Arguments;
import io.postrider.cli.runtime.Call;
import io.postrider.cli.runtime.ControlRuntime;
import io.postrider.cli.runtime.Namespace;
import io.postrider.cli.runtime.Options;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import org.graalvm.polyglot.Value;

/** The script functions that need no cluster. */
final class UtilityFunctions {
    private static final List<String> CASE_KEYS = List.of("suite", "name", "failure", "error", "skipped", "timeMs");

    private UtilityFunctions() {}

    static void defineFunctions(Namespace globals) {
        globals.defineFunction("readTextFile", 1, call -> TextFiles.readText(readPath(call)));
        globals.defineProcedure("writeTextFile", 3, call -> {
            boolean isAppend = new Options(call.getValue(2), "options", List.of("append")).getFlag("append");
            TextFiles.writeText(
                    readPath(call),
                    call.getString(1, "text"),
                    isAppend
                            ? new OpenOption[] {StandardOpenOption.CREATE, StandardOpenOption.APPEND}
                            : new OpenOption[0]);
        });
        globals.defineProcedure("writeJUnitReport", 2, call -> {
            List<JUnitReport.TestCase> cases =
                    Arguments.readList(call.getValue(1), "cases", item -> readTestCase(call.getRuntime(), item));
            TextFiles.writeText(readPath(call), JUnitReport.formatReport(cases));
        });
        globals.defineProcedure("sleep", 1, call -> {
            try {
                // A deadline that has already passed gives a negative duration.
                if (!call.getValue(0).fitsInDouble() || !(call.getValue(0).asDouble() < 0)) {
                    Thread.sleep(Arguments.readNonNegativeInt(call.getValue(0), "ms"));
                }
            } catch (InterruptedException exception) {
                throw new CancellationException("the call was cancelled");
            }
        });
        globals.defineProcedure("help", 1, call -> {
            ApiReference reference = new ApiReference();
            String text = call.getValue(0).isNull()
                    ? reference.formatOverview()
                    : reference.formatTopic(call.getName(0, "topic"));
            call.getRuntime().getOutput().out().println(text);
        });
    }

    private static Path readPath(Call call) {
        return Path.of(call.getString(0, "path"));
    }

    private static JUnitReport.TestCase readTestCase(ControlRuntime runtime, Value item) {
        Options members = new Options(item, "an item of cases", CASE_KEYS);
        Map<JUnitReport.Verdict, String> verdicts = new EnumMap<>(JUnitReport.Verdict.class);
        for (JUnitReport.Verdict verdict : JUnitReport.Verdict.values()) {
            Value detail = members.findValue(verdict.getElementName());
            if (detail == null || (detail.isBoolean() && !detail.asBoolean())) {
                continue;
            }
            String text = detail.isString() ? detail.asString() : runtime.formatValues("formatLine", detail);
            if (!text.isEmpty()) {
                verdicts.put(verdict, detail.isBoolean() ? "" : text);
            }
        }
        String suite = Objects.requireNonNullElse(members.findString("suite"), "postrider");
        return new JUnitReport.TestCase(
                suite, members.getString("name"), members.getNonNegativeInt("timeMs", 0), verdicts);
    }
}
