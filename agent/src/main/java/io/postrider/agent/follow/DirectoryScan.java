package io.postrider.agent.follow;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemLoopException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The files that may belong to a followed log, at about one moment. A listing can miss a file that is renamed meanwhile. */
final class DirectoryScan {
    private static final int MAX_LINK_COUNT = 40;
    private static final Pattern TRANSFER_NAME = Pattern.compile("\\.(.+)\\.\\p{Alnum}{6}");

    /** The followed path without links. */
    final Path target;

    final RotationNames names;
    final @Nullable FileEntry live;

    /** Includes {@link #live}. A file with several names has its first. */
    final Map<String, FileEntry> entriesByKey = new LinkedHashMap<>();

    /** The modification time of each directory, from before its listing; null for a missing one. */
    final Map<Path, @Nullable FileTime> directoryTimes = new HashMap<>();

    /** The hidden files to which rsync is writing rotated files of the log. */
    final Map<Path, Long> transferSizes = new HashMap<>();

    private final Map<Path, Boolean> creationTimeSupport = new HashMap<>();
    private final Collection<Path> followedPaths;
    private final Path path;
    private final List<OtherLog> otherLogs = new ArrayList<>();

    private record OtherLog(Path path, RotationNames names, RotationNames linkNames) {}

    /** {@code followedPaths} are those of all followers, whose files this scan omits. */
    DirectoryScan(Path path, Collection<Path> followedPaths, Collection<TrackedFile> trackedFiles) throws IOException {
        this.path = path;
        this.followedPaths = followedPaths;
        target = resolveLinks(path);
        RotationNames strictNames = new RotationNames(getName(path), getName(target), List.of());
        listOtherLogs(strictNames);
        RotationNames learnedNames = target.equals(path)
                ? strictNames
                : new RotationNames(
                        getName(path),
                        getName(target),
                        trackedFiles.stream()
                                .filter(file -> file.state() != TrackedFile.State.IGNORED)
                                .map(file -> file.entry().getName())
                                .toList());
        names = otherLogs.stream().anyMatch(other -> learnedNames.isRotated(getName(other.path())))
                ? strictNames
                : learnedNames;
        live = readEntry(target);
        if (live == null && Files.exists(target) && !Files.isRegularFile(target)) {
            throw new IOException(path + " is not a regular file");
        }
        addEntry(live);
        for (Path directory : new HashSet<>(List.of(getParent(target), resolveLinks(getParent(path))))) {
            addEntries(directory, names::isRelated);
        }
        for (TrackedFile file : trackedFiles) {
            if (file.isNamed() && !entriesByKey.containsKey(file.entry().key())) {
                addTrackedFile(file);
            }
        }
    }

    /** Like {@link Path#toRealPath}, but the file need not exist, as between the steps of a rotation. */
    static Path resolveLinks(Path path) throws IOException {
        Path current = path;
        for (int count = 0; count < MAX_LINK_COUNT; count++) {
            try {
                return current.toRealPath();
            } catch (NoSuchFileException _) {
                Path directory = resolveLinks(getParent(current));
                if (!Files.isSymbolicLink(current)) {
                    return directory.resolve(getName(current));
                }
                current = directory.resolve(Files.readSymbolicLink(current));
            }
        }
        throw new FileSystemLoopException(path.toString());
    }

    /** Returns whether both have the same files under the same names, and the live one has not shrunk. */
    boolean agreesWith(DirectoryScan later) {
        boolean hasShrunk = live != null && later.live != null && later.live.size() < live.size();
        return target.equals(later.target) && collectPathsByKey().equals(later.collectPathsByKey()) && !hasShrunk;
    }

    /** Returns whether a new scan would find the same, except for the live file's growth. {@code trackedKeys} add to the rotated names. */
    boolean isCurrent(Set<String> trackedKeys) throws IOException {
        for (Map.Entry<Path, @Nullable FileTime> directory : directoryTimes.entrySet()) {
            BasicFileAttributes attributes = readDirectory(directory.getKey());
            if (!Objects.equals(directory.getValue(), attributes == null ? null : attributes.lastModifiedTime())) {
                return false;
            }
        }
        for (FileEntry entry : entriesByKey.values()) {
            if (!entry.equals(live)
                    && (trackedKeys.contains(entry.key()) || names.isRotated(entry.getName()))
                    && !entry.equals(readEntry(entry.getPath()))) {
                return false;
            }
        }
        return true;
    }

    @Nullable
    FileEntry readEntry(Path file) throws IOException {
        Path directory = getParent(file);
        if (!directoryTimes.containsKey(directory)) {
            BasicFileAttributes attributes = readDirectory(directory);
            directoryTimes.put(directory, attributes == null ? null : attributes.lastModifiedTime());
            creationTimeSupport.put(directory, attributes != null && FileEntry.hasCreationTime(attributes));
        }
        return FileEntry.read(file, creationTimeSupport.getOrDefault(directory, false));
    }

    /** A file with unsent lines can have any new name in its directory. */
    private void addTrackedFile(TrackedFile file) throws IOException {
        FileEntry entry = readEntry(file.entry().getPath());
        if (entry != null && entry.key().equals(file.entry().key())) {
            addEntry(entry);
        } else if (file.isPending()) {
            for (Path sibling : listDirectory(file.entry().getDirectory())) {
                entry = readEntry(sibling);
                if (entry != null && entry.key().equals(file.entry().key()) && !belongsToOtherLog(sibling)) {
                    addEntry(entry);
                    return;
                }
            }
        }
    }

    private void addEntries(Path directory, Predicate<String> filter) throws IOException {
        // It records the directory's time.
        var _ = readEntry(directory.resolve(getName(path)));
        List<Path> siblings = listDirectory(directory);
        for (Path sibling : siblings) {
            Matcher transfer = TRANSFER_NAME.matcher(getName(sibling));
            if (transfer.matches() && names.mayBeCopy(RotationNames.removeCompressionSuffix(transfer.group(1)))) {
                // Unlike Files.size, it does not throw if the transfer has ended.
                transferSizes.put(sibling, sibling.toFile().length());
            }
        }
        for (Path sibling : siblings.stream()
                .filter(each -> filter.test(getName(each)))
                .sorted()
                .toList()) {
            if (!sibling.equals(target) && !belongsToOtherLog(sibling)) {
                addEntry(readEntry(sibling));
            }
        }
    }

    private void addEntry(@Nullable FileEntry entry) {
        if (entry != null) {
            entriesByKey.putIfAbsent(entry.key(), entry);
        }
    }

    /** Only a log whose own name looks like a generation of this one has rotated files that do too. */
    private void listOtherLogs(RotationNames ownNames) throws IOException {
        for (Path other : followedPaths) {
            Path resolved;
            try {
                resolved =
                        Files.isSymbolicLink(other) || ownNames.isRelated(getName(other)) ? resolveLinks(other) : other;
            } catch (IOException _) {
                // Its own follower reports that.
                continue;
            }
            if (!other.equals(path) && !resolved.equals(target) && ownNames.isRelated(getName(resolved))) {
                String name = getName(resolved);
                otherLogs.add(new OtherLog(
                        resolved,
                        new RotationNames(name, name, List.of()),
                        new RotationNames(getName(other), name, List.of())));
            }
        }
    }

    private boolean belongsToOtherLog(Path file) {
        String name = RotationNames.removeCompressionSuffix(getName(file));
        return followedPaths.contains(file)
                || otherLogs.stream()
                        .anyMatch(other -> file.equals(other.path())
                                || (names.isOtherTarget(name)
                                        && other.linkNames().isRotated(name))
                                || (getParent(file).equals(getParent(other.path()))
                                        && getName(other.path()).length()
                                                > getName(target).length()
                                        && other.names().mayBeCopy(name)));
    }

    private Map<String, String> collectPathsByKey() {
        return entriesByKey.values().stream().collect(Collectors.toMap(FileEntry::key, FileEntry::path));
    }

    private static List<Path> listDirectory(Path directory) throws IOException {
        List<Path> paths = new ArrayList<>();
        try (DirectoryStream<Path> stream = Files.newDirectoryStream(directory)) {
            stream.forEach(paths::add);
        } catch (NoSuchFileException _) {
            return List.of();
        } catch (DirectoryIteratorException exception) {
            throw exception.getCause();
        }
        return paths;
    }

    private static @Nullable BasicFileAttributes readDirectory(Path directory) throws IOException {
        try {
            return Files.readAttributes(directory, BasicFileAttributes.class);
        } catch (NoSuchFileException _) {
            return null;
        }
    }

    private static Path getParent(Path file) {
        return Objects.requireNonNull(file.getParent());
    }

    private static String getName(Path file) {
        return String.valueOf(file.getFileName());
    }
}
