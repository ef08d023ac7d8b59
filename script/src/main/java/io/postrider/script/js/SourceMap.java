package io.postrider.script.js;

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
record SourceMap(String subject, String origin) {
    private static final Pattern ENTRY = Pattern.compile("^(\\d{1,9}):(\\d{1,9}):(.*)$", Pattern.MULTILINE);

    static String formatEntry(int shippedLine, int originalLine, String file) {
        return shippedLine + ":" + originalLine + ":" + file + "\n";
    }

    static SourceMap ofGroup(GroupDefinition definition) {
        return ofGroup(definition.name(), definition.code().origin());
    }

    static SourceMap ofGroup(String name, String origin) {
        return new SourceMap("group '" + name + "'", origin);
    }

    String formatLocation(int shippedLine) {
        String location = findFileLocation(shippedLine);
        return location != null ? location : subject + ", line " + shippedLine;
    }

    IllegalArgumentException createError(int shippedLine, String problem) {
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
