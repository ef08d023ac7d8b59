package io.postrider.agent.follow;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Says which names belong to a log. The content cannot tell, since devices of one kind print the same first lines. */
final class RotationNames {
    private static final String DAY = "(?:19|20)\\d\\d[-_.]?[01]\\d[-_.]?[0-3]\\d";
    private static final String DATE = DAY + "[-._:T\\d]*?";
    private static final Pattern DAY_PATTERN = Pattern.compile(DAY);
    private static final Pattern NUMBER_OR_TIME = Pattern.compile("\\d[\\d:]*");
    private static final Pattern DATE_PATTERN = Pattern.compile(DATE + "(?=[^-._:T\\d]|\\.\\D|$)");
    private static final Pattern NUMBER = Pattern.compile("\\d+");
    private static final Pattern INDEX_SUFFIX = Pattern.compile(".*\\.\\d{1,5}(\\.\\D*)?");

    /** A number with a leading zero is rather a day or a time, which wraps around. */
    private static final Pattern COUNTER_SUFFIX = Pattern.compile("(.*\\D)(?:0|[1-9]\\d{0,4})\\D*");

    private static final Pattern COMPRESSION_SUFFIX = Pattern.compile("\\.(gz|bz2|xz|zst|lz4|lzma|zip|Z)$");

    private final Pattern relatedName;
    private final Pattern rotatedName;
    private final Pattern copyName;
    private final Pattern siblingName;
    private final @Nullable Pattern otherTargetName;

    /**
     * @param name that of the followed path
     * @param targetName that of the file to which it leads
     * @param formerNames those of the log's recorded generations
     */
    RotationNames(String name, String targetName, Collection<String> formerNames) {
        List<String> related = new ArrayList<>();
        List<String> rotated = new ArrayList<>();
        List<String> copies = new ArrayList<>();
        List<String> siblings = new ArrayList<>();
        for (String each : List.of(name, targetName)) {
            // An extension with a digit, as in out.ch1, is part of the device's name.
            int dotIndex = each.matches(".+\\.[^.\\d]*") ? each.lastIndexOf('.') : each.length();
            String whole = Pattern.quote(each);
            String stem = Pattern.quote(each.substring(0, dotIndex));
            String extension = Pattern.quote(each.substring(dotIndex));
            related.add(stem + "[-._~].*");
            // Without an extension, rig-1 is rather the log of another device than a rotated rig.
            rotated.add(whole + (dotIndex < each.length() ? "[-._]" : "\\.") + "\\d[-._:T\\d]*");
            rotated.add(whole + "\\.old");
            rotated.add(stem + "[-._]" + DATE + extension);
            copies.add(whole + (dotIndex < each.length() ? "[-._~].*" : "[.~].*"));
            copies.add(stem + "\\.(\\d+|old|bak)" + extension);
            siblings.add(stem + "[-_]\\d{1,5}" + extension);
        }
        Matcher date = DATE_PATTERN.matcher(targetName);
        if (!name.equals(targetName) && date.find()) {
            String start = Pattern.quote(targetName.substring(0, date.start()));
            String end = Pattern.quote(targetName.substring(date.end()));
            rotated.add(start + DAY + createNumbersRegex(date.group(), start, end, formerNames) + end);
            related.add(start + DATE + end + ".*");
            otherTargetName = Pattern.compile("(?!" + rotated.getLast() + "(?:\\D.*)?$)" + related.getLast());
        } else {
            otherTargetName = null;
        }
        relatedName = Pattern.compile(String.join("|", related));
        rotatedName = Pattern.compile(String.join("|", rotated));
        copyName = Pattern.compile(String.join("|", copies));
        siblingName = Pattern.compile(String.join("|", siblings));
    }

    /** A number after the day may identify the device, so it can vary only if it has two digits and has varied in {@code formerNames}. */
    private static String createNumbersRegex(String date, String start, String end, Collection<String> formerNames) {
        String suffix = DAY_PATTERN.matcher(date).replaceFirst("");
        Pattern form =
                Pattern.compile(start + DAY + NUMBER_OR_TIME.matcher(suffix).replaceAll("([\\\\d:]+)") + end);
        List<Matcher> formers =
                formerNames.stream().map(form::matcher).filter(Matcher::matches).toList();
        StringBuilder regex = new StringBuilder();
        int offset = 0;
        int groupIndex = 0;
        for (MatchResult number : NUMBER_OR_TIME.matcher(suffix).results().toList()) {
            int group = ++groupIndex;
            if (number.group().length() > 1
                    && formers.stream().anyMatch(former -> !number.group().equals(former.group(group)))) {
                regex.append(Pattern.quote(suffix.substring(offset, number.start())))
                        .append("[\\d:]+");
                offset = number.end();
            }
        }
        return regex + Pattern.quote(suffix.substring(offset));
    }

    /** Returns whether the name differs from that of a link's dated target in a number that may identify a device. */
    boolean isOtherTarget(String name) {
        return otherTargetName != null && otherTargetName.matcher(name).matches();
    }

    /** Includes the names of all other methods. */
    boolean isRelated(String name) {
        return relatedName.matcher(name).matches();
    }

    /** Returns whether the name alone makes a file a generation of the log, as {@code console.log.1} does. */
    boolean isRotated(String name) {
        return rotatedName.matcher(name).matches() && !isOtherTarget(name);
    }

    /** Returns whether a file that starts with the log's content may be its copy, as {@code console.log.bak} may. */
    boolean mayBeCopy(String name) {
        return (isRotated(name) || copyName.matcher(name).matches())
                && !isOtherTarget(name)
                && removeCompressionSuffix(name).equals(name);
    }

    /** Returns whether the name is usual for another device, as {@code rig1-2.log} is beside {@code rig1.log}. */
    boolean isSibling(String name) {
        return siblingName.matcher(name).matches();
    }

    static String removeCompressionSuffix(String name) {
        return COMPRESSION_SUFFIX.matcher(name).replaceFirst("");
    }

    /** Returns whether two names differ at most in the numbers after their first separator. */
    static boolean haveSameForm(String first, String second) {
        return maskNumbers(first).equals(maskNumbers(second));
    }

    /**
     * Sorts rotated files, the oldest first. Clocks step, so indexes and dates that start with the year take precedence over
     * modification times.
     *
     * @param olderName a generation that precedes them all, and so shows the direction of their numbers
     */
    static List<FileEntry> sortEntries(Collection<FileEntry> entries, @Nullable String olderName) {
        List<FileEntry> sorted = sortByName(entries, olderName);
        return hasOrderedNames(sorted) ? sorted : sortByTime(sorted);
    }

    /** Returns whether the names and the modification times give different orders. */
    static boolean hasConflictingOrders(Collection<FileEntry> entries, @Nullable String olderName) {
        List<FileEntry> sorted = sortByName(entries, olderName);
        return !sorted.equals(sortByTime(sorted));
    }

    /** Returns whether the names have one common start before an index, or before a date that starts with the year. */
    private static boolean hasOrderedNames(List<FileEntry> entries) {
        Set<String> starts = new HashSet<>();
        for (FileEntry entry : entries) {
            Matcher date = DATE_PATTERN.matcher(entry.getName());
            Matcher index = COUNTER_SUFFIX.matcher(entry.getName());
            if (date.find()) {
                starts.add(entry.getName().substring(0, date.start()));
            } else if (index.matches()) {
                starts.add(index.group(1));
            } else {
                return false;
            }
        }
        return starts.size() == 1;
    }

    private static List<FileEntry> sortByTime(List<FileEntry> entries) {
        return entries.stream()
                .sorted(Comparator.comparingLong(FileEntry::modifiedAtNs))
                .toList();
    }

    private static List<FileEntry> sortByName(Collection<FileEntry> entries, @Nullable String olderName) {
        List<FileEntry> sorted = new ArrayList<>(entries);
        sorted.sort(Comparator.comparingLong(FileEntry::modifiedAtNs));
        if (sorted.size() < 2
                || !sorted.stream()
                        .allMatch(entry ->
                                haveSameForm(entry.getName(), sorted.getFirst().getName()))) {
            return sorted;
        }
        sorted.sort((first, second) -> compareNumbers(first.getName(), second.getName()));
        String lowest = sorted.getFirst().getName();
        boolean isDescending = INDEX_SUFFIX.matcher(lowest).matches()
                && !DATE_PATTERN.matcher(lowest).find();
        if (olderName != null
                && haveSameForm(olderName, lowest)
                && !DATE_PATTERN.matcher(lowest).find()) {
            isDescending = compareNumbers(olderName, lowest) > 0;
        }
        return isDescending ? sorted.reversed() : sorted;
    }

    private static String maskNumbers(String name) {
        String first = name.split("[-._]", 2)[0];
        // A name that starts with its date has no stem.
        int stemLength = DATE_PATTERN.matcher(name).lookingAt() ? 0 : first.length();
        return name.substring(0, stemLength)
                + NUMBER.matcher(name.substring(stemLength)).replaceAll("0");
    }

    private static int compareNumbers(String first, String second) {
        List<BigInteger> firstNumbers = listNumbers(first);
        List<BigInteger> secondNumbers = listNumbers(second);
        for (int index = 0; index < Math.min(firstNumbers.size(), secondNumbers.size()); index++) {
            int order = firstNumbers.get(index).compareTo(secondNumbers.get(index));
            if (order != 0) {
                return order;
            }
        }
        return 0;
    }

    private static List<BigInteger> listNumbers(String name) {
        return NUMBER.matcher(name)
                .results()
                .map(MatchResult::group)
                .map(BigInteger::new)
                .toList();
    }
}
