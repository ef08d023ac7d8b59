package io.postrider.agent.follow;

import io.postrider.agent.follow.FilePosition.Rotation;
import io.postrider.agent.follow.OpenFile.Entry;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds the renamed files and the copies of a followed file in its directory. */
final class RotatedFiles {
    private static final int MAX_LISTING_COUNT = 100;

    private final Path path;
    private final String stem;

    /** Matches the names of logrotate, such as {@code console.log.1} and {@code console.log-20270110}. */
    private final Pattern numberedName;

    /** Matches the logs of other devices, such as {@code rig10.log} and {@code rig1-2.log} beside {@code rig1.log}. */
    private final Pattern siblingName;

    RotatedFiles(Path path) {
        this.path = path;
        String name = String.valueOf(path.getFileName());
        stem = name.lastIndexOf('.') > 0 ? name.substring(0, name.lastIndexOf('.')) : name;
        numberedName = Pattern.compile(Pattern.quote(name) + "[-._]\\d[-._:T\\d]*");
        siblingName =
                Pattern.compile(Pattern.quote(stem) + "[-_]?\\d{1,5}" + Pattern.quote(name.substring(stem.length())));
    }

    /** Returns the file with the content of {@code position}: the same one under any name, or else the oldest copy. */
    @Nullable
    OpenFile findContent(FilePosition position) throws IOException {
        List<Entry> candidates = listEntries().stream()
                .filter(entry -> entry.key().equals(position.fileKey())
                        || entry.path().equals(path)
                        || (mayBeCopy(entry.getName()) && !position.rotation().coversEntry(entry)))
                .sorted(Comparator.comparing((Entry entry) -> !entry.key().equals(position.fileKey()))
                        .thenComparingLong(Entry::modifiedAtNs))
                .toList();
        for (Entry entry : candidates) {
            OpenFile file = OpenFile.open(entry);
            if (file.startsWith(position.sent())) {
                return file;
            }
            file.close();
        }
        return null;
    }

    /** Returns the oldest rotated file that {@code rotation} does not cover, or null. */
    @Nullable
    Entry findSuccessor(Rotation rotation) throws IOException {
        return listEntries().stream()
                .filter(entry -> entry.size() > 0 && !entry.path().equals(path) && !rotation.coversEntry(entry))
                .filter(entry -> isRotatedName(entry.getName(), rotation.name()))
                .min(Comparator.comparingLong(Entry::modifiedAtNs)
                        .thenComparing(Entry::getName, Comparator.reverseOrder()))
                .orElse(null);
    }

    /** Returns {@code rotation} with the file {@code fileKey}, if that still has a name here. */
    Rotation addFile(Rotation rotation, String fileKey) throws IOException {
        return listEntries().stream()
                .filter(entry -> entry.key().equals(fileKey))
                .findFirst()
                .map(rotation::withEntry)
                .orElse(rotation);
    }

    /** The content cannot tell, since devices of one kind print the same first lines. */
    private boolean mayBeCopy(String name) {
        return numberedName.matcher(name).matches()
                || (name.startsWith(stem) && !siblingName.matcher(name).matches());
    }

    /** Any other name must differ from that of a known rotated file only in its numbers, since it could be another device's log. */
    private boolean isRotatedName(String name, String knownName) {
        return numberedName.matcher(name).matches()
                || (knownName.startsWith(stem)
                        && name.regionMatches(0, knownName, 0, stem.length() + 1)
                        && maskDigits(name).equals(maskDigits(knownName)));
    }

    private String maskDigits(String name) {
        return name.substring(stem.length()).replaceAll("\\d+", "0");
    }

    /** A listing can miss a file that is renamed meanwhile, which would then be repeated or skipped. The next listing has it. */
    private List<Entry> listEntries() throws IOException {
        List<Entry> entries = readDirectory();
        for (int count = 1; count < MAX_LISTING_COUNT; count++) {
            List<Entry> previous = entries;
            entries = readDirectory();
            if (collectKeysByName(entries).equals(collectKeysByName(previous))) {
                return entries;
            }
        }
        throw new IOException("the files beside it have changed in each of " + MAX_LISTING_COUNT + " listings");
    }

    private Map<String, String> collectKeysByName(List<Entry> entries) {
        return entries.stream()
                .filter(entry -> entry.getName().startsWith(stem))
                .collect(Collectors.toMap(Entry::getName, Entry::key, (first, _) -> first));
    }

    private List<Entry> readDirectory() throws IOException {
        List<Entry> entries = new ArrayList<>();
        try (DirectoryStream<Path> paths =
                Files.newDirectoryStream(Objects.requireNonNull(path.getParent()), Files::isRegularFile)) {
            for (Path sibling : paths) {
                Entry entry = Entry.read(sibling);
                if (entry != null) {
                    entries.add(entry);
                }
            }
        }
        return entries;
    }
}
