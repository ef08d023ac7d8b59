package io.postrider.script.v8;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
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
            Pattern.compile("(?s)(?:\\\\k|\\(\\?)<(?![=!])[^>]*>|\\(\\?[ims-]+:|\\[\\^?|]|(" + ATOM + ")");
    private static final Pattern RANGE_END = Pattern.compile("(?s)-(" + ATOM + ")");
    private static final Pattern SET_SYNTAX = Pattern.compile("--|&&|\\\\q\\{(\\\\u\\{\\p{XDigit}+}|\\\\.|[^}])*+}");

    private static final Pattern STRING_ATOM = Pattern.compile("(?s)" + ATOM);

    private CaseFolding() {}

    static String addOtherCases(String pattern, String flags) {
        boolean hasNestedClasses = flags.contains("v");
        StringBuilder result = new StringBuilder();
        Matcher token = TOKEN.matcher(pattern);
        Matcher rangeEnd = RANGE_END.matcher(pattern);
        Matcher setSyntax = SET_SYNTAX.matcher(pattern);
        // Whether the pattern and each open group ignore case.
        Deque<Boolean> modes = new ArrayDeque<>(List.of(flags.contains("i")));
        int classDepth = 0;
        for (int start = 0, end; token.find(start); start = end) {
            boolean isInSet = hasNestedClasses && classDepth > 0;
            if (isInSet && setSyntax.region(start, pattern.length()).lookingAt()) {
                end = setSyntax.end();
                result.append(modes.getFirst() ? foldStrings(setSyntax.group()) : setSyntax.group());
                continue;
            }
            end = token.end();
            if (classDepth == 0) {
                updateModes(modes, token.group());
            }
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
            String last = null;
            if (classDepth > 0
                    && !(isInSet && pattern.startsWith("--", end))
                    && rangeEnd.region(end, pattern.length()).lookingAt()) {
                last = rangeEnd.group(1);
                end = rangeEnd.end();
            }
            String text = pattern.substring(start, end);
            if (!modes.getFirst()) {
                result.append(text);
            } else if (last != null) {
                result.append(text).append(formatOtherCases(new UnicodeSet(decodeAtom(first), decodeAtom(last)), true));
            } else {
                result.append(foldAtom(text, classDepth > 0, hasNestedClasses));
            }
        }
        return result.toString();
    }

    /** Returns the characters that are equal to {@code codePoint} if case is ignored. */
    static String listCases(int codePoint) {
        return String.join("", new UnicodeSet(codePoint, codePoint).closeOver(UnicodeSet.SIMPLE_CASE_INSENSITIVE));
    }

    /** Moves the single characters of a set of strings into a class, and folds the others. Returns an operator unchanged. */
    private static String foldStrings(String syntax) {
        if (!syntax.startsWith("\\q")) {
            return syntax;
        }
        StringBuilder characters = new StringBuilder();
        List<String> strings = new ArrayList<>();
        List<String> atoms = new ArrayList<>();
        for (Matcher atom = STRING_ATOM.matcher(syntax).region("\\q{".length(), syntax.length()); atom.find(); ) {
            if (!atom.group().equals("|") && atom.end() < syntax.length()) {
                atoms.add(atom.group());
                continue;
            }
            if (atoms.size() == 1) {
                characters.append(foldAtom(atoms.getFirst(), true, true));
            } else {
                strings.add(foldString(atoms));
            }
            atoms.clear();
        }
        String stringSet = strings.isEmpty() ? "" : "\\q{" + String.join("|", strings) + "}";
        return characters.isEmpty() ? stringSet : "[" + characters + stringSet + "]";
    }

    /**
     * V8 folds each character of a string by setting the bit 0x20. The result must be a case of the character, and equal the first
     * one, which {@code binding/folded-matching.js} puts into the text.
     */
    private static String foldString(List<String> atoms) {
        StringBuilder result = new StringBuilder();
        for (String atom : atoms) {
            int codePoint = decodeCharacter(atom);
            String cases = listCases(codePoint);
            int folded = cases.codePointAt(0) | 0x20;
            if (cases.indexOf(folded) < 0 || (codePoint > 0xffff && cases.length() > 2)) {
                throw new IllegalArgumentException("handlers cannot ignore case in \\q{" + String.join("", atoms)
                        + "} because of '" + atom + "'; use an alternative such as (?:ab|[c])");
            }
            result.append((codePoint | 0x20) == folded ? atom : "\\u{%x}".formatted(folded));
        }
        return result.toString();
    }

    private static int decodeCharacter(String atom) {
        int escapeIndex = List.of("\\b", "\\t", "\\n", "\\v", "\\f", "\\r").indexOf(atom);
        return escapeIndex >= 0 ? '\b' + escapeIndex : atom.startsWith("\\c") ? atom.charAt(2) % 32 : decodeAtom(atom);
    }

    private static void updateModes(Deque<Boolean> modes, String token) {
        if (token.equals(")") && modes.size() > 1) {
            modes.pop();
        } else if (token.startsWith("(")) {
            boolean setsMode = token.endsWith(":") && token.contains("i");
            modes.push(setsMode ? !token.matches(".*-.*i.*") : modes.getFirst());
        }
    }

    private static String foldAtom(String atom, boolean isInClass, boolean hasNestedClasses) {
        if (hasNestedClasses && atom.startsWith("\\P{")) {
            // With the flag v, the complement is taken after the folding.
            return "[^" + foldAtom("\\p" + atom.substring(2), true, true) + "]";
        }
        boolean isProperty = atom.startsWith("\\p{") || atom.startsWith("\\P{");
        String others = formatOtherCases(
                isProperty ? new UnicodeSet(atom) : new UnicodeSet(decodeAtom(atom), decodeAtom(atom)), isInClass);
        // An operand of a set operation must stay one atom.
        if (others.isEmpty() || (isInClass && !hasNestedClasses)) {
            return atom + others;
        }
        // A property stays expanded in source, so its class must stay too.
        return "[" + (isProperty ? atom + others : others + atom) + "]";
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
