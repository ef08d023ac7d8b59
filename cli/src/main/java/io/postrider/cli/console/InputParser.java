package io.postrider.cli.console;

import io.postrider.cli.io.Output;
import java.util.List;
import java.util.function.Predicate;
import org.jline.reader.CompletingParsedLine;
import org.jline.reader.EOFError;
import org.jline.reader.ParsedLine;
import org.jline.reader.Parser;

/** Tells the line editor whether an input is complete, and which word a completion replaces. */
final class InputParser implements Parser {
    /** The text before the cursor: the content of an open string literal, or a chain of identifiers and dots. */
    record Word(String line, int cursor, String word, boolean isInString) implements CompletingParsedLine {
        @Override
        public int wordCursor() {
            return word.length();
        }

        @Override
        public int wordIndex() {
            return 0;
        }

        @Override
        public List<String> words() {
            return List.of(word);
        }

        @Override
        public CharSequence escape(CharSequence candidate, boolean complete) {
            return Output.escapeControlCharacters(candidate.toString().replaceAll("[\\\\'\"`]|\\$(?=\\{)", "\\\\$0"));
        }

        @Override
        public int rawWordCursor() {
            return word.length();
        }

        @Override
        public int rawWordLength() {
            return word.length();
        }
    }

    private final Predicate<String> isIncomplete;

    InputParser(Predicate<String> isIncomplete) {
        this.isIncomplete = isIncomplete;
    }

    @Override
    public ParsedLine parse(String line, int cursor, ParseContext context) {
        if (context == ParseContext.ACCEPT_LINE && isIncomplete.test(line)) {
            throw new EOFError(-1, -1, "the input is incomplete");
        }
        int wordStart = 0;
        char openQuote = 0;
        for (int index = 0; index < cursor; index++) {
            char character = line.charAt(index);
            boolean isQuote = "'\"`".indexOf(character) >= 0;
            if (openQuote != 0 && character == '\\') {
                index++;
            } else if (character == openQuote || character == '\n') {
                openQuote = 0;
                wordStart = index + 1;
            } else if (openQuote == 0 && !Character.isJavaIdentifierPart(character) && character != '.') {
                openQuote = isQuote ? character : 0;
                wordStart = index + 1;
            }
        }
        return new Word(line, cursor, line.substring(wordStart, cursor), openQuote != 0);
    }

    /** Backslashes belong to JavaScript, so the line editor must not remove them. */
    @Override
    public boolean isEscapeChar(char character) {
        return false;
    }
}
