package io.postrider.script.v8;

import com.google.javascript.jscomp.parsing.parser.TokenType;
import com.google.javascript.jscomp.parsing.parser.trees.LiteralExpressionTree;
import com.google.javascript.jscomp.parsing.parser.trees.ParseTree;
import io.postrider.script.definition.ParsedSource;
import io.postrider.script.definition.SourceMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.graalvm.shadowed.com.ibm.icu.text.UnicodeSet;

/** Replaces <code>\p{...}</code> in regular expressions by ranges of code points, because V8 is built without Unicode data. */
final class UnicodeProperties {
    private static final Pattern TOKEN = Pattern.compile("(\\\\[pP]\\{[\\w=]+})|\\\\.|[\\[\\]]");
    private static final int MAX_EXPANDED_LENGTH = 16 << 20;

    private UnicodeProperties() {}

    /** Expands the regular expression literals of {@code expression}. Each line keeps its number. */
    static String expandSource(String expression) {
        StringBuilder text = new StringBuilder("(" + expression + "\n)");
        try {
            expandLiterals(
                    ParsedSource.parse(text.toString(), new SourceMap("", "")).tree(), text);
            return text.substring(1, text.length() - 2);
        } catch (IllegalArgumentException | StackOverflowError _) {
            return expression; // V8 reports a syntax error.
        }
    }

    /** Throws {@link IllegalArgumentException} for an unknown property or a property of strings. */
    static String expandPattern(String pattern, String flags) {
        if (!flags.contains("u") && !flags.contains("v")) {
            return pattern;
        }
        StringBuilder result = new StringBuilder();
        Matcher token = TOKEN.matcher(CaseFolding.addOtherCases(pattern, flags));
        boolean isInClass = false;
        while (token.find()) {
            if (token.group(1) != null) {
                String ranges = formatRanges(token.group());
                // With the flag v, classes nest.
                token.appendReplacement(
                        result,
                        Matcher.quoteReplacement(isInClass && !flags.contains("v") ? ranges : "[" + ranges + "]"));
                checkLength(result);
            } else if (token.group().length() == 1) {
                isInClass = token.group().equals("[");
            }
        }
        return token.appendTail(result).toString();
    }

    /** Works from the end, so that earlier offsets stay valid. */
    private static void expandLiterals(ParseTree tree, StringBuilder text) {
        if (tree instanceof LiteralExpressionTree literal
                && literal.literalToken.type == TokenType.REGULAR_EXPRESSION) {
            int start = tree.location.start.offset;
            int end = text.lastIndexOf("/", tree.location.end.offset - 1);
            text.replace(
                    start,
                    end,
                    expandPattern(text.substring(start, end), text.substring(end, tree.location.end.offset)));
            checkLength(text);
        }
        ParsedSource.listChildren(tree).reversed().forEach(child -> expandLiterals(child, text));
    }

    private static void checkLength(StringBuilder text) {
        if (text.length() > MAX_EXPANDED_LENGTH) {
            throw new IllegalArgumentException(
                    "Unicode properties expand to more than " + MAX_EXPANDED_LENGTH + " characters");
        }
    }

    private static String formatRanges(String property) {
        UnicodeSet set = new UnicodeSet(property);
        if (set.hasStrings()) {
            throw new IllegalArgumentException(property + " is a property of strings, which handlers lack");
        }
        StringBuilder ranges = new StringBuilder();
        for (UnicodeSet.EntryRange range : set.ranges()) {
            ranges.append("\\u{")
                    .append(Integer.toHexString(range.codepoint))
                    .append("}-\\u{")
                    .append(Integer.toHexString(range.codepointEnd))
                    .append('}');
        }
        return ranges.toString();
    }
}
