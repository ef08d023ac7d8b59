package io.postrider.script.v8;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.graalvm.shadowed.com.ibm.icu.text.UnicodeSet;

/**
 * Adds the other cases of each letter to a regular expression with the flags {@code i} and {@code u} or {@code v}, because V8 is built
 * without Unicode data. The additions are ranges of ten-digit escapes, which {@code binding/unicode.js} removes from {@code source}.
 */
final class CaseFolding {
    private static final String ATOM =
            "\\\\u\\{\\p{XDigit}+}|\\\\u[dD][89abAB]\\p{XDigit}{2}\\\\u[dD][c-fC-F]\\p{XDigit}{2}"
                    + "|\\\\u\\p{XDigit}{4}|\\\\x\\p{XDigit}{2}|\\\\c.|\\\\[pP]\\{[\\w=]+}|\\\\.|[^\\]]";
    private static final Pattern TOKEN =
            Pattern.compile("(?s)(?:\\\\k|\\(\\?)<(?![=!])[^>]*>|\\(\\?[ims]+:|\\[\\^?|]|(" + ATOM + ")");
    private static final Pattern RANGE_END = Pattern.compile("(?s)-(" + ATOM + ")");
    private static final Pattern NEGATIVE_MODIFIER = Pattern.compile("\\(\\?[ims]*-");
    private static final Pattern SET_OPERATION = Pattern.compile("--|&&|\\\\q\\{");

    private CaseFolding() {}

    static String addOtherCases(String pattern, String flags) {
        boolean hasNestedClasses = flags.contains("v");
        if (!flags.contains("i")
                || NEGATIVE_MODIFIER.matcher(pattern).find()
                || (hasNestedClasses && SET_OPERATION.matcher(pattern).find())) {
            return pattern;
        }
        StringBuilder result = new StringBuilder();
        Matcher token = TOKEN.matcher(pattern);
        Matcher rangeEnd = RANGE_END.matcher(pattern);
        int classDepth = 0;
        for (int start = 0, end; token.find(start); start = end) {
            end = token.end();
            String first = token.group(1);
            boolean opensClass = token.group().startsWith("[") && (classDepth == 0 || hasNestedClasses);
            if (first == null && classDepth > 0 && !opensClass && !token.group().equals("]")) {
                first = pattern.substring(start, start + 1);
                end = start + 1;
            }
            if (first == null) {
                classDepth += opensClass ? 1 : token.group().equals("]") && classDepth > 0 ? -1 : 0;
                result.append(token.group());
                continue;
            }
            String last = first;
            if (classDepth > 0 && rangeEnd.region(end, pattern.length()).lookingAt()) {
                last = rangeEnd.group(1);
                end = rangeEnd.end();
            }
            String text = pattern.substring(start, end);
            String others = formatOtherCases(
                    first.startsWith("\\p{")
                            ? new UnicodeSet(first)
                            : new UnicodeSet(decodeAtom(first), decodeAtom(last)),
                    classDepth > 0);
            boolean needsClass = classDepth == 0 && !others.isEmpty();
            // A property stays expanded in source, so its class must stay too.
            String members = first.startsWith("\\p{") ? text + others : others + text;
            result.append(needsClass ? "[" + members + "]" : text + others);
        }
        return result.toString();
    }

    /** Returns 0 for a control character or a class escape, which have no case. */
    private static int decodeAtom(String atom) {
        if (!atom.startsWith("\\") || atom.length() == 1) {
            return atom.codePointAt(0);
        }
        if (atom.length() == 2 || "ux".indexOf(atom.charAt(1)) < 0) {
            return Character.isLetterOrDigit(atom.charAt(1)) ? 0 : atom.charAt(1);
        }
        String[] parts = atom.replaceAll("[{}]", "").substring(2).split("\\\\u", -1);
        int first = Integer.parseInt(parts[0], 16);
        return parts.length == 1 ? first : Character.toCodePoint((char) first, (char) Integer.parseInt(parts[1], 16));
    }

    private static String formatOtherCases(UnicodeSet set, boolean includesAscii) {
        UnicodeSet others = new UnicodeSet(set)
                .closeOver(UnicodeSet.SIMPLE_CASE_INSENSITIVE)
                .removeAll(set);
        for (int letter = 'a'; letter <= 'z' && !includesAscii; letter++) {
            // V8 folds these itself, except in a negated class.
            if (set.contains(letter) || set.contains(Character.toUpperCase(letter))) {
                others.remove(letter).remove(Character.toUpperCase(letter));
            }
        }
        StringBuilder ranges = new StringBuilder();
        for (UnicodeSet.EntryRange range : others.ranges()) {
            ranges.append("\\u{%010x}-\\u{%010x}".formatted(range.codepoint, range.codepointEnd));
        }
        return ranges.toString();
    }
}
