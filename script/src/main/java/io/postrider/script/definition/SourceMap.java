package io.postrider.script.definition;

import io.postrider.core.handler.GroupDefinition;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Maps the lines of a shipped definition to the user's files.
 *
 * @param subject names the definition where its file is unknown, for example {@code group 'limits'}
 * @param origin one {@code shippedLine:originalLine:file} per function, ascending and separated by line feeds
 */
public record SourceMap(String subject, String origin) {
    /** The file of the lines that the console adds to a bundle. Stack traces omit their frames. */
    public static final String RUNTIME_FILE = "<postrider>";

    private static final Pattern ENTRY = Pattern.compile("^(\\d{1,9}):(\\d{1,9}):(.*)$", Pattern.MULTILINE);

    public static String formatEntry(int shippedLine, int originalLine, String file) {
        return shippedLine + ":" + originalLine + ":" + file + "\n";
    }

    public static SourceMap ofGroup(GroupDefinition definition) {
        return ofGroup(definition.name(), definition.code().origin());
    }

    public static SourceMap ofGroup(String name, String origin) {
        return new SourceMap("group '" + name + "'", origin);
    }

    public String formatLocation(int shippedLine) {
        String location = findFileLocation(shippedLine);
        return location != null ? location : subject + ", line " + shippedLine;
    }

    public IllegalArgumentException createError(int shippedLine, String problem) {
        String location = findFileLocation(shippedLine);
        return new IllegalArgumentException(
                subject + (location != null ? " at " + location : ", line " + shippedLine) + ": " + problem);
    }

    private @Nullable String findFileLocation(int shippedLine) {
        String location = null;
        for (Matcher entry = ENTRY.matcher(origin); entry.find(); ) {
            int lineOffset = shippedLine - Integer.parseInt(entry.group(1));
            if (lineOffset >= 0) {
                location = entry.group(3) + ":" + (Integer.parseInt(entry.group(2)) + lineOffset);
            }
        }
        return location;
    }
}
