package io.postrider.cli.definition;

import io.postrider.cli.io.TextFiles;
import java.time.ZoneId;
import java.time.ZoneOffset;
import org.graalvm.polyglot.Context;
import org.graalvm.polyglot.Value;

/** Refuses a bundle whose constants depend on the time zone, which is UTC in handlers and the machine's in scripts. */
final class TimeZoneCheck {
    private TimeZoneCheck() {}

    /** {@code evaluated} is the value of {@code text} in the script's context. */
    static void checkBundle(String subject, Inspector inspector, String text, Value evaluated) {
        if (!text.contains("Date") || ZoneId.systemDefault().normalized().equals(ZoneOffset.UTC)) {
            return;
        }
        try (Context context = Context.newBuilder("js")
                .timeZone(ZoneId.of("UTC"))
                .allowExperimentalOptions(true)
                .option("engine.WarnInterpreterOnly", "false")
                .option("js.text-encoding", "true")
                .build()) {
            Inspector utcInspector =
                    new Inspector(context.eval("js", TextFiles.readResource("definition/inspection.js")));
            Value utcValues = utcInspector.getValue("collectPrimitives", context.eval("js", "'use strict';" + text));
            Value entries = inspector.getValue("collectPrimitives", evaluated).getHashEntriesIterator();
            while (entries.hasIteratorNextElement()) {
                String[] entry = entries.getIteratorNextElement().as(String[].class);
                if (utcValues.hasHashEntry(entry[0])
                        && !utcValues.getHashValue(entry[0]).asString().equals(entry[1])) {
                    throw new IllegalArgumentException(subject + ": " + entry[0]
                            + " would have another value in handlers, whose time zone is UTC and not "
                            + ZoneId.systemDefault() + "; give the date an offset, or run the script with TZ=UTC");
                }
            }
        }
    }
}
