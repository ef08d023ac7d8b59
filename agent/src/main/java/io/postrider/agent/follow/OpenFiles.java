package io.postrider.agent.follow;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The descriptors of one follower, by key. No other file can have the key of an open one. */
final class OpenFiles {
    private final Map<String, OpenFile> filesByKey = new HashMap<>();

    OpenFile openFile(FileEntry entry) throws IOException {
        OpenFile file = filesByKey.get(entry.key());
        if (file == null) {
            file = OpenFile.open(entry);
            filesByKey.put(entry.key(), file);
        }
        return file;
    }

    @Nullable
    OpenFile findFile(FileEntry entry) {
        return filesByKey.get(entry.key());
    }

    /** Reads without keeping a new descriptor, since a directory can have thousands of rotated files. */
    Prefix readPrefix(FileEntry entry, long length) throws IOException {
        OpenFile held = findFile(entry);
        if (held != null) {
            return held.readPrefix(length);
        }
        try (OpenFile file = OpenFile.open(entry)) {
            return file.readPrefix(length);
        }
    }

    long readHash(FileEntry entry, long length) throws IOException {
        OpenFile held = findFile(entry);
        if (held != null) {
            return ContentHash.readHash(held, length);
        }
        try (OpenFile file = OpenFile.open(entry)) {
            return ContentHash.readHash(file, length);
        }
    }

    boolean startsWith(FileEntry entry, Prefix prefix) throws IOException {
        OpenFile held = findFile(entry);
        if (held != null) {
            return held.startsWith(prefix);
        }
        return prefix.length() == 0
                || (entry.size() >= prefix.length()
                        && readPrefix(entry, prefix.length()).equals(prefix));
    }

    Set<String> copyKeys() {
        return Set.copyOf(filesByKey.keySet());
    }

    void closeOthers(Set<String> retainedKeys) throws IOException {
        for (String key : List.copyOf(filesByKey.keySet())) {
            OpenFile file = retainedKeys.contains(key) ? null : filesByKey.remove(key);
            if (file != null) {
                file.close();
            }
        }
    }
}
