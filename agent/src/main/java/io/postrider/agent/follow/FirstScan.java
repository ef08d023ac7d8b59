package io.postrider.agent.follow;

import io.postrider.agent.follow.TrackedFile.Position;
import io.postrider.agent.follow.TrackedFile.State;
import io.postrider.protocol.codec.Slice;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Records the rotated files that precede a follower's first start, or that release 0.7.0 has sent. */
final class FirstScan {
    private FirstScan() {}

    /**
     * The position that release 0.7.0 stored.
     *
     * @param fileKey the file that it was reading, if {@code sent} is not empty
     */
    record FormerPosition(String fileKey, Prefix sent, Prefix firstLine, Watermark watermark) {
        TrackedFile toTrackedFile(Path target) {
            FileEntry entry = new FileEntry(target.toString(), fileKey, 0, 0, 0);
            return new TrackedFile(
                    1,
                    State.LIVE,
                    entry,
                    true,
                    0,
                    new Position(sent, List.of(firstLine), Slice.EMPTY, ContentHash.UNKNOWN));
        }
    }

    /** The rotated files before {@code modifiedAtNs} were sent, and those at that time with one of {@code fileKeys}. */
    record Watermark(long modifiedAtNs, List<String> fileKeys, String name) {
        /** If none of the keys remains, a remount has changed them. */
        boolean coversEntry(FileEntry entry, DirectoryScan scan) {
            return entry.modifiedAtNs() < modifiedAtNs
                    || (entry.modifiedAtNs() == modifiedAtNs
                            && (fileKeys.contains(entry.key())
                                    || (!fileKeys.isEmpty()
                                            && fileKeys.stream().noneMatch(scan.entriesByKey::containsKey))));
        }
    }

    /** Returns the file that {@code former} was reading, if any. A scan needs it to find that file under any name. */
    static List<TrackedFile> listFormerFiles(@Nullable FormerPosition former, Path target) {
        return former == null || former.sent().length() == 0 ? List.of() : List.of(former.toTrackedFile(target));
    }

    static List<TrackedFile> listFiles(
            DirectoryScan scan, OpenFiles files, @Nullable FormerPosition former, boolean hasLink) throws IOException {
        List<TrackedFile> result = new ArrayList<>(listFormerFiles(former, scan.target));
        FileEntry current = former == null ? null : findContent(scan, files, former);
        for (FileEntry entry : scan.entriesByKey.values()) {
            if (entry.equals(scan.live) || entry.equals(current) || entry.size() == 0) {
                continue;
            }
            // Behind a link, the watermark never advanced.
            if (former == null
                    || former.watermark().coversEntry(entry, scan)
                    || (current != null
                            && (current.equals(scan.live)
                                    || (hasLink && entry.modifiedAtNs() < current.modifiedAtNs())))) {
                result.add(new TrackedFile(
                        result.size() + 1,
                        State.IGNORED,
                        entry,
                        true,
                        0,
                        Position.createAt(readContent(files, entry))));
            }
        }
        return result;
    }

    private static @Nullable FileEntry findContent(DirectoryScan scan, OpenFiles files, FormerPosition former)
            throws IOException {
        if (former.sent().length() == 0) {
            return null;
        }
        FileEntry same = scan.entriesByKey.get(former.fileKey());
        if (same != null && files.startsWith(same, former.sent())) {
            return same;
        }
        List<FileEntry> copies = scan.entriesByKey.values().stream()
                .filter(entry -> scan.names.mayBeCopy(entry.getName())
                        && !former.watermark().coversEntry(entry, scan))
                .toList();
        for (FileEntry copy : RotationNames.sortEntries(copies, null)) {
            if (files.startsWith(copy, former.sent())) {
                return copy;
            }
        }
        return null;
    }

    static Prefix readContent(OpenFiles files, FileEntry entry) throws IOException {
        try {
            return files.readPrefix(entry, entry.size());
        } catch (AccessDeniedException _) {
            return Prefix.EMPTY;
        }
    }
}
