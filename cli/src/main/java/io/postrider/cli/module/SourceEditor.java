package io.postrider.cli.module;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.google.javascript.jscomp.parsing.parser.util.SourceRange;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Collects changes to source text, by offsets in the original. Each line keeps its number. */
public final class SourceEditor {
    private final String text;
    private final NavigableSet<Edit> edits = new TreeSet<>(
            Comparator.comparingInt(Edit::start).thenComparingInt(Edit::end).thenComparingInt(Edit::rank));

    private record Edit(int start, int end, int rank, String replacement) {}

    public SourceEditor(String text) {
        this.text = text;
    }

    public static String quoteString(String value) {
        return '"' + new String(JsonStringEncoder.getInstance().quoteAsString(value)) + '"';
    }

    public void replaceRange(SourceRange range, String replacement) {
        replaceRange(range.start.offset, range.end.offset, replacement);
    }

    void replaceRange(int start, int end, String replacement) {
        long lineFeedCount = text.substring(start, end)
                .chars()
                .filter(character -> character == '\n')
                .count();
        edits.add(new Edit(start, end, edits.size() + 1, replacement + "\n".repeat((int) lineFeedCount)));
    }

    void insertText(int offset, String insertion) {
        replaceRange(offset, offset, insertion);
    }

    /** Outer ranges must be wrapped before the ranges in them. */
    void wrapRange(int start, int end, String prefix, String suffix) {
        if (start == end) {
            // At one offset, suffixes precede prefixes.
            insertText(start, prefix + suffix);
            return;
        }
        insertText(start, prefix);
        edits.add(new Edit(end, end, -edits.size(), suffix));
    }

    String getText() {
        return getText(0, text.length());
    }

    /** Returns the edited form of a range, with the prefixes at its start and the suffixes at its end. */
    public String getText(int start, int end) {
        StringBuilder result = new StringBuilder();
        int position = start;
        for (Edit edit : edits.subSet(new Edit(start, start, 0, ""), new Edit(end, end, 0, ""))) {
            if (edit.start >= position) {
                result.append(text, position, edit.start).append(edit.replacement);
                position = edit.end;
            }
        }
        return result.append(text, position, end).toString();
    }
}
