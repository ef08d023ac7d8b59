package io.postrider.agent.mqtt;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Maps the topics that match a filter to mailboxes. {@code $1} to {@code $9} in the template stand for the filter's wildcards. */
public record Route(List<String> filterLevels, String template) {
    private static final Pattern REFERENCE = Pattern.compile("\\$([0-9])");

    /** Parses {@code FILTER=MAILBOX}, or throws {@link IllegalArgumentException}. */
    public static Route parse(String text) {
        int separator = text.lastIndexOf('=');
        if (separator <= 0 || separator == text.length() - 1) {
            throw new IllegalArgumentException("route '" + text + "' is not FILTER=MAILBOX");
        }
        List<String> levels = List.of(text.substring(0, separator).split("/", -1));
        String template = text.substring(separator + 1);
        for (int index = 0; index < levels.size(); index++) {
            String level = levels.get(index);
            if ((hasWildcard(level) && level.length() > 1) || (level.equals("#") && index < levels.size() - 1)) {
                throw new IllegalArgumentException(
                        "in route '" + text + "', a wildcard must be a whole level, and '#' the last");
            }
        }
        long wildcardCount = levels.stream().filter(Route::hasWildcard).count();
        for (Matcher reference = REFERENCE.matcher(template); reference.find(); ) {
            int number = Integer.parseInt(reference.group(1));
            if (number < 1 || number > wildcardCount) {
                throw new IllegalArgumentException("route '" + text + "' uses " + reference.group()
                        + ", but its filter has " + wildcardCount + " wildcards");
            }
        }
        if (template.contains("*") || (wildcardCount > 0 && template.endsWith("/"))) {
            throw new IllegalArgumentException(
                    "route '" + text + "' does not end in a mailbox name; use $1 for the first"
                            + " wildcard, in single quotes so that the shell keeps it");
        }
        return new Route(levels, template);
    }

    static boolean hasWildcard(String filter) {
        return filter.contains("+") || filter.contains("#");
    }

    /** Returns the mailbox of {@code topic}, or null. */
    @Nullable
    String findMailbox(String topic) {
        // MQTT-4.7.2-1
        if (topic.startsWith("$") && hasWildcard(filterLevels.getFirst())) {
            return null;
        }
        List<String> levels = List.of(topic.split("/", -1));
        boolean isPrefix = filterLevels.getLast().equals("#");
        int fixedCount = filterLevels.size() - (isPrefix ? 1 : 0);
        if (isPrefix ? levels.size() < fixedCount : levels.size() != fixedCount) {
            return null;
        }
        List<String> captures = new ArrayList<>();
        for (int index = 0; index < fixedCount; index++) {
            if (filterLevels.get(index).equals("+")) {
                captures.add(levels.get(index));
            } else if (!filterLevels.get(index).equals(levels.get(index))) {
                return null;
            }
        }
        captures.add(String.join("/", levels.subList(fixedCount, levels.size())));
        return REFERENCE
                .matcher(template)
                .replaceAll(match -> Matcher.quoteReplacement(captures.get(Integer.parseInt(match.group(1)) - 1)));
    }
}
