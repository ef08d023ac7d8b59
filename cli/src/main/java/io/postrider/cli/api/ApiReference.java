package io.postrider.cli.api;

import io.postrider.cli.io.TextFiles;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The text of {@code help()}, taken from the top-level declarations of {@code postrider.d.ts}. */
final class ApiReference {
    /** A region marker, or a comment and the declaration that extends to the next blank line. */
    private static final Pattern ENTRY = Pattern.compile(
            "^// #region (?<region>[^\\n]+)|^// #endregion|^/\\*\\*(?<comment>.*?)\\*/\\n"
                    + "(?:declare \\w+ )?(?<text>(?:interface |type )?(?<name>\\w+).*?)\\n(?:\\n|\\z)",
            Pattern.MULTILINE | Pattern.DOTALL);

    /** Only functions have a region. */
    private record Declaration(String name, @Nullable String region, String comment, String text) {
        String format() {
            return text + "\n"
                    + comment.replace("@example", "Example:").indent(4).stripTrailing();
        }
    }

    private final Map<String, Declaration> declarations = new LinkedHashMap<>();

    ApiReference() {
        Matcher matcher = ENTRY.matcher(TextFiles.readResource("postrider.d.ts"));
        String region = null;
        while (matcher.find()) {
            String name = matcher.group("name");
            if (name == null) {
                region = matcher.group("region");
            } else {
                String comment = matcher.group("comment").replace("\n * ", "\n").strip();
                declarations.put(name, new Declaration(name, region, comment, matcher.group("text")));
            }
        }
    }

    String formatOverview() {
        StringBuilder text = new StringBuilder();
        String region = "";
        for (Declaration declaration : declarations.values()) {
            if (declaration.region() == null) {
                continue;
            }
            if (!declaration.region().equals(region)) {
                region = declaration.region();
                text.append(region).append('\n');
            }
            String summary = declaration.comment().lines().findFirst().orElseThrow();
            text.append("  %-18s %s\n".formatted(declaration.name(), summary));
        }
        return text + "\nhelp('attachGroup') describes a function, and help('HandlerContext') a type.";
    }

    /** Returns a declaration, followed for a function by the types that its signature names. */
    String formatTopic(String name) {
        Declaration declaration = declarations.get(name);
        if (declaration == null) {
            return "No function or type is named '" + name + "'. help() lists the functions.";
        }
        List<String> sections = new ArrayList<>(List.of(declaration.format()));
        if (declaration.region() != null) {
            Pattern.compile("\\b[A-Z]\\w+")
                    .matcher(declaration.text())
                    .results()
                    .map(match -> declarations.get(match.group()))
                    .filter(Objects::nonNull)
                    .distinct()
                    .forEach(type -> sections.add(type.format()));
        }
        return String.join("\n\n", sections);
    }
}
