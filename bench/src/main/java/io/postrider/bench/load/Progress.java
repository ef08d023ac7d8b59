package io.postrider.bench.load;

import java.util.Locale;

/** Prints diagnostic lines to standard error. */
public final class Progress {
    private Progress() {}

    /** Prefixes the line with the time of day, so that it can be compared with the nodes' logs. */
    @SuppressWarnings("AnnotateFormatMethod") // Error Prone's annotations are not on the class path.
    public static void printLine(String format, Object... arguments) {
        System.err.println(String.format(Locale.ROOT, "%1$tT.%1$tL ", System.currentTimeMillis())
                + String.format(Locale.ROOT, format, arguments));
    }
}
