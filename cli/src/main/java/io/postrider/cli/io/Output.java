package io.postrider.cli.io;

import java.io.PrintWriter;
import java.util.HexFormat;
import picocli.CommandLine.Model.CommandSpec;

/** The standard output and standard error of a command. */
public record Output(PrintWriter out, PrintWriter err, boolean isTerminal) {
    // Since JDK 25, System.console() is null again unless standard input and output are terminals.
    @SuppressWarnings("SystemConsoleNull")
    public static Output of(CommandSpec spec) {
        return new Output(spec.commandLine().getOut(), spec.commandLine().getErr(), System.console() != null);
    }

    /** Escapes control characters, so that users' text stays on one line and cannot drive the terminal. */
    public static String escapeControlCharacters(String text) {
        StringBuilder escaped = new StringBuilder();
        text.codePoints().forEach(codePoint -> {
            if (codePoint == '\n') {
                escaped.append("\\n");
            } else if (Character.isISOControl(codePoint) && codePoint != '\t') {
                escaped.append("\\x").append(HexFormat.of().toHexDigits((byte) codePoint));
            } else {
                escaped.appendCodePoint(codePoint);
            }
        });
        return escaped.toString();
    }
}
