package io.postrider.core.directory;

import io.postrider.protocol.rpc.DirectoryRequest.Tombstone;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Covers any number of evicted tombstones in bounded space, by shortening names and destinations to prefix globs.
 * It may therefore report destinations that a mailbox never had, but it omits none.
 */
final class TombstoneSummary {
    private static final int MAX_PATTERN_COUNT = 64;

    private final TreeMap<String, TreeSet<String>> destinationsByPattern = new TreeMap<>();

    /** Returns entries that restore this summary when they are added to an empty one. */
    List<Tombstone> listEntries() {
        return destinationsByPattern.entrySet().stream()
                .map(entry -> new Tombstone(entry.getKey(), List.copyOf(entry.getValue())))
                .toList();
    }

    void addTombstone(Tombstone tombstone) {
        mergeEntry(tombstone.name(), tombstone.destinations());
        while (destinationsByPattern.size() > MAX_PATTERN_COUNT) {
            String glob = findMergingGlob(destinationsByPattern.keySet());
            List<String> destinations = new ArrayList<>();
            destinationsByPattern.forEach(
                    (pattern, covered) -> destinations.addAll(coversPattern(glob, pattern) ? covered : List.of()));
            destinationsByPattern.keySet().removeIf(pattern -> coversPattern(glob, pattern));
            mergeEntry(glob, destinations);
        }
    }

    /** Returns names and globs that include the destinations of all evicted mailboxes that match {@code patterns}. */
    List<String> listDestinations(List<String> patterns) {
        Set<String> result = new TreeSet<>();
        List<String> prefixPatterns =
                patterns.stream().map(TombstoneSummary::toPrefixPattern).toList();
        destinationsByPattern.forEach((key, destinations) -> {
            if (prefixPatterns.stream()
                    .anyMatch(pattern -> coversPattern(key, pattern) || coversPattern(pattern, key))) {
                result.addAll(destinations);
            }
        });
        return List.copyOf(result);
    }

    private void mergeEntry(String name, List<String> additions) {
        String key = destinationsByPattern.keySet().stream()
                .filter(pattern -> coversPattern(pattern, name))
                .findFirst()
                .orElse(name);
        TreeSet<String> destinations = destinationsByPattern.computeIfAbsent(key, _ -> new TreeSet<>());
        for (String addition : additions) {
            addPattern(destinations, toPrefixPattern(addition));
            if (destinations.size() > MAX_PATTERN_COUNT) {
                addPattern(destinations, findMergingGlob(destinations));
            }
        }
    }

    private static void addPattern(Set<String> patterns, String addition) {
        if (patterns.stream().noneMatch(pattern -> coversPattern(pattern, addition))) {
            patterns.removeIf(pattern -> coversPattern(addition, pattern));
            patterns.add(addition);
        }
    }

    /** Returns the longest prefix glob that covers two of {@code sortedPatterns}. */
    private static String findMergingGlob(Set<String> sortedPatterns) {
        String prefix = "";
        String previous = "";
        for (String pattern : sortedPatterns) {
            int length = 0;
            while (length < Math.min(pattern.length(), previous.length())
                    && pattern.codePointAt(length) == previous.codePointAt(length)) {
                length = pattern.offsetByCodePoints(length, 1);
            }
            prefix = length > prefix.length() ? pattern.substring(0, length) : prefix;
            previous = pattern;
        }
        return prefix + "*";
    }

    private static String toPrefixPattern(String pattern) {
        int index = pattern.indexOf('*');
        return index < 0 ? pattern : pattern.substring(0, index + 1);
    }

    private static boolean coversPattern(String pattern, String other) {
        return pattern.endsWith("*") ? other.regionMatches(0, pattern, 0, pattern.length() - 1) : pattern.equals(other);
    }
}
