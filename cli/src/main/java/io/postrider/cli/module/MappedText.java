package io.postrider.cli.module;

import io.postrider.script.definition.SourceMap;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Generated source text that records which of its lines come from the user's files. */
public final class MappedText {
    private final StringBuilder text = new StringBuilder();
    private final List<Section> sections = new ArrayList<>();
    private int lineNumber = 1;

    private record Section(int shippedLine, int originalLine, String file) {}

    public MappedText append(String part) {
        text.append(part);
        for (int index = part.indexOf('\n'); index >= 0; index = part.indexOf('\n', index + 1)) {
            lineNumber++;
        }
        return this;
    }

    public MappedText append(MappedText part) {
        for (Section section : part.sections) {
            sections.add(new Section(section.shippedLine + lineNumber - 1, section.originalLine, section.file));
        }
        return append(part.getText());
    }

    /** Starts a line that is line {@code originalLine} of {@code file}. */
    public MappedText startSection(String file, int originalLine) {
        sections.add(new Section(lineNumber + 1, originalLine, file));
        return append("\n");
    }

    public int getLength() {
        return text.length();
    }

    public String getText() {
        return text.toString();
    }

    /** Returns the sections in the format of {@link SourceMap}. */
    public String getOrigin() {
        return sections.stream()
                .map(section -> SourceMap.formatEntry(section.shippedLine, section.originalLine, section.file))
                .collect(Collectors.joining());
    }
}
